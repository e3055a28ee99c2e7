//! Refresh of the OPRF key shares over the files of an [`Exchange`].
//!
//! At least a majority of the aggregators runs [`run_round1`], [`run_round2`] and
//! [`finish_refresh`]. The new shares are staged, and replace the old ones when a manifest with the
//! next roster number lists them.

use std::{collections::BTreeMap, fs, path::PathBuf};

use nilhaven_config::{
    ConfigError,
    files::{Access, Document},
};
use nilhaven_crypto::{
    dkg::{Refresh, Round1Package, Round2Package},
    envelope::{EncryptionPublicKey, EncryptionSecretKey},
    oprf::{KeyShare, PublicKeys},
};
use nilhaven_manifest::{AggregatorEntry, Manifest, hash_value};
use serde::{Deserialize, Serialize};

use crate::{
    Exchange, Organization, Prerequisite, SetupError,
    changes::{find_aggregator, find_aggregators},
    messages::{Body, Channel, get_message_path, restore_lost_message},
};

const STATE_FILE: &str = "refresh-state.json";

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Commitment {
    participants: Vec<u8>,
    package: Round1Package,
    /// Round 2 is encrypted to this key, which is deleted afterwards. With the long-term key, a
    /// copy of a node's files would yield every later share from the exchange.
    encryption_key: EncryptionPublicKey,
}

impl Body for Commitment {
    const KIND: &'static str = "commitment";
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Outcome {
    participants: Vec<u8>,
    public_keys: PublicKeys,
}

impl Body for Outcome {
    const KIND: &'static str = "refreshed";
}

#[derive(Serialize, Deserialize)]
struct State {
    refresh: Refresh,
    encryption_key: EncryptionSecretKey,
    commitment: Commitment,
}

impl Document for State {
    const KIND: &'static str = "refresh_state";
    const ACCESS: Access = Access::Private;
}

/// The exchange's files of the refresh that follows one manifest's roster.
struct Session {
    directory: PathBuf,
    aggregators: Vec<AggregatorEntry>,
    hash: [u8; 32],
}

impl Session {
    fn open(manifest: &Manifest, exchange: &Exchange) -> Result<Self, SetupError> {
        Ok(Self {
            directory: exchange.open_section(format!("refreshes/{:06}", manifest.roster + 1))?,
            aggregators: manifest.aggregators.clone(),
            hash: hash_value("nilhaven v1 share refresh", &manifest.oprf),
        })
    }

    fn open_channel(&self) -> Channel<'_> {
        Channel {
            directory: &self.directory,
            aggregators: &self.aggregators,
            session: self.hash,
        }
    }

    /// Returns the round 1 packages, and the session of round 2: it has the participants' temporary
    /// encryption keys, and its hash covers all commitments.
    fn read_commitments(
        &self,
        state: &State,
    ) -> Result<(BTreeMap<u8, Round1Package>, Self), SetupError> {
        let own = &state.commitment;
        let commitments = self
            .open_channel()
            .read_messages::<Commitment>(&own.participants)?;
        let mut round2 = Self {
            directory: self.directory.clone(),
            aggregators: self.aggregators.clone(),
            hash: hash_value("nilhaven v1 refresh transcript", &(self.hash, &commitments)),
        };
        let mut packages = BTreeMap::new();
        for (index, commitment) in commitments {
            let entry = &mut round2.aggregators[usize::from(index)];
            if commitment.participants != own.participants {
                return Err(SetupError::SessionMismatch {
                    kind: Commitment::KIND,
                    sender: entry.name.clone(),
                });
            }
            entry.keys.encryption = commitment.encryption_key;
            packages.insert(index, commitment.package);
        }
        Ok((packages, round2))
    }

