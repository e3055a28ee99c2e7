//! The shape of a simulated consortium, and its manifests and secrets.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use nilhaven_crypto::Token;
use nilhaven_crypto::oprf::{CombinedKey, KeyShare};
use nilhaven_crypto::sharing::FlagKeys;
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_manifest::{
    AggregatorSecrets, HomeAssignment, Manifest, MemberId, MemberSecrets, RoutingEntry, SecretKeys,
};
use nilhaven_protocol::consortium::{Consortium, Version, Versions};
use nilhaven_publishing::Topology;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use crate::levels::REPORTED_COUNT;

/// The wall-clock time at which a simulation starts.
pub const START_UNIX_MS: u64 = 1_800_000_000_000;

/// Which state machines run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mode {
    /// Proposers and acceptors. The simulator supplies the values, so a schedule needs no heartbeats.
    Registers,
    /// Whole member and aggregator nodes, with publishing.
    System,
    /// The same with this many members of three nodes, realistic delays and CPU costs.
    Load(u16),
}

/// The parameters that are fixed during one simulation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Scenario {
    /// Which state machines run.
    pub mode: Mode,
    /// The size of each committee.
    pub aggregator_count: u8,
    /// Manifest version v routes to v committees, for IDs from v - 1 seconds after the start.
    pub committee_count: u8,
    /// The retention period.
    pub retention_s: u32,
}

/// The manifests and secrets of a scenario.
pub struct Fixture {
    /// The scenario.
    pub scenario: Scenario,
    /// Every manifest, from version 1.
    pub manifests: Vec<Manifest>,
    /// Each member's secrets, which are the same in every version.
    pub member_secrets: Vec<MemberSecrets>,
    /// By member index.
    pub member_keys: Vec<SecretKeys>,
    pub(crate) key_shares: Vec<KeyShare>,
    pub(crate) topology: Arc<Topology>,
    pub(crate) oprf_key: CombinedKey,
    /// The token of each reported identifier.
    pub(crate) reported_tokens: Vec<Token>,
    /// For each member, its chains that end at version 1, 2 and so on.
    pub(crate) member_chains: Vec<Vec<Versions<MemberSecrets>>>,
    /// The same for each aggregator.
    pub(crate) aggregator_chains: Vec<Vec<Versions<AggregatorSecrets>>>,
}

impl Fixture {
    /// Returns the fixture of `scenario`, with authenticated sums if it has member nodes.
    pub fn load(scenario: Scenario) -> Arc<Self> {
        Self::load_cached(scenario, scenario.mode != Mode::Registers, false)
    }

    /// Like [`Self::load`], but an added committee takes over members' homes in every way that a manifest allows.
    /// In version 2, member 0 has committee 1, member 1 both, member 2 committee 0, and member 3 the hash.
    pub fn load_with_homes(scenario: Scenario) -> Arc<Self> {
        Self::load_cached(scenario, scenario.mode != Mode::Registers, true)
    }

    /// Like [`Self::load`] without `authenticates_sums`, as in a consortium founded before release 0.5.0.
    pub fn load_unauthenticated(scenario: Scenario) -> Arc<Self> {
        Self::load_cached(scenario, false, false)
    }

    /// Like [`Self::load`], but applies `edit_manifests` to all versions. The result is not cached.
    pub fn generate_with_manifests(
        scenario: Scenario,
        edit_manifests: impl FnOnce(&mut [Manifest]),
    ) -> Arc<Self> {
        Arc::new(Self::generate(scenario, true, edit_manifests))
    }

    /// A key ceremony costs more than a whole schedule.
    fn load_cached(scenario: Scenario, authenticates_sums: bool, has_homes: bool) -> Arc<Self> {
        type Key = (Scenario, bool, bool);
        static FIXTURES: Mutex<BTreeMap<Key, Arc<Fixture>>> = Mutex::new(BTreeMap::new());
        let mut fixtures = FIXTURES
            .lock()
            .expect("generating a fixture does not panic");
        let edit_manifests = if has_homes { add_homes } else { |_: &mut _| {} };
        let generate = || Arc::new(Self::generate(scenario, authenticates_sums, edit_manifests));
        fixtures
            .entry((scenario, authenticates_sums, has_homes))
            .or_insert_with(generate)
            .clone()
    }

