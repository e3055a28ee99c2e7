//! The figures by minute of a long run.

use std::path::Path;

use nilhaven_api::Verdict;
use nilhaven_bench::workload::{Arrival, Traffic, load_workload};
use nilhaven_bench::{
    LoadRecord, Measurements, MemberCounts, NodeRecord, Outcome, QueryRecord, ResourceSample,
};

#[test]
fn each_minute_has_its_own_queries_and_peak_sizes() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/soak.toml");
    let overrides = ["warmup_s=0", "duration_s=150", "queries.rate=20"].map(String::from);
    let traffic = Traffic::new(load_workload(&path, &overrides).unwrap(), 0);
    let create_record = |arrival: Arrival| QueryRecord {
        arrival,
        is_first: true,
        first_node: 0,
        latency_us: [100_000, 250_000, 150_000][(arrival.time_us / 60_000_000) as usize],
        lag_us: 0,
        body_checksum: 0,
        outcome: Outcome::Verdict {
            verdict: Verdict::Clear,
            counts: MemberCounts::new(30, 20, 40, 40),
            identifier_count: 1,
            sums: Box::default(),
        },
    };
    let load = LoadRecord {
        queries: traffic.iter_arrivals(0).map(create_record).collect(),
        ..Default::default()
    };
    let create_sample = |second: u64| {
        let mut sample = ResourceSample::default();
        sample.members.rss_bytes = (1000 - second) * 1_000_000;
        sample.aggregators.disk_bytes = Some(second * 1_000_000);
        sample
    };
    let nodes = NodeRecord {
        samples: (0..150).map(create_sample).collect(),
        ..Default::default()
    };

    let minutes = Measurements::new(&traffic, &load, &nodes).minutes;
    assert_eq!(
        minutes.iter().map(ToString::to_string).collect::<Vec<_>>(),
        [
            "minute  1: verdict_fraction=1.00000 p50=100.0 p99.9=100.0 ms; members rss=1000 MB; aggregators rss=0 MB disk=59 MB",
            "minute  2: verdict_fraction=0.00000 p50=250.0 p99.9=250.0 ms; members rss=940 MB; aggregators rss=0 MB disk=119 MB",
            "minute  3: verdict_fraction=1.00000 p50=150.0 p99.9=150.0 ms; members rss=880 MB; aggregators rss=0 MB disk=149 MB",
        ]
    );
}
