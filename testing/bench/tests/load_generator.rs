//! The load generator's failover, hedging and retries, against mock nodes that speak HTTP/2.

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nilhaven_api::QueryRequest;
use nilhaven_bench::workload::{Interval, Target, Traffic, load_workload};
use nilhaven_bench::{
    Deployment, HttpVersion, LoadOptions, LoadRecord, Measurements, NodeEndpoint, NodeRecord,
    Outcome, RunClock, run_load,
};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

#[derive(Clone, Copy)]
enum Behavior {
    Answer,
    AnswerAfter(Duration),
    AnswerWithAnotherId,
    Unavailable,
    CloseConnection,
}

async fn serve_connection(stream: TcpStream, behavior: Behavior) -> anyhow::Result<()> {
    if matches!(behavior, Behavior::CloseConnection) {
        return Ok(());
    }
    let mut connection = h2::server::handshake(stream).await?;
    while let Some((request, mut responder)) = connection.accept().await.transpose()? {
        tokio::spawn(async move {
            let (mut request_stream, mut body) = (request.into_body(), Vec::new());
            while let Some(chunk) = request_stream.data().await.transpose()? {
                request_stream
                    .flow_control()
                    .release_capacity(chunk.len())?;
                body.extend(chunk);
            }
            let mut query: QueryRequest = serde_json::from_slice(&body)?;
            let mut status = 200;
            match behavior {
                Behavior::AnswerAfter(delay) => tokio::time::sleep(delay).await,
                Behavior::AnswerWithAnotherId => query.query_id = Some(uuid::Uuid::nil()),
                Behavior::Unavailable => status = 503,
                Behavior::Answer | Behavior::CloseConnection => {}
            }
            let result = serde_json::json!({"verdict": "clear", "score_sum": 0, "flagged_by": 0});
            let answer = serde_json::json!({
                "query_id": query.query_id, "status": "verdict", "final": true, "verdict": "clear",
                "responders": 2, "min_responders": 1, "members_counted": 2, "member_count": 2, "complete": true,
                "identifiers": vec![result; query.identifiers.len()],
            });
            let mut response_stream = responder
                .send_response(http::Response::builder().status(status).body(())?, false)?;
            anyhow::Ok(response_stream.send_data(Bytes::from(answer.to_string()), true)?)
        });
    }
    Ok(())
}

fn start_node(runtime: &Runtime, target: Target, behavior: Behavior) -> NodeEndpoint {
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    runtime.spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            tokio::spawn(serve_connection(stream, behavior));
        }
    });
    NodeEndpoint {
        target,
        url,
        api_token: "token".into(),
        ca_certificates: Arc::default(),
    }
}

/// Sends about 100 queries to two members, whose three nodes have `behaviors`.
fn run_against(
    behaviors: [Behavior; 3],
    overrides: &[&str],
    options: LoadOptions,
) -> (Arc<Traffic>, LoadRecord) {
    let base = [
        "consortium.members=2",
        "consortium.min_responders=1",
        "warmup_s=0",
        "duration_s=0.5",
        "events=[]",
        "reports.rate=0",
        "queries.rate=200",
        "queries.retry_fraction=0",
        "queries.client_hedge_ms=60000",
    ];
    let overrides: Vec<String> = base
        .iter()
        .chain(overrides)
        .map(|text| text.to_string())
        .collect();
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/peak.toml");
    let traffic = Arc::new(Traffic::new(load_workload(&path, &overrides).unwrap(), 0));
    let runtime = Runtime::new().unwrap();
    let start_member = |member| {
        (0..)
            .zip(behaviors)
            .map(|(node, behavior)| {
                start_node(&runtime, Target::MemberNode { member, node }, behavior)
            })
            .collect()
    };
    let deployment = Deployment {
        members: (0..2).map(start_member).collect(),
        aggregators: Vec::new(),
    };
    let load = run_load(
        &traffic,
        &deployment,
        RunClock::start_after(Duration::ZERO),
        0,
        LoadOptions {
            http_version: HttpVersion::Http2,
            ..options
        },
    )
    .unwrap();
    (traffic, load)
}

fn count_verdicts(load: &LoadRecord, is_first: bool) -> usize {
    load.queries
        .iter()
        .filter(|record| {
            record.is_first == is_first && matches!(record.outcome, Outcome::Verdict { .. })
        })
        .count()
}

