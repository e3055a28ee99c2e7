//! Tests of the `nilhaven` executable on clusters of real processes. One binary keeps link time low.

mod bad_input;
mod bench;
mod client_commands;
mod consortium;
mod harness;
mod launcher;
mod scoring_service;
mod status;
mod verdicts;
