//! The manifest's contents and accessors.

use std::collections::BTreeMap;

use nilhaven_crypto::{oprf::PublicKeys, signing::Signature};
use serde::{Deserialize, Serialize};

use crate::{
    Blob, Declaration, Enrolment, HomeAssignment, MemberId, OrganizationKeys, Policy, Role,
    SealedSealingKey, SealedSeeds, Signed, hash_value, statement::hash_json,
};

/// One version of a consortium's membership, keys and rules.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    /// The consortium's name. Every signature and ciphertext is bound to it.
    pub consortium: String,
    /// 1 for the genesis manifest, then consecutive.
    pub version: u32,
    /// The hash of the previous version; all zero in the genesis manifest.
    #[serde(with = "hex")]
    pub previous_hash: [u8; 32],
    /// k: the fewest members whose sum may be opened.
    pub min_responders: u16,
    /// The smallest size of a cohort.
    pub cohort_size: u16,
    /// A partition of the members that are not staged.
    pub cohorts: Vec<Vec<MemberId>>,
    /// By cohort index, the successor of each pair for which that is not the next cohort in cyclic order.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub cohort_successors: BTreeMap<usize, usize>,
    /// Maps sums to verdicts.
    pub policy: Policy,
    /// The number of UTC days after that of its confirmation on which a report counts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_report_age_days: Option<u32>,
    /// Whether a member or its cover counts before it has applied [`Self::max_report_age_days`] to all its
    /// reports. Every verdict of this version says so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allows_former_report_age: bool,
    /// The `[scorer]` that members should configure, as an inline TOML table. Nothing enforces it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recommended_scorer: Option<String>,
    /// How long a query ID can be retried, in seconds.
    pub retention_s: u32,
    /// The version of identifier normalization that stored tokens were computed with.
    pub normalization_version: u16,
    /// The committee count for each range of query ID timestamps, in ascending order.
    pub routing: Vec<RoutingEntry>,
    /// The committees of each member that has an assignment, in ascending order of time. Those of a
    /// removed member stay, so that its IDs keep their committees.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub homes: BTreeMap<MemberId, Vec<HomeAssignment>>,
    /// The region of each committee that serves only members that have declared it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub committee_regions: BTreeMap<u8, String>,
    /// Every ID below this one has been assigned, possibly to a member that has since left.
    pub next_member_id: u16,
    /// The public side of the threshold OPRF key.
    pub oprf: OprfKey,
    /// The number of share refreshes so far. Each one may replace an aggregator organization.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub roster: u32,
    /// Whether members encode their values under [`Self::derive_sum_keys`], which release 0.4.0 cannot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub authenticates_sums: bool,
    /// The aggregator organizations. An index in this list is an aggregator's number.
    pub aggregators: Vec<AggregatorEntry>,
    /// The member organizations, in ascending order of ID.
    pub members: Vec<MemberEntry>,
    /// The token sealing key, encrypted to each member. Only a draft may lack it.
    pub sealing_key: Option<SealedSealingKey>,
}

fn is_zero(value: &u32) -> bool {
    *value == 0
}

/// A member organization.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberEntry {
    /// The member's stable ID.
    pub id: MemberId,
    /// See [`Enrolment::name`].
    pub name: String,
    /// Whether the member only queries and saves reports: it is in no sum, and is nobody's holder.
    #[serde(rename = "staged", default, skip_serializing_if = "std::ops::Not::not")]
    pub is_staged: bool,
    /// The member's rate limits.
    pub quotas: Quotas,
    /// See [`Enrolment::keys`].
    pub keys: OrganizationKeys,
    /// See [`Enrolment::ca_certificates`].
    pub ca_certificates: Vec<Blob>,
    /// See [`Enrolment::serial`].
    pub enrolment_serial: u32,
    /// See [`Enrolment::declaration`].
    #[serde(default, skip_serializing_if = "Declaration::is_empty")]
    pub declaration: Declaration,
    /// The member's signature of its enrolment.
    pub enrolment_signature: Signature,
    /// The member's mask seeds. Only a draft may lack them.
    pub seeds: Option<SealedSeeds>,
}

