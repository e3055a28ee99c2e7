//! A binary fuse retrieval table (Graf and Lemire, "Binary Fuse Filters", 2022).
//!
//! Unused cells are random and the size depends only on the capacity, so a table of pseudorandom
//! values is indistinguishable from random bytes.
//!
//! The encoding is the cells, then a trailer: the 16-byte hash seed, the segment length and the
//! segment count, both as little-endian `u32`. The size of a cell follows from the length.

use bytes::{Buf, BufMut, Bytes};
use nilhaven_crypto::TokenHash;
use rand::{CryptoRng, RngExt};

use crate::BuildError;
use crate::codes::Layer;

/// The most entries of one shard or delta.
pub const MAX_TABLE_CAPACITY: usize = 1 << 24;
/// Smaller capacities are rounded up to this one, below which construction often needs retries.
const MIN_TABLE_CAPACITY: usize = 64;
const TRAILER_BYTES: usize = 24;

/// Returns the encoded size of every shard's table with `capacity`.
pub fn compute_table_bytes(capacity: usize) -> usize {
    Layout::new(capacity, [0; 2]).count_cells() * Layer::Shard.get_cell_bytes() + TRAILER_BYTES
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
    fn select_cells(&self, token: TokenHash) -> [u32; 3] {
        let (high, low) = token.to_parts();
        let hash = multiply_and_fold(high ^ self.seed[0], u64::from(low) ^ self.seed[1]);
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
    layer: Layer,
    bytes: Bytes,
}

impl FuseTable {
    /// Builds a table that maps the token of each of `entries` to as many low bytes of its value as
    /// a cell of `layer` has.
    pub fn build(
        layer: Layer,
        mut entries: Vec<(TokenHash, u64)>,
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
            if let Some(table) =
                Self::solve_cells(layer, &entries, layout, |cells| rng.fill_bytes(cells))
            {
                return Ok(table);
            }
            // With distinct tokens, another seed succeeds.
            entries.sort_unstable();
            if entries.windows(2).any(|pair| pair[0].0 == pair[1].0) {
                return Err(BuildError::DuplicateToken);
            }
        }
    }

    /// Starts from the cells that `fill_cells` writes, and changes one cell for each entry.
    fn solve_cells(
        layer: Layer,
        entries: &[(TokenHash, u64)],
        layout: Layout,
        fill_cells: impl FnOnce(&mut [u8]),
    ) -> Option<Self> {
        let (edges, values) = sort_edges(entries, layout);
        let order = peel_edges(&edges, layout.count_cells())?;
        let cell_bytes = layer.get_cell_bytes();
        let trailer_offset = layout.count_cells() * cell_bytes;
        let mut bytes = vec![0; trailer_offset + TRAILER_BYTES];
        let (cells, mut trailer) = bytes.split_at_mut(trailer_offset);
        fill_cells(cells);
        layout
            .seed
            .into_iter()
            .for_each(|limb| trailer.put_u64_le(limb));
        trailer.put_u32_le(layout.segment_length);
        trailer.put_u32_le(layout.segment_count);
        for &(entry, cell) in order.iter().rev() {
            let cells = edges[entry as usize].map(|cell| get_cell(&bytes, layer, cell));
            let value = values[entry as usize]
                ^ xor_cells(cells)
                ^ u64::from_le_bytes(*get_cell(&bytes, layer, cell));
            bytes[cell as usize * cell_bytes..][..cell_bytes]
                .copy_from_slice(&value.to_le_bytes()[..cell_bytes]);
        }
        Some(Self {
            layout,
            layer,
            bytes: bytes.into(),
        })
    }

    pub fn from_bytes(bytes: Bytes) -> Option<Self> {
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
        let layer = (Layer::ALL.into_iter())
            .find(|layer| cell_count as usize * layer.get_cell_bytes() == cells.len())?;
        let is_valid = layout.segment_length.is_power_of_two() && layout.segment_count >= 1;
        is_valid.then_some(Self {
            layout,
            layer,
            bytes,
        })
    }

    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the cells of `token` without reading them.
    #[inline]
    pub fn locate_cells(&self, token: TokenHash) -> [&[u8; 8]; 3] {
        self.layout
            .select_cells(token)
            .map(|cell| get_cell(&self.bytes, self.layer, cell))
    }
}

/// Returns the cell and the bytes that follow it.
#[inline]
fn get_cell(bytes: &[u8], layer: Layer, cell: u32) -> &[u8; 8] {
    let bytes = bytes[cell as usize * layer.get_cell_bytes()..].first_chunk();
    bytes.expect("the trailer follows the last cell")
}

/// The bits above the size of a cell are arbitrary.
#[inline]
pub(crate) fn xor_cells(cells: [&[u8; 8]; 3]) -> u64 {
    cells
        .iter()
        .fold(0, |value, cell| value ^ u64::from_le_bytes(**cell))
}

