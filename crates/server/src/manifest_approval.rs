//! Tracks which manifest versions a member node may not score under until its operator approves.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use nilhaven_config::{Approvals, ConfigError};
use nilhaven_manifest::{Manifest, MemberId, MemberSecrets, NamedHolders, SignedManifest};
use nilhaven_protocol::consortium::Versions;

/// The manifest under which a member publishes its tables.
#[derive(Clone)]
pub struct PublishingManifest {
    pub manifest: Manifest,
    /// The hash of the newest version that the member has approved.
    pub approved_hash: [u8; 32],
}

/// Returns the newest manifest. While that is not approved, `member` has no holders in the result,
/// so it publishes nothing and withdraws its coverage. The withdrawal states the approved cohort size.
pub(crate) fn get_publishing_manifest(
    versions: &Versions<MemberSecrets>,
    member: MemberId,
) -> PublishingManifest {
    let mut approved_hash = versions.get_newest().hash;
    let mut manifest = versions.get_newest().manifest.clone();
    if let Some(index) = manifest
        .member_index(member)
        .filter(|_| versions.awaits_approval())
    {
        manifest.members[index].declaration.holders = Some(NamedHolders::default());
        let approved = (1..manifest.version)
            .filter(|number| !versions.unapproved.contains(number))
            .filter_map(|number| versions.get(number))
            .next_back();
        if let Some(approved) = approved {
            manifest.cohort_size = approved.consortium.manifest.cohort_size;
            approved_hash = approved.consortium.hash;
        }
    }
    PublishingManifest {
        manifest,
        approved_hash,
    }
}

/// Returns whether some approved version counts the same members as `manifest`. A sum over all of them
/// depends on nothing else that needs an approval.
pub(crate) fn has_approved_members<S>(versions: &Versions<S>, manifest: &Manifest) -> bool {
    (1..=versions.get_newest().manifest.version)
        .rev()
        .filter(|number| !versions.unapproved.contains(number))
        .filter_map(|number| versions.get(number))
        .any(|version| {
            (version.consortium.manifest.list_counted_ids()).eq(manifest.list_counted_ids())
        })
}

pub(crate) struct ApprovalState {
    member: MemberId,
    directory: PathBuf,
    approvals: Approvals,
    chain: Vec<SignedManifest>,
    /// The weakenings of the newest version and the remedy, if that version is not approved.
    pub required_action: Option<String>,
}

impl ApprovalState {
    pub fn is_member_removed(&self) -> bool {
        (self.chain.last())
            .is_some_and(|signed| signed.manifest().get_member(self.member).is_none())
    }

    pub fn load(
        directory: &Path,
        member: MemberId,
        chain: Vec<SignedManifest>,
    ) -> Result<Self, ConfigError> {
        Approvals::migrate(directory, &chain, member)?;
        Ok(Self {
            member,
            directory: directory.to_owned(),
            chain,
            approvals: Approvals::load(directory)?,
            required_action: None,
        })
    }

    /// Approves the version with `hash` durably. It keeps what `config renew` has added to the file.
    pub fn save_approval(&mut self, hash: [u8; 32]) -> Result<(), ConfigError> {
        let mut approvals = Approvals::load(&self.directory)?;
        approvals.insert_hash(hash);
        approvals.save(&self.directory)?;
        self.approvals = approvals;
        Ok(())
    }

    pub fn add_version(&mut self, signed: SignedManifest) {
        self.chain.push(signed);
    }

    /// Returns the installed version with `hash`.
    pub fn find_version(&self, hash: [u8; 32]) -> Option<u32> {
        let signed = self.chain.iter().find(|signed| signed.hash() == hash)?;
        Some(signed.manifest().version)
    }

