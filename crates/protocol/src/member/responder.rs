//! The responder: unseals a batch, and masks the member's levels for it.

use std::sync::Arc;

use nilhaven_crypto::sharing::{Lanes, Nonce};
use nilhaven_crypto::{Label, Token};
use nilhaven_manifest::MemberSecrets;
use rand::CryptoRng;

use super::gateway::Gateway;
use crate::cohort_rule::{FRESH_LANE, HISTORY_LANE};
use crate::consortium::Version;
use crate::message::{Batch, Scores};
use crate::tally::encode_level;
use crate::time::{Micros, Now, REPORT_VISIBILITY, SECOND};

/// How far a batch's timestamp may be from the committee's clock. It limits replay.
const MAX_BATCH_SKEW_MS: u64 = 30_000;

/// The reports whose tokens count in the fresh lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FreshWindow {
    /// Reports younger than this many seconds are fresh; 0 while no neighbour is in an outage.
    age_limit_s: u32,
    /// Above `age_limit_s` if the aggregators have restarted, and so may not know an outage's start.
    max_age_limit_s: u32,
}

impl FreshWindow {
    pub(super) fn from_outage(bounds: [Micros; 2]) -> Self {
        let [age_limit_s, max_age_limit_s] = bounds.map(|outage| {
            // Store time counts whole seconds, so round up.
            let age_limit = outage.saturating_add(REPORT_VISIBILITY).div_ceil(SECOND) + 1;
            if outage == 0 {
                0
            } else {
                age_limit.try_into().unwrap_or(u32::MAX)
            }
        });
        Self {
            age_limit_s,
            max_age_limit_s,
        }
    }

    /// Widens the window back to `start_s`, which the member recorded earlier, as far as the
    /// aggregators cannot rule that out. Both arguments are store times.
    pub fn extend_to(self, start_s: Option<u32>, store_time_s: u32) -> Self {
        let recorded_limit_s =
            start_s.map_or(0, |start_s| store_time_s.saturating_sub(start_s) + 1);
        Self {
            age_limit_s: self
                .age_limit_s
                .max(recorded_limit_s.min(self.max_age_limit_s)),
            ..self
        }
    }

    /// Returns the store time of the oldest fresh report, or `None` if the window is closed.
    pub fn get_start_s(self, store_time_s: u32) -> Option<u32> {
        Some(store_time_s.saturating_sub(self.age_limit_s.checked_sub(1)?))
    }

    /// Returns whether a token whose latest report was saved `age_s` seconds ago is fresh.
    pub fn contains(self, age_s: u32) -> bool {
        age_s < self.age_limit_s
    }
}

/// Why a node declines a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// The node lacks the manifest version, or has long had a newer one.
    #[error("manifest version {0} is unknown or superseded")]
    ManifestVersion(u32),
    /// The batch may be a replay.
    #[error("the batch's timestamp is more than {MAX_BATCH_SKEW_MS} ms from the committee's clock")]
    Timestamp,
    /// The fresh window is unknown.
    #[error("no majority of aggregators is reachable")]
    NoMajority,
}

/// A checked batch that waits for its levels.
pub struct OpenedBatch {
    batch_id: u64,
    version: Arc<Version<MemberSecrets>>,
    digest: [u8; 32],
    labels: Vec<Label>,
    /// Which reports go into the fresh lane.
    pub fresh_window: FreshWindow,
    /// The batch's timestamp, which scorers use as the current time.
    pub unix_ms: u64,
    /// The tokens to score.
    pub tokens: Vec<Token>,
}

impl OpenedBatch {
    /// Checks and unseals `batch`, with the manifest versions and committee state of `gateway`.
    pub fn open(batch: Batch, gateway: &Gateway, now: Now) -> Result<Self, BatchError> {
        let version = gateway
            .get_versions()
            .get_current(batch.manifest_version, now.monotonic);
        let version = version.ok_or(BatchError::ManifestVersion(batch.manifest_version))?;
        let fresh_window = gateway
            .get_fresh_window(now.monotonic)
            .ok_or(BatchError::NoMajority)?;
        if batch.unix_ms.abs_diff(gateway.get_committee_unix_ms(now)) > MAX_BATCH_SKEW_MS {
            return Err(BatchError::Timestamp);
        }
        Ok(Self {
            batch_id: batch.batch_id,
            digest: batch.compute_digest(&version.consortium.hash),
            tokens: version
                .secrets
                .sealing_key
                .unseal_all(&batch.labels, &batch.sealed_tokens),
            version: version.clone(),
            labels: batch.labels,
            fresh_window,
            unix_ms: batch.unix_ms,
        })
    }

    /// Masks the response under a fresh nonce. `scores` gives, for each token, its level and the age
    /// in seconds of its latest report (`u32::MAX` without one).
    pub fn create_scores(
        &self,
        scores: impl Iterator<Item = (u8, u32)>,
        rng: &mut impl CryptoRng,
    ) -> Scores {
        let mut masked_values = vec![Lanes::default(); self.labels.len()];
        for (lanes, (level, age_s)) in masked_values.iter_mut().zip(scores) {
            lanes[HISTORY_LANE] = encode_level(level);
            lanes[FRESH_LANE] = encode_level(level * u8::from(self.fresh_window.contains(age_s)));
        }
        let nonce = Nonce::generate(rng);
        let seeds = &self.version.secrets.seeds;
        seeds.add_masks(&self.digest, nonce, &self.labels, &mut masked_values);
        Scores {
            batch_id: self.batch_id,
            nonce,
            masked_values,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recorded_start_applies_only_while_the_aggregators_lack_it() {
        let get_start_s = |bounds, recorded_s| {
            let window = FreshWindow::from_outage(bounds);
            window.extend_to(recorded_s, 1_000).get_start_s(1_000)
        };
        assert_eq!(get_start_s([0, 0], Some(100)), None);
        assert_eq!(get_start_s([10 * SECOND; 2], Some(100)), Some(985));
        assert_eq!(get_start_s([0, Micros::MAX], None), None);
        assert_eq!(get_start_s([0, Micros::MAX], Some(100)), Some(100));
        assert_eq!(get_start_s([10 * SECOND, Micros::MAX], None), Some(985));
        assert_eq!(
            get_start_s([10 * SECOND, Micros::MAX], Some(100)),
            Some(100)
        );
    }
}