/// Returns the cells and the value of each entry, in the order of their first segments. Peeling
/// advances segment by segment, and then stays in the cache.
fn sort_edges(entries: &[(TokenHash, u64)], layout: Layout) -> (Vec<[u32; 3]>, Vec<u64>) {
    let get_segment = |cells: [u32; 3]| (cells[0] >> layout.segment_length.ilog2()) as usize;
    let mut offsets = vec![0; layout.segment_count as usize + 1];
    for &(token, _) in entries {
        offsets[get_segment(layout.select_cells(token)) + 1] += 1;
    }
    for segment in 1..offsets.len() {
        offsets[segment] += offsets[segment - 1];
    }
    let (mut edges, mut values) = (vec![[0; 3]; entries.len()], vec![0; entries.len()]);
    for &(token, value) in entries {
        let cells = layout.select_cells(token);
        let offset = &mut offsets[get_segment(cells)];
        (edges[*offset], values[*offset]) = (cells, value);
        *offset += 1;
    }
    (edges, values)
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

#[cfg(test)]
mod tests {
    use rand::{SeedableRng, rngs::StdRng};

    use super::*;
    use crate::build_shard;
    use crate::histograms::Histograms;

    const CELL_BYTES: usize = Layer::Shard.get_cell_bytes();
    const CELL_MASK: u64 = (1 << (8 * CELL_BYTES)) - 1;
    const SAMPLE_COUNT: usize = 10_000;
    const CAPACITY: usize = 50_000;

    /// Returns the distribution of what a table holder computes for `tokens`.
    fn sample_cells(table: &FuseTable, tokens: &[(TokenHash, u8)]) -> Histograms {
        let mut histograms = Histograms::default();
        for &(token, _) in tokens {
            let [first, second, third] = table
                .locate_cells(token)
                .map(|cell| u64::from_le_bytes(*cell));
            let values = [
                first ^ second ^ third,
                first ^ second,
                first ^ third,
                second ^ third,
            ];
            let mut features = values.map(u64::to_le_bytes).concat();
            features.push(
                [first, second, third]
                    .iter()
                    .filter(|&cell| cell & CELL_MASK == 0)
                    .count() as u8,
            );
            histograms.add_sample(&features);
        }
        histograms
    }

    /// Returns [`SAMPLE_COUNT`] entries of each level from 0 to 4.
    fn generate_entries(rng: &mut StdRng) -> Vec<(TokenHash, u8)> {
        (0..5 * SAMPLE_COUNT)
            .map(|index| (TokenHash(rng.random()), (index / SAMPLE_COUNT) as u8))
            .collect()
    }

    fn reveals_hits(table: &FuseTable, entries: &[(TokenHash, u8)]) -> bool {
        let mut levels = entries
            .chunks(SAMPLE_COUNT)
            .map(|tokens| sample_cells(table, tokens));
        let misses = levels.next().unwrap();
        levels.any(|hits| hits.find_difference(&misses).is_some())
    }

    #[test]
    fn cells_of_every_level_are_distributed_like_those_of_a_miss() {
        let mut rng = StdRng::seed_from_u64(1);
        let entries = generate_entries(&mut rng);
        let shard = build_shard(&entries, CAPACITY, &mut rng).unwrap();
        let table = FuseTable::from_bytes(shard.table.to_bytes()).unwrap();
        assert!(!reveals_hits(&table, &entries));

        // Positive control: values that are not encrypted.
        let hits = entries[SAMPLE_COUNT..].iter();
        let plaintext = hits
            .clone()
            .map(|&(token, level)| (token, level.into()))
            .collect();
        assert!(reveals_hits(
            &FuseTable::build(Layer::Shard, plaintext, CAPACITY, &mut rng).unwrap(),
            &entries
        ));

        // Positive control: the same values, with zeros in the unused cells.
        let values: Vec<_> = hits
            .map(|&(token, _)| (token, xor_cells(table.locate_cells(token))))
            .collect();
        let zero_filled =
            FuseTable::solve_cells(Layer::Shard, &values, table.layout, |_| ()).unwrap();
        assert!(reveals_hits(&zero_filled, &entries));
    }

    #[test]
    fn bytes_of_a_full_table_are_distributed_like_those_of_an_empty_one() {
        let mut rng = StdRng::seed_from_u64(2);
        let entries = generate_entries(&mut rng);
        let [full, empty] = [&entries[..], &[]].map(|entries| {
            let bytes = build_shard(entries, 4 * SAMPLE_COUNT, &mut rng)
                .unwrap()
                .table
                .to_bytes();
            assert_eq!(bytes.len(), compute_table_bytes(4 * SAMPLE_COUNT));
            let mut histograms = Histograms::default();
            bytes
                .chunks_exact(CELL_BYTES)
                .for_each(|cell| histograms.add_sample(cell));
            histograms
        });
        assert_eq!(full.find_difference(&empty), None);
    }
}
