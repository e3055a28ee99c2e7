//! The group law of edwards25519 in extended coordinates, with one point in each lane.
//!
//! The formulas and their variable names are those of Hisil, Wong, Carter and Dawson, "Twisted
//! Edwards Curves Revisited", for a = -1. They are complete: no input is a special case.

use zeroize::Zeroize;

use crate::field::constants::{ONE, TWO_D, ZERO};
use crate::field::{Field, Integer};
use crate::vector::Words;

/// A ristretto255 element, in a form that every backend accepts.
///
/// It is one of the four curve points that represent the element. Its coordinates reveal how it was
/// computed, so they leave this crate only through the encodings.
#[derive(Clone, Copy, Zeroize)]
pub struct Point {
    x: Integer,
    y: Integer,
    z: Integer,
    t: Integer,
}

/// (X : Y : Z : T) with x = X / Z, y = Y / Z and xy = T / Z.
#[derive(Clone, Copy)]
pub struct Extended<F> {
    pub x: F,
    pub y: F,
    pub z: F,
    pub t: F,
}

/// The result of an addition or a doubling, with x = e / g and y = h / f. The four are valid only
/// as factors.
#[derive(Clone, Copy)]
pub struct Completed<F> {
    pub e: F,
    pub f: F,
    pub g: F,
    pub h: F,
}

/// An addend without its Z.
#[derive(Clone, Copy)]
pub struct Niels<F> {
    pub y_plus_x: F,
    pub y_minus_x: F,
    pub t_times_2d: F,
}

/// An addend.
#[derive(Clone, Copy)]
pub struct Cached<F> {
    pub niels: Niels<F>,
    pub z: F,
}

impl<F: Field> Completed<F> {
    /// Converts the point (x : y : z).
    #[inline(always)]
    pub fn from_projective(x: F, y: F, z: F) -> Self {
        Self {
            e: x,
            f: z,
            g: z,
            h: y,
        }
    }

    /// Multiplies by 2^`count`.
    pub fn double_repeatedly(&mut self, count: usize) {
        // With the loop inside the call, the compiler copies each product before it is squared.
        for _ in 0..count {
            out_of_line!(F, {
                let y = self.g.mul_unreduced(&self.h);
                let x = self.e.mul_unreduced(&self.f);
                let z = self.f.mul_unreduced(&self.g).reduce_to_factor();
                let sum = x.add(&y).reduce_to_factor();
                let b = y.reduce_to_factor().square_unreduced();
                let a = x.reduce_to_factor().square_unreduced();
                let (g, h) = (a.sub(&b), a.add(&b));
                (self.g, self.h) = (g.reduce_to_factor(), h.reduce_to_factor());
                let c = z.square_and_double();
                let sum_squared = sum.square_unreduced();
                self.e = h.sub(&sum_squared).reduce_to_factor();
                self.f = c.add(&g).reduce_to_factor();
            })
        }
    }

    pub fn compute_extended(&self) -> Extended<F> {
        out_of_line!(
            F,
            Extended {
                y: self.g.mul_unreduced(&self.h).reduce(),
                x: self.e.mul_unreduced(&self.f).reduce(),
                z: self.f.mul_unreduced(&self.g).reduce(),
                t: self.e.mul_unreduced(&self.h).reduce(),
            }
        )
    }

    /// Like [`Self::compute_extended`] for [`Extended::add_niels`] only: X, Y and Z are unreduced.
    #[inline(always)]
    pub fn compute_unreduced(&self) -> Extended<F> {
        Extended {
            y: self.g.mul_unreduced(&self.h),
            x: self.e.mul_unreduced(&self.f),
            z: self.f.mul_unreduced(&self.g),
            t: self.e.mul_unreduced(&self.h).reduce_to_factor(),
        }
    }

    #[inline(always)]
    pub fn identity() -> Self {
        let one = F::splat(ONE);
        Self {
            e: F::splat(ZERO),
            f: one,
            g: one,
            h: one,
        }
    }
}

impl<F: Field> Extended<F> {
    /// Loads each of `points` into a lane. Further lanes get the identity.
    pub fn load(points: &[Point]) -> Self {
        out_of_line!(
            F,
            Self {
                x: F::gather(points, ZERO, |point| point.x),
                y: F::gather(points, ONE, |point| point.y),
                z: F::gather(points, ONE, |point| point.z),
                t: F::gather(points, ZERO, |point| point.t),
            }
        )
    }

    /// Appends the first `lane_count` lanes to `output`.
    pub fn store(&self, lane_count: usize, output: &mut Vec<Point>) {
        out_of_line!(F, {
            let (x, y) = (self.x.to_integers(), self.y.to_integers());
            let (z, t) = (self.z.to_integers(), self.t.to_integers());
            output.extend((0..lane_count).map(|lane| Point {
                x: x[lane],
                y: y[lane],
                z: z[lane],
                t: t[lane],
            }));
        })
    }

    #[inline(always)]
    pub fn double(&self) -> Completed<F> {
        let mut result = Completed::from_projective(self.x, self.y, self.z);
        result.double_repeatedly(1);
        result
    }

    #[inline(always)]
    pub fn compute_cached(&self) -> Cached<F> {
        out_of_line!(
            F,
            Cached {
                niels: Niels {
                    y_plus_x: self.y.add(&self.x).reduce(),
                    y_minus_x: self.y.sub(&self.x).reduce(),
                    t_times_2d: self.t.mul(&F::splat(TWO_D)),
                },
                z: self.z,
            }
        )
    }

    #[inline(always)]
    pub fn add(&self, other: &Cached<F>) -> Completed<F> {
        out_of_line!(
            F,
            self.add_niels(&other.niels, &self.z.mul_unreduced(&other.z))
        )
    }

    /// Adds `other`, given the product of both points' Z.
    #[inline(always)]
    pub fn add_niels(&self, other: &Niels<F>, z_product: &F) -> Completed<F> {
        let (difference, sum) = (
            self.y.sub(&self.x).reduce_to_factor(),
            self.y.add(&self.x).reduce_to_factor(),
        );
        let c = self.t.mul_unreduced(&other.t_times_2d);
        let a = difference.mul_unreduced(&other.y_minus_x);
        let b = sum.mul_unreduced(&other.y_plus_x);
        let d = z_product.add(z_product);
        Completed {
            f: d.sub(&c).reduce_to_factor(),
            g: d.add(&c).reduce_to_factor(),
            h: b.add(&a).reduce_to_factor(),
            e: b.sub(&a).reduce_to_factor(),
        }
    }
}

impl<F: Field> Niels<F> {
    /// Negates the point in the lanes of `mask`.
    #[inline(always)]
    pub fn negate_lanes(&mut self, mask: F::Words) {
        *self = Self {
            y_plus_x: self.y_plus_x.select(mask, &self.y_minus_x),
            y_minus_x: self.y_minus_x.select(mask, &self.y_plus_x),
            t_times_2d: self.t_times_2d.select(mask, &self.t_times_2d.neg()),
        };
    }
}

pub fn add_points<F: Field>(left: &[Point], right: &[Point]) -> Vec<Point> {
    assert_eq!(left.len(), right.len(), "left and right differ in length");
    out_of_line!(F, {
        let lane_count = F::Words::LANE_COUNT;
        let mut sums = Vec::with_capacity(left.len());
        for (left, right) in left.chunks(lane_count).zip(right.chunks(lane_count)) {
            let sum = Extended::<F>::load(left).add(&Extended::load(right).compute_cached());
            sum.compute_extended().store(left.len(), &mut sums);
        }
        sums
    })
}
