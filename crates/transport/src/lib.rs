//! Mutual TLS links between nodes: framing, reconnection and fault injection.
//!
//! An [`Endpoint`] keeps at most one connection per peer. Between a peer's [`Event::Connected`] and
//! [`Event::Disconnected`], the frames that [`Endpoint::send`] accepted arrive in order and without
//! gaps, apart from those whose deadline has passed. Frames that are still queued when a connection ends are lost.

pub mod capture;
pub mod certificates;
mod client_authority;
mod client_trust;
mod connection;
mod cookies;
mod counters;
mod endpoint;
mod error;
mod establish;
mod faults;
mod frame_queue;
pub mod framing;
mod link;
mod link_faults;
mod link_threads;
mod node_key;
mod pending_handshakes;
mod poller;
mod revocation_list;
pub mod signatures;
mod socket;
mod tls;
mod trust;
mod wake_timer;

pub use client_authority::find_ca_fault;
pub use client_trust::{ClientTrust, ClientTrustError};
pub use cookies::set_rollback_handler;
pub use endpoint::{ByteCounts, DEFAULT_IDLE_TIMEOUT, Endpoint, EndpointConfig, Event, Handler};
pub use error::{StartError, TrustError};
pub use faults::{Faults, LinkDelays, Site};
pub use frame_queue::MAX_EXPIRED_BYTES;
pub use framing::MAX_FRAME_BYTES;
pub use link::MAX_QUEUED_BYTES;
pub use link_faults::LinkFaults;
pub use poller::Poller;
pub use rustls::pki_types::{CertificateDer, PrivateKeyDer};
pub use tls::get_crypto_provider;
pub use trust::{Organization, Trust};
