//! The RFC 9497 OPRF (base mode, ristretto255-SHA512) under a key that is Shamir-shared t-of-n.
//!
//! Aggregator i holds the key polynomial's value at i + 1. The client combines any t partial
//! evaluations, and obtains the output of the unshared key.
//!
//! With H the hash of an input, k the key, k_i a share, K = kG and D = (n - 1)!:
//!
//! | step | value |
//! |---|---|
//! | the client sends | B = 2(H + rG), for a fresh random r |
//! | server i returns | E_i = (k_i / 4D) B |
//! | the client combines | C = sum of (D l_i) E_i = k(H + rG) / 2, for Lagrange coefficients l_i |
//! | the client hashes | 2(C - rK / 2) = kH |
//!
//! The factor D makes every coefficient a small integer, and the factors of 2 allow batched point
//! compression. `journal/oprf.md` has the gain of each.

mod client;
mod error;
mod group;
mod interpolation;
mod keys;

pub use client::{Blinds, Canary, Client, Verification};
pub use error::OprfError;
pub use group::get_backend_name;
pub use keys::{CombinedKey, KeyShare, PublicKeys};

/// An encoded ristretto255 group element.
pub type Element = [u8; 32];

/// The longest input that RFC 9497 can encode, in bytes.
pub const MAX_INPUT_LENGTH: usize = u16::MAX as usize;