    /// Returns the outcome of `sender`, if its participants are a majority and have all signed it.
    fn read_agreed_outcome(&self, previous: &Manifest, sender: u8) -> Result<Outcome, SetupError> {
        let mut outcomes = self.open_channel().read_messages::<Outcome>(&[sender])?;
        let outcome = outcomes.remove(&sender).expect("each sender has a message");
        let mut participants: Vec<u8> = (0..previous.aggregator_count()).collect();
        participants.retain(|index| outcome.participants.contains(index));
        for (index, other) in self
            .open_channel()
            .read_messages::<Outcome>(&participants)?
        {
            if other != outcome {
                return Err(SetupError::SessionMismatch {
                    kind: Outcome::KIND,
                    sender: self.aggregators[usize::from(index)].name.clone(),
                });
            }
        }
        if participants.len() < previous.threshold().into() {
            return Err(SetupError::OutOfOrder(Prerequisite::RefreshFinished));
        }
        Ok(outcome)
    }
}

/// Starts a refresh, discarding an unfinished one, and publishes this aggregator's commitment.
/// All aggregators take part except `excluded_names`. Returns the participants' names.
pub fn run_round1(
    organization: &Organization,
    exchange: &Exchange,
    excluded_names: &[String],
) -> Result<Vec<String>, SetupError> {
    let accepted = organization.accept_manifests(exchange, None)?;
    let (manifest, rng) = (accepted.manifest(), &mut rand::rng());
    organization.find_own_index(&manifest.aggregators)?;
    let excluded = find_aggregators(manifest, excluded_names)?;
    let (participants, names): (Vec<u8>, Vec<String>) = ((0..).zip(&manifest.aggregators))
        .filter(|(index, _)| !excluded.contains(index))
        .map(|(index, entry)| (index, entry.name.clone()))
        .unzip();
    let session = Session::open(manifest, exchange)?;
    // An operator who has emptied the exchange, or names other participants, means a new refresh.
    let is_running = participants.iter().any(|&index| {
        let commitments = session.open_channel().read_messages::<Commitment>(&[index]);
        commitments.is_ok_and(|found| found[&index].participants == participants)
    });
    if is_running && restore_after_finish::<Commitment>(organization, exchange)? {
        return Ok(names);
    }
    // A manifest that lists the staged share may already have a majority's signatures.
    if organization.get_staged_share_path().exists() {
        return Err(SetupError::AlreadyExists(
            organization.get_staged_share_path(),
        ));
    }
    let share = organization.read_key_share()?;
    let (refresh, package) =
        Refresh::start(&share, &manifest.oprf.public_keys, &participants, rng)?;
    let encryption_key = EncryptionSecretKey::generate(rng);
    let commitment = Commitment {
        participants,
        package,
        encryption_key: encryption_key.public_key(),
    };
    let state = State {
        refresh,
        encryption_key,
        commitment,
    };
    state.write_to(&organization.directory.join(STATE_FILE))?;
    (session.open_channel()).write_message(organization, state.commitment)?;
    Ok(names)
}

/// Publishes one encrypted share of zero for each other participant.
pub fn run_round2(organization: &Organization, exchange: &Exchange) -> Result<(), SetupError> {
    if restore_after_finish::<Round2Package>(organization, exchange)? {
        return Ok(());
    }
    let state = read_state(organization)?;
    let session = Session::open(organization.read_accepted_manifest()?.manifest(), exchange)?;
    let (packages, round2) = session.read_commitments(&state)?;
    round2
        .open_channel()
        .write_secrets(organization, state.refresh.run_round2(&packages)?)
}

/// Verifies the received shares, stages the refreshed key share, publishes the signed outcome and
/// deletes the secret state.
pub fn finish_refresh(organization: &Organization, exchange: &Exchange) -> Result<(), SetupError> {
    if !organization.directory.join(STATE_FILE).exists()
        && restore_after_finish::<Outcome>(organization, exchange)?
    {
        return Ok(());
    }
    let state = read_state(organization)?;
    let accepted = organization.read_accepted_manifest()?;
    let session = Session::open(accepted.manifest(), exchange)?;
    let (round1_packages, round2) = session.read_commitments(&state)?;
    let share = organization.read_key_share()?;
    let participants = state.commitment.participants;
    let mut senders = participants.clone();
    senders.retain(|&index| index != share.aggregator());
    let round2_packages = round2.open_channel().decrypt_secrets(
        &senders,
        share.aggregator(),
        &state.encryption_key,
    )?;
    let (share, public_keys) = state.refresh.finish(
        &share,
        &accepted.manifest().oprf.public_keys,
        &round1_packages,
        &round2_packages,
    )?;
    share.write_to(&organization.get_staged_share_path())?;
    session.open_channel().write_message(
        organization,
        Outcome {
            participants,
            public_keys,
        },
    )?;
    let state_path = organization.directory.join(STATE_FILE);
    Ok(fs::remove_file(&state_path).map_err(ConfigError::wrap_io("remove", &state_path))?)
}

