//! Deterministic simulation of the query protocol under network, disk and clock faults.
//!
//! A [`Cluster`] runs the production state machines in virtual time, passes every frame through the
//! wire encoding, and shows it to a [`Checker`]. Tests script a cluster by hand, and
//! [`run_schedule`] drives one with faults that are a function of a seed. [`run_load`] measures latency
//! and losses under realistic delays and CPU costs.

mod checker;
mod cluster;
mod costs;
mod disaster_schedule;
mod disk;
mod driver;
mod faults;
mod frame_weight;
mod hardware;
mod levels;
mod link_model;
mod load;
mod network;
mod process;
mod processors;
mod request;
mod scenario;
mod schedule;

pub use checker::{Attempts, Checker, Statistics, Violation};
pub use cluster::{Answer, Cluster, TraceEntry};
pub use disaster_schedule::{DisasterCounts, run_disaster_schedule, run_home_disaster_schedule};
pub use disk::DiskFault;
pub use hardware::{Cores, Hardware, Steal};
pub use levels::Levels;
pub use link_model::{Delays, RoundTrips};
pub use load::{
    Committees, Failure, Load, LoadResult, PausedFractions, Pauses, Phase, QueryRecord, Region,
    SlowLinks, Summary, list_named_loads, run_load, run_seeds,
};
pub use network::{Conditions, Frame};
pub use request::{Request, create_value};
pub use scenario::{Fixture, Mode, START_UNIX_MS, Scenario};
pub use schedule::{
    run_audit_schedule, run_home_schedule, run_marker_schedule, run_member_outage_schedule,
    run_schedule,
};

/// The generator of every simulated choice. Its output is the same on all platforms.
pub type SimulationRng = rand::rngs::Xoshiro256PlusPlus;
