//! Tests of the `nilhaven` executable on clusters of real processes. One binary keeps link time low.

mod attestation;
mod bad_input;
mod bench;
mod client_commands;
mod client_failover;
mod clock_errors;
mod consortium;
mod curve_backend;
mod data_management;
mod data_owner;
mod disk_faults;
mod harness;
mod http_settings;
mod key_share;
mod launcher;
mod lost_disks;
mod member_clocks;
mod privacy;
mod publishing;
mod quotas;
mod retokenization;
mod scoring_service;
mod status;
mod store_growth;
mod upgrade;
mod verdicts;
