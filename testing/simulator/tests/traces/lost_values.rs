//! More bad disks than the fault model allows. No query ID may open a second value, and verdicts must resume.

use nilhaven_manifest::MemberId;
use nilhaven_protocol::log_history::{Restart, RestartId};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{AggregatorMessage, MemberMessage, Rejection};
use nilhaven_protocol::query::MAX_FUTURE_MS;
use nilhaven_protocol::suspect_ids::Lookup;
use nilhaven_protocol::timing::QUERY_DEADLINE;
use nilhaven_simulator::DiskFault::{self, Moved, ProcessKilled, Replaced, UnsyncedLost};

use crate::covering::*;
use crate::*;

pub const QUERIER: MemberId = MemberId(3);
/// Enough for a recovery, and for the wait until new query IDs are above the lost ones.
pub const EXPIRY_TIME: Micros = MAX_FUTURE_MS * MILLISECOND + 8 * SECOND;
pub const DAY_MS: i64 = 86_400_000;

pub fn restart_together(cluster: &mut Cluster, nodes: &[NodeId], fault: DiskFault) {
    for &node in nodes {
        cluster.crash_node_unchecked(node, fault);
    }
    nodes.iter().for_each(|&node| cluster.start_node(node));
}

pub fn restart_querier(cluster: &mut Cluster, fault: DiskFault) {
    let nodes = cluster.list_member_nodes(QUERIER);
    restart_together(cluster, &nodes, fault);
}

pub fn back_up_disks(cluster: &mut Cluster) {
    A[..3].iter().for_each(|&node| cluster.back_up_disk(node));
}

pub fn restore_disks(cluster: &mut Cluster, nodes: &[NodeId]) {
    nodes.iter().for_each(|&node| cluster.restore_disk(node));
    nodes.iter().for_each(|&node| cluster.start_node(node));
}

pub fn set_clocks(cluster: &mut Cluster, offset_ms: i64) {
    (A[..3].iter()).for_each(|&node| cluster.set_clock_offset(node, offset_ms));
}

/// Leaves each member node with only its own evidence.
pub fn drop_loss_reports(cluster: &mut Cluster) {
    cluster.alter_frames(|frame| {
        if let Message::Member(MemberMessage::Ping(ping)) = &mut frame.message {
            ping.suspect_ids = Default::default();
        }
    });
}

/// Returns a new request of `member` that has got a verdict.
#[track_caller]
pub fn decide_request(cluster: &mut Cluster, member: MemberId) -> Request {
    let request = Request::new(member.0, cluster.get_unix_ms(), 0);
    get_sums(run_request(cluster, request));
    request
}

#[track_caller]
pub fn assert_no_second_value(cluster: &mut Cluster, request: Request, duration: Micros) {
    let end = cluster.get_time() + duration;
    while cluster.get_time() < end {
        let outcome = run_request(cluster, request);
        assert!(
            matches!(outcome, Outcome::Rejected(_) | Outcome::FutureId),
            "the query ID has a second value: {outcome:?}"
        );
    }
}

/// Asserts that no retry of `request` opens a value, and that new queries get verdicts in the end.
#[track_caller]
pub fn assert_request_expires(cluster: &mut Cluster, request: Request) {
    assert_no_second_value(cluster, request, EXPIRY_TIME);
    let expired = Outcome::Rejected(Rejection::Expired);
    assert_eq!(run_request(cluster, request), expired);
    decide_request(cluster, QUERIER);
}

#[test]
fn earlier_ids_expire_after_most_or_all_disks_are_emptied() {
    for emptied_count in [2, 3] {
        let mut cluster = start_system(1);
        let request = Request::new(QUERIER.0, cluster.get_unix_ms() + MAX_FUTURE_MS - 10, 0);
        get_sums(run_request(&mut cluster, request));
        restart_together(&mut cluster, &A[..emptied_count], Replaced);
        // The first attempts end after they have synced an epoch.
        cluster.run_for(200 * MILLISECOND);
        restart_together(&mut cluster, &A[..emptied_count], ProcessKilled);
        assert_request_expires(&mut cluster, request);
    }
}

