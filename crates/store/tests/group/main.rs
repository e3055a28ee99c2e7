//! Tests of whole groups, through the public API.

mod api_tokens;
mod attestation;
mod erasure;
mod harness;
mod publishing;
mod random_faults;
mod recovery;
mod reports;
mod scoring;
