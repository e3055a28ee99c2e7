//! The rows of the member's statistics (journal/design/outcomes.md).
//!
//! | key after `z` | value |
//! |---|---|
//! | 0, day, process ID | a [`StatisticsRow::Counts`] |
//! | 1, query ID | a [`StatisticsRow::Outcome`] or [`StatisticsRow::LaterOutcome`] |
//! | 2, day, shard | the [`OutcomeSums`] of that day's outcomes whose currency has that shard |
//! | 2, day | the same for all currencies, in format 4; a shard may subtract from it |

use std::collections::BTreeMap;
use std::io;
use std::ops::{Bound, RangeInclusive};

use nilhaven_api::limits::{MAX_AMOUNT_TOTAL, MAX_BATCH_OUTCOMES};
use nilhaven_api::{
    OutcomeRecord, OutcomeTotal, PaymentOutcome, StatisticsRow, Verdict, VerdictCounts,
    get_query_day,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::engine::database::convert_error;
use crate::state::applied::{RECORDS, State};
use crate::state::transaction::Transaction;
use crate::types::codec::{decode, encode};
use crate::types::report::SaveOutcome;

const COUNTS_PREFIX: &[u8] = b"z\x00";
const OUTCOME_PREFIX: &[u8] = b"z\x01";
const SUMS_PREFIX: &[u8] = b"z\x02";

/// The number and the amounts of outcomes. The amounts are exact, so that a correction can subtract.
#[derive(Default, Serialize, Deserialize)]
pub struct OutcomeSums {
    /// By whether the verdict was a hit, and then by whether the outcome is fraud.
    sums: [[OutcomeSum; 2]; 2],
}

#[derive(Default, Serialize, Deserialize)]
struct OutcomeSum {
    count: i64,
    amounts_minor: BTreeMap<String, i128>,
}

impl OutcomeSums {
    /// Adds `record` for a `sign` of 1, and removes it for -1.
    fn add_record(&mut self, record: &OutcomeRecord, sign: i64) {
        let is_hit = record.verdict != Verdict::Clear;
        let is_fraud = record.outcome == PaymentOutcome::Fraud;
        let sum = &mut self.sums[usize::from(is_hit)][usize::from(is_fraud)];
        sum.count += sign;
        if let (Some(amount_minor), Some(currency)) = (record.amount_minor, &record.currency) {
            *sum.amounts_minor.entry(currency.clone()).or_default() +=
                i128::from(sign) * i128::from(amount_minor);
            sum.amounts_minor.retain(|_, amount| *amount != 0);
        }
    }

    fn add_sums(&mut self, other: &Self) {
        for (sum, other) in (self.sums.iter_mut().flatten()).zip(other.sums.iter().flatten()) {
            sum.count += other.count;
            for (currency, amount_minor) in &other.amounts_minor {
                *sum.amounts_minor.entry(currency.clone()).or_default() += amount_minor;
            }
        }
    }

    /// Returns the total of the hits, or of the `clear` verdicts, that have `outcome`.
    pub fn get_total(&self, is_hit: bool, outcome: PaymentOutcome) -> OutcomeTotal {
        let sum = &self.sums[usize::from(is_hit)][usize::from(outcome == PaymentOutcome::Fraud)];
        let amounts_minor = (sum.amounts_minor.iter())
            .filter(|(_, amount)| **amount != 0)
            .map(|(currency, &amount)| {
                (currency.clone(), amount.min(MAX_AMOUNT_TOTAL.into()) as u64)
            });
        OutcomeTotal {
            count: sum.count as u64,
            amounts_minor: amounts_minor.collect(),
        }
    }
}

fn create_day_key(prefix: &[u8], unix_day: u32) -> Vec<u8> {
    [prefix, &unix_day.to_be_bytes()].concat()
}

pub(crate) fn create_row_key(row: &StatisticsRow) -> Vec<u8> {
    match row {
        StatisticsRow::Counts {
            unix_day,
            process_id,
            ..
        } => [
            COUNTS_PREFIX,
            &unix_day.to_be_bytes(),
            &process_id.to_be_bytes(),
        ]
        .concat(),
        StatisticsRow::Outcome(record) | StatisticsRow::LaterOutcome { record, .. } => {
            [OUTCOME_PREFIX, record.query_id.as_bytes()].concat()
        }
    }
}

impl Transaction<'_> {
    /// Merges `row` with the saved one. Repeating it changes nothing.
    pub(crate) fn merge_statistics_row(&mut self, row: &StatisticsRow) -> io::Result<SaveOutcome> {
        let (key, mut row) = (create_row_key(row), row.clone());
        let saved: Option<StatisticsRow> = self.read_value(&key)?;
        if let (
            StatisticsRow::Counts { counts, .. },
            Some(StatisticsRow::Counts { counts: saved, .. }),
        ) = (&mut row, &saved)
        {
            *counts = counts.combine(*saved, u64::max);
        } else if let Some((record, _)) = row.get_outcome() {
            match saved.as_ref().and_then(StatisticsRow::get_outcome) {
                Some((saved, _)) if record == saved => return Ok(SaveOutcome::Duplicate),
                Some((saved, _)) if record.revision <= saved.revision => {
                    return Ok(SaveOutcome::Conflict);
                }
                saved => self.update_outcome_sums(record, saved.map(|(saved, _)| saved))?,
            }
        }
        let outcome = match saved {
            Some(saved) if saved == row => return Ok(SaveOutcome::Duplicate),
            Some(_) => SaveOutcome::Amended,
            None => SaveOutcome::Created,
        };
        self.pending_rows.insert(key, Some(encode(&row)));
        Ok(outcome)
    }

    fn update_outcome_sums(
        &mut self,
        record: &OutcomeRecord,
        replaced: Option<&OutcomeRecord>,
    ) -> io::Result<()> {
        for (record, sign) in [(record, 1)]
            .into_iter()
            .chain(replaced.map(|record| (record, -1)))
        {
            // Keys are not encrypted. With 65,536 shards, a row has few of the 17,576 possible codes.
            let currency = record.currency.as_deref().unwrap_or_default();
            let shard = (self.state.search_key).compute_hash(xxh3_64(currency.as_bytes())) as u16;
            let mut key = create_day_key(SUMS_PREFIX, get_query_day(record.query_id));
            key.extend(shard.to_be_bytes());
            let mut sums: OutcomeSums = self.read_value(&key)?.unwrap_or_default();
            sums.add_record(record, sign);
            self.pending_rows.insert(key, Some(encode(&sums)));
        }
        Ok(())
    }
}

