//! One holder's part of a shard or delta, and its encoding.

use std::fmt;
use std::sync::Arc;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use bytes::Bytes;
use nilhaven_crypto::{Token, TokenHash};
use serde::{Deserialize, Serialize};

use crate::fuse::{FuseTable, xor_cells};
use crate::{InvalidPart, select_shard};

/// The tokens that are looked up together: as many as the widest AES backend encrypts at once.
const LOOKUP_GROUP_SIZE: usize = 64;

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
        let mut block = create_pad_input(token);
        self.cipher.encrypt_block(&mut block);
        read_pad(block)
    }
}

fn create_pad_input(token: TokenHash) -> Block {
    let mut block = Block::default();
    block[..token.0.len()].copy_from_slice(&token.0);
    block
}

fn read_pad(block: Block) -> u64 {
    u128::from_le_bytes(block.into()) as u64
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

/// Returns the shard's and the delta's output for each of `tokens`. All parts must be of one kind. For a
/// stored token, the XOR of the table's and the key's output has its codes in the low bytes.
pub(crate) fn look_up_all(shards: &[Part], delta: &Part, tokens: &[Token]) -> Vec<[u64; 2]> {
    let mut outputs = vec![[0; 2]; tokens.len()];
    for (tokens, outputs) in
        (tokens.chunks(LOOKUP_GROUP_SIZE)).zip(outputs.chunks_mut(LOOKUP_GROUP_SIZE))
    {
        let mut hashes = [TokenHash([0; _]); LOOKUP_GROUP_SIZE];
        let hashes = &mut hashes[..tokens.len()];
        for (hash, token) in hashes.iter_mut().zip(tokens) {
            *hash = token.to_hash();
        }
        let get_shard = |hash| &shards[select_shard(hash, shards.len())].0;
        match &delta.0 {
            Contents::Table(delta) => {
                let mut cells = [[[&[0; 8]; 3]; 2]; LOOKUP_GROUP_SIZE];
                for (cells, &hash) in cells.iter_mut().zip(&*hashes) {
                    let Contents::Table(shard) = get_shard(hash) else {
                        unreachable!("the parts are of one kind")
                    };
                    *cells = [shard.locate_cells(hash), delta.locate_cells(hash)];
                }
                // A loop of nothing but independent loads overlaps their cache misses.
                for (output, [shard_cells, delta_cells]) in outputs.iter_mut().zip(&cells) {
                    *output = [xor_cells(*shard_cells), xor_cells(*delta_cells)];
                }
            }
            Contents::Key(delta) => {
                let mut blocks = [Block::default(); LOOKUP_GROUP_SIZE];
                for (block, &hash) in blocks.iter_mut().zip(&*hashes) {
                    *block = create_pad_input(hash);
                }
                delta.cipher.encrypt_blocks(&mut blocks);
                for ((output, &hash), block) in outputs.iter_mut().zip(&*hashes).zip(&blocks) {
                    let Contents::Key(shard) = get_shard(hash) else {
                        unreachable!("the parts are of one kind")
                    };
                    *output = [shard.compute_pad(hash), read_pad(*block)];
                }
            }
        }
    }
    outputs
}

impl fmt::Debug for Part {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Part({:?}, <redacted>)", self.kind())
    }
}