    /// Returns the unapproved versions, and updates the status, the metric and the log.
    pub fn evaluate_chain(&mut self) -> BTreeSet<u32> {
        let unapproved = self.approvals.list_unapproved(&self.chain, self.member);
        let newest = self.chain.last().expect("a chain is never empty");
        let pending = unapproved
            .last()
            .filter(|(version, _)| *version == newest.manifest().version);
        self.required_action = pending.map(|(version, weakenings)| {
            format!(
                "this node does not score until manifest version {version} is approved: {}; \
                 to approve it, run `nilhaven manifest approve --hash {}`",
                Vec::from_iter(weakenings.iter().map(ToString::to_string)).join(", "),
                hex::encode(newest.hash())
            )
        });
        if let Some(action) = &self.required_action {
            tracing::error!("{action}");
        }
        unapproved.into_iter().map(|(version, _)| version).collect()
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;
    use nilhaven_protocol::consortium::{Consortium, Version};

    use super::*;

    /// Returns versions 1 to 3, with k = 3, 2 and 1.
    fn create_chain() -> Vec<SignedManifest> {
        let genesis = generate_consortium(4, 3, 2, 3, &mut rand::rng()).manifest;
        let versions = std::iter::successors(Some(genesis), |previous| {
            Some(Manifest {
                min_responders: previous.min_responders - 1,
                ..previous.draft_successor()
            })
        });
        versions.take(3).map(SignedManifest::new).collect()
    }

    #[test]
    fn unapproved_version_has_approved_members_unless_it_changes_them() {
        let mut chain = Vec::from_iter(
            create_chain()
                .iter()
                .map(|signed| signed.manifest().clone()),
        );
        chain[2].members.pop();
        chain[2].reassign_cohorts();
        let create_version = |index: usize| Version {
            consortium: Consortium::new(chain[index].clone()),
            secrets: (),
            installed_at: None,
        };
        let mut versions = Versions::new(create_version(0));
        (1..3).for_each(|index| versions.insert(create_version(index)));
        versions.unapproved = [2, 3].into();
        assert!(has_approved_members(&versions, &chain[1]));
        assert!(!has_approved_members(&versions, &chain[2]));
        versions.unapproved = [2].into();
        assert!(has_approved_members(&versions, &chain[2]));
    }

    #[test]
    fn upgraded_node_keeps_scoring_and_needs_approval_only_for_later_versions() {
        let (directory, chain) = (tempfile::tempdir().unwrap(), create_chain());
        let mut state =
            ApprovalState::load(directory.path(), MemberId(0), chain[..2].to_vec()).unwrap();
        assert!(state.evaluate_chain().is_empty());
        let mut restarted = ApprovalState::load(directory.path(), MemberId(0), chain).unwrap();
        assert_eq!(restarted.evaluate_chain(), [3].into());
    }

    #[test]
    fn node_that_has_lost_the_file_has_approved_nothing() {
        let (directory, chain) = (tempfile::tempdir().unwrap(), create_chain());
        ApprovalState::load(directory.path(), MemberId(0), chain[..1].to_vec()).unwrap();
        std::fs::remove_file(directory.path().join("approvals.json")).unwrap();
        let mut restarted = ApprovalState::load(directory.path(), MemberId(0), chain).unwrap();
        assert_eq!(restarted.evaluate_chain(), [2, 3].into());
    }

    #[test]
    fn upgrade_approves_only_the_holders_that_release_0_4_did_not_ask_about() {
        let mut genesis = create_chain()[0].manifest().clone();
        let list = NamedHolders {
            table: vec![genesis.members[1].name.clone()],
            key: vec![genesis.members[3].name.clone()],
        };
        let mut successor = genesis.draft_successor();
        successor.members[0].declaration.holders = Some(list.clone());
        successor.members[3].id = MemberId(4);
        successor.reassign_cohorts();
        for (former_list, expected) in [(None, vec![]), (Some(list), vec![2])] {
            genesis.members[0].declaration.holders = former_list;
            let chain = [genesis.clone(), successor.clone()].map(SignedManifest::new);
            let directory = tempfile::tempdir().unwrap();
            Approvals::default().save(directory.path()).unwrap();
            let mut state =
                ApprovalState::load(directory.path(), MemberId(0), chain.into()).unwrap();
            assert_eq!(Vec::from_iter(state.evaluate_chain()), expected);
        }
    }

    #[test]
    fn provisioned_approvals_add_to_those_of_the_node() {
        let (directory, chain) = (tempfile::tempdir().unwrap(), create_chain());
        let save_approval = |index: usize| {
            let mut approvals = Approvals::default();
            approvals.insert_hash(chain[index].hash());
            approvals.save(directory.path()).unwrap();
        };
        save_approval(2);
        let [own, provisioned] = ["approvals.json", "approvals.provisioned.json"]
            .map(|name| directory.path().join(name));
        std::fs::rename(own, provisioned).unwrap();
        save_approval(1);
        let mut state = ApprovalState::load(directory.path(), MemberId(0), chain).unwrap();
        assert!(state.evaluate_chain().is_empty());
    }

    #[test]
    fn stored_approval_applies_after_a_restart() {
        let (directory, chain) = (tempfile::tempdir().unwrap(), create_chain());
        let hash = hex::encode(chain[2].hash());
        let contents =
            format!(r#"{{"format": 1, "kind": "manifest_approvals", "content": ["{hash}"]}}"#);
        std::fs::write(directory.path().join("approvals.json"), contents).unwrap();
        let mut state = ApprovalState::load(directory.path(), MemberId(0), chain).unwrap();
        assert_eq!(state.evaluate_chain(), [2].into());
        assert_eq!(state.required_action, None);
    }
}
