//! Enrolment, key ceremony and manifest changes without a trusted dealer.
//!
//! Every step reads one private [`Organization`] directory at most, and communicates through an
//! [`Exchange`], a directory of public, signed files that needs no trust.

pub mod ceremony;
mod changes;
mod check;
mod consent;
mod error;
mod exchange;
pub mod local;
mod messages;
mod organization;
pub mod proposal;
mod provision;
pub mod refresh;
pub mod repair;
pub mod review;

pub use changes::{ManifestChanges, QuotaChange};
pub use check::{CheckReport, check_node, check_reload};
pub use error::{Prerequisite, SetupError};
pub use exchange::Exchange;
pub use organization::{Organization, Profile};
pub use provision::NodeOptions;
