//! One seed: faults under load, and then the checks of a healed group.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use itertools::Itertools;
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep, timeout};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use super::aggregators::read_true_unix_ms;
use super::clients::{
    FIRST_SHARED_TOKEN, REQUEST_WEIGHTS, Request, RequestKind, SHARED_TOKEN_COUNT,
};
use super::faults::{ActiveFault, FAULT_WEIGHTS, draw_duration, draw_one};
use super::member::Member;
use crate::tests::harness::{Group, create_token, get_process, look_up};
use crate::types::clock::get_boot_time_ms;
use crate::{LEASE_DURATION, ReportState, Store};

const FAULT_COUNT: usize = 30;
const CLIENT_COUNT: usize = 4;
/// A client then sends its next request, while the node may still work on this one.
const CLIENT_TIMEOUT: Duration = Duration::from_secs(2);
/// From the end of the last fault until every node is ready and a save succeeds.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const LOOKUP_INTERVAL: Duration = Duration::from_millis(100);
const LOOKUPS_PER_COMPARISON: usize = 10;

/// What a seed has done. Equal summaries show an exact replay.
#[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Summary {
    /// Covers the time of every frame, and the bytes of every request.
    pub traffic_hash: String,
    pub virtual_s: u64,
    pub event_counts: BTreeMap<String, u64>,
}

/// Omits some kinds, so that the others are more frequent in this seed.
fn draw_weights<T: Copy, const N: usize>(weights: [(T, u32); N]) -> [(T, u32); N] {
    let mut drawn = weights.map(|(kind, weight)| (kind, weight * draw_one(&[0, 1, 1, 3])));
    drawn[0].1 = drawn[0].1.max(weights[0].1);
    drawn
}

fn draw_kind<T: Copy>(weights: &[(T, u32)]) -> T {
    (weights.choose_weighted(&mut rand::rng(), |(_, weight)| *weight))
        .unwrap()
        .0
}

/// Logs have the virtual boot time, so that two runs of a seed can be compared.
fn start_logging() {
    let write_time: fn(&mut Writer) -> std::fmt::Result =
        |writer| write!(writer, "{}", get_boot_time_ms());
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
    let _ = (tracing_subscriber::fmt().with_env_filter(filter))
        .with_timer(write_time)
        .try_init();
}

pub async fn run_seed() -> Summary {
    let started_at = Instant::now();
    start_logging();
    let mut group = Group::new(draw_one(&[3, 3, 3, 4, 5, 5]));
    group.options.retained_log_bytes = draw_one(&[500, 5_000, 128 << 20]);
    group.options.checkpoint_interval_changes = draw_one(&[20, 500_000]);
    group.options.compaction_delay_ms = draw_one(&[10_000, 20 * 3_600_000, 20 * 3_600_000]);
    group.options.staging_idle_timeout_ms = 5_000;
    group.options.commit_interval_ms = draw_one(&[0, 40]);
    tracing::info!(size = group.size, options = ?group.options, "starting the group");
    let member = Member::new(group);
    let max_delay_ms = draw_one(&[0, 3, 20]);
    member.change_links(|_, _, link| link.delay = draw_duration(&[max_delay_ms]));
    (0..member.group.size).for_each(|node| member.start_node(node));

    let weights = draw_weights(REQUEST_WEIGHTS);
    let clients = join_all((0..CLIENT_COUNT).map(|_| run_client(&member, &weights)));
    let run = async {
        tokio::select! {
            _ = clients => {}
            () = inject_faults(&member) => {}
        }
        check_final_state(&member).await;
    };
    tokio::select! {
        () = run => {}
        () = monitor_nodes(&member) => {}
    }
    Summary {
        traffic_hash: member.simulated.network.get_traffic_hash().to_string(),
        virtual_s: started_at.elapsed().as_secs(),
        event_counts: member.event_counts.lock().clone(),
    }
}

/// Returns whether the request has succeeded.
async fn send_request(member: &Member, node: usize, kind: RequestKind) -> bool {
    let Some(store) = member.find_store(node) else {
        return false;
    };
    let process = get_process(&store).clone();
    let request = Request::new(member.clients.clone(), store);
    let task = process.spawn(Box::pin(async move {
        let result = request.send(kind).await;
        tracing::debug!(?kind, ?result, "finished a request");
        result
    }));
    let has_succeeded = matches!(timeout(CLIENT_TIMEOUT, task).await, Ok(Ok(Ok(true))));
    if has_succeeded {
        member.count_event(format!("{kind:?}"));
    }
    has_succeeded
}

async fn run_client(member: &Member, weights: &[(RequestKind, u32)]) {
    loop {
        sleep(Duration::from_millis(1) + draw_duration(&[5, 100, 1_000])).await;
        send_request(
            member,
            rand::random_range(0..member.group.size),
            draw_kind(weights),
        )
        .await;
    }
}