impl State {
    /// Returns whether the saved outcome has a higher revision than `row`, and no earlier history.
    pub(crate) fn has_later_revision(&self, row: &StatisticsRow) -> io::Result<bool> {
        let saved: Option<StatisticsRow> = self.read_value(&create_row_key(row))?;
        let outcomes = (saved.as_ref().and_then(StatisticsRow::get_outcome)).zip(row.get_outcome());
        Ok(
            outcomes.is_some_and(|((saved, saved_history), (record, history))| {
                saved.revision > record.revision && saved_history >= history
            }),
        )
    }

    pub(crate) fn read_outcome(&self, query_id: &[u8; 16]) -> io::Result<Option<OutcomeRecord>> {
        let saved: Option<StatisticsRow> = self.read_value(&[OUTCOME_PREFIX, query_id].concat())?;
        Ok(saved.and_then(|row| Some(row.get_outcome()?.0.clone())))
    }

    /// Adds up the rows of `unix_days`.
    pub(crate) fn read_statistics(
        &self,
        unix_days: RangeInclusive<u32>,
    ) -> io::Result<(VerdictCounts, OutcomeSums)> {
        let create_range = |prefix| {
            let start = Bound::Included(create_day_key(prefix, *unix_days.start()));
            (
                start,
                create_day_key(prefix, unix_days.end().saturating_add(1)),
            )
        };
        let (mut total_counts, mut total_sums) = (VerdictCounts::default(), OutcomeSums::default());
        for row in self.read_statistics_values(create_range(COUNTS_PREFIX), usize::MAX)? {
            if let StatisticsRow::Counts { counts, .. } = row {
                total_counts = total_counts.combine(counts, u64::saturating_add);
            }
        }
        let (start, end) = create_range(SUMS_PREFIX);
        let version = self.database.get_version()?;
        for row in version.keyspaces[RECORDS].range((start, Bound::Excluded(end))) {
            total_sums.add_sums(&decode(&row.value().map_err(convert_error)?)?);
        }
        Ok((total_counts, total_sums))
    }

    /// Returns the rows whose keys follow `after`, and the last one's key if more may follow.
    pub(crate) fn read_statistics_page(
        &self,
        after: &[u8],
    ) -> io::Result<(Vec<StatisticsRow>, Option<Vec<u8>>)> {
        if after >= SUMS_PREFIX {
            return Ok((Vec::new(), None));
        }
        let start = Bound::Excluded(after.max(COUNTS_PREFIX).to_vec());
        let rows =
            self.read_statistics_values((start, SUMS_PREFIX.to_vec()), MAX_BATCH_OUTCOMES)?;
        let last_key = rows.get(MAX_BATCH_OUTCOMES - 1).map(create_row_key);
        Ok((rows, last_key))
    }

    fn read_statistics_values<T: DeserializeOwned>(
        &self,
        (start, end): (Bound<Vec<u8>>, Vec<u8>),
        limit: usize,
    ) -> io::Result<Vec<T>> {
        let version = self.database.get_version()?;
        let rows = version.keyspaces[RECORDS].range((start, Bound::Excluded(end)));
        rows.take(limit)
            .map(|row| decode(&row.into_inner().map_err(convert_error)?.1))
            .collect()
    }
}
