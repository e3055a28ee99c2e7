//! What keeps the sums of one manifest version from isolating a member against those of another.
//!
//! The cohort rule protects members within one version. A coordinator also leaves members out, or
//! proposes no incomplete sum, while a change of cohorts has not reached every member that it concerns.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use nilhaven_manifest::{
    AggregatorSecrets, Manifest, MemberId, Weakening, list_unapproved_versions,
};
use nilhaven_standby::CoverPlan;

use super::responders::Responders;
use crate::consortium::{ACTIVATION_DELAY, Consortium, Versions};
use crate::member_set::MemberSet;
use crate::message::{NodeBits, Ping};
use crate::time::Micros;

/// What applies to a member under a version that it has not approved, or not started under.
#[derive(Clone, Default)]
struct Restrictions {
    /// The manifest versions whose cohorts still apply around the member: each that may be the last
    /// one that it has approved.
    former_versions: BTreeSet<u32>,
    /// Whether the member must not be covered, even if its minimum allows the version's settings.
    is_cover_suspended: bool,
}

impl Restrictions {
    /// Returns those under the last version of `chain`. `is_approved` takes an index into `chain`.
    fn from_approvals(
        member: MemberId,
        chain: &[&Manifest],
        is_approved: impl Fn(usize) -> bool,
    ) -> Self {
        let unapproved = BTreeMap::from_iter(list_unapproved_versions(chain, member, is_approved));
        let latest = chain.last().expect("a chain is never empty");
        let Some(weakenings) = unapproved.get(&latest.version) else {
            return Self::default();
        };
        let is_regrouped = weakenings.contains(&Weakening::RegroupedCohorts);
        Self {
            former_versions: (chain.iter())
                .rfind(|manifest| !unapproved.contains_key(&manifest.version))
                .filter(|approved| is_regrouped || latest.cohort_size < approved.cohort_size)
                .map(|approved| approved.version)
                .into_iter()
                .collect(),
            // A new holder gets no table from an owner that has not approved it.
            is_cover_suspended: (weakenings.iter())
                .any(|weakening| !matches!(weakening, Weakening::NewNamedHolder(_))),
        }
    }
}

/// What a coordinator knows of one member's approvals.
#[derive(Default)]
struct MemberRecord {
    /// The versions that a node had as its newest when it announced that it was ready, or that a minimum has named.
    ready_versions: BTreeSet<u32>,
    /// The last entry of [`CoverPlan::approved_hashes`] that was added to `ready_versions`.
    approved_hash: Option<[u8; 32]>,
    /// See [`CoverPlan::cohort_sizes`].
    cohort_size: Option<u16>,
    /// The k in the member's minimum, while it has a cover.
    min_responders: Option<u16>,
    /// The results of [`Self::derive_restrictions`], by manifest version.
    cache: BTreeMap<u32, Restrictions>,
}

impl MemberRecord {
    /// Returns the restrictions under the last version of `chain`.
    fn derive_restrictions(&self, member: MemberId, chain: &[&Manifest]) -> Restrictions {
        let listed = (0..chain.len()).filter(|&index| chain[index].get_member(member).is_some());
        if self.ready_versions.is_empty()
            && self.cohort_size.is_none()
            && let Some(join_index @ 1..) =
                chain.iter().position(|version| version.is_counted(member))
        {
            return Restrictions {
                former_versions: BTreeSet::from([chain[join_index - 1].version]),
                is_cover_suspended: false,
            };
        }
        let was_ready = |index: usize| self.ready_versions.contains(&chain[index].version);
        let signed_indices = listed.filter(|&index| {
            self.cohort_size == Some(chain[index].cohort_size)
                && (self.min_responders).is_none_or(|k| k == chain[index].min_responders)
        });
        // A minimum of release 0.5.0 names no version, so each one with its settings may be the last
        // approved one, unless a ping shows a later one of them.
        let last_ready_index = signed_indices.clone().rfind(|&index| was_ready(index));
        let observed = Restrictions::from_approvals(member, chain, was_ready);
        // A version that reverts a change which the member has not approved must restrict nothing.
        if last_ready_index.is_some() && observed.former_versions.is_empty() {
            return observed;
        }
        (signed_indices.filter(|&index| Some(index) >= last_ready_index))
            .map(|signed| {
                Restrictions::from_approvals(member, chain, |index| {
                    index == signed || was_ready(index)
                })
            })
            .reduce(|first, other| Restrictions {
                former_versions: &first.former_versions | &other.former_versions,
                is_cover_suspended: first.is_cover_suspended || other.is_cover_suspended,
            })
            .unwrap_or(observed)
    }
}

/// A coordinator's view of how far each manifest version has taken effect.
pub(super) struct Transitions {
    pub versions: Versions<AggregatorSecrets>,
    members: HashMap<MemberId, MemberRecord>,
    /// The highest version that a peer has announced, and when it first did.
    peer_version: (u32, Micros),
}

impl Transitions {
    pub fn new(versions: Versions<AggregatorSecrets>) -> Self {
        Self {
            versions,
            members: HashMap::default(),
            peer_version: (0, 0),
        }
    }

