//! The owner's side: splits levels into a table and a key.

use std::array::from_fn;
use std::sync::Arc;

use nilhaven_crypto::{Token, TokenHash};
use rand::{CryptoRng, RngExt};

use crate::codes::Layer;
use crate::fuse::FuseTable;
use crate::part::{Contents, TableKey};
use crate::{
    BuildError, DayLevels, HeldFlagKey, HeldVersion, HolderKind, MAX_LEVEL, Part, VersionId,
    VersionSeed,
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

/// A token whose levels may differ from those in its shard.
#[derive(Clone, Copy)]
pub struct LevelChange {
    /// The token's hash.
    pub token: TokenHash,
    /// The levels in the shard of the same version, or 0 if the shard lacks the token.
    pub base_levels: DayLevels,
    /// The current levels.
    pub levels: DayLevels,
}

/// Builds a shard of (token, levels) `entries` under a fresh key. Entries whose levels are all 0 are skipped.
pub fn build_shard(
    entries: &[(TokenHash, impl Into<DayLevels> + Copy)],
    capacity: usize,
    rng: &mut impl CryptoRng,
) -> Result<Parts, BuildError> {
    let changes = entries.iter().map(|&(token, levels)| LevelChange {
        token,
        base_levels: DayLevels::default(),
        levels: levels.into(),
    });
    build_parts(Layer::Shard, changes, capacity, rng)
}

/// Builds a delta under a fresh key. Changes whose `levels` equal their `base_levels` are skipped.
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
            0..=0,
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
    for change in changes.filter(|change| change.levels != change.base_levels) {
        let mut cell = key.compute_pad(change.token);
        let columns = change.base_levels.0.into_iter().zip(change.levels.0);
        for (column, (base_level, level)) in columns.enumerate() {
            let code = (codes.get(usize::from(base_level)))
                .and_then(|codes| *codes.get(usize::from(level))?)
                .ok_or(BuildError::InvalidLevel)?;
            cell ^= code << (column * layer.get_code_bits());
        }
        entries.push((change.token, cell));
    }
    Ok(Parts {
        table: Part(Contents::Table(FuseTable::build(
            layer, entries, capacity, rng,
        )?)),
        key: Part(Contents::Key(Arc::new(key))),
    })
}
