//! Distributed generation of the OPRF key over the files of an [`Exchange`].
//!
//! Every aggregator runs [`run_round1`], [`run_round2`] and [`finish_ceremony`], each after all
//! have completed the step before. A step can be repeated if its file is lost. Messages of round 2
//! are signed over the transcript, so an aggregator that shows different round 1 packages to
//! different recipients is detected.

use std::{fs, path::PathBuf};

use nilhaven_config::{
    ConfigError,
    files::{Access, Document},
};
use nilhaven_crypto::{
    dkg::{self, Round1Package, Round1Secret, Round2Package},
    oprf::PublicKeys,
};
use nilhaven_manifest::{AGGREGATOR_COUNTS, AggregatorEntry, ManifestError, Role, hash_value};
use serde::{Deserialize, Serialize};

use crate::{
    Exchange, Organization, Prerequisite, SetupError,
    exchange::check_enrolment,
    messages::{Body, Channel, restore_lost_message},
    proposal::get_signature_record_path,
};

const STATE_FILE: &str = "ceremony-state.json";
const OUTCOME_FILE: &str = "ceremony-outcome.json";

/// The public result of a ceremony.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Outcome {
    /// Covers the aggregators' names and keys and all round 1 packages. The aggregators compare it
    /// over a channel other than the exchange.
    #[serde(with = "hex")]
    pub transcript_hash: [u8; 32],
    /// The hash of the aggregators' names and keys alone.
    #[serde(with = "hex")]
    pub roster_hash: [u8; 32],
    /// The keys for the manifest.
    pub public_keys: PublicKeys,
}

impl Body for Round1Package {
    const KIND: &'static str = "round1";
}

impl Body for Round2Package {
    const KIND: &'static str = "round2";
}

impl Body for Outcome {
    const KIND: &'static str = "outcome";
}

impl Document for Outcome {
    const KIND: &'static str = "ceremony_outcome";
    const ACCESS: Access = Access::Public;
}

#[derive(Serialize, Deserialize)]
struct State {
    secret: Round1Secret,
    package: Round1Package,
    /// The roster, and from round 2 on the transcript, that `secret` may be used with.
    roster_hash: [u8; 32],
    transcript_hash: Option<[u8; 32]>,
}

impl Document for State {
    const KIND: &'static str = "ceremony_state";
    const ACCESS: Access = Access::Private;
}

/// The aggregators that are enrolled in an exchange, in order of name.
pub(crate) struct Roster {
    pub consortium: String,
    pub aggregators: Vec<AggregatorEntry>,
    directory: PathBuf,
}

/// Hashes what must not change between the ceremony and the genesis manifest.
pub(crate) fn hash_roster(consortium: &str, aggregators: &[AggregatorEntry]) -> [u8; 32] {
    let identities: Vec<_> = aggregators
        .iter()
        .map(|entry| (&entry.name, entry.keys))
        .collect();
    hash_value("nilhaven v1 ceremony roster", &(consortium, identities))
}

impl Roster {
    pub fn read(exchange: &Exchange) -> Result<Self, SetupError> {
        let enrolments = exchange.list_enrolments(Role::Aggregator)?;
        if !AGGREGATOR_COUNTS.contains(&enrolments.len()) {
            let reason = format!(
                "the exchange has {} aggregator enrolments; the count must be one of {AGGREGATOR_COUNTS:?}",
                enrolments.len()
            );
            return Err(ManifestError::InvalidField {
                field: "aggregators",
                reason,
            }
            .into());
        }
        let consortium = enrolments[0].statement.consortium.clone();
        for enrolment in &enrolments {
            check_enrolment(&enrolment.statement, &consortium, Role::Aggregator)?;
        }
        Ok(Self {
            consortium,
            aggregators: enrolments.into_iter().map(AggregatorEntry::new).collect(),
            directory: exchange.open_section("ceremony")?,
        })
    }

    fn compute_hash(&self) -> [u8; 32] {
        hash_roster(&self.consortium, &self.aggregators)
    }

    fn list_indexes(&self) -> Vec<u8> {
        (0..).take(self.aggregators.len()).collect()
    }

    fn open_channel(&self, session: [u8; 32]) -> Channel<'_> {
        Channel {
            directory: &self.directory,
            aggregators: &self.aggregators,
            session,
        }
    }

    /// Returns all round 1 packages and the transcript hash.
    fn read_round1(&self) -> Result<(Round1Packages, [u8; 32]), SetupError> {
        let packages = self
            .open_channel(self.compute_hash())
            .read_messages(&self.list_indexes())?;
        let hashes = (
            self.compute_hash(),
            dkg::compute_transcript_hash(&packages)?,
        );
        Ok((
            packages,
            hash_value("nilhaven v1 ceremony transcript", &hashes),
        ))
    }

    /// Returns the outcome, if every aggregator has signed the same one.
    pub fn read_outcome(&self) -> Result<Outcome, SetupError> {
        let (_, transcript_hash) = self.read_round1()?;
        let outcomes = self
            .open_channel(transcript_hash)
            .read_messages::<Outcome>(&self.list_indexes())?;
        let first = &outcomes[&0];
        for (entry, outcome) in self.aggregators.iter().zip(outcomes.values()) {
            if outcome != first || outcome.transcript_hash != transcript_hash {
                return Err(SetupError::SessionMismatch {
                    kind: <Outcome as Body>::KIND,
                    sender: entry.name.clone(),
                });
            }
        }
        Ok(first.clone())
    }
}

type Round1Packages = std::collections::BTreeMap<u8, Round1Package>;

