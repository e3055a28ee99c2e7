//! The HTTP server of member and aggregator nodes.
//!
//! This crate authenticates, parses, validates and answers requests. The node behind it implements
//! [`MemberBackend`] or [`AggregatorBackend`] and receives only validated values. Request bodies,
//! paths and problem details are never logged, since they can hold identifiers. The audit lines name
//! only tokens and retracted report IDs.

mod backend;
mod background;
mod body;
mod certificate;
mod client_certificates;
mod connection;
mod connection_table;
mod dispute_backend;
mod exposition;
mod flagged_log;
mod handshake;
mod json;
mod oidc;
mod openapi;
mod process;
mod query_id;
mod query_threads;
mod request_metrics;
mod response;
mod routes;
mod server;
mod short_reads;
mod socket_wait;
mod statistics_backend;
mod trace_context;
mod traffic;
mod verdict_counter;

pub use backend::{
    AggregatorBackend, InjectionDisabled, ManifestError, MemberBackend, NodeBackend, PurgeCursor,
    QueryError, QueryOutcome, ReportError, RetractOutcome, SavedReport, TraceError, Unavailable,
    ValidQuery, VariantError,
};
pub use background::spawn_in_background;
pub use certificate::ServerCertificate;
pub use client_certificates::ClientVerifier;
pub use dispute_backend::{DetailsError, DisputeBackend, DisputeError, IncomingDisputeId};
pub use exposition::install_metrics_recorder;
pub use flagged_log::FlaggedLog;
pub use nilhaven_transport::certificates::TlsIdentity;
pub use oidc::{OidcError, OidcUser, OidcVerifier, TokenContext};
pub use query_threads::QueryThreadOptions;
pub use server::{HttpServer, ServeError, ServerOptions, serve_aggregator, serve_member};
pub use statistics_backend::StatisticsBackend;
pub use verdict_counter::{PendingHit, VerdictCounter};
