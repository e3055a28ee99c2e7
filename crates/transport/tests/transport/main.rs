//! Tests of endpoints over real loopback sockets.

mod delivery;
mod faults;
mod formats;
mod link_threads;
mod polling;
mod rejection;
mod shared_listener;
mod support;
