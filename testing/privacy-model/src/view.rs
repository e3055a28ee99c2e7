//! The linear system of one querier.

use nilhaven_crypto::sharing::FieldElement;

/// The span of the sums that one querier knows, over the field in which sums are computed.
#[derive(Clone, Debug)]
pub struct QuerierView {
    member_count: usize,
    querier_index: usize,
    /// A basis, as (pivot column, coefficients). A row is 0 in the pivot column of every other row.
    rows: Vec<(usize, Vec<FieldElement>)>,
}

impl QuerierView {
    /// Creates the view of `querier_index`, which knows its own level and nothing else.
    pub fn new(member_count: usize, querier_index: usize) -> Self {
        let mut view = Self {
            member_count,
            querier_index,
            rows: Vec::new(),
        };
        view.add_sum(&[querier_index]);
        view
    }

    /// Adds the sum of the levels of `member_indices`.
    ///
    /// # Panics
    /// If an index is not below the member count.
    pub fn add_sum(&mut self, member_indices: &[usize]) {
        let mut new_row = vec![FieldElement::ZERO; self.member_count];
        for &member_index in member_indices {
            new_row[member_index] = FieldElement::ONE;
        }
        for (pivot, row) in &self.rows {
            eliminate_column(&mut new_row, row, *pivot);
        }
        if let Some(pivot) = new_row.iter().position(is_nonzero) {
            for (_, row) in &mut self.rows {
                eliminate_column(row, &new_row, pivot);
            }
            self.rows.push((pivot, new_row));
        }
    }

    /// Returns the number of independent equations, including the querier's own level.
    pub fn get_rank(&self) -> usize {
        self.rows.len()
    }

    /// Lists, in ascending order, the other members whose level is a linear combination of the sums.
    pub fn list_isolated(&self) -> Vec<usize> {
        let mut isolated: Vec<usize> = (self.rows.iter())
            .filter(|(_, row)| row.iter().filter(|value| is_nonzero(value)).count() == 1)
            .map(|(pivot, _)| *pivot)
            .filter(|&member_index| member_index != self.querier_index)
            .collect();
        isolated.sort_unstable();
        isolated
    }

    /// Lists the other members that the querier can name if they are an identifier's only flagger.
    ///
    /// The pattern of nonzero sums then equals that member's column, so it is named unless another
    /// member has the same column. This includes every isolated member.
    pub fn list_identifiable(&self) -> Vec<usize> {
        let read_column = |index: usize| self.rows.iter().map(move |(_, row)| &row[index]);
        let others = (0..self.member_count).filter(|&index| index != self.querier_index);
        let is_identifiable = |&index: &usize| {
            read_column(index).any(is_nonzero)
                && (others.clone())
                    .all(|other| other == index || read_column(other).ne(read_column(index)))
        };
        others.clone().filter(is_identifiable).collect()
    }
}

fn is_nonzero(value: &FieldElement) -> bool {
    *value != FieldElement::ZERO
}

/// Makes `target[column]` zero. Scaling `target` by the pivot avoids a division.
fn eliminate_column(target: &mut [FieldElement], pivot_row: &[FieldElement], column: usize) {
    let (factor, pivot) = (target[column], pivot_row[column]);
    if is_nonzero(&factor) {
        for (value, &pivot_value) in target.iter_mut().zip(pivot_row) {
            *value = *value * pivot - pivot_value * factor;
        }
    }
}
