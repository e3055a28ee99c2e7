//! The process-wide metrics recorder, and the text of `GET /metrics`.

use std::sync::OnceLock;
use std::time::Duration;

use metrics::{counter, gauge};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use nilhaven_api::{FaultCause, NodeStatus, ProblemCode, Status};

use crate::request_metrics::{QUERY_DURATION, QUERY_RESPONDERS};

/// The recorder buffers each histogram sample (8 bytes) until it is scraped or this interval ends.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

const DEFAULT_BUCKETS: &[f64] = &[
    1.0, 4.0, 16.0, 64.0, 256.0, 1024.0, 4096.0, 16384.0, 65536.0,
];
const SECONDS_BUCKETS: &[f64] = &[
    0.0001, 0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.2, 0.5, 1.0, 2.5, 5.0, 10.0,
];
/// Dense between the usual median and the 200 ms deadline.
const QUERY_DURATION_BUCKETS: &[f64] = &[
    0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.11, 0.12, 0.13, 0.14, 0.15, 0.16, 0.175, 0.19, 0.2,
    0.25, 1.0,
];
const RESPONDER_BUCKETS: &[f64] = &[
    2.0, 4.0, 8.0, 12.0, 16.0, 20.0, 24.0, 28.0, 32.0, 36.0, 40.0, 60.0, 100.0, 150.0, 200.0,
];

/// Installs the recorder of the `metrics` facade that `GET /metrics` renders. Idempotent.
///
/// A metric handle that is created before this call records nothing, so a node calls it first.
/// Histograms named `*_seconds` get buckets from 100 us to 10 s, and others powers of 4.
pub fn install_metrics_recorder() {
    get_recorder_handle();
}

fn get_recorder_handle() -> &'static PrometheusHandle {
    static HANDLE: OnceLock<PrometheusHandle> = OnceLock::new();
    HANDLE.get_or_init(|| {
        let overrides = [
            (Matcher::Full(QUERY_DURATION.into()), QUERY_DURATION_BUCKETS),
            (Matcher::Full(QUERY_RESPONDERS.into()), RESPONDER_BUCKETS),
            (Matcher::Suffix("_seconds".into()), SECONDS_BUCKETS),
        ];
        let handle = overrides
            .into_iter()
            .fold(
                PrometheusBuilder::new().set_buckets(DEFAULT_BUCKETS),
                |builder, entry| builder?.set_buckets_for_metric(entry.0, entry.1),
            )
            .and_then(PrometheusBuilder::install_recorder)
            .expect("no bucket list is empty, and only this function installs a recorder");
        // `rate()` misses the first increment of a series that did not exist at 0.
        for code in ProblemCode::ALL {
            counter!("nilhaven_http_problems_total", "code" => code.as_str()).absolute(0);
        }
        handle
    })
}

/// Bounds the recorder's memory when nobody scrapes. Never returns.
pub(crate) async fn run_metrics_upkeep() {
    loop {
        tokio::time::sleep(UPKEEP_INTERVAL).await;
        get_recorder_handle().run_upkeep();
    }
}

/// Renders all recorded metrics, followed by those that are derived from `status`.
///
/// Series with a `member` label show who asks and who is absent, which members must not learn
/// about each other. They are included only if `is_authorized`.
pub(crate) fn render_metrics(status: &Status, is_authorized: bool) -> String {
    // A recorder per scrape, so that the series of a removed member or aggregator disappear.
    let recorder = PrometheusBuilder::new().build_recorder();
    metrics::with_local_recorder(&recorder, || record_status(status));
    let text = get_recorder_handle().render() + &recorder.handle().render();
    if is_authorized {
        return text;
    }
    let has_member_label = |line: &str| line.contains("{member=\"") || line.contains(",member=\"");
    text.split_inclusive('\n')
        .filter(|line| !has_member_label(line))
        .collect()
}

fn record_status(status: &Status) {
    let node = &status.node;
    let labels = [
        ("name", node.name.clone()),
        ("role", status.role.as_str().to_owned()),
        ("version", status.version.clone()),
    ];
    gauge!("nilhaven_node_info", &labels).set(1);
    gauge!("nilhaven_node_ready").set(u8::from(node.ready));
    gauge!("nilhaven_node_uptime_seconds").set(status.uptime_s as f64);
    counter!("nilhaven_node_cpu_microseconds_total").absolute(status.cpu_us);
    gauge!("nilhaven_node_rss_bytes").set(status.rss_bytes as f64);
    counter!("nilhaven_node_external_sent_bytes_total").absolute(node.external_bytes_sent);
    gauge!("nilhaven_manifest_version").set(node.manifest_version);
    gauge!("nilhaven_manifest_unapproved").set(u8::from(node.required_approval.is_some()));
    gauge!("nilhaven_manifest_members").set(node.member_count);
    gauge!("nilhaven_manifest_min_responders").set(node.min_responders);
    if let Some(store) = &node.store {
        gauge!("nilhaven_replica_ready").set(u8::from(store.ready));
        gauge!("nilhaven_replica_connected_nodes").set(store.connected_nodes);
        gauge!("nilhaven_replica_configured_nodes").set(store.node_count);
        gauge!("nilhaven_replica_restore_unfinished").set(u8::from(store.restore_unfinished));
        gauge!("nilhaven_replica_identifiers").set(store.identifier_count as f64);
    }
    record_links(node);
    record_members(node);
    record_faults(node);
}

fn record_faults(node: &NodeStatus) {
    let is_active = |cause, member: Option<&str>| {
        let mut faults = node.faults.iter();
        u8::from(faults.any(|fault| fault.cause == cause && fault.member.as_deref() == member))
    };
    for cause in FaultCause::ALL {
        if !cause.has_member() {
            gauge!("nilhaven_fault", "cause" => cause.as_str()).set(is_active(cause, None));
            continue;
        }
        for member in &node.members {
            gauge!("nilhaven_fault", "cause" => cause.as_str(), "member" => member.name.clone())
                .set(is_active(cause, Some(&member.name)));
        }
    }
}

fn record_links(node: &NodeStatus) {
    for link in &node.aggregators {
        let labels = [
            ("aggregator", link.name.clone()),
            ("committee", link.committee.to_string()),
        ];
        gauge!("nilhaven_link_connected", &labels).set(u8::from(link.connected));
        gauge!("nilhaven_link_voting", &labels).set(u8::from(link.connected && link.voting));
        gauge!("nilhaven_link_key_share_wrong", &labels)
            .set(u8::from(link.key_share_verified == Some(false)));
        if let Some(round_trip_ms) = link.round_trip_ms {
            gauge!("nilhaven_link_round_trip_seconds", &labels).set(round_trip_ms / 1000.0);
        }
    }
}

fn record_members(node: &NodeStatus) {
    for member in &node.staged_members {
        counter!("nilhaven_member_queries_total", "member" => member.name.clone())
            .absolute(member.query_count);
    }
    for member in &node.members {
        let labels = [("member", member.name.clone())];
        gauge!("nilhaven_member_answering", &labels).set(u8::from(member.answering));
        let is_refused = member.queries == Some(nilhaven_api::QueryForecast::Refused);
        gauge!("nilhaven_member_refused", &labels).set(u8::from(is_refused));
        gauge!("nilhaven_member_connected_nodes", &labels).set(member.connected_nodes);
        gauge!("nilhaven_member_absent_seconds", &labels)
            .set(member.absent_for_ms.unwrap_or(0) as f64 / 1000.0);
        counter!("nilhaven_member_queries_total", &labels).absolute(member.query_count);
    }
}