/// Returns the keys that all participants of the refresh after `previous` signed. The aggregator
/// `replaced_name` must not be one of them.
pub(crate) fn read_refreshed_keys(
    previous: &Manifest,
    exchange: &Exchange,
    replaced_name: Option<&str>,
) -> Result<PublicKeys, SetupError> {
    let session = Session::open(previous, exchange)?;
    // An aggregator that is now excluded may have left the outcome of an abandoned refresh. Majorities
    // intersect, so at most one outcome has the signatures of all its participants.
    let mut result = Err(SetupError::OutOfOrder(Prerequisite::RefreshFinished));
    for (index, entry) in (0..).zip(&session.aggregators) {
        if result.is_err()
            && get_message_path(&session.directory, Outcome::KIND, &entry.name).exists()
        {
            result = session.read_agreed_outcome(previous, index);
        }
    }
    let Outcome {
        participants,
        public_keys,
    } = result?;
    if let Some(name) = replaced_name
        && participants.contains(&find_aggregator(previous, name)?)
    {
        return Err(SetupError::ReplacedAggregatorHasShare(name.to_owned()));
    }
    Ok(public_keys)
}

/// Checks that a refresh in `manifest` is the one that `signer` took part in, and that `manifest`
/// omits none that has replaced `signer`'s share. The signatures of a majority then show that
/// enough shares exist to keep the key.
pub(crate) fn check_refresh(
    signer: &Organization,
    exchange: &Exchange,
    manifest: &Manifest,
    previous: &Manifest,
) -> Result<(), SetupError> {
    let is_active = has_active_refreshed_share(signer, exchange, previous)?;
    if manifest.roster == previous.roster {
        return match is_active {
            true => Err(SetupError::RefreshNotListed),
            false => Ok(()),
        };
    }
    let path = match is_active {
        true => signer.get_key_share_path(),
        false => signer.get_staged_share_path(),
    };
    if !path.exists() {
        return Err(SetupError::OutOfOrder(Prerequisite::RefreshFinished));
    }
    let replaced_name = manifest
        .find_replaced_aggregator(previous)
        .map(|index| previous.aggregators[index].name.as_str());
    let public_keys = read_refreshed_keys(previous, exchange, replaced_name)?;
    if public_keys != manifest.oprf.public_keys
        || !KeyShare::read_from(&path)?.matches(&public_keys)
    {
        return Err(SetupError::WrongKeyShare);
    }
    Ok(())
}

/// Returns whether `signer`'s share is from the refresh after `previous`, as it is after accepting
/// a version that was then withdrawn.
fn has_active_refreshed_share(
    signer: &Organization,
    exchange: &Exchange,
    previous: &Manifest,
) -> Result<bool, SetupError> {
    if !signer.get_key_share_path().exists() {
        return Ok(false);
    }
    let share = signer.read_key_share()?;
    Ok(!share.matches(&previous.oprf.public_keys)
        && read_refreshed_keys(previous, exchange, None).is_ok_and(|keys| share.matches(&keys)))
}

/// Publishes a lost message of a refresh that `organization` has finished, and returns whether it did.
fn restore_after_finish<B: Body>(
    organization: &Organization,
    exchange: &Exchange,
) -> Result<bool, SetupError> {
    let session = Session::open(organization.read_accepted_manifest()?.manifest(), exchange)?;
    Ok(organization.get_staged_share_path().exists()
        && restore_lost_message::<B>(&session.directory, organization)?)
}

fn read_state(organization: &Organization) -> Result<State, SetupError> {
    let path = organization.directory.join(STATE_FILE);
    if !path.exists() {
        return Err(SetupError::OutOfOrder(Prerequisite::RefreshStarted));
    }
    Ok(State::read_from(&path)?)
}