/// An aggregator organization.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AggregatorEntry {
    /// See [`Enrolment::name`].
    pub name: String,
    /// The `host:port` of its node in each committee.
    pub addresses: Vec<String>,
    /// See [`Enrolment::keys`].
    pub keys: OrganizationKeys,
    /// See [`Enrolment::ca_certificates`].
    pub ca_certificates: Vec<Blob>,
    /// See [`Enrolment::serial`].
    pub enrolment_serial: u32,
    /// The aggregator's signature of its enrolment.
    pub enrolment_signature: Signature,
}

/// A member's sustained rate limits, over all of its nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Quotas {
    /// Queries per second.
    pub queries_per_s: u32,
    /// OPRF evaluations per second for queries and live reports.
    pub oprf_per_s: u32,
    /// OPRF evaluations per second for imports.
    pub import_per_s: u32,
}

impl Default for Quotas {
    /// Lets one member send the 12,000 queries/s that a whole consortium is sized for, with up to
    /// four uncached identifiers each. The import budget, not `import_per_s`, bounds enumeration.
    fn default() -> Self {
        Self {
            queries_per_s: 12_000,
            oprf_per_s: 48_000,
            import_per_s: 250_000,
        }
    }
}

/// The result of the aggregators' distributed key generation.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OprfKey {
    /// The key's number.
    pub key_version: u16,
    /// The group key and each aggregator's verification share.
    pub public_keys: PublicKeys,
}

/// The committee count for query IDs from a timestamp on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RoutingEntry {
    /// The first query ID timestamp that the entry covers, in Unix milliseconds.
    pub from_ms: u64,
    /// The number of committees that those IDs are spread over.
    pub committee_count: u8,
}

/// The rules that a genesis manifest starts with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Terms {
    /// See [`Manifest::min_responders`].
    pub min_responders: u16,
    /// See [`Manifest::cohort_size`].
    pub cohort_size: u16,
    /// See [`Manifest::policy`].
    pub policy: Policy,
    /// See [`Manifest::retention_s`].
    pub retention_s: u32,
    /// The quotas of every founding member.
    pub quotas: Quotas,
}

impl Terms {
    /// Returns the defaults: k is half of `member_count` rounded up, cohorts have two members, and
    /// decisions are kept for an hour.
    pub fn for_member_count(member_count: u16) -> Self {
        Self {
            min_responders: member_count.div_ceil(2),
            cohort_size: 2,
            policy: Policy::default(),
            retention_s: 3600,
            quotas: Quotas::default(),
        }
    }
}

impl Manifest {
    /// Returns t, the majority of the aggregators.
    pub fn threshold(&self) -> u8 {
        self.aggregator_count() / 2 + 1
    }

    /// Returns n, the number of aggregator organizations.
    pub fn aggregator_count(&self) -> u8 {
        u8::try_from(self.aggregators.len()).unwrap_or(u8::MAX)
    }

    /// Returns the index of `member` in [`Self::members`].
    pub fn member_index(&self, member: MemberId) -> Option<usize> {
        self.members
            .binary_search_by_key(&member, |entry| entry.id)
            .ok()
    }

    /// Returns the entry of `member`.
    pub fn get_member(&self, member: MemberId) -> Option<&MemberEntry> {
        self.member_index(member).map(|index| &self.members[index])
    }

    /// Lists the members that are not staged, in ascending order.
    pub fn list_counted_ids(&self) -> impl Iterator<Item = MemberId> + Clone {
        let counted = self.members.iter().filter(|entry| !entry.is_staged);
        counted.map(|entry| entry.id)
    }

    /// Returns whether `member` is listed and not staged.
    pub fn is_counted(&self, member: MemberId) -> bool {
        self.get_member(member)
            .is_some_and(|entry| !entry.is_staged)
    }

