//! What keeps the sums of one manifest version from isolating a member against those of another.
//!
//! The cohort rule protects members within one version. A coordinator also leaves members out, or
//! proposes no incomplete sum, while a change of cohorts has not reached every member that it concerns.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use nilhaven_manifest::{
    AggregatorSecrets, Manifest, MemberId, Weakening, list_unapproved_versions, list_weakenings,
};
use nilhaven_standby::CoverPlan;

use super::responders::Responders;
use crate::consortium::{ACTIVATION_DELAY, Consortium, Versions};
use crate::member_set::MemberSet;
use crate::message::{NodeBits, Ping};
use crate::time::Micros;

/// What applies to a member under a version that it has not approved, or not started under.
#[derive(Clone, Copy, Default)]
struct Restrictions {
    /// The manifest version whose cohorts still apply around the member.
    former_version: Option<u32>,
    /// Whether the member must not be covered, even if its minimum allows the version's settings.
    is_cover_suspended: bool,
}

/// What a coordinator knows of one member's approvals.
#[derive(Default)]
struct MemberRecord {
    /// The versions that a node had as its newest when it announced that it was ready.
    ready_versions: BTreeSet<u32>,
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
        let mut restrictions = self
            .derive_former_cohorts(member, chain)
            .unwrap_or_default();
        restrictions.is_cover_suspended |= self.is_lowered_again(member, chain);
        restrictions
    }

    /// Returns whether the last version of `chain` lowers a setting without a known approval. A minimum
    /// proves only the approval of the first version with its settings.
    fn is_lowered_again(&self, member: MemberId, chain: &[&Manifest]) -> bool {
        let signed_settings = self.min_responders.zip(self.cohort_size);
        let Some(signed_index) = chain.iter().position(|manifest| {
            Some((manifest.min_responders, manifest.cohort_size)) == signed_settings
                && manifest.get_member(member).is_some()
        }) else {
            return false;
        };
        let weakenings = list_weakenings(chain, member, |index| {
            index == signed_index || self.ready_versions.contains(&chain[index].version)
        });
        (weakenings.iter()).any(|weakening| matches!(weakening, Weakening::LowerSetting { .. }))
    }

    fn derive_former_cohorts(&self, member: MemberId, chain: &[&Manifest]) -> Option<Restrictions> {
        let version = chain.last()?.version;
        let is_listed = |index: &usize| chain[*index].get_member(member).is_some();
        let listed = (0..chain.len()).filter(is_listed);
        let join_index = listed.clone().next()?;
        if self.ready_versions.is_empty() && self.cohort_size.is_none() && join_index > 0 {
            return Some(Restrictions {
                former_version: Some(chain[join_index - 1].version),
                is_cover_suspended: false,
            });
        }
        // A minimum names no version, and so proves only the approval of the first one with its size.
        let signed_index =
            (listed.clone()).find(|&index| Some(chain[index].cohort_size) == self.cohort_size);
        let unapproved = list_unapproved_versions(chain, member, |index| {
            Some(index) == signed_index || self.ready_versions.contains(&chain[index].version)
        });
        let (_, weakenings) = unapproved.last().filter(|entry| entry.0 == version)?;
        let approved = (listed.map(|index| chain[index]))
            .rfind(|manifest| unapproved.iter().all(|entry| entry.0 != manifest.version))?;
        let is_regrouped = weakenings.contains(&Weakening::RegroupedCohorts);
        (is_regrouped || chain.last()?.cohort_size < approved.cohort_size).then_some(Restrictions {
            former_version: Some(approved.version),
            is_cover_suspended: is_regrouped,
        })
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

    fn find_restrictions(
        &mut self,
        member: MemberId,
        version: u32,
        cover_plan: &CoverPlan,
    ) -> Restrictions {
        let record = self.members.entry(member).or_default();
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
        record.cache[&version]
    }

    /// Returns whether `version` regroups cohorts or lowers a setting again, and `member` is not known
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
            let Some(former) =
                (restrictions.former_version).and_then(|version| self.versions.get(version))
            else {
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
