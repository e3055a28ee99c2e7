//! Migrates the member's reports to the current normalization version.
//!
//! Until that is complete no node of the member scores, so a verdict leaves the member out and says
//! so, instead of missing a report whose token is outdated. See `journal/normalization-version-2.md`.

use std::time::Duration;

use futures::StreamExt;
use nilhaven_api::ReportState;
use nilhaven_crypto::Token;
use nilhaven_identifier::{NORMALIZATION_VERSION, NormalizedIdentifier};
use nilhaven_protocol::message::Allowance;
use nilhaven_store::{MAX_EXPORT_PAGE_SIZE, Role, StoreError, StoredReport};

use crate::member::node::Node;

/// A new store's migration takes one write, so the first polls are frequent.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);
const MAX_CONCURRENT_REPORTS: usize = 256;

impl Node {
    /// Releases the store's levels once it has the current normalization version. Its leader does the work.
    pub async fn migrate_reports(&self) {
        let mut interval = MIN_POLL_INTERVAL;
        loop {
            match self.store.get_normalization_version().await {
                Ok(NORMALIZATION_VERSION) => break,
                Ok(_) if self.store.get_status().role == Role::Leader => {
                    match self.retokenize_store().await {
                        Ok(()) => continue,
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
    async fn retokenize_store(&self) -> Result<(), StoreError> {
        let (mut after, mut report_count) = (None, 0);
        loop {
            let page = self
                .store
                .export_reports(after, MAX_EXPORT_PAGE_SIZE)
                .await?;
            let Some(last) = page.last() else { break };
            after = Some(last.report_id.clone());
            // A page takes milliseconds to check, and this thread also serves queries.
            let selection = tokio::task::spawn_blocking(move || {
                (page.into_iter())
                    .filter(|record| record.state != ReportState::Retracted)
                    .filter_map(|record| record.report.filter(is_outdated))
                    .collect::<Vec<_>>()
            });
            let migrated: Vec<_> =
                futures::stream::iter(selection.await.expect("the selection panicked"))
                    .map(|report| self.retokenize_report(report))
                    .buffer_unordered(MAX_CONCURRENT_REPORTS)
                    .collect()
                    .await;
            report_count += migrated.len();
            self.store.retokenize_reports(&migrated).await?;
        }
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

    async fn retokenize_report(&self, mut report: StoredReport) -> StoredReport {
        let mut pairs = Vec::new();
        for (identifier, token) in report.content.identifiers.into_iter().zip(report.tokens) {
            pairs.push(match identifier.resolve_alias() {
                Some(current) => {
                    let token = self.wait_for_token(&current).await;
                    (current, token)
                }
                None => (identifier, token),
            });
        }
        pairs.sort_unstable();
        pairs.dedup();
        (report.content.identifiers, report.tokens) = pairs.into_iter().unzip();
        report
    }

    /// Retries until the aggregators have restarted and the quota allows the evaluation.
    async fn wait_for_token(&self, identifier: &NormalizedIdentifier) -> Token {
        loop {
            let versions = self.manifests.get_versions();
            let allowance = match versions.get_newest().manifest.get_member(self.member) {
                Some(entry) if entry.quotas.import_per_s > 0 => Allowance::Import,
                _ => Allowance::Live,
            };
            match self.tokenize_identifiers([identifier], allowance).await {
                Ok(tokens) => return tokens[0],
                Err(rejection) => tracing::debug!(%rejection, "retokenization is waiting"),
            }
            tokio::time::sleep(MAX_POLL_INTERVAL).await;
        }
    }
}

fn is_outdated(report: &StoredReport) -> bool {
    let mut identifiers = report.content.identifiers.iter();
    identifiers.any(|identifier| identifier.resolve_alias().is_some())
}
