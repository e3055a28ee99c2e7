//! The RFC 9497 OPRF (base mode, ristretto255-SHA512) under a key that is Shamir-shared t-of-n.
//!
//! Aggregator i holds the key polynomial's value at i + 1. The client combines any t partial
//! evaluations, and obtains the output of the unshared key.

mod client;
mod error;
mod group;
mod keys;

pub use client::{Blinds, Canary, Client, Verification};
pub use error::OprfError;
pub use group::get_backend_name;
pub use keys::{CombinedKey, KeyShare, PublicKeys};

/// An encoded ristretto255 group element.
pub type Element = [u8; 32];

/// The longest input that RFC 9497 can encode, in bytes.
pub const MAX_INPUT_LENGTH: usize = u16::MAX as usize;
