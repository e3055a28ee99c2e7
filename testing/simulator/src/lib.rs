//! Deterministic simulation of the query protocol under network, disk and clock faults.
//!
//! A [`Cluster`] runs the production state machines in virtual time, passes every frame through the
//! wire encoding, and shows it to a [`Checker`]. Tests script a cluster by hand, and
//! [`run_schedule`] drives one with faults that are a function of a seed. [`run_load`] measures latency
//! and losses under realistic delays.

mod aggregator_host;
mod checker;
mod cluster;
mod disk;
mod faults;
mod link_model;
mod load;
mod member_host;
mod network;
mod request;
mod scenario;
mod schedule;

pub use checker::{Checker, Statistics, Violation};
pub use cluster::Cluster;
pub use disk::DiskFault;
pub use link_model::Delays;
pub use load::{Failure, Load, LoadResult, run_load};
pub use network::{Conditions, Frame};
pub use request::{Request, Response, create_value};
pub use scenario::{Fixture, Mode, START_UNIX_MS, Scenario};
pub use schedule::run_schedule;

/// The generator of every simulated choice. Its output is the same on all platforms.
pub type SimulationRng = rand::rngs::Xoshiro256PlusPlus;
