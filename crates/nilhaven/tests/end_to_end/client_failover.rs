//! The Rust client against a member with a paused node.

use nilhaven_client::api::{Identifier, IdentifierType};
use nilhaven_client::{Client, ClientConfig, RetryPolicy};

use crate::harness::{TIMEOUT, TestCluster};

#[tokio::test]
async fn probe_finds_a_paused_node_without_waiting_for_the_hedge_delay() {
    let cluster = TestCluster::start();
    let member = &cluster.file.members[0];
    let mut config =
        ClientConfig::new(member.nodes.iter().map(|node| &node.url), &member.api_token);
    config.query_policy = RetryPolicy {
        timeout: TIMEOUT,
        hedge_delay: TIMEOUT,
    };
    // Long enough that no running node of a busy machine counts as silent.
    config.probe_delay = TIMEOUT / 60;
    let client = Client::new(config).unwrap();
    cluster.processes.pause_node("m00-1").unwrap();

    // Calls rotate, so one of the first three goes to the paused node.
    for _ in 0..9 {
        let identifier = Identifier::new(IdentifierType::Iban, "GB82 WEST 1234 5698 7654 32");
        client.query_identifiers(vec![identifier]).await.unwrap();
    }
}