#[test]
fn earlier_ids_expire_after_every_node_restarts_and_the_aggregators_disks_are_empty() {
    let mut cluster = start_system(1);
    drop_loss_reports(&mut cluster);
    let request = decide_request(&mut cluster, QUERIER);
    (A[..3].iter()).for_each(|&node| cluster.crash_node_unchecked(node, Replaced));
    let nodes = cluster.list_nodes();
    restart_together(&mut cluster, &nodes, UnsyncedLost);
    assert_no_second_value(&mut cluster, request, 3 * SECOND);
    // No machine has stayed up to show that the clocks are right.
    nodes.iter().for_each(|&node| cluster.confirm_time(node));
    assert_request_expires(&mut cluster, request);
}

#[test]
fn member_that_was_down_finds_a_loss_that_precedes_a_rolling_replacement() {
    let mut cluster = start_system(1);
    drop_loss_reports(&mut cluster);
    let request = decide_request(&mut cluster, QUERIER);
    kill_member(&mut cluster, QUERIER);
    restart_together(&mut cluster, &A[..3], Replaced);
    for &node in &A[..3] {
        cluster.run_for(2 * SECOND);
        cluster.restart_node(node, Replaced);
    }
    restart_querier(&mut cluster, ProcessKilled);
    // Its machines have rebooted, and no report shows that the clocks are right.
    cluster.confirm_time(cluster.list_member_nodes(QUERIER)[0]);
    assert_request_expires(&mut cluster, request);
}

#[test]
fn consortium_that_is_founded_again_before_its_first_query_serves_at_once() {
    let mut cluster = start_system(1);
    restart_together(&mut cluster, &A[..3], Replaced);
    cluster.run_for(2 * SECOND);
    decide_request(&mut cluster, QUERIER);
}

#[test]
fn power_failure_of_every_node_keeps_the_answers_and_refuses_no_new_query() {
    let mut cluster = start_system(1);
    let request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    let expected = get_sums(run_request(&mut cluster, request));
    let unused_request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    cluster.crash_node(A[0], Replaced);
    let nodes = cluster.list_nodes();
    restart_together(&mut cluster, &nodes, UnsyncedLost);
    cluster.change_levels(OWNER);
    cluster.run_for(2 * SECOND);
    assert_eq!(get_sums(run_request(&mut cluster, request)), expected);
    decide_request(&mut cluster, QUERIER);
    // The gateway cannot tell this ID from one that it answered just before its crash.
    let expired = Outcome::Rejected(Rejection::Expired);
    assert_eq!(run_request(&mut cluster, unused_request), expired);
    assert_eq!(cluster.check_history(), Ok(()));
}

#[test]
fn votes_that_a_power_failure_finds_unsynced_are_no_loss() {
    let mut cluster = start_system(1);
    (A[..3].iter()).for_each(|&node| cluster.set_disk_stalled(node, true));
    let request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    run_request(&mut cluster, request);
    cluster.run_for(SECOND);
    restart_together(&mut cluster, &A[..3], UnsyncedLost);
    (A[..3].iter()).for_each(|&node| cluster.set_disk_stalled(node, false));
    cluster.run_for(2 * SECOND);
    get_sums(run_request(&mut cluster, request));
}

#[test]
fn gateway_notices_old_disks_from_its_shares_alone() {
    let mut cluster = start_system(1);
    back_up_disks(&mut cluster);
    cluster.hold_frames(|frame| {
        matches!(
            frame.message,
            Message::Aggregator(AggregatorMessage::Status(_))
        )
    });
    let request = decide_request(&mut cluster, QUERIER);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    restore_disks(&mut cluster, &A[..3]);
    assert_request_expires(&mut cluster, request);
}

#[test]
fn loss_that_spares_the_last_value_expires_the_earlier_ones() {
    let mut cluster = start_system(1);
    back_up_disks(&mut cluster);
    let request = decide_request_without_a2(&mut cluster);
    let last_request = decide_request(&mut cluster, QUERIER);
    assert!(cluster.holds_value(A[2], &last_request.key));
    restore_disks(&mut cluster, &A[..2]);
    assert_request_expires(&mut cluster, request);
}

