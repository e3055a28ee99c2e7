//! Keeps the members' use of their OPRF budgets across restarts, and exports it as metrics.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use nilhaven_config::files::{Access, Document};
use nilhaven_manifest::MemberId;
use nilhaven_protocol::aggregator::{BudgetUse, Budgets};
use nilhaven_protocol::consortium::Consortium;
use nilhaven_protocol::message::BudgetPercents;
use nilhaven_protocol::time::Micros;
use serde::{Deserialize, Serialize};

use super::node::Node;
use crate::budget_metrics::record_budget_use;
use crate::clock::read_monotonic;

/// A crash forgets the use of this long.
const SAVE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct BudgetFile(BTreeMap<MemberId, BudgetUse>);

impl Document for BudgetFile {
    const KIND: &'static str = "oprf_budgets";
    const ACCESS: Access = Access::Private;
}

fn get_file_path(data_directory: &Path) -> PathBuf {
    data_directory.join("oprf-budgets.json")
}

/// An unreadable file counts as an empty one: a damaged disk must not keep the node from recovering.
pub(super) fn load_budgets(data_directory: &Path) -> Budgets {
    let path = get_file_path(data_directory);
    match BudgetFile::read_from(&path) {
        Ok(file) => return Budgets::restore(file.0, read_monotonic()),
        Err(error) if path.exists() => {
            tracing::error!(%error, "the members' OPRF budgets start at zero")
        }
        Err(_) => {}
    }
    Budgets::default()
}

impl Node {
    /// Saves the budgets periodically until `shutdown` ends, and once more then.
    pub(super) async fn save_budgets_until(
        &self,
        data_directory: &Path,
        shutdown: impl Future<Output = ()>,
    ) {
        let mut shutdown = std::pin::pin!(shutdown);
        let mut is_last = false;
        let mut exported_names = BTreeSet::new();
        self.collect_budgets(&mut exported_names);
        while !is_last {
            is_last = tokio::time::timeout(SAVE_INTERVAL, &mut shutdown)
                .await
                .is_ok();
            let file = self.collect_budgets(&mut exported_names);
            let path = get_file_path(data_directory);
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || file.write_to(&path)).await
            {
                tracing::error!(%error, "cannot save the members' OPRF budgets");
            }
        }
    }

    /// Returns the current use, and updates its metrics.
    fn collect_budgets(&self, exported_names: &mut BTreeSet<String>) -> BudgetFile {
        let (versions, now) = (self.manifests.get_versions(), read_monotonic());
        let newest = versions.get_newest();
        let budgets = self.driver.lock_node().get_budgets().clone();
        export_budgets(&budgets, newest, exported_names, now);
        BudgetFile(budgets.list_uses(newest, now))
    }
}

/// The recorder cannot delete a series, so those of `exported_names` that `consortium` lacks are set to 0.
fn export_budgets(
    budgets: &Budgets,
    consortium: &Consortium,
    exported_names: &mut BTreeSet<String>,
    now: Micros,
) {
    let mut removed_names = std::mem::take(exported_names);
    for entry in &consortium.manifest.members {
        removed_names.remove(&entry.name);
        exported_names.insert(entry.name.clone());
        record_budget_use(
            ("member", entry.name.clone()),
            budgets.compute_percents(consortium, entry.id, now),
        );
    }
    for name in removed_names {
        record_budget_use(("member", name), BudgetPercents::default());
    }
}

#[cfg(test)]
mod tests {
    use metrics_exporter_prometheus::PrometheusBuilder;
    use nilhaven_manifest::testing::generate_consortium;

    use super::*;

    #[test]
    fn budget_gauge_of_a_removed_member_falls_to_zero() {
        let mut manifest = generate_consortium(3, 3, 2, 2, &mut rand::rng()).manifest;
        let budget_use = BudgetUse {
            daily: 1e18,
            import: 1e18,
        };
        let budgets = Budgets::restore([(MemberId(2), budget_use)].into(), 0);
        let (recorder, mut names) = (PrometheusBuilder::new().build_recorder(), BTreeSet::new());
        let mut count_used_budgets = |consortium| {
            let export = || export_budgets(&budgets, &consortium, &mut names, 0);
            metrics::with_local_recorder(&recorder, export);
            let text = recorder.handle().render();
            let series = text.lines().filter(|line| line.contains("member="));
            series.filter(|line| !line.ends_with(" 0")).count()
        };
        assert_eq!(count_used_budgets(Consortium::new(manifest.clone())), 2);
        let removed_id = manifest.members.pop().unwrap().id;
        for cohort in &mut manifest.cohorts {
            cohort.retain(|&id| id != removed_id);
        }
        assert_eq!(count_used_budgets(Consortium::new(manifest)), 0);
    }

    #[test]
    fn budget_file_of_version_1_loads() {
        let consortium =
            Consortium::new(generate_consortium(2, 3, 2, 2, &mut rand::rng()).manifest);
        let directory = tempfile::tempdir().unwrap();
        let valid = r#"{"format": 1, "kind": "oprf_budgets", "content": {"1": {"daily": 0.5, "import": 7.0}}}"#;
        for (contents, expected) in [(valid, 7.0), (&valid[1..], 0.0)] {
            std::fs::write(get_file_path(directory.path()), contents).unwrap();
            let uses = load_budgets(directory.path()).list_uses(&consortium, 0);
            assert_eq!(uses[&MemberId(1)].import, expected);
        }
    }
}
