//! Blinds, and their computation in bulk.

use std::fmt;
use std::time::Duration;

use curve25519_dalek::Scalar;
use nilhaven_curve::{Backend, Point};
use parking_lot::Mutex;
use rand::CryptoRng;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::group::{generate_weights, hash_to_group};
use super::{Client, Element};

/// The number of blinds that a pool computes at once. Each refill reads 153 KiB of tables, which
/// have left the cache since the last one.
const REFILL_COUNT: usize = 64;
/// How long a request waits for the pool before it computes its own blinds. A thread that has the
/// lock for longer has been preempted or paused.
const LOCK_TIMEOUT: Duration = Duration::from_micros(200);

/// Whether a request verifies its own result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verification {
    /// A wrong evaluation gives a wrong token.
    Unchecked,
    /// One more element is sent, and `finalize` names a server that evaluates any element wrongly.
    Checked,
}

impl Verification {
    /// Returns the number of elements in a request of `input_count` inputs.
    pub(super) fn count_elements(self, input_count: usize) -> usize {
        input_count + usize::from(self == Self::Checked)
    }
}

/// The blind of one element.
#[derive(Clone, Zeroize)]
pub(super) struct Blind {
    /// r.
    pub scalar: Scalar,
    /// rG.
    pub blinding_term: Point,
    /// -rK / 2.
    pub unblinding_term: Point,
}

/// The secret state of one request, between [`Client::blind`] and [`Client::finalize`].
#[derive(Clone, ZeroizeOnDrop)]
pub struct Blinds {
    pub(super) entries: Vec<Blind>,
    /// In a checked request, the last element is the blinded sum of the others under these weights.
    /// It is uniformly random, so a server learns nothing about them and cannot make errors cancel.
    pub(super) check_weights: Option<Vec<u64>>,
}

impl Blinds {
    /// Blinds `points` with `entries`, which has one blind for each element of the request.
    pub(super) fn apply(
        entries: Vec<Blind>,
        points: &[Point],
        verification: Verification,
        rng: &mut impl CryptoRng,
    ) -> (Self, Vec<Element>) {
        let backend = Backend::get_active();
        let terms = Zeroizing::new(Vec::from_iter(
            entries.iter().map(|blind| blind.blinding_term),
        ));
        let (input_terms, check_terms) = terms.split_at(points.len());
        let mut blinded_points = backend.add_points(points, input_terms);
        let check_weights =
            (verification == Verification::Checked).then(|| generate_weights(points.len(), rng));
        if let Some(weights) = &check_weights {
            let sum = backend.compute_weighted_sum(&blinded_points, weights);
            blinded_points.extend(backend.add_points(&[sum], check_terms));
        }
        let elements = backend.encode_points(&blinded_points, &mut |bytes| rng.fill_bytes(bytes));
        (
            Self {
                entries,
                check_weights,
            },
            elements,
        )
    }

    pub(super) fn input_count(&self) -> usize {
        self.entries.len() - usize::from(self.check_weights.is_some())
    }

    /// Removes the blinds from the `combined` evaluations of the inputs.
    pub(super) fn unblind_points(&self, combined: &[Point]) -> Vec<Point> {
        let entries = &self.entries[..self.input_count()];
        let terms = Zeroizing::new(Vec::from_iter(
            entries.iter().map(|blind| blind.unblinding_term),
        ));
        Backend::get_active().add_points(&combined[..terms.len()], &terms)
    }
}

/// Blinds that were computed together. The vector never grows or shrinks, which would leave copies.
#[derive(Default)]
struct BlindBuffer {
    blinds: Zeroizing<Vec<Blind>>,
    /// The number of leading blinds that have been moved out and zeroized.
    used_count: usize,
}

impl BlindBuffer {
    /// Moves blinds to `entries` until that has `count`, or none is left.
    fn move_blinds(&mut self, entries: &mut Vec<Blind>, count: usize) {
        let missing_count = count - entries.len();
        for blind in self.blinds[self.used_count..]
            .iter_mut()
            .take(missing_count)
        {
            entries.push(blind.clone());
            blind.zeroize();
            self.used_count += 1;
        }
    }
}

/// Unused blinds for one key. Computing them in bulk fills every vector lane.
pub struct BlindPool {
    client: Client,
    entries: Mutex<BlindBuffer>,
}

impl BlindPool {
    /// Creates an empty pool, which refills itself on use.
    pub fn new(client: Client) -> Self {
        Self {
            client,
            entries: Mutex::default(),
        }
    }