#[test]
fn other_members_protect_a_querier_that_has_lost_its_own_disks() {
    let mut cluster = start_system(1);
    back_up_disks(&mut cluster);
    // Only the announcement of the vote reaches the other members.
    cluster.hold_frames(|frame| matches!(frame.message, Message::Member(MemberMessage::Ping(_))));
    let request = decide_request(&mut cluster, QUERIER);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    restart_querier(&mut cluster, Replaced);
    restore_disks(&mut cluster, &A[..3]);
    assert_request_expires(&mut cluster, request);
}

#[test]
fn shares_of_a_run_count_only_after_its_history() {
    let mut cluster = start_system(1);
    let request = decide_request(&mut cluster, QUERIER);
    let last_logs = std::cell::RefCell::new(std::collections::BTreeMap::new());
    // The querier keeps getting each acceptor's earlier status, as if those frames were delayed.
    cluster.alter_frames(move |frame| {
        if let Message::Aggregator(AggregatorMessage::Status(status)) = &mut frame.message {
            let mut logs = last_logs.borrow_mut();
            status.log = logs
                .entry(frame.sender)
                .or_insert(status.log.take())
                .clone();
        }
    });
    cluster.run_for(SECOND);
    restart_together(&mut cluster, &A[..3], Replaced);
    assert_no_second_value(&mut cluster, request, 5 * SECOND);
}

#[test]
fn query_in_flight_is_refused_once_a_loss_is_relayed() {
    let mut cluster = start_system(1);
    let request = decide_request(&mut cluster, QUERIER);
    drop_loss_reports(&mut cluster);
    restart_querier(&mut cluster, Replaced);
    restart_together(&mut cluster, &A[..3], Replaced);
    cluster.run_for(6 * SECOND);
    cluster.hold_frames(|frame| {
        matches!(
            frame.message,
            Message::Aggregator(AggregatorMessage::Shares(_))
        )
    });
    cluster.submit_request(request, 0);
    cluster.run_for(QUERY_DEADLINE / 4);
    cluster.alter_frames(|_| {});
    for member in [0, 1].map(MemberId) {
        cluster.reset_links(cluster.list_member_nodes(member)[0]);
    }
    cluster.run_for(QUERY_DEADLINE / 4);
    assert!(cluster.holds_value(A[0], &request.key));
    cluster.hold_frames(|_| false);
    cluster.run_for(QUERY_DEADLINE / 2);
    let outcome = cluster.answers.pop().unwrap().outcome;
    assert_eq!(outcome, Outcome::Rejected(Rejection::Unavailable));
}

#[test]
fn earlier_ids_expire_after_disks_are_emptied_while_the_clocks_are_behind() {
    for emptied_count in [2, 3] {
        let mut cluster = start_system(1);
        let request = decide_request(&mut cluster, QUERIER);
        // The last opening has an ID that the wrong clocks admit too.
        let old_request = Request::new(QUERIER.0, cluster.get_unix_ms() - 600_000, 0);
        get_sums(run_request(&mut cluster, old_request));
        set_clocks(&mut cluster, -300_000);
        restart_together(&mut cluster, &A[..emptied_count], Replaced);
        cluster.run_for(5 * SECOND);
        set_clocks(&mut cluster, 0);
        cluster.run_for(2 * SECOND);
        assert_request_expires(&mut cluster, request);
    }
}

#[test]
fn id_of_a_sibling_that_is_down_stays_closed_while_the_clocks_stay_behind() {
    let mut cluster = start_system(1);
    drop_loss_reports(&mut cluster);
    let sibling = cluster.list_member_nodes(QUERIER)[1];
    cluster.hold_frames(|frame| matches!(frame.message, Message::Sibling(_)));
    cluster.run_for(2 * SECOND);
    let request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    cluster.submit_request(request, 1);
    cluster.run_for(QUERY_DEADLINE);
    get_sums(cluster.answers.pop().unwrap().outcome);
    cluster.crash_node(sibling, ProcessKilled);
    set_clocks(&mut cluster, -70_000);
    restart_together(&mut cluster, &A[..2], Replaced);
    assert_no_second_value(&mut cluster, request, 70 * SECOND + EXPIRY_TIME);
    let new_request = Request::new(QUERIER.0, cluster.get_unix_ms() - 70_000, 0);
    get_sums(run_request(&mut cluster, new_request));
}

