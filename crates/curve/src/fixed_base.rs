//! Multiplication of one point by many scalars, with a table and without doublings.

use curve25519_dalek::Scalar;

use crate::edwards::{Completed, Extended, Niels, Point};
use crate::field::Field;
use crate::field::exponentiation::invert_all;
use crate::vector::{MAX_LANE_COUNT, Words};

const WINDOW_WIDTH: usize = 5;
const ENTRY_COUNT: usize = 1 << (WINDOW_WIDTH - 1);

type Digits = crate::digits::Digits<WINDOW_WIDTH>;

/// One coordinate of all entries of a window, indexed by word and then by entry.
type CoordinateTable = [[u64; ENTRY_COUNT]; 4];

/// The odd multiples up to 31 of one point: y + x, y - x and 2dxy.
#[derive(Clone, Default)]
#[repr(align(64))]
struct Window([CoordinateTable; 3]);

/// Precomputed multiples of one point. It takes 77 KiB, all of which every multiplication reads.
pub struct BaseTable(Vec<Window>);

pub fn create_table<F: Field>(base: &Point) -> BaseTable {
    out_of_line!(F, {
        let mut window_bases = Vec::with_capacity(Digits::WINDOW_COUNT);
        let mut window_base = Extended::<F>::load(&[*base]);
        for _ in 0..Digits::WINDOW_COUNT {
            window_base.store(1, &mut window_bases);
            let mut next_base = window_base.double();
            next_base.double_repeatedly(WINDOW_WIDTH - 1);
            window_base = next_base.compute_extended();
        }
        let lane_count = F::Words::LANE_COUNT;
        let mut windows = vec![Window::default(); Digits::WINDOW_COUNT];
        for (windows, bases) in windows
            .chunks_mut(lane_count)
            .zip(window_bases.chunks(lane_count))
        {
            fill_windows::<F>(windows, bases);
        }
        BaseTable(windows)
    })
}

/// Computes the window of each of `bases`, one in each lane.
#[inline(always)]
fn fill_windows<F: Field>(windows: &mut [Window], bases: &[Point]) {
    let mut multiple = Extended::<F>::load(bases);
    let step = multiple.double().compute_extended().compute_cached();
    let mut entries = [step.niels; ENTRY_COUNT];
    let mut z_inverses = [step.z; ENTRY_COUNT];
    for index in 0..ENTRY_COUNT {
        (entries[index], z_inverses[index]) = (multiple.compute_cached().niels, multiple.z);
        multiple = multiple.add(&step).compute_extended();
    }
    invert_all(&mut z_inverses);
    for (index, entry) in entries.iter().enumerate() {
        let coordinates = [&entry.y_plus_x, &entry.y_minus_x, &entry.t_times_2d];
        for (coordinate_index, coordinate) in coordinates.into_iter().enumerate() {
            let integers = coordinate.mul(&z_inverses[index]).to_integers();
            for (window, integer) in windows.iter_mut().zip(integers) {
                for (row, word) in window.0[coordinate_index].iter_mut().zip(integer) {
                    row[index] = word;
                }
            }
        }
    }
}

#[inline(always)]
fn look_up_coordinate<F: Field>(table: &CoordinateTable, index: F::Words) -> F {
    let mut words = [index; 4];
    for (word, row) in words.iter_mut().zip(table) {
        *word = Words::look_up(row, index);
    }
    F::from_words(words)
}

pub fn multiply_base<F: Field>(table: &BaseTable, scalars: &[Scalar]) -> Vec<Point> {
    let all_digits = Digits::recode_scalars(scalars, WINDOW_WIDTH * Digits::WINDOW_COUNT);
    out_of_line!(F, {
        let mut products = Vec::with_capacity(scalars.len());
        for chunk in all_digits.chunks(F::Words::LANE_COUNT) {
            let mut values = [[0; MAX_LANE_COUNT]; Digits::WINDOW_COUNT];
            for (lane, digits) in chunk.iter().enumerate() {
                for (index, row) in values.iter_mut().enumerate() {
                    row[lane] = digits.get_window(index);
                }
            }
            let mut product = Completed::<F>::identity();
            for (window, row) in table.0.iter().zip(&values) {
                let (index, is_negative) = Digits::split_sign(Words::load(row));
                let mut entry = Niels {
                    y_plus_x: look_up_coordinate::<F>(&window.0[0], index),
                    y_minus_x: look_up_coordinate(&window.0[1], index),
                    t_times_2d: look_up_coordinate(&window.0[2], index),
                };
                entry.negate_lanes(is_negative);
                out_of_line!(F, {
                    let extended = product.compute_unreduced();
                    product = extended.add_niels(&entry, &extended.z);
                });
            }
            product.compute_extended().store(chunk.len(), &mut products);
        }
        products
    })
}
