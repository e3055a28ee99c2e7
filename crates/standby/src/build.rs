//! The owner's side: splits levels into a table and a key.

use std::array::from_fn;
use std::sync::Arc;

use nilhaven_crypto::{Token, TokenHash};
use rand::{CryptoRng, RngExt};

use crate::codes::Layer;
use crate::fuse::FuseTable;
use crate::part::{Contents, TableKey};
use crate::{
    BuildError, HeldFlagKey, HeldVersion, HolderKind, MAX_LEVEL, Part, VersionId, VersionSeed,
};

/// One value for each kind of holder. No party other than the owner may have both.
#[derive(Clone, Debug)]
pub struct Parts<T = Part> {
    /// The value for table holders.
    pub table: T,
    /// The value for key holders.
    pub key: T,
}

impl<T> Parts<T> {
    /// Returns the value for holders of `kind`.
    pub fn get(&self, kind: HolderKind) -> &T {
        match kind {
            HolderKind::Table => &self.table,
            HolderKind::Key => &self.key,
        }
    }
}

/// A token whose level may differ from the one in its shard.
#[derive(Clone, Copy)]
pub struct LevelChange {
    /// The token's hash.
    pub token: TokenHash,
    /// The level in the shard of the same version, or 0 if the shard lacks the token.
    pub base_level: u8,
    /// The current level.
    pub level: u8,
}

/// Builds a shard of (token, level) `entries` under a fresh key. Entries with level 0 are skipped.
pub fn build_shard(
    entries: &[(TokenHash, u8)],
    capacity: usize,
    rng: &mut impl CryptoRng,
) -> Result<Parts, BuildError> {
    let changes = entries.iter().map(|&(token, level)| LevelChange {
        token,
        base_level: 0,
        level,
    });
    build_parts(Layer::Shard, changes, capacity, rng)
}

/// Builds a delta under a fresh key. Changes whose `level` equals their `base_level` are skipped.
pub fn build_delta(
    changes: &[LevelChange],
    capacity: usize,
    rng: &mut impl CryptoRng,
) -> Result<Parts, BuildError> {
    build_parts(Layer::Delta, changes.iter().copied(), capacity, rng)
}

/// Builds a version with one shard and an empty delta, for tests and simulations: the shard's size
/// reveals the number of `entries`.
///
/// # Panics
///
/// If a token is repeated or a level exceeds [`MAX_LEVEL`].
pub fn build_version(entries: &[(Token, u8)], rng: &mut impl CryptoRng) -> Parts<Arc<HeldVersion>> {
    let entries = Vec::from_iter(
        entries
            .iter()
            .map(|(token, level)| (token.to_hash(), *level)),
    );
    let shard = build_shard(&entries, entries.len(), rng).expect("the entries are valid");
    let delta = build_delta(&[], 0, rng).expect("an empty delta is valid");
    let (id, seed) = (VersionId::generate(0, rng), VersionSeed::generate(rng));
    let mut assemble = |shard, delta| {
        let version = HeldVersion::new(
            id,
            seed.clone(),
            HeldFlagKey::generate(rng),
            Arc::new([shard]),
            delta,
        );
        Arc::new(version.expect("both parts are of one kind"))
    };
    Parts {
        table: assemble(shard.table, delta.table),
        key: assemble(shard.key, delta.key),
    }
}

fn build_parts(
    layer: Layer,
    changes: impl ExactSizeIterator<Item = LevelChange>,
    capacity: usize,
    rng: &mut impl CryptoRng,
) -> Result<Parts, BuildError> {
    const LEVEL_COUNT: usize = MAX_LEVEL as usize + 1;
    let codes: [[_; LEVEL_COUNT]; LEVEL_COUNT] =
        from_fn(|base_level| from_fn(|level| layer.find_code(base_level as u8, level as u8)));
    let key = TableKey::new(rng.random());
    let mut entries = Vec::with_capacity(changes.len());
    for change in changes {
        if change.base_level.max(change.level) > MAX_LEVEL {
            return Err(BuildError::InvalidLevel);
        }
        if let Some(code) = codes[usize::from(change.base_level)][usize::from(change.level)] {
            entries.push((change.token, key.compute_pad(change.token) ^ code));
        }
    }
    Ok(Parts {
        table: Part(Contents::Table(FuseTable::build(entries, capacity, rng)?)),
        key: Part(Contents::Key(Arc::new(key))),
    })
}