#[test]
fn clocks_that_are_ahead_before_during_or_after_a_loss_stop_no_later_query() {
    for error_index in 0..3 {
        let mut cluster = start_system(1);
        set_clocks(&mut cluster, 7_000);
        cluster.run_for(2 * SECOND);
        let request = decide_request(&mut cluster, QUERIER);
        for index in 0..3 {
            set_clocks(&mut cluster, if index == error_index { DAY_MS } else { 0 });
            if index == 1 {
                restart_together(&mut cluster, &A[..3], Replaced);
            }
            cluster.run_for(3 * SECOND);
            if (index, error_index) == (0, 0) {
                let early_request =
                    Request::new(QUERIER.0, cluster.get_unix_ms() + DAY_MS as u64, 0);
                get_sums(run_request(&mut cluster, early_request));
            }
        }
        set_clocks(&mut cluster, 0);
        assert_request_expires(&mut cluster, request);
    }
}

#[test]
fn member_that_feigns_a_loss_stops_only_its_own_queries() {
    let mut cluster = start_system(1);
    cluster.alter_frames(|frame| {
        if let Message::Member(MemberMessage::Ping(ping)) = &mut frame.message
            && is_node_of(frame.sender, &[OWNER.0.into()])
        {
            (ping.suspect_ids).insert_timestamps(Lookup::VotedBefore(0), &(0..u64::MAX).into());
        }
    });
    cluster.run_for(2 * SECOND);
    decide_request(&mut cluster, QUERIER);
    let request = Request::new(OWNER.0, cluster.get_unix_ms(), 0);
    assert_no_second_value(&mut cluster, request, QUERY_DEADLINE);
    cluster.alter_frames(|_| {});
    cluster.run_for(2 * SECOND);
    decide_request(&mut cluster, OWNER);
}

#[test]
fn earlier_ids_expire_after_a_majority_restarts_on_earlier_machines() {
    let mut cluster = start_system(1);
    restart_together(&mut cluster, &A[..2], Moved);
    cluster.run_for(EXPIRY_TIME);
    let request = decide_request(&mut cluster, QUERIER);
    cluster.kill_node(A[2]);
    restart_together(&mut cluster, &A[..2], Moved);
    assert_request_expires(&mut cluster, request);
}

#[test]
fn earlier_ids_expire_after_a_replacement_during_the_recovery_of_another() {
    let mut cluster = start_system(1);
    let request = decide_request_without_a2(&mut cluster);
    cluster.hold_frames(|frame| {
        matches!(
            get_recovery_request(frame),
            Some(RecoveryRequest::Confirm(_))
        )
    });
    restart_together(&mut cluster, &A[..1], Replaced);
    cluster.run_for(RECOVERY_TIME);
    restart_together(&mut cluster, &A[1..2], Replaced);
    cluster.hold_frames(|_| false);
    assert_request_expires(&mut cluster, request);
}

/// Returns a decided request whose accept a2 has missed.
pub fn decide_request_without_a2(cluster: &mut Cluster) -> Request {
    cluster.alter_frames(|frame| {
        if let Message::Member(MemberMessage::Submit(_)) = frame.message {
            frame.receiver = A[0];
        }
    });
    cluster.hold_frames(|frame| is_accept(frame) && frame.receiver == A[2]);
    let request = decide_request(cluster, QUERIER);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    cluster.alter_frames(|_| {});
    assert!(!cluster.holds_value(A[2], &request.key));
    request
}