async fn monitor_nodes(member: &Member) {
    loop {
        for _ in 0..LOOKUPS_PER_COMPARISON {
            sleep(LOOKUP_INTERVAL).await;
            member.check_lookups();
        }
        member.compare_replicas();
    }
}

async fn inject_faults(member: &Member) {
    let (weights, mut active) = (draw_weights(FAULT_WEIGHTS), Vec::new());
    heal_group(member, &mut active).await;
    for _ in 0..FAULT_COUNT {
        match rand::random_range(0..10) {
            0 | 1 => {
                heal_group(member, &mut active).await;
                sleep(draw_duration(&[100, 2_000])).await;
            }
            2..5 => {
                member
                    .run_faults_for(&mut active, Duration::from_secs(4), true)
                    .await
            }
            _ => {
                member
                    .run_faults_for(&mut active, draw_duration(&[10, 300, 3_000, 6_000]), false)
                    .await
            }
        }
        member.start_fault(draw_kind(&weights), &mut active).await;
    }
    heal_group(member, &mut active).await;
}

/// Ends every fault, and asserts that the group recovers.
async fn heal_group(member: &Member, active: &mut Vec<ActiveFault>) {
    active.drain(..).for_each(|fault| member.end_fault(fault));
    let started_at = Instant::now();
    let node = rand::random_range(0..member.group.size);
    while !(member.is_ready() && send_request(member, node, RequestKind::Save).await) {
        if started_at.elapsed() > RECOVERY_TIMEOUT {
            let stores = member.list_running().into_iter();
            let states = stores
                .map(|(_, store)| format!("{:?} {:?}", store.check_history(), store.get_status()));
            panic!(
                "no recovery: after {RECOVERY_TIMEOUT:?} without a fault, the nodes have\n{}",
                states.format("\n")
            );
        }
        sleep(LOOKUP_INTERVAL).await;
    }
    let bound_s = started_at.elapsed().as_secs().next_multiple_of(5);
    member.count_event(format!("RecoveredWithin{bound_s:02}s"));
}

/// Checks every object at every node, once no request is in progress.
async fn check_final_state(member: &Member) {
    sleep(5 * LEASE_DURATION).await;
    for (node, store) in member.list_running() {
        assert!(
            store.is_ready(),
            "no recovery: node {node} has become unready without a fault"
        );
        let request = Request::new(member.clients.clone(), store.clone());
        request.read_tokens().await.unwrap();
        request.read_audit_log().await.unwrap();
        check_index(&store, &request).await;
        let quarantine = member.group.get_data_directory(node).join("quarantine");
        if quarantine.exists() {
            member.count_event("Quarantine");
        }
        let state = store
            .inner
            .node
            .get_replica()
            .unwrap()
            .storage
            .machine
            .get_current()
            .state;
        if state.received_index > 0 {
            member.count_event("Snapshot");
        }
    }
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    while !member.compare_replicas().iter().all_equal() {
        assert!(
            Instant::now() < deadline,
            "no recovery: the nodes never have the same log ID"
        );
        sleep(LOOKUP_INTERVAL).await;
    }
}

/// Checks the node's reports, and that its index has exactly those that count.
async fn check_index(store: &Store, request: &Request) {
    let applied_index = store.get_status().applied_index;
    let records = request.export_reports().await.unwrap();
    if store.get_status().applied_index != applied_index {
        // A report has expired meanwhile.
        return Box::pin(check_index(store, request)).await;
    }
    let mut expected = BTreeMap::<_, Option<nilhaven_index::Features>>::new();
    for record in &records {
        let Some(report) = &record.report else {
            continue;
        };
        let remaining_ms = (report.content.expires_at_ms)
            .map_or(i64::MAX, |time_ms| time_ms - read_true_unix_ms());
        let is_live = record.state == ReportState::Live;
        assert!(
            is_live == (remaining_ms > 0)
                || remaining_ms.abs() < 2 * LEASE_DURATION.as_millis() as i64,
            "wrong content: {} is {:?}, {remaining_ms} ms before its expiry",
            record.report_id,
            record.state
        );
        for token in (report.tokens.iter())
            .filter(|token| is_live && !record.suspended_tokens.contains(token))
        {
            let (sum, features) = (expected.entry(*token).or_default(), report.to_features());
            *sum = Some(sum.map_or(features, |sum| sum.merge(features)));
        }
    }
    let shared_numbers = FIRST_SHARED_TOKEN..FIRST_SHARED_TOKEN + SHARED_TOKEN_COUNT;
    for number in (0..request.count_reports() as u64).chain(shared_numbers) {
        let expected = expected.get(&create_token(number)).copied().flatten();
        let actual = look_up(store, number).unwrap();
        let summarize =
            |features: nilhaven_index::Features| (features.report_count(), features.own_level());
        assert_eq!(
            actual.map(summarize),
            expected.map(summarize),
            "wrong lookup: the entry of token {number}"
        );
    }
}
