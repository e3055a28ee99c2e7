//! Replaces the key of the node's random generator, from which all OPRF blinds since its seeding can be derived.

use std::time::Duration;

use rand::{TryRng, rngs::SysRng};
use zeroize::Zeroizing;

const RESEED_INTERVAL: Duration = Duration::from_secs(1);

/// Passes a new seed to `reseed_rng` at once, and then after each [`RESEED_INTERVAL`].
pub(super) async fn reseed_repeatedly(mut reseed_rng: impl FnMut(&[u8; 32])) {
    loop {
        let mut seed = Zeroizing::new([0; 32]);
        // `rand::rng()` keeps its key for 64 KiB of output, so its state would give the earlier seeds.
        match SysRng.try_fill_bytes(&mut *seed) {
            Ok(()) => reseed_rng(&seed),
            Err(error) => tracing::warn!(%error, "cannot reseed the random generator"),
        }
        drop(seed);
        tokio::time::sleep(RESEED_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_interval_has_a_new_seed() {
        let mut seeds = BTreeSet::new();
        let reseeding = reseed_repeatedly(|seed| assert!(seeds.insert(*seed)));
        let result = tokio::time::timeout(RESEED_INTERVAL * 5 / 2, reseeding).await;
        assert!(result.is_err());
        assert_eq!(seeds.len(), 3);
    }
}
