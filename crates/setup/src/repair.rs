//! Repair of one aggregator's lost OPRF key share by a majority of the others.
//!
//! The target runs [`request_repair`]. Every helper runs [`split_share`], and then [`sum_parts`].
//! The target runs [`finish_repair`]. No helper learns the lost share, and the target learns no
//! helper's share. The target needs its signing key. No message is encrypted to a long-term key,
//! since a copy of a node's files would then yield every later share from the exchange.

use std::{collections::BTreeMap, fs, path::PathBuf};

use nilhaven_config::{
    ConfigError,
    files::{Access, Document},
};
use nilhaven_crypto::{
    dkg::{self, DkgError, RepairKey, RepairTerm},
    envelope::{EncryptionPublicKey, EncryptionSecretKey},
    oprf::KeyShare,
};
use nilhaven_manifest::{SignedManifest, hash_value};
use serde::{Deserialize, Serialize};

use crate::{
    Exchange, Organization, Prerequisite, SetupError,
    changes::{find_aggregator, find_aggregators},
    messages::{Body, Channel},
};

const STATE_FILE: &str = "repair-state.json";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    helpers: Vec<u8>,
    /// The sums are encrypted to this key, which exists only for this repair.
    encryption_key: EncryptionPublicKey,
}

impl Body for Request {
    const KIND: &'static str = "repair_request";
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct MaskKey {
    key: RepairKey,
}

impl Body for MaskKey {
    const KIND: &'static str = "repair_split";
}

impl Body for RepairTerm {
    const KIND: &'static str = "repair_sum";
}

#[derive(Serialize, Deserialize)]
struct State {
    encryption_key: EncryptionSecretKey,
}

impl Document for State {
    const KIND: &'static str = "repair_state";
    const ACCESS: Access = Access::Private;
}

/// One organization's view of the repair of `target`.
struct Repair {
    accepted: SignedManifest,
    target: u8,
    directory: PathBuf,
}

impl Repair {
    fn open(
        organization: &Organization,
        exchange: &Exchange,
        target_name: &str,
    ) -> Result<Self, SetupError> {
        let accepted = organization.read_accepted_manifest()?;
        let target = find_aggregator(accepted.manifest(), target_name)?;
        let directory = exchange.open_section(format!("repairs/{target_name}"))?;
        Ok(Self {
            accepted,
            target,
            directory,
        })
    }

    fn open_channel(&self, request: Option<&Request>) -> Channel<'_> {
        let manifest = self.accepted.manifest();
        Channel {
            directory: &self.directory,
            aggregators: &manifest.aggregators,
            session: hash_value(
                "nilhaven v2 share repair",
                &(&manifest.oprf, self.target, request),
            ),
        }
    }

    /// Returns the request, and the channel of its helpers' messages.
    fn read_request(&self) -> Result<(Request, Channel<'_>), SetupError> {
        let mut requests = self
            .open_channel(None)
            .read_messages::<Request>(&[self.target])?;
        let request = requests
            .remove(&self.target)
            .expect("each sender has a message");
        self.check_helpers(&request.helpers)?;
        let channel = self.open_channel(Some(&request));
        Ok((request, channel))
    }

    fn read_helper_share(
        &self,
        helper: &Organization,
        request: &Request,
    ) -> Result<KeyShare, SetupError> {
        let manifest = self.accepted.manifest();
        if !(request.helpers).contains(&helper.find_own_index(&manifest.aggregators)?) {
            return Err(helper.describe_not_listed("the requested helpers"));
        }
        let share = helper.read_key_share()?;
        if !share.matches(&manifest.oprf.public_keys) {
            return Err(SetupError::WrongKeyShare);
        }
        Ok(share)
    }

    fn check_helpers(&self, helpers: &[u8]) -> Result<(), DkgError> {
        let manifest = self.accepted.manifest();
        let threshold = manifest.threshold();
        let is_eligible =
            |&helper: &u8| helper != self.target && helper < manifest.aggregator_count();
        if helpers.len() < threshold.into()
            || !helpers.is_sorted_by(|left, right| left < right)
            || !helpers.iter().all(is_eligible)
        {
            return Err(DkgError::InvalidHelpers { threshold });
        }
        Ok(())
    }
}

/// Publishes `target`'s signed request that the aggregators `helper_names` repair its share.
pub fn request_repair(
    target: &Organization,
    exchange: &Exchange,
    helper_names: &[String],
) -> Result<(), SetupError> {
    let repair = Repair::open(target, exchange, target.get_name())?;
    let helpers = find_aggregators(repair.accepted.manifest(), helper_names)?;
    repair.check_helpers(&helpers)?;
    let encryption_key = EncryptionSecretKey::generate(&mut rand::rng());
    let request = Request {
        helpers,
        encryption_key: encryption_key.public_key(),
    };
    State { encryption_key }.write_to(&target.directory.join(STATE_FILE))?;
    repair.open_channel(None).write_message(target, request)
}