    /// Returns whether `member`, and every member that is not staged, has declared [`Declaration::shares_details`].
    pub fn allows_flag_details(&self, member: MemberId) -> bool {
        (self.members.iter())
            .filter(|entry| !entry.is_staged || entry.id == member)
            .all(|entry| entry.declaration.shares_details)
    }

    /// Returns the [`Self::max_report_age_days`] that a member must have applied in order to count, or `None` if any will do.
    pub fn get_required_report_age(&self) -> Option<Option<u32>> {
        (!self.allows_former_report_age).then_some(self.max_report_age_days)
    }

    /// Returns the entry of the member called `name`.
    pub fn find_member(&self, name: &str) -> Option<&MemberEntry> {
        self.members.iter().find(|entry| entry.name == name)
    }

    /// Returns the number of committees that every aggregator lists an address for. Some may not
    /// be routed to yet.
    pub fn committee_count(&self) -> u8 {
        let counts = self.aggregators.iter().map(|entry| entry.addresses.len());
        u8::try_from(counts.min().unwrap_or(0)).unwrap_or(u8::MAX)
    }

    /// Returns the number of committees in the last routing entry, which share each member's import rate and budget.
    pub fn count_routed_committees(&self) -> u8 {
        self.get_committee_count_at(u64::MAX)
    }

    /// Returns the number of committees that own query IDs with `timestamp_ms`.
    pub fn get_committee_count_at(&self, timestamp_ms: u64) -> u8 {
        self.routing
            .iter()
            .rfind(|entry| entry.from_ms <= timestamp_ms)
            .map_or(1, |entry| entry.committee_count)
    }

    /// Hashes the whole manifest. [`crate::SignedManifest::hash`] returns the same value, cached.
    pub fn hash(&self) -> [u8; 32] {
        match self.get_format() {
            1 => hash_value("nilhaven v1 manifest", self),
            _ => hash_json("nilhaven v2 manifest", self),
        }
    }

    /// Returns the lowest format version that can express the manifest. Format 2 adds
    /// [`Self::roster`] and [`MemberEntry::declaration`], format 3 [`Self::authenticates_sums`],
    /// and format 4 [`MemberEntry::is_staged`], [`Declaration::shares_details`],
    /// [`Self::cohort_successors`],
    /// [`Self::max_report_age_days`] and [`Self::recommended_scorer`], format 5
    /// [`Self::allows_former_report_age`] and [`Declaration::assumes_no_aggregator`], and format 6
    /// [`Self::homes`], [`Self::committee_regions`] and [`Declaration::region`].
    pub fn get_format(&self) -> u32 {
        let has_declaration = self
            .members
            .iter()
            .any(|entry| !entry.declaration.is_empty());
        if !self.homes.is_empty()
            || !self.committee_regions.is_empty()
            || (self.members.iter()).any(|entry| entry.declaration.region.is_some())
        {
            6
        } else if self.allows_former_report_age
            || (self.members.iter()).any(|entry| entry.declaration.assumes_no_aggregator)
        {
            5
        } else if self
            .members
            .iter()
            .any(|entry| entry.is_staged || entry.declaration.shares_details)
            || !self.cohort_successors.is_empty()
            || self.max_report_age_days.is_some()
            || self.recommended_scorer.is_some()
        {
            4
        } else if self.authenticates_sums {
            3
        } else if self.roster > 0 || has_declaration {
            2
        } else {
            1
        }
    }

    /// Appends a member under the next unused ID, without seeds and outside every cohort.
    /// Call [`Self::reassign_cohorts`] afterwards.
    pub fn add_member(&mut self, enrolment: Signed<Enrolment>, quotas: Quotas) -> MemberId {
        let id = MemberId(self.next_member_id);
        // At the limit the ID is not below next_member_id, which validation refuses.
        self.next_member_id = self.next_member_id.saturating_add(1);
        self.members.push(MemberEntry::new(id, enrolment, quotas));
        id
    }