#[test]
fn failed_connection_and_status_503_fail_over_to_another_node() {
    let (traffic, load) = run_against(
        [
            Behavior::CloseConnection,
            Behavior::Unavailable,
            Behavior::Answer,
        ],
        &[],
        LoadOptions::default(),
    );
    let query_count = traffic.iter_arrivals(0).count();
    assert!(query_count > 50);
    assert_eq!(
        (load.queries.len(), count_verdicts(&load, true)),
        (query_count, query_count)
    );
}

#[test]
fn slow_node_is_hedged_and_every_response_is_recorded() {
    let slow = Behavior::AnswerAfter(Duration::from_secs(2));
    let (traffic, load) = run_against(
        [slow; 3],
        // Few enough queries for the budget of 10 hedges a second.
        &[
            "queries.client_hedge_ms=10",
            "queries.rate=2",
            "duration_s=3",
        ],
        LoadOptions::default(),
    );
    let query_count = traffic.iter_arrivals(0).count();
    assert_eq!(
        (count_verdicts(&load, true), count_verdicts(&load, false)),
        (query_count, 2 * query_count)
    );

    let whole_run = Interval {
        start_us: 0,
        end_us: 4_000_000,
    };
    let stopped_nodes = [(0, 0), (0, 1), (0, 2), (1, 0)]
        .map(|(member, node)| (Target::MemberNode { member, node }, whole_run));
    let figures = Measurements::new(
        &traffic,
        &load,
        &NodeRecord {
            downtime: stopped_nodes.into(),
            ..Default::default()
        },
    )
    .all;
    let first_nodes: Vec<u8> = traffic
        .iter_arrivals(0)
        .filter(|arrival| arrival.member == 1)
        .map(|arrival| traffic.plan_query(arrival).node)
        .collect();
    assert_eq!(
        (figures.queries as usize, figures.verdict_fraction),
        (query_count, 0.0)
    );
    assert_eq!(figures.late as usize, first_nodes.len());
    assert_eq!(
        figures.late_at_running_node as usize,
        first_nodes.iter().filter(|&&node| node != 0).count()
    );
    assert!(figures.p50_ms >= 2000.0);
}

#[test]
fn retry_repeats_the_query_and_gets_the_same_body() {
    let overrides = [
        "queries.retry_fraction=1",
        "queries.retry_after_ms=[0, 100]",
    ];
    let (traffic, load) = run_against([Behavior::Answer; 3], &overrides, LoadOptions::default());
    let query_count = traffic.iter_arrivals(0).count();
    assert_eq!(
        (count_verdicts(&load, true), count_verdicts(&load, false)),
        (query_count, query_count)
    );
    let bodies: HashSet<_> = load
        .queries
        .iter()
        .map(|record| (record.arrival.sequence, record.body_checksum))
        .collect();
    assert_eq!(bodies.len(), query_count);
}

#[test]
fn missing_and_mismatched_answers_are_recorded() {
    for (behavior, expected) in [
        (Behavior::CloseConnection, Outcome::NoResponse),
        (Behavior::AnswerWithAnotherId, Outcome::Malformed),
    ] {
        let (traffic, load) = run_against([behavior; 3], &[], LoadOptions::default());
        assert_eq!(
            load.queries
                .iter()
                .filter(|record| record.outcome == expected)
                .count(),
            traffic.iter_arrivals(0).count()
        );
    }
}

#[test]
fn shards_send_each_query_exactly_once() {
    let [(traffic, mut load), (_, other)] = [0, 1].map(|shard_index| {
        // The nodes are as slow as on a busy machine, which must cause no hedge.
        run_against(
            [Behavior::AnswerAfter(Duration::from_millis(100)); 3],
            &[],
            LoadOptions {
                shard_index,
                shard_count: 2,
                thread_count: Some(2),
                ..Default::default()
            },
        )
    });
    assert!(!load.queries.is_empty() && !other.queries.is_empty());
    load.merge(other);
    load.queries.sort_by_key(|record| record.arrival.sequence);
    assert!(
        load.queries
            .iter()
            .map(|record| record.arrival)
            .eq(traffic.iter_arrivals(0))
    );
}
