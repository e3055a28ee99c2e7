//! Migrates the member's reports to the current normalization version.
//!
//! Until that is complete no node of the member scores, so a verdict leaves the member out and says
//! so, instead of missing a report whose token is outdated. See
//! `journal/design/normalization-version-2.md`.

use std::time::Duration;

use futures::StreamExt;
use nilhaven_api::ReportState;
use nilhaven_crypto::Token;
use nilhaven_identifier::{NORMALIZATION_VERSION, NormalizedIdentifier};
use nilhaven_protocol::message::{Allowance, Rejection};
use nilhaven_store::{MAX_EXPORT_PAGE_SIZE, Role, StoreError, StoredReport, Unavailability};
use tokio::sync::Mutex;

use crate::member::node::Node;

/// A new store's migration takes one write, so the first polls are frequent.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_REPORTS: usize = 256;
/// The time between two evaluations if `oprf_per_s` is 1 and `import_per_s` is 0. With their check
/// elements, they take a quarter of the rate that queries use.
const LIVE_INTERVAL_AT_UNIT_RATE: Duration = Duration::from_secs(8);
/// The rest of the daily OPRF budget is reserved for queries and live reports.
const MAX_DAILY_BUDGET_PERCENT: u8 = 50;

/// The result of [`convert_identifiers`] on one page of the export.
struct ConversionPage {
    last_report_id: String,
    /// Each report that changes, after its new identifiers.
    changes: Vec<(Vec<NormalizedIdentifier>, StoredReport)>,
}

impl Node {
    /// Releases the store's levels once it has the current normalization version. Its leader does the work.
    pub async fn migrate_reports(&self) {
        let mut interval = MIN_POLL_INTERVAL;
        loop {
            match self.store.get_normalization_version().await {
                Ok(NORMALIZATION_VERSION) => break,
                Ok(version) if self.store.get_status().role == Role::Leader => {
                    match self.retokenize_store(version).await {
                        Ok(()) => continue,
                        Err(StoreError::Unavailable(Unavailability::UnverifiedHistory)) => {}
                        Err(error) => tracing::warn!(%error, "retokenization will start over"),
                    }
                }
                _ => {}
            }
            tokio::time::sleep(interval).await;
            interval = MAX_POLL_INTERVAL.min(2 * interval);
        }
        self.store.set_levels_withheld(false);
    }

    /// Reports that are saved during the scan already have the current version.
    async fn retokenize_store(&self, stored_version: u16) -> Result<(), StoreError> {
        let report_count = tokio::select! {
            result = self.convert_reports() => result?,
            () = self.wait_for_equivalents_markers(), if stored_version == 2 => 0,
        };
        self.store
            .set_normalization_version(NORMALIZATION_VERSION)
            .await?;
        tracing::info!(
            report_count,
            version = NORMALIZATION_VERSION,
            "retokenization is complete"
        );
        Ok(())
    }

    /// Returns once the markers show that every report has the forms of version 3, so that no scan is needed.
    async fn wait_for_equivalents_markers(&self) {
        while !self.store.has_all_equivalents_markers().await {
            tokio::time::sleep(MAX_POLL_INTERVAL).await;
        }
    }

    async fn wait_for_leadership_loss(&self) {
        while self.store.get_status().role == Role::Leader {
            tokio::time::sleep(MAX_POLL_INTERVAL).await;
        }
    }

    /// Applies [`convert_identifiers`] to every report that is not retracted, and returns how many have changed.
    /// If this node stops leading, it saves the reports that it has evaluated and returns an error.
    async fn convert_reports(&self) -> Result<usize, StoreError> {
        let (mut after, mut report_count) = (None, 0);
        let pacing_lock = Mutex::new(());
        while let Some(page) = self.read_page(after).await? {
            after = Some(page.last_report_id);
            let change_count = page.changes.len();
            let migrated: Vec<_> = futures::stream::iter(page.changes)
                .map(|(identifiers, report)| {
                    self.retokenize_report(report, identifiers, &pacing_lock)
                })
                .buffer_unordered(MAX_CONCURRENT_REPORTS)
                .take_until(self.wait_for_leadership_loss())
                .collect()
                .await;
            report_count += migrated.len();
            self.store.retokenize_reports(&migrated).await?;
            if migrated.len() < change_count {
                return Err(Unavailability::NoLeader.into());
            }
        }
        Ok(report_count)
    }

