//! The ristretto255 functions of RFC 9496, with its variable names.

use crate::edwards::{Completed, Extended, Point, add_points};
use crate::field::constants::{
    D, D_MINUS_ONE_SQ, INVSQRT_A_MINUS_D, ONE, ONE_MINUS_D_SQ, SQRT_AD_MINUS_ONE, SQRT_M1, ZERO,
};
use crate::field::exponentiation::{compute_square_roots, invert_all};
use crate::field::{Field, decode_integer, encode_integer};
use crate::vector::Words;

/// The canonical encoding of an element.
pub type CompressedPoint = [u8; 32];

/// Element derivation (section 4.3.4).
pub fn derive_points<F: Field>(uniform_bytes: &[[u8; 64]]) -> Vec<Point> {
    let get_halves = |index: usize| {
        uniform_bytes
            .iter()
            .map(move |bytes| bytes.as_chunks().0[index])
    };
    let halves: Vec<[u8; 32]> = get_halves(0).chain(get_halves(1)).collect();
    let points = map_to_points::<F>(&halves);
    let (first_points, second_points) = points.split_at(uniform_bytes.len());
    add_points::<F>(first_points, second_points)
}

/// `MAP` (section 4.3.4).
fn map_to_points<F: Field>(inputs: &[[u8; 32]]) -> Vec<Point> {
    out_of_line!(F, {
        let (one, d) = (F::splat(ONE), F::splat(D));
        let chunks = inputs.chunks(F::Words::LANE_COUNT);
        let mut states = Vec::with_capacity(chunks.len());
        let mut ratios = Vec::with_capacity(chunks.len());
        for chunk in chunks {
            let t = F::gather(chunk, ZERO, decode_integer);
            let r = F::splat(SQRT_M1).mul(&t.square());
            let u = r.add(&one).reduce().mul(&F::splat(ONE_MINUS_D_SQ));
            let v = one.add(&r.mul(&d)).neg().mul(&r.add(&d).reduce());
            states.push((t, r, chunk.len()));
            ratios.push((u, v));
        }
        let mut points = Vec::with_capacity(inputs.len());
        for (index, (was_square, s)) in compute_square_roots(&ratios).iter().enumerate() {
            let ((t, r, lane_count), (_, v)) = (&states[index], &ratios[index]);
            let s = s.mul(t).abs().neg().select(*was_square, s);
            let c = r.select(*was_square, &one.neg());
            let n = c
                .mul(&r.sub(&one).reduce())
                .mul(&F::splat(D_MINUS_ONE_SQ))
                .sub(v);
            let s_squared = s.square();
            let point = Completed {
                e: s.add(&s).reduce().mul(v),
                f: one.add(&s_squared).reduce(),
                g: n.reduce().mul(&F::splat(SQRT_AD_MINUS_ONE)),
                h: one.sub(&s_squared).reduce(),
            };
            point.compute_extended().store(*lane_count, &mut points);
        }
        points
    })
}

/// Decoding (section 4.3.1) of an encoding that is known to be valid.
pub fn decompress_point<F: Field>(encoding: &CompressedPoint) -> Point {
    out_of_line!(F, {
        let one = F::splat(ONE);
        let s = F::gather(&[*encoding], ZERO, decode_integer);
        let s_squared = s.square();
        let (u1, u2) = (one.sub(&s_squared).reduce(), one.add(&s_squared).reduce());
        let u2_squared = u2.square();
        let v = F::splat(D).mul(&u1.square()).add(&u2_squared).neg();
        let (_, inverse_root) = compute_square_roots(&[(one, v.mul(&u2_squared))])[0];
        let x_denominator = inverse_root.mul(&u2);
        let x = s.add(&s).reduce().mul(&x_denominator).abs();
        let y = u1.mul(&inverse_root.mul(&x_denominator).mul(&v));
        let mut points = Vec::with_capacity(1);
        Extended {
            x,
            y,
            z: one,
            t: x.mul(&y),
        }
        .store(1, &mut points);
        points[0]
    })
}

/// Encoding (section 4.3.2) of twice each point. The square root of a doubled point is rational,
/// so one inversion serves all points. The formulas are those of `curve25519-dalek`.
pub fn compress_doubled<F: Field>(points: &[Point]) -> Vec<CompressedPoint> {
    out_of_line!(F, {
        let chunks = points.chunks(F::Words::LANE_COUNT);
        let mut states = Vec::with_capacity(chunks.len());
        let mut inverses = Vec::with_capacity(chunks.len());
        for chunk in chunks {
            let Extended { x, y, z, t } = Extended::<F>::load(chunk);
            let (z_squared, d_t_squared) = (z.square(), t.square().mul(&F::splat(D)));
            let e = x.mul(&y.add(&y).reduce());
            let f = z_squared.add(&d_t_squared).reduce();
            let g = y.square().add(&x.square()).reduce();
            let h = z_squared.sub(&d_t_squared).reduce();
            let (eg, fh) = (e.mul(&g), f.mul(&h));
            states.push(([e, f, g, h, eg, fh], chunk.len()));
            inverses.push(eg.mul(&fh));
        }
        invert_all(&mut inverses);
        let sqrt_m1 = F::splat(SQRT_M1);
        let mut encodings = Vec::with_capacity(points.len());
        for (([e, f, g, h, eg, fh], lane_count), inverse) in states.iter().zip(&inverses) {
            let (z_inverse, t_inverse) = (eg.mul(inverse), fh.mul(inverse));
            let is_rotated = eg.mul(&z_inverse).is_negative();
            let (e, g) = (e.select(is_rotated, g), g.select(is_rotated, &e.neg()));
            let h = h.select(is_rotated, &f.mul(&sqrt_m1));
            let factor = F::splat(INVSQRT_A_MINUS_D).select(is_rotated, &sqrt_m1);
            let g = g.select(h.mul(&e).mul(&z_inverse).is_negative(), &g.neg());
            let s = h.sub(&g).reduce().mul(&factor.mul(&g.mul(&t_inverse)));
            encodings.extend(
                s.abs().to_integers()[..*lane_count]
                    .iter()
                    .map(encode_integer),
            );
        }
        encodings
    })
}

/// Equality (section 4.3.3).
pub fn are_equal<F: Field>(left: &Point, right: &Point) -> bool {
    out_of_line!(F, {
        let (left, right) = (
            Extended::<F>::load(&[*left]),
            Extended::<F>::load(&[*right]),
        );
        let is_parallel = left.x.mul(&right.y).is_equal(&left.y.mul(&right.x));
        let is_rotated = left.y.mul(&right.y).is_equal(&left.x.mul(&right.x));
        is_parallel.or(is_rotated).store()[0] != 0
    })
}