#[test]
fn a_value_that_an_acceptor_has_missed_since_its_recovery_is_no_loss() {
    let mut cluster = start_system(1);
    let request = decide_request_without_a2(&mut cluster);
    restart_querier(&mut cluster, ProcessKilled);
    cluster.run_for(2 * SECOND);
    assert_voting(&cluster, &A[..3]);
    get_sums(run_request(&mut cluster, request));
    assert_eq!(cluster.check_history(), Ok(()));
}

#[test]
fn process_that_gateways_have_retired_recovers_again_without_a_query() {
    let mut cluster = start_system(1);
    cluster.run_second_process(A[0], 3 * SECOND);
    cluster.run_for(5 * SECOND);
    cluster.kill_node(A[1]);
    cluster.run_for(2 * SECOND);
    decide_request(&mut cluster, QUERIER);
    assert_eq!(cluster.check_history(), Ok(()));
}

fn lose_value_and_hold_reports() -> (Cluster, Request) {
    let mut cluster = start_system(1);
    let request = decide_request(&mut cluster, QUERIER);
    // The other members run and find the loss, but their reports are late.
    cluster.hold_frames(|frame| {
        matches!(&frame.message, Message::Member(MemberMessage::Ping(ping))
            if !ping.suspect_ids.is_empty())
    });
    restart_querier(&mut cluster, Replaced);
    restart_together(&mut cluster, &A[..3], Replaced);
    (cluster, request)
}

#[test]
fn gateway_without_a_record_waits_for_the_loss_reports() {
    let (mut cluster, request) = lose_value_and_hold_reports();
    assert_no_second_value(&mut cluster, request, 1900 * MILLISECOND);
    cluster.hold_frames(|_| false);
    assert_request_expires(&mut cluster, request);
}

#[test]
fn gateway_without_a_record_waits_for_k_reports_without_a_timeout() {
    let (mut cluster, request) = lose_value_and_hold_reports();
    assert_no_second_value(&mut cluster, request, 5 * SECOND);
    cluster.hold_frames(|_| false);
    assert_request_expires(&mut cluster, request);
}

#[track_caller]
pub fn assert_answer_is_retained(cluster: &mut Cluster, request: Request) {
    let outcome = run_request(cluster, request);
    assert!(
        matches!(outcome, Outcome::Verdict { .. }),
        "a retry gets {outcome:?}"
    );
}

#[test]
fn aggregator_that_feigns_a_loss_expires_no_answer() {
    let mut cluster = start_system(1);
    let request = decide_request(&mut cluster, QUERIER);
    cluster.alter_frames(|frame| {
        if let Message::Aggregator(AggregatorMessage::Status(status)) = &mut frame.message
            && let Some(history) = status.log.as_mut().and_then(|log| log.history.as_mut())
            && frame.sender == A[2]
        {
            std::sync::Arc::make_mut(history).insert_restart(&Restart {
                id: RestartId {
                    epoch: 100,
                    run_id: 1,
                },
                sources: Vec::new(),
                is_complete: true,
            });
        }
    });
    cluster.restart_node(A[2], ProcessKilled);
    cluster.run_for(2 * SECOND);
    cluster.kill_node(A[2]);
    cluster.run_for(EXPIRY_TIME);
    decide_request(&mut cluster, QUERIER);
    assert_answer_is_retained(&mut cluster, request);
}

#[test]
#[should_panic(expected = "a retry gets Rejected(Unavailable)")]
fn known_issue_two_members_that_feign_a_loss_stop_the_queries_of_all() {
    let mut cluster = start_system(1);
    let request = decide_request(&mut cluster, QUERIER);
    cluster.alter_frames(|frame| {
        if let Message::Member(MemberMessage::Ping(ping)) = &mut frame.message
            && is_node_of(frame.sender, &[0, 1])
        {
            (ping.suspect_ids).insert_timestamps(Lookup::VotedBefore(0), &(0..u64::MAX).into());
        }
    });
    cluster.run_for(2 * SECOND);
    assert_answer_is_retained(&mut cluster, request);
}

