//! One holder's part of a shard or delta, and its encoding.

use std::fmt;
use std::sync::Arc;

use aes::Aes128Enc;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use bytes::Bytes;
use nilhaven_crypto::TokenHash;
use serde::{Deserialize, Serialize};

use crate::InvalidPart;
use crate::fuse::{FuseTable, xor_cells};

/// Which half of an owner's data a holder has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum HolderKind {
    /// The tables, whose values are encrypted.
    Table,
    /// The keys of the tables.
    Key,
}

/// The table or the key of one shard or delta. Clones share the data.
#[derive(Clone)]
pub struct Part(pub(crate) Contents);

#[derive(Clone)]
pub(crate) enum Contents {
    Table(FuseTable),
    Key(Arc<TableKey>),
}

pub(crate) struct TableKey {
    bytes: [u8; 16],
    cipher: Aes128Enc,
}

impl TableKey {
    pub fn new(bytes: [u8; 16]) -> Self {
        Self {
            bytes,
            cipher: Aes128Enc::new(&bytes.into()),
        }
    }

    /// Returns the value that the codes of `token` are XORed with.
    pub fn compute_pad(&self, token: TokenHash) -> u64 {
        let mut block = aes::Block::default();
        block[..token.0.len()].copy_from_slice(&token.0);
        self.cipher.encrypt_block(&mut block);
        u128::from_le_bytes(block.into()) as u64
    }
}

impl Part {
    /// Parses the result of [`Self::to_bytes`]. A table keeps `bytes` without copying.
    pub fn from_bytes(kind: HolderKind, bytes: Bytes) -> Result<Self, InvalidPart> {
        let byte_count = bytes.len();
        let contents = match kind {
            HolderKind::Table => FuseTable::from_bytes(bytes).map(Contents::Table),
            HolderKind::Key => {
                (bytes[..].try_into().ok()).map(|key| Contents::Key(Arc::new(TableKey::new(key))))
            }
        };
        contents
            .map(Self)
            .ok_or(InvalidPart::Malformed { kind, byte_count })
    }

    /// Returns the encoding: 16 bytes for a key. A table is not copied.
    pub fn to_bytes(&self) -> Bytes {
        match &self.0 {
            Contents::Table(table) => table.as_bytes().clone(),
            Contents::Key(key) => Bytes::copy_from_slice(&key.bytes),
        }
    }

    /// Returns the kind of holder that the part is for.
    pub fn kind(&self) -> HolderKind {
        match self.0 {
            Contents::Table(_) => HolderKind::Table,
            Contents::Key(_) => HolderKind::Key,
        }
    }
}

/// Returns the output of each (part, token) of `lookups`, whose parts are all of one kind. For a
/// stored token, the XOR of the table's and the key's output has its codes in the low bytes.
pub(crate) fn look_up_all<'a>(
    lookups: impl ExactSizeIterator<Item = (&'a Part, TokenHash)>,
) -> Vec<u64> {
    let mut outputs = Vec::with_capacity(lookups.len());
    let mut located = Vec::with_capacity(lookups.len());
    for (part, token) in lookups {
        match &part.0 {
            Contents::Table(table) => located.push(table.locate_cells(token)),
            Contents::Key(key) => outputs.push(key.compute_pad(token)),
        }
    }
    // A loop of nothing but independent loads overlaps their cache misses.
    outputs.extend(located.into_iter().map(xor_cells));
    outputs
}

impl fmt::Debug for Part {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Part({:?}, <redacted>)", self.kind())
    }
}
