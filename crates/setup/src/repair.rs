//! Repair of one aggregator's lost OPRF key share by a majority of the others.
//!
//! The target runs [`request_repair`]. Every helper runs [`split_share`], and then [`sum_parts`].
//! The target runs [`finish_repair`]. No helper learns the lost share, and the target learns no
//! helper's share. The target needs its signing and encryption keys.

use std::{collections::BTreeMap, path::PathBuf};

use nilhaven_config::files::Document;
use nilhaven_crypto::dkg::{self, DkgError, RepairDelta, RepairSigma};
use nilhaven_manifest::{SignedManifest, hash_value};
use serde::{Deserialize, Serialize};

use crate::{
    Exchange, Organization, SetupError,
    changes::{find_aggregator, find_aggregators},
    messages::{Body, Channel},
};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Request {
    helpers: Vec<u8>,
    /// Separates this repair from earlier ones with the same helpers.
    #[serde(with = "hex")]
    nonce: [u8; 16],
}

impl Body for Request {
    const KIND: &'static str = "request";
}

impl Body for RepairDelta {
    const KIND: &'static str = "split";
}

impl Body for RepairSigma {
    const KIND: &'static str = "sum";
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
                "nilhaven v1 share repair",
                &(&manifest.oprf, self.target, request),
            ),
        }
    }

    /// Returns the requested helpers, and the channel of their messages.
    fn read_request(&self) -> Result<(Vec<u8>, Channel<'_>), SetupError> {
        let requests = self
            .open_channel(None)
            .read_messages::<Request>(&[self.target])?;
        let request = &requests[&self.target];
        self.check_helpers(&request.helpers)?;
        Ok((request.helpers.clone(), self.open_channel(Some(request))))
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
    let request = Request {
        helpers,
        nonce: rand::random(),
    };
    repair.open_channel(None).write_message(target, request)
}

/// Splits `helper`'s contribution into random parts, and encrypts one to each helper.
pub fn split_share(
    helper: &Organization,
    exchange: &Exchange,
    target_name: &str,
) -> Result<(), SetupError> {
    let repair = Repair::open(helper, exchange, target_name)?;
    let (helpers, channel) = repair.read_request()?;
    let public_keys = &repair.accepted.manifest().oprf.public_keys;
    let share = helper.read_key_share()?;
    let parts = dkg::create_repair_deltas(
        &share,
        public_keys,
        &helpers,
        repair.target,
        &mut rand::rng(),
    )?;
    channel.write_secrets(helper, parts)
}

/// Adds the parts that are addressed to `helper`, and encrypts the sum to the target.
pub fn sum_parts(
    helper: &Organization,
    exchange: &Exchange,
    target_name: &str,
) -> Result<(), SetupError> {
    let repair = Repair::open(helper, exchange, target_name)?;
    let (helpers, channel) = repair.read_request()?;
    if !helpers.contains(&helper.find_own_index(channel.aggregators)?) {
        return Err(helper.describe_not_listed("the requested helpers"));
    }
    let parts: Vec<RepairDelta> = channel
        .read_secrets(&helpers, helper)?
        .into_values()
        .collect();
    channel.write_secrets(
        helper,
        BTreeMap::from([(repair.target, dkg::sum_repair_deltas(&parts))]),
    )
}

/// Recovers the share from the helpers' sums, verifies it against the manifest and stores it.
pub fn finish_repair(target: &Organization, exchange: &Exchange) -> Result<(), SetupError> {
    let repair = Repair::open(target, exchange, target.get_name())?;
    let (helpers, channel) = repair.read_request()?;
    let sums: Vec<RepairSigma> = channel
        .read_secrets(&helpers, target)?
        .into_values()
        .collect();
    let share = dkg::recover_share(
        &sums,
        repair.target,
        &repair.accepted.manifest().oprf.public_keys,
    )?;
    Ok(share.write_to(&target.get_key_share_path())?)
}
