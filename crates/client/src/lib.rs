//! Client for the HTTP API of a member's nodes.
//!
//! [`Client`] spreads requests over the nodes, and retries, hedges and fails over. That is safe
//! because every request carries an ID: a query ID has one final answer, and a report ID counts
//! once. [`NodeClient`] sends each request once to one node, and also has the operator routes.
//!
//! ```no_run
//! use nilhaven_client::api::{Identifier, IdentifierType, QueryResponse};
//! use nilhaven_client::{Client, ClientConfig};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let urls = ["http://127.0.0.1:9000", "http://127.0.0.1:9001"];
//! let client = Client::new(ClientConfig::new(urls, "TOKEN"))?;
//! let payee = Identifier::new(IdentifierType::Iban, "GB82 WEST 1234 5698 7654 32");
//! match client.query_identifiers(vec![payee]).await? {
//!     QueryResponse::Verdict(response) => println!("{:?} (complete: {})", response.verdict, response.is_complete),
//!     QueryResponse::NotEnoughMembers(refusal) => println!("{:?}", refusal.cause),
//! }
//! # Ok(())
//! # }
//! ```

mod amendments;
mod audit;
mod client;
mod config;
mod connections;
mod data_management;
mod disputes;
mod error;
pub mod failover;
mod node;
mod request;
mod staging;
mod statistics;

pub use client::Client;
pub use config::{ClientConfig, ConfigError, DEFAULT_PROBE_DELAY, RetryPolicy};
pub use error::ClientError;
pub use nilhaven_api as api;
pub use node::NodeClient;

/// Returns a new query ID, a UUIDv7 with the current time. Store it with the payment to get the
/// same answer again later.
pub fn create_query_id() -> uuid::Uuid {
    create_query_id_at(std::time::SystemTime::now())
}

/// `Uuid::now_v7` never goes back, so it would keep a wrong time after the clock is corrected.
fn create_query_id_at(time: std::time::SystemTime) -> uuid::Uuid {
    let since_epoch = (time.duration_since(std::time::UNIX_EPOCH)).unwrap_or_default();
    uuid::Builder::from_unix_timestamp_millis(since_epoch.as_millis() as u64, &rand::random())
        .into_uuid()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    #[test]
    fn query_id_follows_a_clock_that_is_set_back() {
        for unix_s in [1_800_003_600, 1_800_000_000] {
            let id =
                super::create_query_id_at(SystemTime::UNIX_EPOCH + Duration::from_secs(unix_s));
            assert_eq!(id.get_timestamp().unwrap().to_unix(), (unix_s, 0));
        }
    }
}