/// Publishes the key from which `helper` and each other helper derive their mask.
pub fn split_share(
    helper: &Organization,
    exchange: &Exchange,
    target_name: &str,
) -> Result<(), SetupError> {
    let repair = Repair::open(helper, exchange, target_name)?;
    let (request, channel) = repair.read_request()?;
    let share = repair.read_helper_share(helper, &request)?;
    let key = dkg::derive_repair_key(&share, &channel.session);
    channel.write_message(helper, MaskKey { key })
}

/// Adds the masks to `helper`'s term of the lost share, and encrypts the sum to the request's key.
pub fn sum_parts(
    helper: &Organization,
    exchange: &Exchange,
    target_name: &str,
) -> Result<(), SetupError> {
    let repair = Repair::open(helper, exchange, target_name)?;
    let (request, channel) = repair.read_request()?;
    let share = repair.read_helper_share(helper, &request)?;
    let messages = channel.read_messages::<MaskKey>(&request.helpers)?;
    let keys = (messages.into_iter()).map(|(index, message)| (index, message.key));
    let term = dkg::compute_repair_term(
        &share,
        &repair.accepted.manifest().oprf.public_keys,
        &keys.collect(),
        repair.target,
        &channel.session,
    )?;
    let mut aggregators = channel.aggregators.to_vec();
    aggregators[usize::from(repair.target)].keys.encryption = request.encryption_key;
    let channel = Channel {
        aggregators: &aggregators,
        ..channel
    };
    channel.write_secrets(helper, BTreeMap::from([(repair.target, term)]))
}

/// Recovers the share from the helpers' sums, verifies it against the manifest, stores it and
/// deletes the secret state.
pub fn finish_repair(target: &Organization, exchange: &Exchange) -> Result<(), SetupError> {
    let repair = Repair::open(target, exchange, target.get_name())?;
    let state_path = target.directory.join(STATE_FILE);
    if !state_path.exists() {
        return Err(SetupError::OutOfOrder(Prerequisite::RepairRequested));
    }
    let state = State::read_from(&state_path)?;
    let (request, channel) = repair.read_request()?;
    if request.encryption_key != state.encryption_key.public_key() {
        return Err(SetupError::OutOfOrder(Prerequisite::RepairRequested));
    }
    let terms: Vec<RepairTerm> = channel
        .decrypt_secrets(&request.helpers, repair.target, &state.encryption_key)?
        .into_values()
        .collect();
    let share = dkg::recover_share(
        &terms,
        repair.target,
        &repair.accepted.manifest().oprf.public_keys,
    )?;
    share.write_to(&target.get_key_share_path())?;
    Ok(fs::remove_file(&state_path).map_err(ConfigError::wrap_io("remove", &state_path))?)
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::Terms;

    use super::*;
    use crate::local::LocalConsortium;

    #[test]
    fn sums_from_different_mask_keys_store_no_share() {
        let root = tempfile::tempdir().unwrap();
        let addresses = [1, 2, 3].map(|port| vec![format!("127.0.0.1:{port}")]);
        let consortium = LocalConsortium::create(
            root.path(),
            4,
            &addresses,
            Terms::for_member_count(4),
            &Default::default(),
        )
        .unwrap();
        let exchange = consortium.get_exchange();
        let [target, a1, a2] =
            ["a0", "a1", "a2"].map(|name| consortium.open_organization(name).unwrap());
        fs::remove_file(target.get_key_share_path()).unwrap();
        request_repair(&target, &exchange, &["a1", "a2"].map(str::to_owned)).unwrap();
        split_share(&a1, &exchange, "a0").unwrap();

        let repair = Repair::open(&a2, &exchange, "a0").unwrap();
        let key = dkg::derive_repair_key(&a2.read_key_share().unwrap(), &[0; 32]);
        let (_, channel) = repair.read_request().unwrap();
        channel.write_message(&a2, MaskKey { key }).unwrap();
        sum_parts(&a1, &exchange, "a0").unwrap();
        split_share(&a2, &exchange, "a0").unwrap();
        sum_parts(&a2, &exchange, "a0").unwrap();

        let expected = SetupError::from(DkgError::ShareMismatch { aggregator: 0 });
        let error = finish_repair(&target, &exchange).unwrap_err();
        assert_eq!(format!("{error:?}"), format!("{expected:?}"));
        assert!(!target.get_key_share_path().exists());
    }
}
