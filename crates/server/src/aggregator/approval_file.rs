//! Keeps what the members' pings have shown of their approvals across restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use nilhaven_config::files::{Access, Document};
use nilhaven_manifest::MemberId;
use nilhaven_protocol::consortium::Versions;
use serde::{Deserialize, Serialize};

use super::node::Node;

const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// The members that have been ready under each manifest. The key is its hash in hexadecimal, since
/// the replacement of a withdrawn version has the same number.
#[derive(Default, Serialize, Deserialize)]
#[serde(transparent)]
struct ApprovalFile(BTreeMap<String, BTreeSet<MemberId>>);

impl Document for ApprovalFile {
    const KIND: &'static str = "member_approvals";
    const ACCESS: Access = Access::Private;
}

impl ApprovalFile {
    fn new<S>(approvals: &[(MemberId, u32)], versions: &Versions<S>) -> Self {
        let mut file = Self::default();
        for &(member, number) in approvals {
            if let Some(version) = versions.get(number) {
                let hash = hex::encode(version.consortium.hash);
                file.0.entry(hash).or_default().insert(member);
            }
        }
        file
    }
}

fn get_file_path(data_directory: &Path) -> PathBuf {
    data_directory.join("member-approvals.json")
}

/// Returns pairs of a member and a version that it has approved. An unreadable file approves nothing.
pub(super) fn load_approvals<S>(
    data_directory: &Path,
    versions: &Versions<S>,
) -> Vec<(MemberId, u32)> {
    let path = get_file_path(data_directory);
    let file = ApprovalFile::read_from(&path).unwrap_or_else(|error| {
        if path.exists() {
            tracing::error!(%error, "the approvals of absent members are unknown");
        }
        ApprovalFile::default()
    });
    (1..=versions.get_newest().manifest.version)
        .filter_map(|number| {
            let hash = hex::encode(versions.get(number)?.consortium.hash);
            Some(
                file.0
                    .get(&hash)?
                    .iter()
                    .map(move |&member| (member, number)),
            )
        })
        .flatten()
        .collect()
}

impl Node {
    /// Saves the approvals whenever the coordinator has observed a new one, until `shutdown` ends.
    pub(super) async fn save_approvals_until(
        &self,
        data_directory: &Path,
        shutdown: impl Future<Output = ()>,
    ) {
        let mut shutdown = std::pin::pin!(shutdown);
        let mut has_failed = false;
        loop {
            tokio::select! {
                biased;
                () = self.approval_observed.notified() => {}
                () = &mut shutdown => return,
                () = tokio::time::sleep(RETRY_INTERVAL), if has_failed => {}
            }
            let approvals = self.driver.lock_node().list_approvals();
            let file = ApprovalFile::new(&approvals, &self.manifests.get_versions());
            let path = get_file_path(data_directory);
            let result = tokio::task::spawn_blocking(move || file.write_to(&path)).await;
            if let Ok(Err(error)) = &result {
                tracing::error!(%error, "cannot save the members' approvals");
            }
            has_failed = !matches!(result, Ok(Ok(())));
        }
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;
    use nilhaven_protocol::consortium::{Consortium, Version};

    use super::*;

    #[test]
    fn approval_file_of_version_1_loads_only_for_its_manifest() {
        let [versions, other_versions] = [(); 2].map(|()| {
            let manifest = generate_consortium(2, 3, 2, 2, &mut rand::rng()).manifest;
            Versions::new(Version {
                consortium: Consortium::new(manifest),
                secrets: (),
                installed_at: None,
            })
        });
        let directory = tempfile::tempdir().unwrap();
        let hash = hex::encode(versions.get_newest().hash);
        let valid =
            format!(r#"{{"format": 1, "kind": "member_approvals", "content": {{"{hash}": [1]}}}}"#);
        for (contents, expected) in [(&valid[..], vec![(MemberId(1), 1)]), (&valid[1..], vec![])] {
            std::fs::write(get_file_path(directory.path()), contents).unwrap();
            assert_eq!(load_approvals(directory.path(), &versions), expected);
            assert_eq!(load_approvals(directory.path(), &other_versions), []);
        }
    }
}
