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

    /// Computes P3 ± P2 ± P1 ± P0, where Pi is vector i of `points`, or the identity past their end.
    /// Bit i of a window is then the sign of Pi.
    #[inline(always)]
    fn from_signed_sums(points: &[Point]) -> Self {
        let get_chunk = |index| {
            points
                .chunks(F::Words::LANE_COUNT)
                .nth(index)
                .unwrap_or_default()
        };
        let mut sums = [Extended::<F>::load(get_chunk(WINDOW_WIDTH - 1)); ENTRY_COUNT];
        for bit in 0..WINDOW_WIDTH - 1 {
            let addend = Extended::<F>::load(get_chunk(bit)).compute_cached();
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

/// Returns windows whose bit i is bit `bit` of vector i of `weights`.
#[inline(always)]
fn extract_windows<W: Words>(weights: &[u64], bit: usize) -> W {
    let mut windows = W::splat(0);
    for index in 0..WINDOW_WIDTH {
        let lanes = weights[index * W::LANE_COUNT..].first_chunk();
        let vector = W::load(lanes.expect("weights is padded to a full group"));
        windows = windows.or(vector.shr(bit).and(W::splat(1)).shl(index));
    }
    windows
}

pub fn compute_weighted_sum<F: Field>(points: &[Point], weights: &[u64]) -> Point {
    assert_eq!(
        points.len(),
        weights.len(),
        "points and weights differ in length"
    );
    let lane_count = F::Words::LANE_COUNT;
    let padded_weights = Zeroizing::new([weights, &[0; WINDOW_WIDTH * MAX_LANE_COUNT]].concat());
    let mut lane_sums = Vec::with_capacity(lane_count);
    out_of_line!(F, {
        let group_size = WINDOW_WIDTH * lane_count;
        let mut tables = Vec::with_capacity(points.len().div_ceil(group_size));
        for group in points.chunks(group_size) {
            tables.push(WindowTable::<F>::from_signed_sums(group));
        }
        let mut total = Completed::identity();
        for bit in (0..u64::BITS as usize).rev() {
            for (group_index, table) in tables.iter().enumerate() {
                let windows = extract_windows(&padded_weights[group_index * group_size..], bit);
                table.add_entry(windows, &mut total);
            }
            if bit > 0 {
                total.double_repeatedly(1);
            }
        }
        total.compute_extended().store(lane_count, &mut lane_sums);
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
