//! Masks on members' scores that only t aggregators together can remove, and only from a sum.
//!
//! A member has one seed for each set of n - t + 1 aggregators, and masks a value with the sum of
//! all seeds' PRF outputs. Each aggregator converts the outputs of the seeds that it knows into a
//! Shamir share of that mask, without interaction (Cramer, Damgård and Ishai, TCC 2005).

mod contribution;
mod field;
mod flag_keys;
mod mac_sums;
mod masks;
mod shamir;
mod sum_key;

pub use contribution::Contribution;
pub use field::FieldElement;
pub use flag_keys::{FactorKey, FlagKeys};
pub use masks::{
    AggregatorSeeds, InvalidSeeds, MaskHalf, MemberSeeds, Nonce, ResponseSeeds,
    add_contribution_mask_shares, add_mask_shares,
};
pub use shamir::{derive_zero_share, reconstruct, reconstruct_contribution};
pub use sum_key::SumKey;
