//! The RFC 9497 OPRF (base mode, ristretto255-SHA512) under a key that is Shamir-shared t-of-n.
//!
//! Aggregator i holds the key polynomial's value at i + 1. The client combines any t partial
//! evaluations, and obtains the output of the unshared key.
//!
//! With H the hash of an input, k the key, k_i a share, K = kG and D = (n - 1)!:
//!
//! | step | value |
//! |---|---|
//! | the client sends | B = H + rG, for a fresh random r |
//! | it receives from server i | E_i = (k_i / 2D) B |
//! | it combines | C = sum of (D l_i) E_i = kB / 2, for Lagrange coefficients l_i |
//! | it hashes | 2(C - rK / 2) = kH |
//!
//! The factor D makes every coefficient a small integer, and the factor 2 allows batched point
//! compression. Each transfer also multiplies a point by [`nilhaven_curve::TRANSFER_FACTOR`], which
//! the server divides out of its share.

mod blinding;
mod client;
mod error;
mod group;
mod interpolation;
mod keys;

pub use blinding::{BlindPool, Blinds, Verification};
pub use client::{Canary, Client};
pub use error::OprfError;
pub(crate) use interpolation::compute_lagrange_coefficients;
pub use keys::{CombinedKey, KeyShare, PublicKeys};
pub use nilhaven_curve::{Backend, CompressedPoint};

/// A group element on the wire: three coordinates. Stored keys are [`CompressedPoint`]s instead.
pub type Element = nilhaven_curve::UncompressedPoint;

/// The longest input that RFC 9497 can encode, in bytes.
pub const MAX_INPUT_LENGTH: usize = u16::MAX as usize;

/// Returns the name of the curve backend that this process uses.
pub fn get_backend_name() -> &'static str {
    Backend::get_active().name()
}
