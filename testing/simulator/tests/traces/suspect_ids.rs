//! What query IDs get after a loss of values that is shown, or that a crash has made impossible to exclude.

use nilhaven_manifest::MemberId;
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{AggregatorMessage, Rejection, VoteLookup};
use nilhaven_protocol::timing::QUERY_DEADLINE;
use nilhaven_simulator::DiskFault::{self, ProcessKilled, Replaced, UnsyncedLost};

use crate::covering::*;
use crate::lost_values::*;
use crate::*;

fn crash_members(cluster: &mut Cluster, fault: DiskFault) {
    let mut nodes = cluster.list_nodes();
    nodes.retain(|node| matches!(node, NodeId::Member { .. }));
    restart_together(cluster, &nodes, fault);
}

/// Starts a cluster whose member nodes have run for longer than an ID may be ahead of the clock.
fn start_old_system() -> Cluster {
    let mut cluster = start_system(1);
    cluster.run_for(EXPIRY_TIME);
    cluster
}

#[test]
fn crash_of_every_node_right_after_an_answer_gives_no_second_one_from_slightly_old_disks() {
    for lead_ms in [0, 30_000] {
        let mut cluster = start_system(1);
        let earlier_request = decide_request(&mut cluster, QUERIER);
        // The members save these positions, and their next save is after the crash.
        crash_members(&mut cluster, ProcessKilled);
        cluster.run_for(SECOND);
        back_up_disks(&mut cluster);
        let request = Request::new(QUERIER.0, cluster.get_unix_ms() + lead_ms, 0);
        get_sums(run_request(&mut cluster, request));
        crash_members(&mut cluster, UnsyncedLost);
        restore_disks(&mut cluster, &A[..3]);
        assert_request_expires(&mut cluster, request);
        assert_answer_is_retained(&mut cluster, earlier_request);
    }
}

#[test]
fn kill_of_every_node_makes_no_id_suspect_if_the_markers_are_intact() {
    let mut cluster = start_system(1);
    decide_request(&mut cluster, QUERIER);
    let unused_request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    let nodes = cluster.list_nodes();
    restart_together(&mut cluster, &nodes, ProcessKilled);
    cluster.run_for(2 * SECOND);
    get_sums(run_request(&mut cluster, unused_request));
}

#[test]
fn node_that_has_missed_several_restarts_with_markers_makes_no_id_suspect() {
    let mut cluster = start_system(1);
    decide_request(&mut cluster, QUERIER);
    let returning = cluster.list_member_nodes(QUERIER)[0];
    cluster.kill_node(returning);
    for _ in 0..2 {
        restart_together(&mut cluster, &A[..3], ProcessKilled);
        cluster.run_for(2 * SECOND);
    }
    let unused_request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    cluster.run_for(2 * SECOND);
    cluster.start_node(returning);
    cluster.run_for(2 * SECOND);
    get_sums(run_request(&mut cluster, unused_request));
}

#[test]
fn one_attested_reboot_expires_no_id_of_member_nodes_that_restarted_meanwhile() {
    let cases = [0..0, 0..1, 1..2, 0..2].map(|nodes| [(nodes.clone(), false), (nodes, true)]);
    for (restarted_nodes, closes_links) in cases.into_iter().flatten() {
        let mut cluster = start_system(1);
        decide_request(&mut cluster, QUERIER);
        cluster.crash_node_unchecked(A[0], UnsyncedLost);
        cluster.run_for(4 * SECOND);
        let unused_request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
        let nodes = &cluster.list_member_nodes(QUERIER)[restarted_nodes.clone()];
        if closes_links {
            nodes.iter().for_each(|&node| cluster.kill_node(node));
        }
        restart_together(&mut cluster, nodes, ProcessKilled);
        cluster.run_for(4 * SECOND);
        decide_request(&mut cluster, QUERIER);
        cluster.crash_node_unchecked(A[1], ProcessKilled);
        cluster.start_node(A[0]);
        cluster.run_for(4 * SECOND);
        assert!(cluster.attest_disk(A[0]));
        cluster.run_for(4 * SECOND);
        let outcome = run_request(&mut cluster, unused_request);
        assert!(
            outcome != Outcome::Rejected(Rejection::Expired),
            "an unused ID has expired; restarted_nodes = {restarted_nodes:?}, closes_links = {closes_links}"
        );
        get_sums(outcome);
    }
}

