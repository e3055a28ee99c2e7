//! Saves this process's verdict counts in the store, and reads the member's statistics.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use jiff::civil::Date;
use nilhaven_api::PaymentOutcome::{Fraud, Legitimate};
use nilhaven_api::{
    OutcomeRecord, ReportOutcome, Statistics, StatisticsPage, StatisticsRow, VerdictCounts,
};
use nilhaven_config::files::{Access, Document};
use nilhaven_http::{PendingHit, ReportError, StatisticsBackend, Unavailable, VerdictCounter};
use nilhaven_store::StoreError;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use uuid::Uuid;

use super::node::Node;
use super::reports::convert_write_error;

/// A crash loses the counts of this time. Each save is one commit of the store.
const SAVE_INTERVAL: Duration = Duration::from_secs(10);
/// How long a read or a shutdown waits for this node's counts. The store may have no majority.
const SAVE_TIMEOUT: Duration = Duration::from_millis(500);
/// How soon a failed save of the counts of earlier processes is repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
const UNSAVED_FILE_NAME: &str = "unsaved-counts.json";

/// The counts of processes that stopped while the store took no writes. Merging a row twice changes nothing.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct UnsavedCounts(Vec<StatisticsRow>);

impl Document for UnsavedCounts {
    const KIND: &'static str = "unsaved-counts";
    const ACCESS: Access = Access::Private;
}

/// The verdict counts of this process.
pub struct ProcessCounts {
    counter: VerdictCounter,
    process_id: u32,
    /// What the store has, by day.
    saved_counts: Mutex<BTreeMap<u32, VerdictCounts>>,
    /// Keeps two tasks from attributing one hit. A shutdown cannot wait for a task that waits for a majority.
    attribution_count: parking_lot::Mutex<u64>,
    unsaved_path: PathBuf,
    /// The rows of that file, until the store has them.
    inherited_rows: parking_lot::Mutex<Vec<StatisticsRow>>,
}

impl ProcessCounts {
    /// Starts at 0, and reads the counts that earlier processes have left in `manifest_directory`.
    pub fn load(manifest_directory: &Path) -> Self {
        let unsaved_path = manifest_directory.join(UNSAVED_FILE_NAME);
        let file = UnsavedCounts::read_from(&unsaved_path).inspect_err(|error| {
            if unsaved_path.exists() {
                tracing::warn!(%error, "the statistics lack the last verdicts of an earlier process");
            }
        });
        Self {
            counter: VerdictCounter::default(),
            process_id: rand::random(),
            saved_counts: Mutex::default(),
            attribution_count: 0.into(),
            inherited_rows: file.map_or_else(|_| Vec::new(), |file| file.0).into(),
            unsaved_path,
        }
    }

    fn create_row(&self, unix_day: u32, counts: VerdictCounts) -> StatisticsRow {
        StatisticsRow::Counts {
            unix_day,
            process_id: self.process_id,
            counts,
        }
    }

    fn write_unsaved_file(&self) {
        // The lock keeps a concurrent save from removing the new file.
        let mut inherited_rows = self.inherited_rows.lock();
        let days = self.counter.get_daily_counts().into_iter();
        let mut rows = std::mem::take(&mut *inherited_rows);
        rows.extend(days.map(|(unix_day, counts)| self.create_row(unix_day, counts)));
        if !rows.is_empty()
            && let Err(error) = UnsavedCounts(rows).write_to(&self.unsaved_path)
        {
            tracing::warn!(%error, "the statistics lack the last verdicts of this process");
        }
    }
}

impl Node {
    pub async fn save_verdict_counts_repeatedly(self: Arc<Self>) {
        while self.save_inherited_rows().await.is_err() {
            sleep(RETRY_INTERVAL).await;
        }
        // Nodes that start together would otherwise commit together.
        sleep(SAVE_INTERVAL.mul_f64(rand::random())).await;
        loop {
            // After a failure, the next save includes these counts.
            let _ = self.save_verdict_counts().await;
            sleep(SAVE_INTERVAL).await;
        }
    }

