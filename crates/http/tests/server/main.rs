//! Tests of the HTTP server on loopback, with a mock backend.

mod backend;
mod client;
mod connections;
mod operations;
mod queries;
mod reports;
