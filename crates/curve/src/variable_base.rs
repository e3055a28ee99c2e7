//! Multiplication of points that have no precomputed table.

use curve25519_dalek::Scalar;
use zeroize::Zeroizing;

use crate::edwards::{Cached, Completed, Extended, Niels, Point, add_points};
use crate::field::Field;
use crate::field::constants::ONE;
use crate::vector::{MAX_LANE_COUNT, Words};

const WINDOW_WIDTH: usize = 4;
const ENTRY_COUNT: usize = 1 << (WINDOW_WIDTH - 1);
/// The windows of a scalar below its most significant bit.
const FULL_WINDOW_COUNT: usize = Digits::WINDOW_COUNT - 1;

type Digits = crate::digits::Digits<WINDOW_WIDTH>;

/// The addends for the positive digits of a window.
struct WindowTable<F>([Cached<F>; ENTRY_COUNT]);

impl<F: Field> WindowTable<F> {
    /// Computes P, 3P, ..., 15P.
    #[inline(always)]
    fn from_odd_multiples(point: &Extended<F>) -> Self {
        let mut multiple = *point;
        let step = multiple.double().compute_extended().compute_cached();
        let mut entries = [multiple.compute_cached(); ENTRY_COUNT];
        for entry in &mut entries[1..] {
            multiple = multiple.add(&step).compute_extended();
            *entry = multiple.compute_cached();
        }
        Self(entries)
    }

    /// Computes P3 ± P2 ± P1 ± P0 for the four `terms`. Bit i of a window is then the sign of Pi.
    #[inline(always)]
    fn from_signed_sums(terms: &[Extended<F>; WINDOW_WIDTH]) -> Self {
        let mut sums = [terms[WINDOW_WIDTH - 1]; ENTRY_COUNT];
        for bit in 0..WINDOW_WIDTH - 1 {
            let addend = terms[bit].compute_cached();
            let mut negated = addend;
            negated.niels.negate_lanes(Words::splat(u64::MAX));
            for index in 0..1 << bit {
                sums[index | 1 << bit] = sums[index].add(&addend).compute_extended();
                sums[index] = sums[index].add(&negated).compute_extended();
            }
        }
        let mut entries = [sums[0].compute_cached(); ENTRY_COUNT];
        for index in 1..ENTRY_COUNT {
            entries[index] = sums[index].compute_cached();
        }
        Self(entries)
    }

    /// Adds the entry that `windows` selects to `sum`.
    #[inline(always)]
    fn add_entry(&self, windows: F::Words, sum: &mut Completed<F>) {
        out_of_line!(F, {
            // When the selection is inlined, the compiler copies the entries to the stack.
            let entry = out_of_line!(F, self.select_entry(windows));
            let extended = sum.compute_unreduced();
            let z_product = extended.z.reduce_to_factor().mul_unreduced(&entry.z);
            *sum = extended.add_niels(&entry.niels, &z_product);
        })
    }

    /// Returns the addend for the digit in the low bits of each lane of `windows`. Reads every entry.
    #[inline(always)]
    fn select_entry(&self, windows: F::Words) -> Cached<F> {
        let (index, is_negative) = Digits::split_sign(windows);
        let mut masks = [index; ENTRY_COUNT];
        for (entry_index, mask) in (0..).zip(&mut masks) {
            *mask = index.compare_equal(Words::splat(entry_index));
        }
        // One coordinate at a time fits the registers.
        macro_rules! select_coordinate {
            ($($name:ident).+) => {{
                let mut coordinate = self.0[0].$($name).+;
                for entry_index in 1..ENTRY_COUNT {
                    coordinate = coordinate.select(masks[entry_index], &self.0[entry_index].$($name).+);
                }
                coordinate
            }};
        }
        let mut niels = Niels {
            y_plus_x: select_coordinate!(niels.y_plus_x),
            y_minus_x: select_coordinate!(niels.y_minus_x),
            t_times_2d: select_coordinate!(niels.t_times_2d),
        };
        niels.negate_lanes(is_negative);
        Cached {
            niels,
            z: select_coordinate!(z),
        }
    }
}

pub fn multiply_points<F: Field>(points: &[Point], scalar: &Scalar) -> Vec<Point> {
    let digits = &Digits::recode_scalars(
        std::slice::from_ref(scalar),
        FULL_WINDOW_COUNT * WINDOW_WIDTH + 1,
    )[0];
    out_of_line!(F, {
        let one = F::splat(ONE);
        let mut products = Vec::with_capacity(points.len());
        for chunk in points.chunks(F::Words::LANE_COUNT) {
            let point = Extended::<F>::load(chunk);
            let table = WindowTable::from_odd_multiples(&point);
            // The most significant bit stands for ±16P in the last full window, and 15P + P saves
            // four doublings.
            let mut product = point.add(&table.0[ENTRY_COUNT - 1]);
            let is_negative = F::Words::splat(digits.get_window(FULL_WINDOW_COUNT))
                .compare_equal(Words::splat(0));
            product.e = product.e.mul(&one.select(is_negative, &one.neg()));
            for index in (0..FULL_WINDOW_COUNT).rev() {
                table.add_entry(Words::splat(digits.get_window(index)), &mut product);
                if index > 0 {
                    product.double_repeatedly(WINDOW_WIDTH);
                }
            }
            product.compute_extended().store(chunk.len(), &mut products);
        }
        products
    })
}

