//! An aggregator's key share file, and the refreshed share that is staged beside it.

use std::path::{Path, PathBuf};

use nilhaven_crypto::oprf::{KeyShare, PublicKeys};

use crate::{ConfigError, files::Document};

/// Returns the path of the share that replaces the one at `path` once a manifest lists it.
pub fn get_staged_share_path(path: &Path) -> PathBuf {
    path.with_extension("staged.json")
}

/// Returns the share that is staged beside `path`, if it matches `public_keys`.
pub fn find_staged_share(
    path: &Path,
    public_keys: &PublicKeys,
) -> Result<Option<KeyShare>, ConfigError> {
    let staged_path = get_staged_share_path(path);
    if !staged_path.exists() {
        return Ok(None);
    }
    Ok(Some(KeyShare::read_from(&staged_path)?).filter(|share| share.matches(public_keys)))
}

/// Replaces the share at `path` with the staged one, if that matches `public_keys`.
pub fn activate_staged_share(path: &Path, public_keys: &PublicKeys) -> Result<(), ConfigError> {
    let Some(share) = find_staged_share(path, public_keys)? else {
        return Ok(());
    };
    share.write_to(path)?;
    let staged_path = get_staged_share_path(path);
    std::fs::remove_file(&staged_path).map_err(ConfigError::wrap_io("remove", &staged_path))
}