#[test]
#[should_panic(expected = "an unused ID has expired")]
fn known_issue_one_attested_reboot_expires_the_ids_of_a_member_node_that_is_down() {
    let mut cluster = start_system(1);
    decide_request(&mut cluster, QUERIER);
    cluster.kill_node(A[0]);
    cluster.run_for(4 * SECOND);
    let unused_request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    cluster.kill_node(cluster.list_member_nodes(QUERIER)[1]);
    cluster.kill_node(A[1]);
    cluster.start_node(A[0]);
    cluster.run_for(4 * SECOND);
    assert!(cluster.attest_disk(A[0]));
    cluster.run_for(4 * SECOND);
    let outcome = run_request(&mut cluster, unused_request);
    assert!(
        outcome != Outcome::Rejected(Rejection::Expired),
        "an unused ID has expired"
    );
}

#[test]
fn sibling_gives_no_second_answer_while_the_node_that_knows_is_paused_or_cut_off() {
    for is_paused in [false, true] {
        let mut cluster = start_system(1);
        let earlier_request = decide_request(&mut cluster, QUERIER);
        cluster.run_for(SECOND);
        back_up_disks(&mut cluster);
        let &[silent, sibling] = &cluster.list_member_nodes(QUERIER)[..] else {
            panic!("a member has two nodes");
        };
        // No status shows the vote to another node.
        cluster.hold_frames(is_status);
        let request = decide_request(&mut cluster, QUERIER);
        cluster.drop_held_frames();
        if is_paused {
            cluster.pause_node(silent, 10 * SECOND);
        }
        cluster.hold_frames(move |frame| {
            let nodes = [frame.sender, frame.receiver];
            !is_paused && nodes.contains(&silent) && !nodes.contains(&sibling)
        });
        restore_disks(&mut cluster, &A[..3]);
        let mut run_at_sibling = |request| {
            cluster.submit_request(request, 1);
            cluster.run_for(QUERY_DEADLINE);
            cluster.answers.pop().unwrap().outcome
        };
        for _ in 0..40 {
            let outcome = run_at_sibling(request);
            assert!(matches!(outcome, Outcome::Rejected(_)), "{outcome:?}");
        }
        assert_eq!(
            run_at_sibling(request),
            Outcome::Rejected(Rejection::Expired)
        );
        get_sums(run_at_sibling(earlier_request));
    }
}

fn is_status(frame: &Frame) -> bool {
    matches!(
        frame.message,
        Message::Aggregator(AggregatorMessage::Status(_))
    )
}

/// Node 0 answers an ID that is 50 s ahead and stops, the disks return to just before, and node 1 gets the retry.
fn assert_sibling_reopens_no_future_id(is_lead_known: bool) {
    let mut cluster = start_system(1);
    decide_request(&mut cluster, QUERIER);
    cluster.run_for(SECOND);
    back_up_disks(&mut cluster);
    // No status shows the vote to another node.
    cluster.hold_frames(move |frame| {
        is_status(frame) || (!is_lead_known && matches!(frame.message, Message::Sibling(_)))
    });
    let request = Request::new(QUERIER.0, cluster.get_unix_ms() + 50_000, 0);
    get_sums(run_request(&mut cluster, request));
    cluster.kill_node(cluster.list_member_nodes(QUERIER)[0]);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    restore_disks(&mut cluster, &A[..3]);
    cluster.run_for(10 * SECOND);
    cluster.submit_request(request, 1);
    cluster.run_for(QUERY_DEADLINE);
    let outcome = cluster.answers.pop().unwrap().outcome;
    assert!(
        matches!(outcome, Outcome::Rejected(_)),
        "the query ID has a second value: {outcome:?}"
    );
}

