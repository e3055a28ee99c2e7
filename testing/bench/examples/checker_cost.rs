//! Measures the time to check and summarize a long history.
//!
//! Every answer in it is `clear`, so the checker must report exactly the queries that name a flagged identifier.
//!
//! `cargo run --release -p nilhaven-bench --example checker_cost -- QUERY_COUNT`

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, ensure};
use nilhaven_api::Verdict;
use nilhaven_bench::workload::{Namespace, Traffic, load_workload};
use nilhaven_bench::{
    LoadRecord, MemberCounts, NodeRecord, Outcome, Proposal, QueryIds, QueryRecord, Rules,
    RunContext, RunHistory, Value,
};
use nilhaven_scoring::ScorerConfig;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const QUERIES_PER_BATCH: usize = 12;

fn main() -> anyhow::Result<()> {
    let query_count: f64 = std::env::args()
        .nth(1)
        .context("QUERY_COUNT is required")?
        .parse()?;
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/peak.toml");
    let overrides = [
        &format!("duration_s={}", query_count / 12_000.0),
        "warmup_s=0",
        "events=[]",
        "reports.rate=0",
    ];
    let traffic = Traffic::new(load_workload(&path, &overrides.map(String::from))?, 0);

    let (mut queries, mut expected_violations) = (Vec::new(), 0);
    for arrival in traffic.iter_arrivals(0) {
        let query = traffic.plan_query(arrival);
        let identifiers = query.get_identifiers();
        expected_violations += u64::from(
            identifiers
                .iter()
                .any(|key| key.get_namespace() == Namespace::History),
        );
        let identifier_count = identifiers.len() as u8;
        let outcome = Outcome::Verdict {
            verdict: Verdict::Clear,
            counts: MemberCounts::new(40, 20, 40, 40),
            identifier_count,
            sums: [].into(),
        };
        let latency_us = 90_000 + arrival.sequence.wrapping_mul(2_654_435_761) % 60_000;
        queries.push(QueryRecord {
            arrival,
            is_first: true,
            first_node: 0,
            latency_us,
            lag_us: 0,
            body_checksum: 0,
            outcome,
        });
    }
    let create_proposal = |(batch, digest): (&[QueryRecord], u64)| Proposal {
        committee: 0,
        ballot: [1, 1, 1],
        value: Value::Batch {
            digest,
            answered: (0..40).collect(),
            covered: Box::default(),
        },
        acceptors: 0b11111,
        is_copy: false,
        queries: batch.iter().map(|record| record.arrival.into()).collect(),
    };
    let proposals = queries
        .chunks(QUERIES_PER_BATCH)
        .zip(0..)
        .map(create_proposal)
        .collect();
    // As a generator with several threads leaves them.
    queries.sort_by_key(|record| record.arrival.member % 4);
    let rules = Rules {
        cohorts: (0..20)
            .map(|cohort| vec![2 * cohort, 2 * cohort + 1])
            .collect(),
        min_responders: 20,
        aggregator_count: 5,
        policy: Default::default(),
        scorers: (0..40).map(ScorerConfig::create_for_member).collect(),
        reference_unix_day: 20_000,
        key_holders: Vec::new(),
        has_fresh_lane: false,
        imported_reports: Vec::new(),
    };
    let query_ids = QueryIds {
        start_unix_ms: 20_000 * 86_400_000,
        nonce: 0,
    };
    let context = RunContext {
        run_index: 0,
        query_ids,
        rules,
        workload: traffic.workload,
    };
    let mut history = RunHistory {
        trace: None,
        context,
        load: LoadRecord {
            queries,
            ..Default::default()
        },
        proposals,
        nodes: NodeRecord::default(),
    };

    let start = Instant::now();
    let summary = history.summarize_run()?;
    println!(
        "{} answers in {:.1?}, {} violations",
        summary.checked_answers,
        start.elapsed(),
        summary.violations
    );
    ensure!(
        summary.violations == expected_violations,
        "expected {expected_violations} violations"
    );
    Ok(())
}
