//! Checks each answer against the history. A peer records no responder sets, so an answer passes
//! if its sums are within the bounds that the stated responder count allows.

use nilhaven_bench::workload::{IdentifierKey, Namespace, Traffic};
use nilhaven_bench::{Outcome, QueryRecord, Sums};
use nilhaven_scoring::{BuiltInScorer, ScorerConfig};

use crate::history::compute_features;

pub struct Checker {
    scorers: Vec<BuiltInScorer>,
    reference_unix_day: u32,
}

impl Checker {
    pub fn new(configs: &[ScorerConfig], reference_unix_day: u32) -> anyhow::Result<Self> {
        let scorers = configs
            .iter()
            .map(BuiltInScorer::new)
            .collect::<Result<_, _>>()?;
        Ok(Self {
            scorers,
            reference_unix_day,
        })
    }

    pub fn is_consistent(&self, traffic: &Traffic, record: &QueryRecord) -> bool {
        let (responders, identifier_count, sums) = match &record.outcome {
            Outcome::Verdict {
                counts,
                identifier_count,
                sums,
                ..
            } => (counts.responders, *identifier_count, sums),
            Outcome::Refusal { .. } | Outcome::NoResponse => return true,
            Outcome::HttpError(_) | Outcome::Malformed => return false,
        };
        let consortium = &traffic.workload.consortium;
        let query = traffic.plan_query(record.arrival);
        (consortium.min_responders..=consortium.members).contains(&responders)
            && query.get_identifiers().len() == usize::from(identifier_count)
            && query
                .get_identifiers()
                .iter()
                .enumerate()
                .all(|(index, &key)| {
                    let sums = sums.get(index).unwrap_or(&Sums::CLEAR);
                    is_within_bounds(
                        self.list_levels(traffic, key),
                        usize::from(consortium.members - responders),
                        sums,
                    )
                })
    }

    /// Returns the level of each member that holds `key`. All are above 0.
    fn list_levels(&self, traffic: &Traffic, key: IdentifierKey) -> Vec<u32> {
        let mut holdings = Vec::new();
        if key.get_namespace() == Namespace::History {
            traffic
                .history
                .list_holdings(key.get_index(), &mut holdings);
        }
        let day = self.reference_unix_day;
        holdings
            .into_iter()
            .map(|holding| {
                self.scorers[usize::from(holding.member)]
                    .score(&compute_features(holding, day), day)
                    .value()
                    .into()
            })
            .collect()
    }
}

fn is_within_bounds(mut levels: Vec<u32>, absent_count: usize, sums: &Sums) -> bool {
    levels.sort_unstable();
    let counted = sums.flagged_by as usize;
    levels.len().checked_sub(counted).is_some_and(|omitted| {
        let score_range = levels[..counted].iter().sum()..=levels[omitted..].iter().sum();
        omitted <= absent_count && score_range.contains(&sums.score_sum)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_sums_within_the_bounds_pass() {
        let cases = [
            (0, 3, 7, true),
            (0, 3, 6, false),
            (0, 2, 6, false),
            (1, 2, 6, true),
            (1, 2, 3, true),
            (1, 2, 2, false),
            (1, 2, 7, false),
            (2, 0, 0, false),
            (3, 0, 0, true),
            (3, 4, 7, false),
        ];
        for (absent_count, flagged_by, score_sum, expected) in cases {
            let sums = Sums {
                flagged_by,
                score_sum,
                ..Sums::CLEAR
            };
            assert_eq!(
                is_within_bounds(vec![4, 1, 2], absent_count, &sums),
                expected,
                "{absent_count} absent, {sums:?}"
            );
        }
    }
}