#[test]
fn sibling_reopens_no_id_within_the_known_lead_of_a_node_that_is_down() {
    assert_sibling_reopens_no_future_id(true);
}

#[test]
#[should_panic(expected = "the query ID has a second value")]
fn known_issue_a_sibling_reopens_an_id_within_the_unknown_lead_of_a_node_that_is_down() {
    assert_sibling_reopens_no_future_id(false);
}

#[test]
#[should_panic(expected = "the query ID has a second value")]
fn known_issue_a_lookup_opens_an_unchosen_value_after_a_crash_right_after_the_answer() {
    let mut cluster = start_system(1);
    let request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    cluster.hold_frames(|frame| is_accept(frame) && frame.receiver != frame.sender);
    run_request(&mut cluster, request);
    cluster.run_for(SECOND);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    let mut aggregators = A[..3].iter().copied();
    let voter = aggregators.find(|&node| cluster.holds_value(node, &request.key));
    back_up_disks(&mut cluster);
    cluster.kill_node(voter.unwrap());
    cluster.change_levels(OWNER);
    cluster.run_for(2 * SECOND);
    // The members save these positions, and their next save is after the crash.
    crash_members(&mut cluster, ProcessKilled);
    cluster.run_for(SECOND);
    let expected = get_sums(run_request(&mut cluster, request));
    crash_members(&mut cluster, ProcessKilled);
    restore_disks(&mut cluster, &A[..3]);
    for _ in 0..40 {
        let outcome = run_request(&mut cluster, request);
        assert!(
            matches!(outcome, Outcome::Rejected(_)) || get_sums(outcome) == expected,
            "the query ID has a second value"
        );
    }
}

#[test]
fn power_failure_of_the_aggregators_makes_no_id_suspect_that_every_sibling_has_checked() {
    let mut cluster = start_system(1);
    decide_request(&mut cluster, QUERIER);
    let unused_request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    restart_together(&mut cluster, &A[..3], UnsyncedLost);
    cluster.run_for(2 * SECOND);
    get_sums(run_request(&mut cluster, unused_request));
}

/// Cuts the power of every node, and submits a new query ID 5 s after their start.
fn assert_verdict_after_power_failure(has_failed_save: bool) {
    let mut cluster = start_system(1);
    decide_request(&mut cluster, QUERIER);
    let nodes = cluster.list_nodes();
    for &node in &nodes {
        cluster.crash_node_unchecked(node, UnsyncedLost);
    }
    if has_failed_save {
        cluster.mark_log_record_unbounded(cluster.list_member_nodes(QUERIER)[0]);
    }
    nodes.iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for(5 * SECOND);
    let request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    let outcome = run_request(&mut cluster, request);
    assert!(
        matches!(outcome, Outcome::Verdict { .. }),
        "a new query ID gets {outcome:?}"
    );
}

#[test]
fn new_id_gets_a_verdict_5_s_after_a_power_failure_of_every_node() {
    assert_verdict_after_power_failure(false);
}

#[test]
#[should_panic(expected = "a new query ID gets Rejected(Unavailable)")]
fn known_issue_a_power_failure_after_a_failed_save_of_the_record_refuses_new_ids() {
    assert_verdict_after_power_failure(true);
}

#[test]
fn old_disks_reopen_no_id_if_every_member_has_lost_its_record() {
    let mut cluster = start_system(1);
    let earlier_request = decide_request(&mut cluster, QUERIER);
    back_up_disks(&mut cluster);
    cluster.run_for(SECOND);
    let request = decide_request(&mut cluster, QUERIER);
    crash_members(&mut cluster, Replaced);
    restore_disks(&mut cluster, &A[..3]);
    assert_request_expires(&mut cluster, request);
    assert_answer_is_retained(&mut cluster, earlier_request);
}