#[test]
fn added_committee_reopens_no_id_whose_loss_the_gateway_has_yet_to_date_or_to_see() {
    for has_rebooted in [true, false] {
        let mut cluster = create_two_committee_system();
        cluster.run_for(5 * SECOND);
        let request = (0..)
            .map(|serial| Request::new(QUERIER.0, cluster.get_unix_ms(), serial))
            .find(|request| (request.key).select_committee(cluster.fixture.get_manifest(2)) == 1)
            .unwrap();
        get_sums(run_request(&mut cluster, request));
        cluster.run_for(3 * SECOND);

        drop_loss_reports(&mut cluster);
        let gateways = cluster.list_member_nodes(QUERIER);
        if has_rebooted {
            restart_querier(&mut cluster, UnsyncedLost);
        } else {
            let gateways = gateways.clone();
            cluster.hold_frames(move |frame| {
                A.contains(&frame.sender) && gateways.contains(&frame.receiver)
            });
        }
        restart_together(&mut cluster, &A[..3], Replaced);
        for node in cluster.list_nodes() {
            cluster.install_manifest(node, 2);
        }
        assert_no_second_value(&mut cluster, request, 15 * SECOND);

        cluster.drop_held_frames();
        cluster.hold_frames(|_| false);
        cluster.run_for(5 * SECOND);
        gateways.iter().for_each(|&node| cluster.confirm_time(node));
        assert_request_expires(&mut cluster, request);
    }
}

#[test]
fn node_that_loses_its_record_while_the_clocks_step_back_exempts_no_id_that_it_had_used() {
    for former_offset_ms in [0, 30_000] {
        let mut cluster = start_system(1);
        set_clocks(&mut cluster, former_offset_ms);
        cluster.run_for(2 * SECOND);
        let unix_ms = (cluster.get_unix_ms()).saturating_add_signed(former_offset_ms);
        let request = Request::new(QUERIER.0, unix_ms + MAX_FUTURE_MS - 1000, 0);
        get_sums(run_request(&mut cluster, request));

        set_clocks(&mut cluster, -5000);
        let gateway = cluster.list_member_nodes(QUERIER)[0];
        restart_together(&mut cluster, &[A[0], A[1], A[2], gateway], Replaced);
        assert_no_second_value(&mut cluster, request, 45 * SECOND);
        cluster.run_for(EXPIRY_TIME);
        let expired = Outcome::Rejected(Rejection::Expired);
        assert_eq!(run_request(&mut cluster, request), expired);
        decide_request(&mut cluster, QUERIER);
    }
}

#[test]
fn node_that_returns_empty_after_a_loss_and_a_later_step_back_exempts_no_id_that_it_had_used() {
    assert_step_back_after_loss_exempts_no_used_id(4 * SECOND, -20_000);
}

#[test]
fn node_that_returns_empty_after_a_step_back_from_beyond_the_suspect_range_exempts_no_used_id() {
    assert_step_back_after_loss_exempts_no_used_id(70 * SECOND, -86_000);
}

/// Sets the clocks to `offset_ms` at `delay` after a loss, and then starts the gateway without its record.
fn assert_step_back_after_loss_exempts_no_used_id(delay: Micros, offset_ms: i64) {
    let mut cluster = start_system(1);
    let request = Request::new(QUERIER.0, cluster.get_unix_ms() + MAX_FUTURE_MS - 1000, 0);
    get_sums(run_request(&mut cluster, request));
    let gateway = cluster.list_member_nodes(QUERIER)[0];
    cluster.crash_node_unchecked(gateway, Replaced);
    restart_together(&mut cluster, &A[..3], Replaced);
    cluster.run_for(delay);

    set_clocks(&mut cluster, offset_ms);
    cluster.start_node(gateway);
    assert_no_second_value(&mut cluster, request, 45 * SECOND);
    cluster.run_for(EXPIRY_TIME);
    let expired = Outcome::Rejected(Rejection::Expired);
    assert_eq!(run_request(&mut cluster, request), expired);
    let unix_ms = cluster.get_unix_ms().saturating_add_signed(offset_ms);
    let new_request = Request::new(QUERIER.0, unix_ms, 1);
    get_sums(run_request(&mut cluster, new_request));
}
