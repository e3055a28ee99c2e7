//! Tests of whole groups, through the public API.

mod harness;
mod recovery;
mod reports;