#[test]
fn old_disks_under_their_markers_reopen_no_id_if_every_member_has_lost_its_record() {
    let mut cluster = start_system(1);
    let earlier_request = decide_request(&mut cluster, QUERIER);
    back_up_disks(&mut cluster);
    cluster.run_for(SECOND);
    let request = decide_request(&mut cluster, QUERIER);
    crash_members(&mut cluster, Replaced);
    A[..3].iter().for_each(|&node| cluster.restore_volume(node));
    A[..3].iter().for_each(|&node| cluster.start_node(node));
    assert_request_expires(&mut cluster, request);
    assert_answer_is_retained(&mut cluster, earlier_request);
}

#[test]
fn power_failure_with_a_lost_disk_keeps_an_answer_that_has_one_vote_left() {
    let mut cluster = start_system(1);
    let request = decide_request_without_a2(&mut cluster);
    cluster.crash_node(A[0], Replaced);
    let nodes = cluster.list_nodes();
    restart_together(&mut cluster, &nodes, UnsyncedLost);
    cluster.run_for(2 * SECOND);
    assert_answer_is_retained(&mut cluster, request);
    assert_eq!(cluster.check_history(), Ok(()));
}

#[test]
fn clocks_that_boot_far_ahead_after_a_power_failure_stop_no_later_query() {
    let mut cluster = start_system(1);
    decide_request(&mut cluster, QUERIER);
    set_clocks(&mut cluster, DAY_MS);
    let nodes = cluster.list_nodes();
    restart_together(&mut cluster, &nodes, UnsyncedLost);
    cluster.run_for(3 * SECOND);
    set_clocks(&mut cluster, 0);
    cluster.run_for(30 * SECOND);
    decide_request(&mut cluster, QUERIER);
}

#[test]
fn loss_keeps_the_answers_that_a_quorum_still_holds_and_refuses_new_ids_for_seconds() {
    let mut cluster = start_old_system();
    let kept_request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    let expected = get_sums(run_request(&mut cluster, kept_request));
    back_up_disks(&mut cluster);
    let lost_request = decide_request(&mut cluster, QUERIER);
    restore_disks(&mut cluster, &A[..3]);
    cluster.change_levels(OWNER);
    cluster.run_for(3 * SECOND);
    decide_request(&mut cluster, QUERIER);
    // A lookup overwrites no vote, so it can be repeated, also with an acceptor down.
    assert_eq!(get_sums(run_request(&mut cluster, kept_request)), expected);
    cluster.kill_node(A[2]);
    cluster.run_for(SECOND);
    assert_eq!(get_sums(run_request(&mut cluster, kept_request)), expected);
    let expired = Outcome::Rejected(Rejection::Expired);
    assert_eq!(run_request(&mut cluster, lost_request), expired);
    assert_eq!(cluster.check_history(), Ok(()));
}

#[test]
fn short_refusal_spares_no_id_that_a_sibling_has_used() {
    for is_sibling_down in [false, true] {
        let mut cluster = start_old_system();
        let sibling = cluster.list_member_nodes(QUERIER)[1];
        cluster.hold_frames(|frame| matches!(frame.message, Message::Sibling(_)));
        cluster.run_for(2 * SECOND);
        let request = Request::new(QUERIER.0, cluster.get_unix_ms() + 50_000, 0);
        cluster.submit_request(request, 1);
        cluster.run_for(QUERY_DEADLINE);
        get_sums(cluster.answers.pop().unwrap().outcome);
        cluster.hold_frames(|_| false);
        if is_sibling_down {
            cluster.kill_node(sibling);
        }
        restart_together(&mut cluster, &A[..3], Replaced);
        assert_request_expires(&mut cluster, request);
    }
}

