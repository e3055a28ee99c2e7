//! A binary fuse retrieval table with 40-bit cells (Graf and Lemire, "Binary Fuse Filters", 2022).
//!
//! Unused cells are random and the size depends only on the capacity, so a table of pseudorandom
//! values is indistinguishable from random bytes.
//!
//! The encoding is the cells, then a trailer: the 16-byte hash seed, the segment length and the
//! segment count, both as little-endian `u32`.

use bytes::Bytes;
use nilhaven_crypto::Token;
use rand::{CryptoRng, RngExt};

use crate::BuildError;

/// The most entries of one shard or delta.
pub const MAX_TABLE_CAPACITY: usize = 1 << 24;
/// Smaller capacities are rounded up to this one, below which construction often needs retries.
const MIN_TABLE_CAPACITY: usize = 64;
const CELL_BYTES: usize = 5;
pub(crate) const CELL_MASK: u64 = (1 << (8 * CELL_BYTES)) - 1;
const TRAILER_BYTES: usize = 24;

/// Returns the encoded size of every table with `capacity`.
pub fn compute_table_bytes(capacity: usize) -> usize {
    Layout::new(capacity, [0; 2]).count_cells() * CELL_BYTES + TRAILER_BYTES
}

/// Maps each token to three cells in consecutive segments.
#[derive(Clone, Copy)]
struct Layout {
    seed: [u64; 2],
    /// A power of two.
    segment_length: u32,
    /// The number of segments that a token's first cell can be in.
    segment_count: u32,
}

impl Layout {
    /// Applies the size formulas of Graf and Lemire.
    fn new(capacity: usize, seed: [u64; 2]) -> Self {
        let capacity = capacity.max(MIN_TABLE_CAPACITY) as f64;
        let segment_length = 1 << ((capacity.log(3.33) + 2.25) as u32).min(16);
        let cells_per_entry = (0.875 + 0.25 / capacity.log(1e6)).max(1.125);
        let segment_count = ((capacity * cells_per_entry) as u32).div_ceil(segment_length);
        Self {
            seed,
            segment_length,
            segment_count: segment_count.max(3) - 2,
        }
    }

    fn count_cells(&self) -> usize {
        (self.segment_count as usize + 2) * self.segment_length as usize
    }

    /// Tokens are pseudorandom, so the hash only has to make each seed's cells independent.
    #[inline]
    fn select_cells(&self, token: Token) -> [u32; 3] {
        let token = u128::from_le_bytes(token.0);
        let hash = multiply_and_fold(
            token as u64 ^ self.seed[0],
            (token >> 64) as u64 ^ self.seed[1],
        );
        let offsets = multiply_and_fold(hash, 0x9e37_79b9_7f4a_7c15);
        let position = multiply_and_fold(hash, 0xbf58_476d_1ce4_e5b9) >> 32;
        let first_segment = ((position * u64::from(self.segment_count)) >> 32) as u32;
        std::array::from_fn(|index| {
            let offset = (offsets >> (16 * index)) as u32 & (self.segment_length - 1);
            (first_segment + index as u32) * self.segment_length + offset
        })
    }
}

#[inline]
fn multiply_and_fold(left: u64, right: u64) -> u64 {
    let product = u128::from(left) * u128::from(right);
    product as u64 ^ (product >> 64) as u64
}

#[derive(Clone)]
pub(crate) struct FuseTable {
    layout: Layout,
    bytes: Bytes,
}

