//! A node whose existing connections stop answering, while new ones work.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::{Json, Router, routing::post};
use nilhaven_client::api::{Identifier, IdentifierType};
use nilhaven_client::{Client, ClientConfig, ClientError, RetryPolicy};
use serde_json::json;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Barrier, Notify};

const POOL_SIZE: usize = 20;

/// Starts a node behind a proxy. Returns the URL, and what stalls the proxy's existing connections.
async fn start_node() -> (String, Arc<Notify>) {
    let (barrier, request_count) = (
        Arc::new(Barrier::new(POOL_SIZE)),
        Arc::new(AtomicUsize::new(0)),
    );
    let answer_request = move || async move {
        // The first requests overlap, so each has its own connection.
        if request_count.fetch_add(1, SeqCst) < POOL_SIZE {
            barrier.wait().await;
        }
        // The body is both a refusal and a compaction receipt.
        Json(json!({
            "query_id": "01943f2e-7c00-7abc-8def-0123456789ab", "status": "not_enough_members", "final": true,
            "cause": "too_few_responders", "min_responders": 2, "log_index": 1,
        }))
    };
    let node = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, url) = (
        node.local_addr().unwrap(),
        format!("http://{}", proxy.local_addr().unwrap()),
    );
    tokio::spawn(axum::serve(node, Router::new().fallback(post(answer_request))).into_future());
    let stall = Arc::new(Notify::new());
    let proxy_stall = stall.clone();
    tokio::spawn(async move {
        while let Ok((mut client, _)) = proxy.accept().await {
            let stalled = proxy_stall.clone().notified_owned();
            tokio::spawn(async move {
                let mut node = TcpStream::connect(address).await.unwrap();
                tokio::select! {
                    biased;
                    () = stalled => std::future::pending().await,
                    _ = copy_bidirectional(&mut client, &mut node) => {}
                }
            });
        }
    });
    (url, stall)
}

/// Returns a client with [`POOL_SIZE`] dead connections to each of `node_count` nodes.
async fn create_stalled_client(node_count: usize, policy: RetryPolicy) -> Client {
    let nodes = futures::future::join_all((0..node_count).map(|_| start_node())).await;
    let mut config = ClientConfig::new(nodes.iter().map(|(url, _)| url), "token");
    (config.query_policy, config.report_policy) = (policy, policy);
    let client = Client::new(config).unwrap();
    for (node, (_, stall)) in client.nodes().iter().zip(&nodes) {
        let (node, query) = (
            node.clone().with_timeout(Duration::from_secs(60)),
            Default::default(),
        );
        let queries = (0..POOL_SIZE).map(|_| node.query(&query));
        futures::future::try_join_all(queries).await.unwrap();
        stall.notify_waiters();
    }
    client
}

async fn run_query(client: &Client) -> Result<(), ClientError> {
    let identifiers = vec![Identifier::new(IdentifierType::Device, "d-17")];
    client.query_identifiers(identifiers).await.map(drop)
}

#[tokio::test]
async fn a_call_continues_on_a_new_connection() {
    let policy = RetryPolicy {
        timeout: Duration::from_secs(10),
        hedge_delay: Duration::from_millis(200),
    };
    for node_count in [1, 3] {
        run_query(&create_stalled_client(node_count, policy).await)
            .await
            .unwrap();
        let client = create_stalled_client(node_count, policy).await;
        client.request_compaction().await.unwrap();
    }
}

#[tokio::test]
async fn without_hedges_only_one_query_fails() {
    let policy = RetryPolicy {
        timeout: Duration::from_secs(2),
        hedge_delay: Duration::from_secs(600),
    };
    let client = create_stalled_client(1, policy).await;
    assert!(matches!(
        run_query(&client).await,
        Err(ClientError::Timeout { .. })
    ));
    for _ in 0..POOL_SIZE {
        run_query(&client).await.unwrap();
    }
}