/// Generates this aggregator's polynomial and publishes its commitment. Returns the names of the
/// participants.
pub fn run_round1(
    organization: &Organization,
    exchange: &Exchange,
) -> Result<Vec<String>, SetupError> {
    let roster = Roster::read(exchange)?;
    let index = organization.find_own_index(&roster.aggregators)?;
    let names = (roster.aggregators.iter())
        .map(|entry| entry.name.clone())
        .collect();
    if organization.get_key_share_path().exists() {
        if restore_lost_message::<Round1Package>(&roster.directory, organization)? {
            return Ok(names);
        }
        return Err(SetupError::AlreadyExists(organization.get_key_share_path()));
    }
    let state_path = organization.directory.join(STATE_FILE);
    if !state_path.exists() {
        let aggregator_count = roster.aggregators.len() as u8;
        let (secret, package) = dkg::run_round1(index, aggregator_count, &mut rand::rng())?;
        let state = State {
            secret,
            package,
            roster_hash: roster.compute_hash(),
            transcript_hash: None,
        };
        state.create_at(&state_path)?;
    }
    let state = read_state(organization, &roster)?;
    roster
        .open_channel(state.roster_hash)
        .write_message(organization, state.package)?;
    Ok(names)
}

/// Verifies all commitments and publishes one encrypted share for each other aggregator.
pub fn run_round2(organization: &Organization, exchange: &Exchange) -> Result<(), SetupError> {
    let roster = Roster::read(exchange)?;
    if organization.get_key_share_path().exists()
        && restore_lost_message::<Round2Package>(&roster.directory, organization)?
    {
        return Ok(());
    }
    let mut state = read_state(organization, &roster)?;
    let (round1_packages, transcript_hash) = roster.read_round1()?;
    let (_, packages) = dkg::run_round2(state.secret.clone(), &round1_packages)?;
    if *state.transcript_hash.get_or_insert(transcript_hash) != transcript_hash {
        return Err(SetupError::CeremonyInputsChanged);
    }
    state.write_to(&organization.directory.join(STATE_FILE))?;
    roster
        .open_channel(transcript_hash)
        .write_secrets(organization, packages)
}

/// Verifies the received shares, stores the key share, publishes the signed outcome and deletes
/// the ceremony's secret state.
pub fn finish_ceremony(
    organization: &Organization,
    exchange: &Exchange,
) -> Result<Outcome, SetupError> {
    let roster = Roster::read(exchange)?;
    let state_path = organization.directory.join(STATE_FILE);
    if state_path.exists() {
        store_key_share(organization, &roster)?;
        fs::remove_file(&state_path).map_err(ConfigError::wrap_io("remove", &state_path))?;
    }
    let outcome = read_own_outcome(organization)?;
    roster
        .open_channel(outcome.transcript_hash)
        .write_message(organization, outcome.clone())?;
    Ok(outcome)
}

/// Checks that every aggregator signed the same outcome, and returns it.
pub fn verify_ceremony(exchange: &Exchange) -> Result<Outcome, SetupError> {
    Roster::read(exchange)?.read_outcome()
}

/// Discards this aggregator's state and key share, so that the ceremony can start again.
pub fn reset_ceremony(organization: &Organization) -> Result<(), SetupError> {
    if get_signature_record_path(organization, 1).exists()
        || organization.open_manifests()?.find_latest_version()? > 0
    {
        return Err(SetupError::OutOfOrder(Prerequisite::KeyUnused));
    }
    let state_paths = [STATE_FILE, OUTCOME_FILE].map(|name| organization.directory.join(name));
    for path in state_paths
        .into_iter()
        .chain([organization.get_key_share_path()])
    {
        if path.exists() {
            fs::remove_file(&path).map_err(ConfigError::wrap_io("remove", &path))?;
        }
    }
    Ok(())
}

pub(crate) fn read_own_outcome(organization: &Organization) -> Result<Outcome, SetupError> {
    let path = organization.directory.join(OUTCOME_FILE);
    if !path.exists() {
        return Err(SetupError::OutOfOrder(Prerequisite::CeremonyStarted));
    }
    Ok(Outcome::read_from(&path)?)
}

fn store_key_share(organization: &Organization, roster: &Roster) -> Result<(), SetupError> {
    let state = read_state(organization, roster)?;
    let (round1_packages, transcript_hash) = roster.read_round1()?;
    match state.transcript_hash {
        None => return Err(SetupError::OutOfOrder(Prerequisite::Round2Completed)),
        Some(hash) if hash != transcript_hash => return Err(SetupError::CeremonyInputsChanged),
        Some(_) => {}
    }
    let own_index = organization.find_own_index(&roster.aggregators)?;
    let mut senders = roster.list_indexes();
    senders.retain(|&index| index != own_index);
    let round2_packages = roster
        .open_channel(transcript_hash)
        .read_secrets(&senders, organization)?;
    // Round 2 is deterministic, so its secret is recomputed instead of stored.
    let (secret, _) = dkg::run_round2(state.secret, &round1_packages)?;
    let output = dkg::run_round3(&secret, &round1_packages, &round2_packages)?;
    output
        .key_share
        .write_to(&organization.get_key_share_path())?;
    let outcome = Outcome {
        transcript_hash,
        roster_hash: state.roster_hash,
        public_keys: output.public_keys,
    };
    Ok(outcome.write_to(&organization.directory.join(OUTCOME_FILE))?)
}

fn read_state(organization: &Organization, roster: &Roster) -> Result<State, SetupError> {
    let path = organization.directory.join(STATE_FILE);
    if !path.exists() {
        return Err(SetupError::OutOfOrder(Prerequisite::CeremonyStarted));
    }
    let state = State::read_from(&path)?;
    if state.roster_hash != roster.compute_hash() {
        return Err(SetupError::CeremonyInputsChanged);
    }
    Ok(state)
}
