//! Tests of the HTTP server on loopback, with a mock backend.

mod access_policy;
mod audit;
mod authorization;
mod backend;
mod body_memory;
mod client;
mod client_certificates;
mod connections;
mod diagnosis;
mod http2;
mod isolation;
mod mock_provider;
mod normalization;
mod oidc;
mod operations;
mod queries;
mod reports;
