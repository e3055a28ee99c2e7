//! Multiplication of points that have no precomputed table.

use curve25519_dalek::Scalar;

use crate::edwards::{Cached, Completed, Extended, Niels, Point, add_points};
use crate::field::Field;
use crate::vector::{MAX_LANE_COUNT, Words};

const WINDOW_WIDTH: usize = 4;
const ENTRY_COUNT: usize = 1 << (WINDOW_WIDTH - 1);
const WEIGHT_WINDOW_COUNT: usize = u64::BITS as usize / WINDOW_WIDTH;

type Digits = crate::digits::Digits<WINDOW_WIDTH>;

/// P, 3P, ..., 15P.
struct OddMultiples<F>([Cached<F>; ENTRY_COUNT]);

impl<F: Field> OddMultiples<F> {
    #[inline(always)]
    fn new(points: &[Point]) -> Self {
        let mut multiple = Extended::<F>::load(points);
        let step = multiple.double().compute_extended().compute_cached();
        let mut entries = [multiple.compute_cached(); ENTRY_COUNT];
        for entry in &mut entries[1..] {
            multiple = multiple.add(&step).compute_extended();
            *entry = multiple.compute_cached();
        }
        Self(entries)
    }

    /// Returns the multiple for the digit in the low bits of each lane of `windows`. Reads every entry.
    #[inline(always)]
    fn select_multiple(&self, windows: F::Words) -> Cached<F> {
        // When it is inlined, the compiler copies the entries to the stack.
        out_of_line!(F, self.scan_entries(windows))
    }

    #[inline(always)]
    fn scan_entries(&self, windows: F::Words) -> Cached<F> {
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
    let digits = &Digits::recode_scalars(std::slice::from_ref(scalar))[0];
    out_of_line!(F, {
        let mut products = Vec::with_capacity(points.len());
        for chunk in points.chunks(F::Words::LANE_COUNT) {
            let multiples = OddMultiples::<F>::new(chunk);
            let mut product = Completed::identity();
            for index in (0..Digits::WINDOW_COUNT).rev() {
                let multiple = multiples.select_multiple(Words::splat(digits.get_window(index)));
                product = product.compute_extended().add(&multiple);
                if index > 0 {
                    product.double_repeatedly(WINDOW_WIDTH);
                }
            }
            product.compute_extended().store(chunk.len(), &mut products);
        }
        products
    })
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
        let mut window_sums = [Extended::<F>::load(&[]); WEIGHT_WINDOW_COUNT];
        for (points, weights) in points.chunks(lane_count).zip(weights.chunks(lane_count)) {
            let multiples = OddMultiples::<F>::new(points);
            let mut padded_weights = [0; MAX_LANE_COUNT];
            padded_weights[..weights.len()].copy_from_slice(weights);
            let mut windows = F::Words::load(&padded_weights);
            for sum in &mut window_sums {
                *sum = sum
                    .add(&multiples.select_multiple(windows))
                    .compute_extended();
                windows = windows.shr(WINDOW_WIDTH);
            }
        }
        let mut total = Completed::identity();
        for (index, sum) in window_sums.iter().enumerate().rev() {
            total = total.compute_extended().add(&sum.compute_cached());
            if index > 0 {
                total.double_repeatedly(WINDOW_WIDTH);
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
