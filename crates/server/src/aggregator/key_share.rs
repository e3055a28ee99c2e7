//! Loads the OPRF key share, and replaces it when a manifest lists a refreshed one.

use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;

use nilhaven_config::files::Document as _;
use nilhaven_config::{ConfigError, activate_staged_share, find_staged_share};
use nilhaven_crypto::oprf::KeyShare;
use nilhaven_manifest::Manifest;

use super::node::Node;
use crate::clock::read_monotonic;

/// Returns the share at `path`, and whether it is the one that `manifest` lists for `aggregator`.
pub(super) fn load_key_share(
    path: &Path,
    aggregator: u8,
    manifest: &Manifest,
) -> Result<(KeyShare, bool), ConfigError> {
    let public_keys = &manifest.oprf.public_keys;
    let staged = find_staged_share(path, public_keys)?;
    if let Err(error) = activate_staged_share(path, public_keys) {
        tracing::warn!(%error, "cannot erase the previous key share; run `nilhaven config renew`");
    }
    let share = staged.map_or_else(|| KeyShare::read_from(path), Ok)?;
    let is_correct = share.aggregator() == aggregator && share.matches(public_keys);
    if !is_correct {
        tracing::error!(
            "the OPRF key share does not match the manifest; restore or repair it, then run `nilhaven config renew` and restart"
        );
    }
    Ok((share, is_correct))
}

impl Node {
    /// Starts to serve the roster of `manifest`, which has just been installed.
    pub(super) fn switch_key_share(&self, path: &Path, manifest: &Manifest) {
        let loaded = load_key_share(path, self.position.aggregator, manifest)
            .inspect_err(|error| tracing::error!(%error, "cannot read the refreshed key share"));
        self.is_key_share_correct
            .store(matches!(loaded, Ok((_, true))), Relaxed);
        if let Ok((share, true)) = loaded {
            self.driver
                .update_node(|state| state.add_key_share(manifest.roster, share, read_monotonic()));
            tracing::info!(manifest.roster, "switched to the refreshed key share");
        }
    }
}