#[test]
fn lookup_gets_no_shares_until_the_vote_is_synced() {
    let mut cluster = start_system(1);
    let request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    for &node in &A[..3] {
        cluster.set_disk_stalled(node, true);
    }
    cluster.submit_request(request, 0);
    let mut accept = None;
    let link = cluster.run_until_frame(QUERY_DEADLINE, |frame| match &frame.message {
        Message::Acceptor(AcceptorMessage::Accept(received))
            if received
                .proposal
                .entries
                .iter()
                .any(|entry| entry.key == request.key) =>
        {
            accept = Some(received.clone());
            true
        }
        _ => false,
    });
    let (coordinator, acceptor) = link.unwrap();
    cluster.run_for(BALLOT_TIME);
    assert!(cluster.holds_value(acceptor, &request.key));

    let accept = accept.unwrap();
    let lookup = VoteLookup {
        roster: accept.roster,
        key: request.key,
        node: 0,
        end_epoch: u32::MAX,
        seed: [1; 32],
        sent_at_ms: accept.proposed_at_ms,
    };
    let (lookup_ballot, _) = lookup.derive_ballot(accept.proposal.ballot);
    let is_lookup_reply = |frame: &Frame| matches!(&frame.message, Message::Aggregator(AggregatorMessage::Shares(shares)) if shares.ballot == lookup_ballot);
    cluster.checker.observe_lookup(&lookup);
    cluster.inject_frame(Frame {
        sender: coordinator,
        receiver: acceptor,
        message: Message::Acceptor(AcceptorMessage::Lookup(lookup)),
    });
    assert_eq!(
        cluster.run_until_frame(QUERY_DEADLINE, is_lookup_reply),
        None
    );
    cluster.set_disk_stalled(acceptor, false);
    assert!(cluster.run_until_frame(SECOND, is_lookup_reply).is_some());
    assert_eq!(cluster.check_history(), Ok(()));
}

#[test]
fn lookup_counts_no_copy_of_a_value_that_was_never_chosen() {
    let mut cluster = start_system(1);
    let request = Request::new(QUERIER.0, cluster.get_unix_ms(), 0);
    cluster.hold_frames(|frame| is_accept(frame) && frame.receiver != frame.sender);
    run_request(&mut cluster, request);
    cluster.run_for(SECOND);
    cluster.drop_held_frames();
    let voters = Vec::from_iter(
        A[..3]
            .iter()
            .filter(|&&node| cluster.holds_value(node, &request.key)),
    );
    assert_eq!(voters.len(), 1);
    cluster.hold_frames(|_| false);
    back_up_disks(&mut cluster);
    cluster.kill_node(*voters[0]);
    cluster.change_levels(OWNER);
    cluster.run_for(2 * SECOND);
    get_sums(run_request(&mut cluster, request));
    restore_disks(&mut cluster, &A[..3]);
    assert_request_expires(&mut cluster, request);
    assert!(
        A[..3]
            .iter()
            .all(|&node| cluster.holds_value(node, &request.key))
    );
}

#[test]
fn node_that_returns_after_a_loss_and_a_later_restart_expires_no_later_id() {
    for has_full_restart in [false, true] {
        let mut cluster = start_system(1);
        decide_request(&mut cluster, QUERIER);
        cluster.run_for(3 * SECOND);
        let returning = [QUERIER, MemberId(0)].map(|member| cluster.list_member_nodes(member)[1]);
        returning.iter().for_each(|&node| cluster.kill_node(node));
        restart_together(&mut cluster, &A[..2], Replaced);
        cluster.run_for(EXPIRY_TIME);
        let request = decide_request(&mut cluster, QUERIER);
        for nodes in A[..3].chunks(if has_full_restart { 3 } else { 1 }) {
            restart_together(&mut cluster, nodes, UnsyncedLost);
            cluster.run_for(3 * SECOND);
        }
        returning.iter().for_each(|&node| cluster.start_node(node));
        cluster.run_for(3 * SECOND);
        decide_request(&mut cluster, QUERIER);
        decide_request(&mut cluster, MemberId(1));
        assert_answer_is_retained(&mut cluster, request);
    }
}

#[test]
fn nodes_that_have_missed_more_restarts_than_a_history_holds_find_no_loss() {
    let mut cluster = start_system(1);
    decide_request(&mut cluster, QUERIER);
    let returning = [QUERIER, MemberId(0)].map(|member| cluster.list_member_nodes(member)[1]);
    returning.iter().for_each(|&node| cluster.kill_node(node));
    for _ in 0..40 {
        restart_together(&mut cluster, &A[..3], UnsyncedLost);
        cluster.run_for(SECOND);
    }
    // The stopped sibling may have used IDs until 1 s after the last recovery.
    cluster.run_for(SECOND);
    let request = decide_request(&mut cluster, QUERIER);
    returning.iter().for_each(|&node| cluster.start_node(node));
    cluster.run_for(SECOND);
    decide_request(&mut cluster, QUERIER);
    assert_answer_is_retained(&mut cluster, request);
    assert_eq!(cluster.check_history(), Ok(()));
}

