//! Tests of whole groups, through the public API.

mod harness;
mod random_faults;
mod recovery;
mod reports;
