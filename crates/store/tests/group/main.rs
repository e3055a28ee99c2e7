//! Tests of whole groups, through the public API.

mod api_tokens;
mod attestation;
mod audit;
mod backup;
mod changes;
mod clock_errors;
mod coming_days;
mod disputes;
mod erasure;
mod handover;
mod harness;
mod history;
mod missing_links;
mod publishing;
mod quarantine;
mod random_faults;
mod recovery;
mod replacement;
mod reports;
mod scoring;
mod scoring_fallbacks;
mod staging;