/// Returns the machines of every member to their state 80 s before an answer, and the clocks with them.
fn roll_back_members_and_clocks() -> (Cluster, Request) {
    let mut cluster = start_system(1);
    decide_request(&mut cluster, QUERIER);
    cluster.run_for(3 * SECOND);
    crash_members(&mut cluster, UnsyncedLost);
    back_up_disks(&mut cluster);
    cluster.run_for(80 * SECOND);
    let request = decide_request(&mut cluster, QUERIER);
    set_clocks(&mut cluster, -80_000);
    crash_members(&mut cluster, DiskFault::Restored);
    (cluster, request)
}

#[test]
fn loss_after_a_reboot_of_every_member_waits_for_a_confirmation_of_the_clocks() {
    let (mut cluster, request) = roll_back_members_and_clocks();
    restart_together(&mut cluster, &A[..3], Replaced);
    assert_no_second_value(&mut cluster, request, 2 * EXPIRY_TIME);
    set_clocks(&mut cluster, 0);
    cluster.run_for(2 * SECOND);
    // The other members follow the reports of two.
    for member in [0, 1].map(MemberId) {
        cluster.confirm_time(cluster.list_member_nodes(member)[0]);
    }
    cluster.run_for(SECOND);
    assert_request_expires(&mut cluster, request);
}

#[test]
#[should_panic(expected = "the query ID has a second value")]
fn known_issue_a_rollback_of_every_machine_and_every_clock_reopens_ids() {
    let (mut cluster, request) = roll_back_members_and_clocks();
    restore_disks(&mut cluster, &A[..3]);
    assert_no_second_value(&mut cluster, request, EXPIRY_TIME);
}

#[test]
#[should_panic(expected = "the query ID has a second value")]
fn known_issue_empty_disks_reopen_ids_if_every_member_has_lost_its_record_too() {
    let mut cluster = start_system(1);
    let request = decide_request(&mut cluster, QUERIER);
    let nodes = cluster.list_nodes();
    restart_together(&mut cluster, &nodes, Replaced);
    assert_no_second_value(&mut cluster, request, 10 * SECOND);
}

#[test]
fn empty_disks_reopen_no_id_of_a_member_whose_nodes_have_restarted() {
    let mut cluster = start_system(1);
    let request = decide_request(&mut cluster, QUERIER);
    restart_querier(&mut cluster, ProcessKilled);
    restart_together(&mut cluster, &A[..3], Replaced);
    assert_request_expires(&mut cluster, request);
}

#[test]
#[should_panic(expected = "a retry gets Rejected(Expired)")]
fn known_issue_answers_during_the_wait_for_a_time_confirmation_expire_once_the_loss_is_reported() {
    let mut cluster = start_system(1);
    decide_request(&mut cluster, MemberId(0));
    cluster.run_for(3 * SECOND);
    back_up_disks(&mut cluster);
    // Only members 0 and 1 see the vote that is lost.
    cluster.hold_frames(|frame| is_status(frame) && !is_node_of(frame.receiver, &[0, 1]));
    decide_request(&mut cluster, MemberId(0));
    cluster.run_for(3 * SECOND);
    cluster.drop_held_frames();
    cluster.hold_frames(|_| false);
    crash_members(&mut cluster, UnsyncedLost);
    restore_disks(&mut cluster, &A[..3]);
    cluster.run_for(10 * SECOND);
    let request = decide_request(&mut cluster, QUERIER);

    for node in cluster.list_nodes() {
        cluster.confirm_time(node);
    }
    cluster.run_for(EXPIRY_TIME);
    decide_request(&mut cluster, QUERIER);
    assert_answer_is_retained(&mut cluster, request);
}