    /// Returns `None` if no report ID follows `after`.
    async fn read_page(&self, after: Option<String>) -> Result<Option<ConversionPage>, StoreError> {
        let records = (self.store.export_reports(after, MAX_EXPORT_PAGE_SIZE)).await?;
        // A page takes milliseconds to check, and this thread also serves queries.
        let selection = tokio::task::spawn_blocking(move || {
            Some(ConversionPage {
                last_report_id: records.last()?.report_id.clone(),
                changes: (records.into_iter())
                    .filter(|record| record.state != ReportState::Retracted)
                    .filter_map(|record| record.report)
                    .filter_map(|report| {
                        Some((convert_identifiers(&report.content.identifiers)?, report))
                    })
                    .collect(),
            })
        });
        Ok(selection.await.expect("the selection panicked"))
    }

    /// Gives `report` the `identifiers`, and evaluates only those that are new to it.
    async fn retokenize_report(
        &self,
        mut report: StoredReport,
        identifiers: Vec<NormalizedIdentifier>,
        pacing_lock: &Mutex<()>,
    ) -> StoredReport {
        let mut tokens = Vec::new();
        for identifier in &identifiers {
            let saved = &report.content.identifiers;
            tokens.push(match saved.iter().position(|other| other == identifier) {
                Some(index) => report.tokens[index],
                None => self.wait_for_token(identifier, pacing_lock).await,
            });
        }
        (report.content.identifiers, report.tokens) = (identifiers, tokens);
        report
    }

    /// Retries until the aggregators have restarted and the quota allows the evaluation.
    async fn wait_for_token(
        &self,
        identifier: &NormalizedIdentifier,
        pacing_lock: &Mutex<()>,
    ) -> Token {
        loop {
            let allowance = self.wait_for_allowance(pacing_lock).await;
            match self.tokenize_identifiers([identifier], allowance).await {
                Ok(tokens) => return tokens[0],
                // Concurrent evaluations may share one request.
                Err(Rejection::QuotaExceeded)
                    if allowance == Allowance::Import
                        && self.may_exceed_import_budget(MAX_CONCURRENT_REPORTS) =>
                {
                    self.faults.record_migration_stall(allowance);
                }
                Err(rejection) => tracing::debug!(%rejection, "retokenization is waiting"),
            }
            tokio::time::sleep(MAX_POLL_INTERVAL).await;
        }
    }

    /// Returns the allowance of one evaluation. `pacing_lock` serializes the delays of [`Allowance::Live`].
    async fn wait_for_allowance(&self, pacing_lock: &Mutex<()>) -> Allowance {
        let _guard = pacing_lock.lock().await;
        loop {
            let versions = self.manifests.get_versions();
            let oprf_per_s = match versions.get_newest().manifest.get_member(self.member) {
                Some(entry) if entry.quotas.import_per_s > 0 => return Allowance::Import,
                entry => entry.map_or(1, |entry| entry.quotas.oprf_per_s.max(1)),
            };
            if self.has_budget_quorum(Allowance::Live, |used| {
                used.daily < MAX_DAILY_BUDGET_PERCENT
            }) {
                tokio::time::sleep(LIVE_INTERVAL_AT_UNIT_RATE / oprf_per_s).await;
                return Allowance::Live;
            }
            self.faults.record_migration_stall(Allowance::Live);
            tokio::time::sleep(MAX_POLL_INTERVAL).await;
        }
    }
}

fn resolve_aliases(saved: &[NormalizedIdentifier]) -> Option<Vec<NormalizedIdentifier>> {
    saved.iter().find_map(NormalizedIdentifier::resolve_alias)?;
    let resolve = |old: &NormalizedIdentifier| old.resolve_alias().unwrap_or_else(|| old.clone());
    let mut identifiers = Vec::from_iter(saved.iter().map(resolve));
    identifiers.sort_unstable();
    identifiers.dedup();
    Some(identifiers)
}

/// Returns the identifiers that replace those of a report, or `None` if they stay.
///
/// The canonical form of a device follows the reported one, as in the reports that release 0.5.0 saved.
fn convert_identifiers(saved: &[NormalizedIdentifier]) -> Option<Vec<NormalizedIdentifier>> {
    let mut identifiers = resolve_aliases(saved).unwrap_or_else(|| saved.to_vec());
    for index in 0..identifiers.len() {
        let canonical = identifiers[index].resolve_device_form();
        identifiers.extend(canonical.filter(|form| !identifiers.contains(form)));
    }
    (identifiers != saved).then_some(identifiers)
}
