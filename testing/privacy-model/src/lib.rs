//! What a querier can derive from the sums that are opened to it, and a responder from its batches.
//!
//! The unknowns are the members' levels for one identifier, and each verdict is a linear equation
//! in them. The model gives the querier its own level and the members in every sum, although a real
//! gateway is told only their number.

mod asker;
mod sums;
mod view;

pub use asker::{AskerLeak, compute_asker_leak, create_skewed_manifest};
pub use sums::{create_consortium, list_contributors};
pub use view::QuerierView;