    /// A node is ready only if its operator has approved its newest version. Returns whether `ping`
    /// shows an approval that was unknown.
    pub fn observe_ping(&mut self, member: MemberId, ping: &Ping) -> bool {
        ping.is_responder_ready
            && self.versions.get(ping.manifest_version).is_some()
            && self.add_approval(member, ping.manifest_version)
    }

    /// Records that `member` has been ready under `version`. Returns whether that was unknown.
    pub fn add_approval(&mut self, member: MemberId, version: u32) -> bool {
        let record = self.members.entry(member).or_default();
        let is_new = record.ready_versions.insert(version);
        if is_new {
            record.cache.clear();
        }
        is_new
    }

    pub fn list_approvals(&self) -> Vec<(MemberId, u32)> {
        (self.members.iter())
            .flat_map(|(&member, record)| {
                (record.ready_versions.iter()).map(move |&version| (member, version))
            })
            .collect()
    }

    pub fn observe_peer_version(&mut self, version: u32, now: Micros) {
        if version > self.peer_version.0 {
            self.peer_version = (version, now);
        }
    }

    fn find_restrictions(
        &mut self,
        member: MemberId,
        version: u32,
        cover_plan: &CoverPlan,
    ) -> Restrictions {
        let record = self.members.entry(member).or_default();
        if let Some(&hash) = cover_plan.approved_hashes.get(&member)
            && record.approved_hash != Some(hash)
            && let Some(approved) =
                (1..=self.versions.get_newest().manifest.version).rfind(|&number| {
                    (self.versions.get(number)).is_some_and(|known| known.consortium.hash == hash)
                })
        {
            record.approved_hash = Some(hash);
            record.ready_versions.insert(approved);
            record.cache.clear();
        }
        let settings = (
            (cover_plan.owners.get(&member)).map(|cover| cover.min_responders),
            cover_plan.cohort_sizes.get(&member).copied(),
        );
        if (record.min_responders, record.cohort_size) != settings {
            (record.min_responders, record.cohort_size) = settings;
            record.cache.clear();
        }
        if !record.cache.contains_key(&version) {
            let restrictions =
                record.derive_restrictions(member, &self.versions.list_manifests(version));
            record.cache.insert(version, restrictions);
        }
        record.cache[&version].clone()
    }

    /// Returns whether `version` regroups cohorts or lowers a setting, and `member` is not known
    /// to have approved that.
    pub fn is_cover_suspended(
        &mut self,
        member: MemberId,
        version: u32,
        cover_plan: &CoverPlan,
    ) -> bool {
        self.find_restrictions(member, version, cover_plan)
            .is_cover_suspended
    }

    /// Lists the members that a query by `querier_index` must omit, so that each of `absent_indices`
    /// takes whole units of its former cohorts out of the sum, if it has any.
    pub fn list_excluded_members(
        &mut self,
        consortium: &Consortium,
        querier_index: usize,
        absent_indices: impl Iterator<Item = usize>,
        cover_plan: &CoverPlan,
    ) -> MemberSet {
        let manifest = &consortium.manifest;
        let querier = manifest.members[querier_index].id;
        let mut excluded = MemberSet::default();
        for absent in absent_indices.map(|index| manifest.members[index].id) {
            let restrictions = self.find_restrictions(absent, manifest.version, cover_plan);
            (restrictions.former_versions.into_iter())
                .filter_map(|version| self.versions.get(version))
                .flat_map(|former| {
                    manifest.list_former_dependents(&former.consortium.manifest, querier, absent)
                })
                .filter_map(|member| consortium.get_member_index(member))
                .for_each(|index| excluded.insert(index));
        }
        excluded
    }

