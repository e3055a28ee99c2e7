//! Structural checks of a single manifest. None of them verifies a signature.

use std::collections::HashSet;

use crate::{Enrolment, MAX_HOLDERS_PER_KIND, Manifest, ManifestError, Role, hash_value};

/// The supported numbers of aggregator organizations.
pub const AGGREGATOR_COUNTS: [usize; 3] = [3, 5, 7];
/// The most members in a manifest.
pub const MAX_MEMBERS: usize = 1024;
/// The most CA certificates of one organization: the current one and its replacement.
pub const MAX_CA_CERTIFICATES: usize = 2;
const MAX_CERTIFICATE_BYTES: usize = 2048;
const MAX_NAME_BYTES: usize = 63;
const MAX_COMMITTEES: usize = 64;
/// The tables of this capacity take 24 GB at each table holder.
const MAX_DECLARED_CAPACITY: u64 = 1 << 32;
const MAX_REPORT_AGE_DAYS: u32 = 36_500;
const MAX_SCORER_BYTES: usize = 1024;
const MAX_RETENTION_S: u32 = 7 * 86_400;

/// Returns [`ManifestError::InvalidField`] with the formatted reason unless the condition holds.
macro_rules! require {
    ($condition:expr, $field:expr, $($reason:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err(ManifestError::InvalidField { field: $field, reason: format!($($reason)+) });
        }
    };
}

/// Checks the name of an organization or consortium. Names appear in file names, logs and metric
/// labels, so they are limited to lowercase letters, digits and hyphens.
pub fn validate_name(field: &'static str, name: &str) -> Result<(), ManifestError> {
    let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-');
    require!(
        (1..=MAX_NAME_BYTES).contains(&name.len())
            && name.bytes().all(is_allowed)
            && !name.starts_with('-'),
        field,
        "{:?} must be 1 to {MAX_NAME_BYTES} lowercase letters, digits and hyphens, and must not \
         start with a hyphen",
        name.chars().take(80).collect::<String>()
    );
    Ok(())
}

/// Returns whether `address` is a DNS name or IP address, a colon, and a nonzero port.
pub fn is_host_and_port(address: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
    address.rsplit_once(':').is_some_and(|(host, port)| {
        (1..=253).contains(&host.len())
            && host.bytes().all(is_allowed)
            && port.parse::<u16>().is_ok_and(|port| port != 0)
    })
}

/// Returns whether the `host:port` in `address` names the local machine.
pub fn is_loopback_address(address: &str) -> bool {
    address.starts_with("localhost:")
        || (address.parse()).is_ok_and(|address: std::net::SocketAddr| address.ip().is_loopback())
}

impl Enrolment {
    /// Checks the names, the certificate count, the addresses and the declaration.
    pub fn validate(&self) -> Result<(), ManifestError> {
        validate_name("consortium", &self.consortium)?;
        validate_name("name", &self.name)?;
        let name = &self.name;
        require!(
            (1..=MAX_CA_CERTIFICATES).contains(&self.ca_certificates.len())
                && (self.ca_certificates.iter()).all(|der| der.len() <= MAX_CERTIFICATE_BYTES),
            "ca_certificates",
            "{name} must list 1 to {MAX_CA_CERTIFICATES} of at most {MAX_CERTIFICATE_BYTES} bytes"
        );
        let address_count = self.addresses.len();
        match self.role {
            Role::Member => {
                require!(
                    address_count == 0,
                    "addresses",
                    "member {name} must list none"
                );
            }
            Role::Aggregator => {
                require!(
                    (1..=MAX_COMMITTEES).contains(&address_count),
                    "addresses",
                    "aggregator {name} lists {address_count}; expected 1 to {MAX_COMMITTEES}"
                );
            }
        }
        for address in &self.addresses {
            require!(
                is_host_and_port(address),
                "addresses",
                "{address:?} is not host:port"
            );
        }
        self.validate_declaration()
    }

