//! Batched ristretto255 (RFC 9496) arithmetic, with one point in each vector lane.
//!
//! The group logic is written once, over a field trait. A [`Backend`] selects the field at run time:
//!
//! | backend | lanes | field elements |
//! |---|---|---|
//! | `avx512-ifma` | 8 | five 52-bit integers |
//! | `avx2-fma` | 4 | six floating-point numbers |
//! | `portable` | 1 | `fiat-crypto` |
//!
//! An operation's branches and addresses depend only on the lengths of its arguments, unless its
//! documentation says otherwise.

#![deny(unsafe_code)]

/// Evaluates `$body` in a function of its own that has the instructions of `$field`.
macro_rules! out_of_line {
    ($field:ty, $body:expr) => {
        <<$field as $crate::field::Field>::Words as $crate::vector::Words>::call(
            &(),
            &(),
            #[inline(always)]
            |_, _| $body,
        )
    };
}

mod backend;
mod digits;
mod edwards;
mod field;
mod fixed_base;
mod ristretto;
mod uncompressed;
mod variable_base;
#[allow(unsafe_code)]
mod vector;

use curve25519_dalek::{RistrettoPoint, Scalar};

use backend::dispatch;
pub use backend::{Backend, UnsupportedBackend};
pub use edwards::Point;
pub use fixed_base::BaseTable;
pub use ristretto::CompressedPoint;
pub use uncompressed::{TRANSFER_FACTOR, UncompressedPoint};

impl Backend {
    /// Converts an element of `curve25519-dalek`.
    pub fn import_point(self, point: &RistrettoPoint) -> Point {
        dispatch!(
            self,
            ristretto::decompress_point(point.compress().as_bytes())
        )
    }

    /// Maps each of `uniform_bytes` to an element, by the element derivation of RFC 9496.
    pub fn derive_points(self, uniform_bytes: &[[u8; 64]]) -> Vec<Point> {
        dispatch!(self, ristretto::derive_points(uniform_bytes))
    }

    /// Returns the canonical encoding of twice each of `points`.
    pub fn compress_doubled(self, points: &[Point]) -> Vec<CompressedPoint> {
        dispatch!(self, ristretto::compress_doubled(points))
    }

    /// Encodes 4 times each of `points`. The bytes from `fill_random` must be unpredictable to the
    /// receiver, so that an encoding reveals only the element.
    pub fn encode_points(
        self,
        points: &[Point],
        fill_random: &mut dyn FnMut(&mut [u8]),
    ) -> Vec<UncompressedPoint> {
        let mut scales = vec![[0; 32]; points.len()];
        fill_random(scales.as_flattened_mut());
        dispatch!(self, uncompressed::encode_points(points, &scales))
    }

    /// Returns 8 times each encoded point, or `None` for one that is not on the curve or has small
    /// order. It branches on that outcome.
    pub fn decode_points(self, encodings: &[UncompressedPoint]) -> Vec<Option<Point>> {
        dispatch!(self, uncompressed::decode_points(encodings))
    }

    /// Returns whether `left` and `right` are the same element.
    pub fn are_equal(self, left: &Point, right: &Point) -> bool {
        dispatch!(self, ristretto::are_equal(left, right))
    }

    /// Returns `left[i] + right[i]` for each i.
    ///
    /// # Panics
    /// If the lengths differ.
    pub fn add_points(self, left: &[Point], right: &[Point]) -> Vec<Point> {
        dispatch!(self, edwards::add_points(left, right))
    }

    /// Multiplies each of `points` by `scalar`.
    pub fn multiply_points(self, points: &[Point], scalar: &Scalar) -> Vec<Point> {
        dispatch!(self, variable_base::multiply_points(points, scalar))
    }

    /// Returns the sum of `points[i]` times the odd integer `2 * weights[i] - u64::MAX`.
    ///
    /// # Panics
    /// If the lengths differ.
    pub fn compute_weighted_sum(self, points: &[Point], weights: &[u64]) -> Point {
        dispatch!(self, variable_base::compute_weighted_sum(points, weights))
    }

    /// Returns, for each i, the sum over `rows` of the row's coefficient times its point i. It
    /// branches on the coefficients.
    ///
    /// # Panics
    /// If the rows differ in length.
    pub fn combine_rows(self, rows: &[(i32, &[Point])]) -> Vec<Point> {
        dispatch!(self, variable_base::combine_rows(rows))
    }

    /// Precomputes the multiples of `base` for [`multiply_base`](Self::multiply_base).
    pub fn create_table(self, base: &Point) -> BaseTable {
        dispatch!(self, fixed_base::create_table(base))
    }

    /// Multiplies the base of `table` by each of `scalars`.
    pub fn multiply_base(self, table: &BaseTable, scalars: &[Scalar]) -> Vec<Point> {
        dispatch!(self, fixed_base::multiply_base(table, scalars))
    }
}