    /// Returns whether a sum under `version` may lack members only because a removal is spreading.
    pub fn requires_complete_sums(
        &self,
        version: u32,
        responders: &Responders,
        now: Micros,
    ) -> bool {
        let newest = &self.versions.get_newest().manifest;
        // A peer that has a version which this node is still fetching may have disconnected a member.
        if self.peer_version.0 > newest.version && now < self.peer_version.1 + ACTIVATION_DELAY {
            return true;
        }
        let Some(removal) = self.versions.find_last_removal() else {
            return false;
        };
        let holds_version = |member, version| {
            (responders.select_node(member, NodeBits::MAX, version, now)).is_some()
        };
        version < removal.consortium.manifest.version
            || (!removal.is_older_than(ACTIVATION_DELAY, now)
                && (newest.list_counted_ids())
                    .any(|member| holds_version(member, 0) && !holds_version(member, version)))
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::{list_weakenings, testing::generate_consortium};

    use super::*;

    const MEMBER: MemberId = MemberId(0);
    const CHANGES: [fn(&mut Manifest); 6] = [
        |manifest| manifest.cohort_size = 1,
        |manifest| manifest.cohort_size = 2,
        |manifest| manifest.cohort_size = 3,
        |manifest| manifest.min_responders = 2,
        |manifest| manifest.min_responders = 3,
        |manifest| manifest.cohorts.swap(0, 1),
    ];

    /// Calls `check` with every chain that up to `depth` of [`CHANGES`] derive from `chain`.
    fn visit_chains(chain: &[&Manifest], depth: usize, check: &impl Fn(&[&Manifest])) {
        check(chain);
        for change in CHANGES.iter().filter(|_| depth > 0) {
            let previous = chain[chain.len() - 1];
            let mut draft = previous.draft_successor();
            change(&mut draft);
            if draft.cohort_size != previous.cohort_size {
                draft.set_grouping(draft.derive_grouping(chain));
            }
            visit_chains(&[chain, &[&draft]].concat(), depth - 1, check);
        }
    }

    /// Compares a coordinator's restrictions with the member's own rule. The member has approved the
    /// indices in `approved_bits`, and has stopped while it was ready under `chain[stop_index]`.
    fn check_restrictions(chain: &[&Manifest], stop_index: usize, approved_bits: u32) {
        let is_approved = |index| approved_bits >> index & 1 == 1;
        let is_ready =
            |&index: &usize| list_weakenings(&chain[..=index], MEMBER, is_approved).is_empty();
        if !is_ready(&stop_index) {
            return;
        }
        let (signed, latest) = (chain[stop_index], chain[chain.len() - 1]);
        let weakenings = list_weakenings(chain, MEMBER, is_approved);
        for has_pings in [true, false] {
            let ready_indices = (0..=stop_index).filter(|index| has_pings && is_ready(index));
            let record = MemberRecord {
                ready_versions: ready_indices.map(|index| chain[index].version).collect(),
                cohort_size: Some(signed.cohort_size),
                min_responders: Some(signed.min_responders),
                ..MemberRecord::default()
            };
            let restrictions = record.derive_restrictions(MEMBER, chain);
            let settings = Vec::from_iter(chain.iter().map(|version| {
                (
                    version.min_responders,
                    version.cohort_size,
                    version.cohorts[0][0].0,
                )
            }));
            let case = (settings, stop_index, approved_bits, has_pings);
            let is_covered = !restrictions.is_cover_suspended
                && latest.min_responders >= signed.min_responders
                && latest.cohort_size >= signed.cohort_size;
            assert!(
                !is_covered || weakenings.is_empty(),
                "{weakenings:?} in {case:?}"
            );
            if has_pings && weakenings.is_empty() {
                assert!(!restrictions.is_cover_suspended, "{case:?}");
                assert!(restrictions.former_versions.is_empty(), "{case:?}");
            }
        }
    }

    #[test]
    fn a_stopped_member_is_covered_only_under_versions_that_it_would_score_under() {
        let genesis = generate_consortium(6, 3, 2, 3, &mut rand::rng()).manifest;
        visit_chains(&[&genesis], 4, &|chain| {
            for stop_index in 0..chain.len() {
                for approved_bits in (0..2 << stop_index).step_by(2) {
                    check_restrictions(chain, stop_index, approved_bits);
                }
            }
        });
    }

    /// Applies `changes` to a first version with k = 3 and cohorts of 2. Returns the restrictions under
    /// the last version, for a minimum with those settings and pings under `ready_versions`.
    fn derive_after_changes(changes: &[fn(&mut Manifest)], ready_versions: &[u32]) -> Restrictions {
        let mut chain = vec![generate_consortium(6, 3, 2, 3, &mut rand::rng()).manifest];
        for change in changes {
            let mut draft = chain[chain.len() - 1].draft_successor();
            change(&mut draft);
            draft.reassign_cohorts();
            chain.push(draft);
        }
        let record = MemberRecord {
            ready_versions: ready_versions.iter().copied().collect(),
            cohort_size: Some(2),
            min_responders: Some(3),
            ..MemberRecord::default()
        };
        record.derive_restrictions(MEMBER, &Vec::from_iter(&chain))
    }

    fn swap_mates(manifest: &mut Manifest) {
        let [first, second] = manifest.cohorts.get_disjoint_mut([0, 1]).unwrap();
        std::mem::swap(&mut first[1], &mut second[0]);
    }

    #[test]
    fn the_cohorts_of_each_version_that_may_be_the_last_approved_one_apply() {
        let former_versions = [&[][..], &[1], &[1, 2]].map(|ready_versions| {
            let changes = [swap_mates, |manifest: &mut Manifest| {
                manifest.cohort_size = 1
            }];
            Vec::from_iter(derive_after_changes(&changes, ready_versions).former_versions)
        });
        assert_eq!(former_versions, [vec![1, 2], vec![1, 2], vec![2]]);
    }

    const RAISE_AND_RESTORE_K: [fn(&mut Manifest); 2] = [
        |manifest| manifest.min_responders = 4,
        |manifest| manifest.min_responders = 3,
    ];

    #[test]
    fn a_restored_k_suspends_the_cover_until_it_is_approved() {
        assert!(derive_after_changes(&RAISE_AND_RESTORE_K, &[1]).is_cover_suspended);
        assert!(!derive_after_changes(&RAISE_AND_RESTORE_K, &[3]).is_cover_suspended);
    }
}
