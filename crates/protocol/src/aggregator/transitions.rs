//! What keeps the sums of one manifest version from isolating a member against those of another.
//!
//! The cohort rule protects members within one version. A coordinator also leaves members out, or
//! proposes no incomplete sum, while a change of cohorts has not reached every member that it concerns.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use nilhaven_manifest::{AggregatorSecrets, MemberId, Weakening, list_unapproved_versions};
use nilhaven_standby::CoverPlan;

use super::responders::Responders;
use crate::consortium::{ACTIVATION_DELAY, Consortium, Versions};
use crate::member_set::MemberSet;
use crate::message::{NodeBits, Ping};
use crate::time::Micros;

/// The cohorts that still apply around a member that has not approved, or not started under, later ones.
#[derive(Clone, Copy)]
struct FormerCohorts {
    /// The manifest version that has them.
    version: u32,
    /// Whether the later cohorts are a regrouping, which the member's minimum does not rule out.
    is_regrouped: bool,
}

/// What a coordinator knows of one member's approvals.
#[derive(Default)]
struct MemberRecord {
    /// The versions that a node had as its newest when it announced that it was ready.
    ready_versions: BTreeSet<u32>,
    /// See [`CoverPlan::cohort_sizes`].
    cohort_size: Option<u16>,
    /// The results of [`Self::derive_former_cohorts`], by manifest version.
    cache: BTreeMap<u32, Option<FormerCohorts>>,
}

impl MemberRecord {
    fn derive_former_cohorts(
        &self,
        member: MemberId,
        version: u32,
        versions: &Versions<AggregatorSecrets>,
    ) -> Option<FormerCohorts> {
        let chain = versions.list_manifests(version);
        let is_listed = |index: &usize| chain[*index].get_member(member).is_some();
        let listed = (0..chain.len()).filter(is_listed);
        let join_index = listed.clone().next()?;
        if self.ready_versions.is_empty() && self.cohort_size.is_none() && join_index > 0 {
            return Some(FormerCohorts {
                version: chain[join_index - 1].version,
                is_regrouped: false,
            });
        }
        // A minimum names no version, and so proves only the approval of the first one with its size.
        let signed_index =
            (listed.clone()).find(|&index| Some(chain[index].cohort_size) == self.cohort_size);
        let unapproved = list_unapproved_versions(&chain, member, |index| {
            Some(index) == signed_index || self.ready_versions.contains(&chain[index].version)
        });
        let (_, weakenings) = unapproved.last().filter(|entry| entry.0 == version)?;
        let approved = (listed.map(|index| chain[index]))
            .rfind(|manifest| unapproved.iter().all(|entry| entry.0 != manifest.version))?;
        let is_regrouped = weakenings.contains(&Weakening::RegroupedCohorts);
        (is_regrouped || chain.last()?.cohort_size < approved.cohort_size).then_some(
            FormerCohorts {
                version: approved.version,
                is_regrouped,
            },
        )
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

    /// A node is ready only if its operator has approved its newest version.
    pub fn observe_ping(&mut self, member: MemberId, ping: &Ping) {
        if ping.is_responder_ready && self.versions.get(ping.manifest_version).is_some() {
            let record = self.members.entry(member).or_default();
            if record.ready_versions.insert(ping.manifest_version) {
                record.cache.clear();
            }
        }
    }

    pub fn observe_peer_version(&mut self, version: u32, now: Micros) {
        if version > self.peer_version.0 {
            self.peer_version = (version, now);
        }
    }

    fn find_former_cohorts(
        &mut self,
        member: MemberId,
        version: u32,
        cover_plan: &CoverPlan,
    ) -> Option<FormerCohorts> {
        let record = self.members.entry(member).or_default();
        let cohort_size = cover_plan.cohort_sizes.get(&member).copied();
        if std::mem::replace(&mut record.cohort_size, cohort_size) != cohort_size {
            record.cache.clear();
        }
        if !record.cache.contains_key(&version) {
            let former = record.derive_former_cohorts(member, version, &self.versions);
            record.cache.insert(version, former);
        }
        record.cache[&version]
    }

    /// Returns whether `version` has regrouped cohorts that `member` is not known to have approved.
    pub fn is_regrouped(&mut self, member: MemberId, version: u32, cover_plan: &CoverPlan) -> bool {
        (self.find_former_cohorts(member, version, cover_plan))
            .is_some_and(|former| former.is_regrouped)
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
            let former = self.find_former_cohorts(absent, manifest.version, cover_plan);
            let Some(former) = former.and_then(|former| self.versions.get(former.version)) else {
                continue;
            };
            (manifest.list_former_dependents(&former.consortium.manifest, querier, absent))
                .into_iter()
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
                && (newest.members.iter())
                    .any(|entry| holds_version(entry.id, 0) && !holds_version(entry.id, version)))
    }
}