    /// Returns the client that finalizes this pool's requests.
    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Does what [`Client::blind`] does, with blinds from the pool.
    pub fn blind(
        &self,
        inputs: &[&[u8]],
        verification: Verification,
        rng: &mut impl CryptoRng,
    ) -> (Blinds, Vec<Element>) {
        let points = &hash_to_group(inputs);
        let count = verification.count_elements(points.len());
        let mut entries = Vec::with_capacity(count);
        if let Some(mut pooled) = self.entries.try_lock_for(LOCK_TIMEOUT) {
            pooled.move_blinds(&mut entries, count);
        }
        if entries.len() < count {
            let refill_count = (count - entries.len()).next_multiple_of(REFILL_COUNT);
            let mut generated = BlindBuffer {
                blinds: Zeroizing::new(self.client.generate_blinds(refill_count, rng)),
                used_count: 0,
            };
            generated.move_blinds(&mut entries, count);
            if let Some(mut pooled) = self.entries.try_lock_for(LOCK_TIMEOUT) {
                *pooled = generated;
            }
        }
        Blinds::apply(entries, points, verification, rng)
    }
}

impl fmt::Debug for Blinds {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Blinds(<redacted>)")
    }
}

impl fmt::Debug for BlindPool {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("BlindPool(<redacted>)")
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::os::unix::fs::FileExt as _;

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::dkg::run_local_ceremony;

    #[test]
    fn pool_keeps_no_copy_of_a_used_blind_and_gives_none_out_twice() {
        let mut rng = StdRng::seed_from_u64(1);
        let (public_keys, _) = run_local_ceremony(3, &mut rng).unwrap();
        let pool = BlindPool::new(Client::new(&public_keys));
        let mut used = vec![Scalar::ZERO];
        for _ in 0..REFILL_COUNT {
            let (blinds, _) = pool.blind(&[b"a", b"b"], Verification::Checked, &mut rng);
            let pooled = pool.entries.lock();
            assert_eq!(pooled.blinds.len(), REFILL_COUNT);
            for scalar in blinds.entries.iter().map(|blind| blind.scalar) {
                assert!(pooled.blinds.iter().all(|blind| blind.scalar != scalar));
                assert!(!used.contains(&scalar));
                used.push(scalar);
            }
        }
    }

    #[test]
    fn request_does_not_wait_for_a_paused_thread_that_has_the_pool() {
        let mut rng = StdRng::seed_from_u64(1);
        let (public_keys, _) = run_local_ceremony(3, &mut rng).unwrap();
        let pool = BlindPool::new(Client::new(&public_keys));
        let _guard = pool.entries.lock();
        let (_, elements) = pool.blind(&[b"a", b"a"], Verification::Unchecked, &mut rng);
        assert!(elements.len() == 2 && elements[0] != elements[1]);
    }

    /// Runs `operation` far enough below the caller's frame that later calls do not overwrite its stack.
    #[inline(never)]
    fn run_below_padding(operation: &dyn Fn()) {
        let padding = black_box([0_u8; 16 << 10]);
        black_box(operation)();
        black_box(&padding);
    }

    /// Whether the stack keeps a blind depends on the compiler's settings. The generator keeps its seed until it is reseeded.
    #[test]
    #[should_panic(expected = "memory gives a dropped blind")]
    fn known_issue_memory_gives_dropped_blinds() {
        let (public_keys, _) = run_local_ceremony(3, &mut StdRng::seed_from_u64(1)).unwrap();
        let client = Client::new(&public_keys);
        let generate_blinds =
            |rng: &mut StdRng| Zeroizing::new(client.generate_blinds(REFILL_COUNT, rng));
        let rng = Box::new(Mutex::new(StdRng::seed_from_u64(2)));
        run_below_padding(&|| drop(generate_blinds(&mut rng.lock())));
        let memory = std::fs::File::open("/proc/self/mem").unwrap();
        let read_memory = |address: usize, length| {
            let mut bytes = vec![0; length];
            memory.read_exact_at(&mut bytes, address as u64).unwrap();
            bytes
        };
        let stack = read_memory(std::ptr::from_ref(&memory).addr() - (256 << 10), 256 << 10);
        let state = read_memory(std::ptr::from_ref(&*rng).addr(), size_of_val(&*rng));
        let blinds = generate_blinds(&mut StdRng::seed_from_u64(2));
        let is_blind = |bytes: &[u8]| blinds.iter().any(|blind| bytes == blind.scalar.as_bytes());
        let is_seed = |bytes: &[u8]| {
            let derived = generate_blinds(&mut StdRng::from_seed(bytes.try_into().unwrap()));
            is_blind(derived[0].scalar.as_bytes())
        };
        assert!(
            !stack.windows(32).any(is_blind) && !state.windows(32).step_by(4).any(is_seed),
            "memory gives a dropped blind"
        );
    }
}
