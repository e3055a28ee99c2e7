//! Keeps the report store at the newest manifest's maximum report age.

use std::sync::Arc;
use std::time::Duration;

use nilhaven_store::{MaxReportAge, Role};

use super::node::Node;
use crate::clock::read_monotonic;

/// Unless the manifest allows a former maximum, the member counts in no verdict until it has applied the new one.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Node {
    pub fn get_max_report_age(&self) -> MaxReportAge {
        let versions = self.manifests.get_versions();
        let manifest = &versions.get_newest().manifest;
        MaxReportAge {
            manifest_version: manifest.version,
            days: manifest.max_report_age_days,
        }
    }

    /// Returns whether an earlier manifest version may still have batches, whose verdicts would not mention a sweep.
    fn is_sweep_deferred(&self) -> bool {
        let versions = self.manifests.get_versions();
        let newest = &versions.get_newest().manifest;
        let now = read_monotonic();
        newest.allows_former_report_age
            && (1..newest.version)
                .filter_map(|number| versions.get_current(number, now))
                .any(|version| !version.consortium.manifest.allows_former_report_age)
    }

    /// Applies each new maximum while this node leads its store.
    pub async fn follow_max_report_age(self: Arc<Self>) {
        loop {
            let target = self.get_max_report_age();
            if self.store.is_report_age_pending(target)
                && self.store.get_status().role == Role::Leader
                && !self.is_sweep_deferred()
                && let Err(error) = self.store.apply_report_age(target).await
            {
                tracing::debug!(%error, "the sweep for max_report_age_days will be continued");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}