    fn validate_declaration(&self) -> Result<(), ManifestError> {
        let (name, declaration) = (&self.name, &self.declaration);
        require!(
            self.role == Role::Member || declaration.is_empty(),
            "declaration",
            "aggregator {name} must declare nothing"
        );
        require!(
            declaration
                .table_capacity
                .is_none_or(|capacity| capacity <= MAX_DECLARED_CAPACITY),
            "table_capacity",
            "that of {name} exceeds {MAX_DECLARED_CAPACITY}"
        );
        if let Some(region) = &declaration.region {
            validate_name("region", region)?;
        }
        let Some(holders) = &declaration.holders else {
            return Ok(());
        };
        require!(
            holders.table.len().max(holders.key.len()) <= MAX_HOLDERS_PER_KIND
                && holders.table.is_empty() == holders.key.is_empty(),
            "holders",
            "{name} must name 1 to {MAX_HOLDERS_PER_KIND} of each kind, or none at all"
        );
        let mut names = HashSet::from([name]);
        for holder in holders.table.iter().chain(&holders.key) {
            validate_name("holders", holder)?;
            require!(
                names.insert(holder),
                "holders",
                "{holder} is named twice, or is the owner"
            );
        }
        Ok(())
    }
}

impl Manifest {
    /// Checks that the manifest is consistent and complete.
    pub fn validate(&self) -> Result<(), ManifestError> {
        self.validate_draft()?;
        let unseeded = self.members.iter().filter(|entry| entry.seeds.is_none());
        let names: Vec<String> = unseeded.map(|entry| entry.name.clone()).collect();
        if !names.is_empty() {
            return Err(ManifestError::MissingSeeds(names));
        }
        self.get_sealing_key().map(|_| ())
    }

    /// Checks that the manifest is consistent, allowing seeds and the sealing key to be missing.
    pub fn validate_draft(&self) -> Result<(), ManifestError> {
        require!(self.version >= 1, "version", "versions start at 1");
        self.validate_organizations()?;
        self.validate_cohorts()?;
        self.validate_routing()?;
        self.validate_homes()?;
        self.validate_secrets()?;
        let (min_responders, member_count) = (self.min_responders, self.list_counted_ids().count());
        require!(
            (1..=member_count).contains(&usize::from(min_responders)),
            "min_responders",
            "{min_responders} is not between 1 and the member count, {member_count}"
        );
        require!(
            (1..=MAX_RETENTION_S).contains(&self.retention_s),
            "retention_s",
            "{} is not between 1 and {MAX_RETENTION_S}",
            self.retention_s
        );
        if let Some(days) = self.max_report_age_days {
            require!(
                (1..=MAX_REPORT_AGE_DAYS).contains(&days),
                "max_report_age_days",
                "{days} is not between 1 and {MAX_REPORT_AGE_DAYS}"
            );
        }
        require!(
            self.recommended_scorer.as_ref().is_none_or(|text| {
                text.len() <= MAX_SCORER_BYTES
                    && text.bytes().all(|byte| matches!(byte, b' '..=b'~'))
            }),
            "recommended_scorer",
            "it must be one line of at most {MAX_SCORER_BYTES} printable ASCII characters"
        );
        require!(
            self.policy.known_fraud_score_sum >= 1 && self.policy.known_fraud_flagged_by >= 1,
            "policy",
            "known_fraud_score_sum and known_fraud_flagged_by must be at least 1"
        );
        Ok(())
    }