/// Up to four vectors of a weighted sum, which share one table.
struct WeightedGroup<F: Field> {
    table: WindowTable<F>,
    /// The weights of each vector, and zeros after the last.
    weights: Zeroizing<[[u64; MAX_LANE_COUNT]; WINDOW_WIDTH]>,
    /// How many bits of each weight one window has: 4 for one vector, 2 for two, and otherwise 1.
    stride: usize,
}

impl<F: Field> WeightedGroup<F> {
    #[inline(always)]
    fn new(points: &[Point], weights: &[u64]) -> Self {
        let lane_count = F::Words::LANE_COUNT;
        let stride = WINDOW_WIDTH / points.len().div_ceil(lane_count);
        let mut vectors = points.chunks(lane_count);
        let mut terms = [Extended::<F>::load(vectors.next().unwrap_or_default()); WINDOW_WIDTH];
        let table = if stride == WINDOW_WIDTH {
            WindowTable::from_odd_multiples(&terms[0])
        } else {
            for index in 1..WINDOW_WIDTH {
                terms[index] = match index % stride {
                    0 => Extended::load(vectors.next().unwrap_or_default()),
                    _ => terms[index - 1].double().compute_extended(),
                };
            }
            WindowTable::from_signed_sums(&terms)
        };
        let mut weight_vectors = Zeroizing::new([[0; MAX_LANE_COUNT]; WINDOW_WIDTH]);
        for (vector, chunk) in weight_vectors.iter_mut().zip(weights.chunks(lane_count)) {
            vector[..chunk.len()].copy_from_slice(chunk);
        }
        Self {
            table,
            weights: weight_vectors,
            stride,
        }
    }

    /// Returns the windows that consist of `stride` bits of each weight, from `first_bit` upwards.
    #[inline(always)]
    fn extract_windows(&self, first_bit: usize) -> F::Words {
        let mut windows = F::Words::splat(0);
        for index in 0..WINDOW_WIDTH / self.stride {
            let bits = F::Words::load(&self.weights[index])
                .shr(first_bit)
                .and(Words::splat((1 << self.stride) - 1));
            windows = windows.or(bits.shl(index * self.stride));
        }
        windows
    }
}

pub fn compute_weighted_sum<F: Field>(points: &[Point], weights: &[u64]) -> Point {
    assert_eq!(
        points.len(),
        weights.len(),
        "points and weights differ in length"
    );
    let lane_count = F::Words::LANE_COUNT;
    let mut lane_sums = Vec::with_capacity(lane_count);
    out_of_line!(F, {
        let group_size = WINDOW_WIDTH * lane_count;
        let mut groups = Vec::with_capacity(points.len().div_ceil(group_size));
        for (points, weights) in points.chunks(group_size).zip(weights.chunks(group_size)) {
            groups.push(WeightedGroup::<F>::new(points, weights));
        }
        // Only the last group can be short, so the first has the smallest stride.
        let stride = groups.first().map_or(WINDOW_WIDTH, |group| group.stride);
        let mut total = Completed::identity();
        for bit in (0..u64::BITS as usize).step_by(stride).rev() {
            for group in groups.iter().filter(|group| bit % group.stride == 0) {
                group
                    .table
                    .add_entry(group.extract_windows(bit), &mut total);
            }
            if bit > 0 {
                total.double_repeatedly(stride);
            }
        }
        let used_lane_count = points.len().next_power_of_two().min(lane_count);
        total
            .compute_extended()
            .store(used_lane_count, &mut lane_sums);
    });
    while lane_sums.len() > 1 {
        let (left, right) = lane_sums.split_at(lane_sums.len() / 2);
        lane_sums = add_points::<F>(left, right);
    }
    lane_sums[0]
}

pub fn combine_rows<F: Field>(rows: &[(i32, &[Point])]) -> Vec<Point> {
    let point_count = rows.first().map_or(0, |(_, points)| points.len());
    assert!(
        rows.iter().all(|(_, points)| points.len() == point_count),
        "rows differ in length"
    );
    // Digit i of the non-adjacent form of x is bit i + 1 of 3x minus bit i + 1 of x.
    let get_digit = |coefficient: i32, index: u32| {
        let coefficient = i64::from(coefficient);
        ((3 * coefficient) >> (index + 1) & 1) - (coefficient >> (index + 1) & 1)
    };
    let digit_count = (0..i32::BITS)
        .rfind(|&index| rows.iter().any(|row| get_digit(row.0, index) != 0))
        .map_or(0, |index| index + 1);
    out_of_line!(F, {
        let mut sums = Vec::with_capacity(point_count);
        let mut addends = Vec::with_capacity(rows.len());
        for start in (0..point_count).step_by(F::Words::LANE_COUNT) {
            let end = point_count.min(start + F::Words::LANE_COUNT);
            addends.clear();
            for (_, points) in rows {
                addends.push(Extended::<F>::load(&points[start..end]).compute_cached());
            }
            let mut sum = Completed::identity();
            for index in (0..digit_count).rev() {
                for (&(coefficient, _), addend) in rows.iter().zip(&addends) {
                    let digit = get_digit(coefficient, index);
                    if digit != 0 {
                        let mut addend = *addend;
                        addend.niels.negate_lanes(Words::splat(if digit < 0 {
                            u64::MAX
                        } else {
                            0
                        }));
                        sum = sum.compute_extended().add(&addend);
                    }
                }
                if index > 0 {
                    sum.double_repeatedly(1);
                }
            }
            sum.compute_extended().store(end - start, &mut sums);
        }
        sums
    })
}
