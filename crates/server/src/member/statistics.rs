//! Saves this process's verdict counts in the store, and reads the member's statistics.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use jiff::civil::Date;
use nilhaven_api::PaymentOutcome::{Fraud, Legitimate};
use nilhaven_api::{ReportOutcome, Statistics, StatisticsPage, StatisticsRow, VerdictCounts};
use nilhaven_http::{PendingHit, ReportError, StatisticsBackend, Unavailable, VerdictCounter};
use nilhaven_store::StoreError;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::node::Node;
use super::reports::convert_write_error;

/// A crash loses the counts of this time. Each save is one commit of the store.
const SAVE_INTERVAL: Duration = Duration::from_secs(10);
/// How long a read or a shutdown waits for this node's counts. The store may have no majority.
const SAVE_TIMEOUT: Duration = Duration::from_millis(500);

/// The verdict counts of this process.
pub struct ProcessCounts {
    counter: VerdictCounter,
    process_id: u32,
    /// What the store has, by day. The lock also keeps two tasks from attributing one hit.
    saved_counts: Mutex<BTreeMap<u32, VerdictCounts>>,
}

impl ProcessCounts {
    pub fn generate() -> Self {
        Self {
            counter: VerdictCounter::default(),
            process_id: rand::random(),
            saved_counts: Mutex::default(),
        }
    }
}

impl Node {
    pub async fn save_verdict_counts_repeatedly(self: Arc<Self>) {
        // Nodes that start together would otherwise commit together.
        sleep(SAVE_INTERVAL.mul_f64(rand::random())).await;
        loop {
            // After a failure, the next save includes these counts.
            let _ = self.save_verdict_counts().await;
            sleep(SAVE_INTERVAL).await;
        }
    }

    /// Saves the counts, unless that takes over [`SAVE_TIMEOUT`] or fails.
    pub async fn try_save_verdict_counts(&self) {
        let _ = timeout(SAVE_TIMEOUT, self.save_verdict_counts()).await;
    }

    async fn save_verdict_counts(&self) -> Result<(), StoreError> {
        let process = &self.process_counts;
        let mut saved_counts = process.saved_counts.lock().await;
        self.attribute_pending_hits().await?;
        for (unix_day, counts) in process.counter.get_daily_counts() {
            if saved_counts.get(&unix_day) != Some(&counts) {
                let row = StatisticsRow::Counts {
                    unix_day,
                    process_id: process.process_id,
                    counts,
                };
                self.store.commit_statistics_row(row).await?;
                saved_counts.insert(unix_day, counts);
            }
        }
        Ok(())
    }

    /// Looks the flagged identifiers of the pending hits up in the member's own reports.
    async fn attribute_pending_hits(&self) -> Result<(), StoreError> {
        let counter = &self.process_counts.counter;
        let hits = counter.list_pending_hits();
        if hits.is_empty() {
            return Ok(());
        }
        // A store that is behind lacks own reports.
        self.store.check_history()?;
        let parse_hits = move || {
            let lists = Vec::from_iter(hits.iter().map(PendingHit::list_flagged_identifiers));
            let distinct = Vec::from_iter(BTreeSet::from_iter(lists.iter().flatten().cloned()));
            (lists, distinct)
        };
        let Ok((lists, distinct)) = tokio::task::spawn_blocking(parse_hits).await else {
            return Ok(());
        };
        let own = BTreeSet::from_iter(self.store.select_flagged_identifiers(distinct).await?);
        let is_peer_only = |list: &Vec<_>| !list.iter().any(|identifier| own.contains(identifier));
        counter.attribute_hits(&Vec::from_iter(lists.iter().map(is_peer_only)));
        Ok(())
    }
}

fn convert_to_unix_day(date: Date) -> u32 {
    (date - Date::constant(1970, 1, 1)).get_days() as u32
}

fn compute_rate(count: u64, total_count: u64) -> Option<f64> {
    (total_count > 0).then(|| count as f64 / total_count as f64)
}

impl StatisticsBackend for Node {
    fn get_verdict_counter(&self) -> Option<&VerdictCounter> {
        Some(&self.process_counts.counter)
    }

    async fn save_statistics_rows(
        &self,
        rows: Vec<StatisticsRow>,
        is_restore: bool,
    ) -> Result<Vec<ReportOutcome>, ReportError> {
        self.check_history_for_write(is_restore).await?;
        (self.store.save_statistics_rows(rows, is_restore).await).map_err(convert_write_error)
    }

    async fn read_statistics(&self, from: Date, to: Date) -> Result<Statistics, Unavailable> {
        self.check_history_for_read(false).await?;
        self.try_save_verdict_counts().await;
        let unix_days = convert_to_unix_day(from)..=convert_to_unix_day(to);
        let (counts, sums) = (self.store.read_statistics(unix_days).await)
            .map_err(|error| Unavailable(error.to_string()))?;
        let [confirmed_hits, false_alarms] =
            [Fraud, Legitimate].map(|outcome| sums.get_total(true, outcome));
        Ok(Statistics {
            from,
            to,
            counts,
            hit_rate: compute_rate(counts.hits, counts.verdicts),
            false_alarm_rate: compute_rate(
                false_alarms.count,
                false_alarms.count + confirmed_hits.count,
            ),
            confirmed_hits,
            false_alarms,
            missed_fraud: sums.get_total(false, Fraud),
            confirmed_clear: sums.get_total(false, Legitimate),
        })
    }

    async fn read_statistics_page(&self, after: Vec<u8>) -> Result<StatisticsPage, Unavailable> {
        // The export of the reports decides whether an unverified store is accepted.
        self.check_history_for_read(true).await?;
        let (rows, last_key) = (self.store.read_statistics_page(after).await)
            .map_err(|error| Unavailable(error.to_string()))?;
        let next_after = last_key.map(hex::encode);
        Ok(StatisticsPage { rows, next_after })
    }
}
