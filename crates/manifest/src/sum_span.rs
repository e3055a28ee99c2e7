//! Sparse Gauss-Jordan elimination over the sums that one querier knows.

use std::collections::{BTreeMap, BTreeSet};

use nilhaven_crypto::sharing::FieldElement;

use crate::MemberId;

/// The nonzero coefficients of a linear combination of levels.
type Row = BTreeMap<MemberId, FieldElement>;

/// The span of sums of levels, over the field in which sums are computed.
#[derive(Default)]
pub(crate) struct SumSpan {
    /// A basis, by pivot column. A row is 0 in the pivot column of every other row.
    rows: BTreeMap<MemberId, Row>,
    /// For each column without a pivot, a superset of the pivots of the rows that use it.
    pivots_by_column: BTreeMap<MemberId, BTreeSet<MemberId>>,
}

impl SumSpan {
    /// Adds the sum of the levels of `members`. Returns the members whose level is now in the span, and was not before.
    pub(crate) fn add_sum(&mut self, members: &[MemberId]) -> Vec<MemberId> {
        let mut new_row = Row::from_iter(members.iter().map(|&id| (id, FieldElement::ONE)));
        for column in members {
            if let Some(row) = self.rows.get(column) {
                eliminate_column(&mut new_row, row, *column);
            }
        }
        let Some(&pivot) = new_row.keys().next() else {
            return Vec::new();
        };
        let mut changed_pivots = self.pivots_by_column.remove(&pivot).unwrap_or_default();
        changed_pivots.retain(|other| {
            let row = self.rows.get_mut(other).expect("no row is removed");
            eliminate_column(row, &new_row, pivot)
        });
        changed_pivots.insert(pivot);
        for &column in new_row.keys().skip(1) {
            (self.pivots_by_column.entry(column).or_default()).extend(&changed_pivots);
        }
        self.rows.insert(pivot, new_row);
        (changed_pivots.into_iter())
            .filter(|pivot| self.rows[pivot].len() == 1)
            .collect()
    }
}

/// Makes `target` 0 in `column`, and returns whether that changed it. Scaling `target` avoids a division.
fn eliminate_column(target: &mut Row, pivot_row: &Row, column: MemberId) -> bool {
    let Some(&factor) = target.get(&column) else {
        return false;
    };
    let pivot = pivot_row[&column];
    if pivot != FieldElement::ONE {
        (target.values_mut()).for_each(|value| *value = *value * pivot);
    }
    for (&member, &coefficient) in pivot_row {
        let value = target.remove(&member).unwrap_or(FieldElement::ZERO) - coefficient * factor;
        if value != FieldElement::ZERO {
            target.insert(member, value);
        }
    }
    true
}