    /// Returns the signed enrolment of every aggregator, then of every member.
    pub fn list_enrolments(&self) -> impl Iterator<Item = Signed<Enrolment>> {
        let aggregators = self.aggregators.iter();
        let members = self.members.iter();
        aggregators
            .map(|entry| entry.to_enrolment(&self.consortium))
            .chain(members.map(|entry| entry.to_enrolment(&self.consortium)))
    }

    /// Starts a genesis manifest. It has no members yet.
    pub fn draft_genesis(
        consortium: &str,
        aggregators: Vec<AggregatorEntry>,
        public_keys: PublicKeys,
        terms: Terms,
    ) -> Self {
        let mut manifest = Self {
            consortium: consortium.to_owned(),
            version: 1,
            previous_hash: [0; 32],
            min_responders: terms.min_responders,
            cohort_size: terms.cohort_size,
            cohorts: Vec::new(),
            cohort_successors: BTreeMap::new(),
            policy: terms.policy,
            max_report_age_days: None,
            allows_former_report_age: false,
            recommended_scorer: None,
            retention_s: terms.retention_s,
            normalization_version: nilhaven_identifier::NORMALIZATION_VERSION,
            routing: Vec::new(),
            homes: BTreeMap::new(),
            committee_regions: BTreeMap::new(),
            next_member_id: 0,
            oprf: OprfKey {
                key_version: 1,
                public_keys,
            },
            roster: 0,
            authenticates_sums: true,
            aggregators,
            members: Vec::new(),
            sealing_key: None,
        };
        manifest.routing.push(RoutingEntry {
            from_ms: 0,
            committee_count: manifest.committee_count(),
        });
        manifest
    }

    /// Starts the next version as an unchanged copy of this one.
    pub fn draft_successor(&self) -> Self {
        Self {
            version: self.version.saturating_add(1),
            previous_hash: self.hash(),
            ..self.clone()
        }
    }
}

impl MemberEntry {
    /// Creates an entry without seeds.
    pub fn new(id: MemberId, enrolment: Signed<Enrolment>, quotas: Quotas) -> Self {
        Self {
            id,
            name: enrolment.statement.name,
            is_staged: false,
            quotas,
            keys: enrolment.statement.keys,
            ca_certificates: enrolment.statement.ca_certificates,
            enrolment_serial: enrolment.statement.serial,
            enrolment_signature: enrolment.signature,
            declaration: enrolment.statement.declaration,
            seeds: None,
        }
    }

    /// Reconstructs the enrolment that the entry's signature must cover.
    pub fn to_enrolment(&self, consortium: &str) -> Signed<Enrolment> {
        Signed {
            statement: Enrolment {
                consortium: consortium.to_owned(),
                role: Role::Member,
                name: self.name.clone(),
                serial: self.enrolment_serial,
                keys: self.keys,
                ca_certificates: self.ca_certificates.clone(),
                addresses: Vec::new(),
                declaration: self.declaration.clone(),
            },
            signature: self.enrolment_signature,
        }
    }
}

impl AggregatorEntry {
    /// Creates the entry for `enrolment`.
    pub fn new(enrolment: Signed<Enrolment>) -> Self {
        Self {
            name: enrolment.statement.name,
            addresses: enrolment.statement.addresses,
            keys: enrolment.statement.keys,
            ca_certificates: enrolment.statement.ca_certificates,
            enrolment_serial: enrolment.statement.serial,
            enrolment_signature: enrolment.signature,
        }
    }

    /// Reconstructs the enrolment that the entry's signature must cover.
    pub fn to_enrolment(&self, consortium: &str) -> Signed<Enrolment> {
        Signed {
            statement: Enrolment {
                consortium: consortium.to_owned(),
                role: Role::Aggregator,
                name: self.name.clone(),
                serial: self.enrolment_serial,
                keys: self.keys,
                ca_certificates: self.ca_certificates.clone(),
                addresses: self.addresses.clone(),
                declaration: Declaration::default(),
            },
            signature: self.enrolment_signature,
        }
    }
}