impl FuseTable {
    /// Builds a table that maps the token of each of `entries` to its 40-bit value.
    pub fn build(
        mut entries: Vec<(Token, u64)>,
        capacity: usize,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, BuildError> {
        let entry_count = entries.len();
        if capacity > MAX_TABLE_CAPACITY {
            return Err(BuildError::CapacityTooLarge(capacity));
        }
        if entry_count > capacity {
            return Err(BuildError::TooManyEntries {
                entry_count,
                capacity,
            });
        }
        loop {
            let layout = Layout::new(capacity, rng.random());
            let edges: Vec<_> = entries
                .iter()
                .map(|&(token, _)| layout.select_cells(token))
                .collect();
            let Some(order) = peel_edges(&edges, layout.count_cells()) else {
                entries.sort_unstable();
                if entries.windows(2).any(|pair| pair[0].0 == pair[1].0) {
                    return Err(BuildError::DuplicateToken);
                }
                continue;
            };
            let mut bytes = Vec::with_capacity(compute_table_bytes(capacity));
            bytes.resize(layout.count_cells() * CELL_BYTES, 0);
            rng.fill_bytes(&mut bytes);
            bytes.extend(layout.seed.into_iter().flat_map(u64::to_le_bytes));
            bytes.extend(layout.segment_length.to_le_bytes());
            bytes.extend(layout.segment_count.to_le_bytes());
            for &(entry, cell) in order.iter().rev() {
                let difference =
                    entries[entry as usize].1 ^ xor_cells(&bytes, edges[entry as usize]);
                let cell = &mut bytes[cell as usize * CELL_BYTES..][..CELL_BYTES];
                for (byte, difference) in cell.iter_mut().zip(difference.to_le_bytes()) {
                    *byte ^= difference;
                }
            }
            return Ok(Self {
                layout,
                bytes: bytes.into(),
            });
        }
    }

    pub fn from_bytes(bytes: Bytes) -> Option<Self> {
        use bytes::Buf;
        let (cells, mut trailer) = bytes.split_at(bytes.len().checked_sub(TRAILER_BYTES)?);
        let layout = Layout {
            seed: [trailer.get_u64_le(), trailer.get_u64_le()],
            segment_length: trailer.get_u32_le(),
            segment_count: trailer.get_u32_le(),
        };
        let cell_count = layout
            .segment_count
            .checked_add(2)?
            .checked_mul(layout.segment_length)?;
        let is_valid = layout.segment_length.is_power_of_two()
            && layout.segment_count >= 1
            && cell_count as usize * CELL_BYTES == cells.len();
        is_valid.then_some(Self { layout, bytes })
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    #[inline]
    pub fn look_up(&self, token: Token) -> u64 {
        xor_cells(&self.bytes, self.layout.select_cells(token))
    }
}

#[inline]
fn xor_cells(bytes: &[u8], cells: [u32; 3]) -> u64 {
    let read_cell = |cell: u32| {
        let bytes = bytes[cell as usize * CELL_BYTES..].first_chunk();
        u64::from_le_bytes(*bytes.expect("the trailer follows the last cell"))
    };
    (read_cell(cells[0]) ^ read_cell(cells[1]) ^ read_cell(cells[2])) & CELL_MASK
}

/// Returns (entry, its own cell) in peeling order, or `None` if the hypergraph has a 2-core.
fn peel_edges(edges: &[[u32; 3]], cell_count: usize) -> Option<Vec<(u32, u32)>> {
    // Each cell's degree, and the XOR of its entries.
    let mut cells = vec![(0u32, 0u32); cell_count];
    for (entry, edge) in edges.iter().enumerate() {
        for &cell in edge {
            cells[cell as usize].0 += 1;
            cells[cell as usize].1 ^= entry as u32;
        }
    }
    let mut queue: Vec<u32> = (0..cell_count as u32)
        .filter(|&cell| cells[cell as usize].0 == 1)
        .collect();
    let mut order = Vec::with_capacity(edges.len());
    let mut next = 0;
    while let Some(&cell) = queue.get(next) {
        next += 1;
        let (1, entry) = cells[cell as usize] else {
            continue;
        };
        order.push((entry, cell));
        for other in edges[entry as usize] {
            let state = &mut cells[other as usize];
            *state = (state.0 - 1, state.1 ^ entry);
            if state.0 == 1 {
                queue.push(other);
            }
        }
    }
    (order.len() == edges.len()).then_some(order)
}
