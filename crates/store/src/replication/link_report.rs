//! Measures a node's links to its siblings, for the choice of a leader.

use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use nilhaven_scoring::ScorerSettings;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::replication::network::messages::Request;
use crate::replication::node::Node;

const MAX_ROUND_TRIP: Duration = Duration::from_millis(1_500);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LinkReport {
    /// The time until a majority of the group has responded, or else [`MAX_ROUND_TRIP`].
    pub quorum_round_trip_ms: u64,
}

impl LinkReport {
    pub(crate) async fn measure(node: &Node) -> Self {
        let started_at = Instant::now();
        // A node responds to this request without using its disk.
        let send_ping =
            |&peer| (node.links).call::<ScorerSettings>(peer, Request::GetScorer, MAX_ROUND_TRIP);
        let responses = FuturesUnordered::from_iter(node.group.iter().map(send_ping))
            .filter(|response| future::ready(response.is_ok()));
        let last_response = responses.skip(node.group.len() / 2).next().await;
        let round_trip = last_response.map_or(MAX_ROUND_TRIP, |_| started_at.elapsed());
        Self {
            quorum_round_trip_ms: round_trip.as_millis() as u64,
        }
    }
}
