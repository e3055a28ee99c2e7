//! Points as projective coordinates, which take no square root to encode or decode.
//!
//! The canonical encoding gives four guarantees that coordinates need a guard for:
//!
//! | guard | without it |
//! |---|---|
//! | the receiver checks the curve equation and XZ != 0 | a point on a weaker curve reveals the scalar that multiplies it |
//! | the receiver multiplies by 8 | a component of small order reveals the scalar modulo 8 |
//! | the sender multiplies by 4 | the choice among an element's four points reveals two bits of a hashed input |
//! | the sender rescales the coordinates randomly | Z reveals how the point was computed |

use crate::edwards::{Completed, Extended, Point};
use crate::field::constants::{D, ZERO};
use crate::field::{Field, decode_integer, encode_integer};
use crate::vector::Words;

/// X, Y and Z of a point on edwards25519: little-endian integers modulo p, with bit 255 ignored.
pub type UncompressedPoint = [[u8; 32]; 3];

/// The factor by which encoding and then decoding multiplies an element.
pub const TRANSFER_FACTOR: u64 = 4 * 8;

pub fn encode_points<F: Field>(points: &[Point], scales: &[[u8; 32]]) -> Vec<UncompressedPoint> {
    out_of_line!(F, {
        let lane_count = F::Words::LANE_COUNT;
        let mut encodings = Vec::with_capacity(points.len());
        for (points, scales) in points.chunks(lane_count).zip(scales.chunks(lane_count)) {
            let mut multiple = Extended::<F>::load(points).double();
            multiple.double_repeatedly(1);
            let scale = F::gather(scales, ZERO, decode_integer);
            (multiple.e, multiple.g) = (multiple.e.mul(&scale), multiple.g.mul(&scale));
            let Extended { x, y, z, .. } = multiple.compute_extended();
            let (x, y, z) = (x.to_integers(), y.to_integers(), z.to_integers());
            encodings.extend(
                (0..points.len()).map(|lane| [&x[lane], &y[lane], &z[lane]].map(encode_integer)),
            );
        }
        encodings
    })
}

pub fn decode_points<F: Field>(encodings: &[UncompressedPoint]) -> Vec<Option<Point>> {
    out_of_line!(F, {
        let mut results = Vec::with_capacity(encodings.len());
        let mut points = Vec::with_capacity(F::Words::LANE_COUNT);
        for chunk in encodings.chunks(F::Words::LANE_COUNT) {
            let x = F::gather(chunk, ZERO, |encoding| decode_integer(&encoding[0]));
            let y = F::gather(chunk, ZERO, |encoding| decode_integer(&encoding[1]));
            let z = F::gather(chunk, ZERO, |encoding| decode_integer(&encoding[2]));
            // (Y^2 - X^2 - Z^2) Z^2 = d X^2 Y^2
            let (x_squared, y_squared, z_squared) = (x.square(), y.square(), z.square());
            let left = y_squared
                .sub(&x_squared.add(&z_squared))
                .reduce()
                .mul(&z_squared);
            let right = x_squared.mul(&y_squared).mul(&F::splat(D));
            let is_on_curve = left.is_equal(&right).store();
            let mut multiple = Completed::from_projective(x, y, z);
            multiple.double_repeatedly(3);
            let multiple = multiple.compute_extended();
            // The multiple's X is zero for all eight points of small order.
            let is_degenerate = multiple.x.mul(&z).is_zero().store();
            multiple.store(chunk.len(), &mut points);
            results.extend(points.drain(..).enumerate().map(|(lane, point)| {
                (is_on_curve[lane] != 0 && is_degenerate[lane] == 0).then_some(point)
            }));
        }
        results
    })
}