    fn validate_organizations(&self) -> Result<(), ManifestError> {
        let (aggregator_count, member_count) = (self.aggregators.len(), self.members.len());
        require!(
            AGGREGATOR_COUNTS.contains(&aggregator_count),
            "aggregators",
            "found {aggregator_count}; the count must be one of {AGGREGATOR_COUNTS:?}"
        );
        let public_keys = &self.oprf.public_keys;
        require!(
            public_keys.aggregator_count() == self.aggregator_count()
                && public_keys.threshold() == self.threshold(),
            "oprf",
            "the key is not shared {}-of-{aggregator_count}",
            self.threshold()
        );
        require!(
            (1..=MAX_MEMBERS).contains(&member_count),
            "members",
            "found {member_count}; expected 1 to {MAX_MEMBERS}"
        );
        require!(
            self.members.is_sorted_by(|left, right| left.id < right.id)
                && (self.members.iter()).all(|entry| entry.id.0 < self.next_member_id),
            "members",
            "IDs must be strictly ascending and below next_member_id, {}",
            self.next_member_id
        );
        for entry in &self.members {
            require!(
                entry.quotas.queries_per_s >= 1 && entry.quotas.oprf_per_s >= 1,
                "quotas",
                "queries_per_s and oprf_per_s of {} must be at least 1",
                entry.name
            );
        }

        let mut names = HashSet::new();
        let mut key_hashes = HashSet::new();
        for enrolment in self.list_enrolments().map(|signed| signed.statement) {
            enrolment.validate()?;
            let name = &enrolment.name;
            require!(names.insert(name.clone()), "name", "{name} is listed twice");
            // A shared encryption key would give an aggregator the sealing key, and a shared
            // signing key would count one organization twice toward a majority.
            require!(
                key_hashes.insert(hash_value("signing", &enrolment.keys.signing))
                    && key_hashes.insert(hash_value("encryption", &enrolment.keys.encryption)),
                "keys",
                "{name} shares a key with another organization"
            );
        }
        Ok(())
    }

    fn validate_cohorts(&self) -> Result<(), ManifestError> {
        let (cohort_size, member_count) = (
            usize::from(self.cohort_size),
            self.list_counted_ids().count(),
        );
        require!(
            (1..=member_count).contains(&cohort_size),
            "cohort_size",
            "{cohort_size} is not between 1 and the member count, {member_count}"
        );
        require!(
            self.cohorts
                .iter()
                .all(|cohort| cohort.len() >= cohort_size),
            "cohorts",
            "a cohort is smaller than cohort_size, {cohort_size}"
        );
        let mut assigned = self.cohorts.concat();
        assigned.sort_unstable();
        require!(
            assigned.into_iter().eq(self.list_counted_ids()),
            "cohorts",
            "every member must be in exactly one cohort, or be staged and in none"
        );
        for (&index, &successor) in &self.cohort_successors {
            require!(
                self.cohorts
                    .get(index)
                    .is_some_and(|cohort| cohort.len() == 2)
                    && successor < self.cohorts.len()
                    && successor != index,
                "cohort_successors",
                "cohort {index} must be a pair, and its successor {successor} another cohort"
            );
        }
        Ok(())
    }

    fn validate_routing(&self) -> Result<(), ManifestError> {
        require!(
            self.routing.first().is_some_and(|entry| entry.from_ms == 0)
                && (self.routing).is_sorted_by(|left, right| left.from_ms < right.from_ms),
            "routing",
            "from_ms must start at 0 and be strictly ascending"
        );
        // Keys then move only to new committees, which take them over before their first vote.
        require!(
            (self.routing).is_sorted_by_key(|entry| entry.committee_count),
            "routing",
            "committee_count must not decrease from one entry to the next"
        );
        for entry in &self.routing {
            require!(
                (1..=self.committee_count()).contains(&entry.committee_count),
                "routing",
                "committee_count {} is not between 1 and {}, the fewest addresses that an \
                 aggregator lists",
                entry.committee_count,
                self.committee_count()
            );
        }
        Ok(())
    }

    fn validate_secrets(&self) -> Result<(), ManifestError> {
        for entry in &self.members {
            require!(
                entry.seeds.as_ref().is_none_or(|seeds| {
                    seeds.for_aggregators.len() == self.aggregators.len()
                        && seeds.manifest_version <= self.version
                }),
                "seeds",
                "those of {} were sealed for other aggregators or a later version",
                entry.name
            );
        }
        require!(
            self.sealing_key.as_ref().is_none_or(|key| {
                key.for_members.len() == self.members.len()
                    && key.manifest_version <= self.version
                    && self.member_index(key.issuer).is_some()
            }),
            "sealing_key",
            "it was sealed for other members or a later version"
        );
        Ok(())
    }
}