    fn generate(
        scenario: Scenario,
        authenticates_sums: bool,
        edit_manifests: impl FnOnce(&mut [Manifest]),
    ) -> Self {
        // Seven members form cohorts of 2, 2 and 3, which covers every case of the cohort rule.
        let (member_count, cohort_size, min_responders) = match scenario.mode {
            Mode::Registers => (2, 1, 2),
            Mode::System => (7, 2, 4),
            Mode::Load(member_count) => (member_count, 2, member_count / 2),
        };
        let rng = &mut StdRng::seed_from_u64(0);
        let consortium = generate_consortium(
            member_count,
            scenario.aggregator_count,
            cohort_size,
            min_responders,
            rng,
        );
        let mut manifests = vec![Manifest {
            retention_s: scenario.retention_s,
            authenticates_sums,
            ..consortium.manifest
        }];
        for committee in 1..scenario.committee_count {
            let mut manifest = manifests[usize::from(committee) - 1].draft_successor();
            manifest.routing.push(RoutingEntry {
                from_ms: START_UNIX_MS + 1000 * u64::from(committee),
                committee_count: committee + 1,
            });
            manifests.push(manifest);
        }
        edit_manifests(&mut manifests);
        let oprf_key =
            CombinedKey::from_shares(&manifests[0].oprf.public_keys, &consortium.key_shares)
                .expect("the shares are valid");
        let identifiers = Vec::from_iter(0..REPORTED_COUNT as u8);
        Self {
            scenario,
            reported_tokens: oprf_key.tokenize(&Vec::from_iter(identifiers.chunks(1))),
            oprf_key,
            topology: Arc::new(Topology::new(&manifests[0])),
            key_shares: consortium.key_shares,
            member_chains: build_chains(&manifests, member_count.into(), |index, manifest| {
                MemberSecrets {
                    flag_keys: FlagKeys::derive(
                        &consortium.member_keys[index].encryption,
                        &manifest.hash_holders(index, &manifest.assign_holders()[index]),
                    ),
                    ..consortium.member_secrets[index].clone()
                }
            }),
            member_keys: consortium.member_keys,
            aggregator_chains: build_chains(
                &manifests,
                scenario.aggregator_count.into(),
                |index, _| consortium.aggregator_secrets[index].clone(),
            ),
            member_secrets: consortium.member_secrets,
            manifests,
        }
    }

    /// Returns the manifest numbered `version`.
    pub fn get_manifest(&self, version: u32) -> &Manifest {
        &self.manifests[version as usize - 1]
    }

    /// Lists the members.
    pub fn list_members(&self) -> impl Iterator<Item = MemberId> + use<> {
        (0..self.member_secrets.len() as u16).map(MemberId)
    }

    /// Returns the size of a quorum.
    pub fn get_threshold(&self) -> usize {
        usize::from(self.manifests[0].threshold())
    }
}

/// By member ID modulo 4, the new homes in versions 2 and 3. An empty one leaves the member's as it is.
const HOMES: [[&[u8]; 2]; 4] = [
    [&[1], &[1, 2]],
    [&[0, 1], &[2, 1, 0, 2]],
    [&[0], &[2]],
    [&[], &[2]],
];

fn add_homes(manifests: &mut [Manifest]) {
    for index in 1..manifests.len() {
        let previous = &manifests[index - 1];
        let mut manifest = Manifest {
            routing: manifests[index].routing.clone(),
            ..previous.draft_successor()
        };
        for entry in &previous.members {
            let committees = HOMES[usize::from(entry.id.0) % HOMES.len()][index - 1];
            if !committees.is_empty() {
                (manifest.homes.entry(entry.id).or_default()).push(HomeAssignment {
                    from_ms: manifest.routing[index].from_ms,
                    committees: committees.to_vec(),
                });
            }
        }
        (manifest.check_succession(previous)).expect("HOMES moves IDs only to added committees");
        manifests[index] = manifest;
    }
}

/// `get_secrets` takes the index of one of `party_count` organizations.
fn build_chains<S>(
    manifests: &[Manifest],
    party_count: usize,
    get_secrets: impl Fn(usize, &Manifest) -> S,
) -> Vec<Vec<Versions<S>>> {
    let build_party_chains = |index| {
        let create_version = |manifest: &Manifest| Version {
            consortium: Consortium::new(manifest.clone()),
            secrets: get_secrets(index, manifest),
            installed_at: None,
        };
        let mut chain = Versions::new(create_version(&manifests[0]));
        let extend_chain = |manifest| {
            chain.insert(create_version(manifest));
            chain.clone()
        };
        manifests.iter().map(extend_chain).collect()
    };
    (0..party_count).map(build_party_chains).collect()
}
