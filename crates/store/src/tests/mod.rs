//! Tests of whole groups, through the public API. Those that need no socket or thread run in virtual time.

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
pub(crate) mod harness;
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
mod simulation;
mod staging;