    /// Saves the counts at a shutdown. If the store takes no writes, the next process does.
    pub async fn save_final_verdict_counts(&self) {
        if !self.try_save_verdict_counts().await {
            let _ = timeout(SAVE_TIMEOUT, self.attribute_pending_hits(false)).await;
            self.process_counts.write_unsaved_file();
        }
    }

    /// Saves the counts. Returns false if that takes over [`SAVE_TIMEOUT`] or fails.
    async fn try_save_verdict_counts(&self) -> bool {
        matches!(
            timeout(SAVE_TIMEOUT, self.save_verdict_counts()).await,
            Ok(Ok(()))
        )
    }

    async fn save_inherited_rows(&self) -> Result<(), StoreError> {
        let process = &self.process_counts;
        let rows = process.inherited_rows.lock().clone();
        for row in rows {
            self.store.commit_statistics_row(row).await?;
        }
        let mut rows = process.inherited_rows.lock();
        if !std::mem::take(&mut *rows).is_empty() {
            // If the file stays, the next process merges it again.
            let _ = std::fs::remove_file(&process.unsaved_path);
        }
        Ok(())
    }

    async fn save_verdict_counts(&self) -> Result<(), StoreError> {
        let process = &self.process_counts;
        self.attribute_pending_hits(true).await?;
        self.save_inherited_rows().await?;
        let mut saved_counts = process.saved_counts.lock().await;
        for (unix_day, counts) in process.counter.get_daily_counts() {
            if saved_counts.get(&unix_day) != Some(&counts) {
                let row = process.create_row(unix_day, counts);
                self.store.commit_statistics_row(row).await?;
                saved_counts.insert(unix_day, counts);
            }
        }
        Ok(())
    }

    /// Looks the flagged identifiers of the pending hits up in the member's own reports.
    async fn attribute_pending_hits(&self, needs_majority: bool) -> Result<(), StoreError> {
        let counter = &self.process_counts.counter;
        let attribution_count = &self.process_counts.attribution_count;
        let (previous_count, hits) = {
            let count = attribution_count.lock();
            (*count, counter.list_pending_hits())
        };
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
        let own = BTreeSet::from_iter(match needs_majority {
            true => self.store.select_flagged_identifiers(distinct).await?,
            false => (self.store.select_locally_flagged_identifiers(distinct)).await?,
        });
        let is_peer_only = |list: &Vec<_>| !list.iter().any(|identifier| own.contains(identifier));
        let peer_only_flags = Vec::from_iter(lists.iter().map(is_peer_only));
        let mut count = attribution_count.lock();
        if *count == previous_count {
            *count += 1;
            counter.attribute_hits(&peer_only_flags);
        }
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

    async fn read_outcomes(
        &self,
        query_ids: Vec<Uuid>,
    ) -> Result<Vec<Option<OutcomeRecord>>, Unavailable> {
        let query_ids = query_ids.into_iter().map(Uuid::into_bytes).collect();
        (self.store.read_outcomes(query_ids).await).map_err(|error| Unavailable(error.to_string()))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unsaved_counts_of_version_1_outlast_another_stop_without_a_save() {
        let directory = tempfile::tempdir().unwrap();
        let fixture = include_str!("../../tests/fixtures/unsaved-counts.json");
        std::fs::write(directory.path().join(UNSAVED_FILE_NAME), fixture).unwrap();
        ProcessCounts::load(directory.path()).write_unsaved_file();
        let expected = StatisticsRow::Counts {
            unix_day: 20_828,
            process_id: 7,
            counts: VerdictCounts {
                verdicts: 3,
                hits: 2,
                peer_only_hits: 1,
            },
        };
        let rows = ProcessCounts::load(directory.path()).inherited_rows;
        assert_eq!(rows.into_inner(), [expected]);
    }
}
