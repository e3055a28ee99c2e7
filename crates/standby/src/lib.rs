//! The tables and the encoding with which other members answer for an absent one.
//!
//! A member (the *owner*) splits its levels into tables and keys, each of which is random data
//! without the other. For a batch of tokens, a table holder and a key holder each call
//! [`HeldVersion::encode_answer`], and the coordinator combines both with [`decode_answers`] into the
//! owner's blinded contributions. `docs/cryptography.md` specifies the construction.
//!
//! Nothing here performs I/O or reads a clock, and randomness is always a parameter.

mod answer;
mod build;
mod codes;
mod days;
mod error;
mod fuse;
#[cfg(test)]
mod histograms;
mod holdings;
mod part;
mod version;
mod words;

pub use answer::{Answer, HeldFlagKey, decode_answers};
pub use build::{LevelChange, Parts, build_delta, build_shard, build_version};
pub use codes::{MAX_LEVEL, encode_level};
pub use days::{DAY_COUNT, DayLevels};
pub use error::{BuildError, InvalidPart};
pub use fuse::{MAX_TABLE_CAPACITY, compute_table_bytes};
pub use holdings::{CoverPlan, Holdings, OwnerCover};
pub use part::{HolderKind, Part};
pub use version::{HeldVersion, VersionId, VersionSeed, select_shard};
pub use words::{EncodedWords, decode_words};
