use nilhaven_manifest::MemberId;

use super::*;
use crate::timing::{PING_INTERVAL, ThreadWaits};
use crate::tuning::Tuning;

const UPLINK: NodeId = get_node(0);
const ROUND_TRIP: Micros = 25 * MILLISECOND;

const fn get_node(node: u8) -> NodeId {
    NodeId::Member {
        member: MemberId(3),
        node,
    }
}

/// Returns the state of node 1, with the working siblings 0 and 2.
fn create_siblings(contention_percent: u64) -> Siblings {
    let mut pacing = Pacing::new(&Tuning::default());
    pacing.observe_waits(ThreadWaits {
        contention_percent,
        ..ThreadWaits::default()
    });
    let mut siblings = Siblings::new(get_node(1), 1_000);
    siblings.set_pacing(&pacing);
    for node in [UPLINK, get_node(2)] {
        siblings.insert(node);
        siblings.handle_ping(node, true, 0);
    }
    siblings
}

/// Gives the three nodes equal links, equally busy cores and `input_waits`. Returns the sibling that then gets node 1's queries.
fn exchange_statuses(siblings: &mut Siblings, input_waits: [u32; 3], now: Micros) -> Option<u8> {
    siblings.set_local_speed(Some(ROUND_TRIP), input_waits[1].into(), now);
    for node in [0, 2] {
        let status = SiblingStatus {
            sent_at: now,
            clock_difference: Some(0),
            quorum_round_trip: Some(ROUND_TRIP as u32),
            is_saturated: siblings.local_speed.is_saturated,
            input_wait: input_waits[usize::from(node)],
        };
        siblings.handle_status(get_node(node), &status, now);
        siblings.handle_ping(get_node(node), true, now);
    }
    let uplink = siblings.select_uplink(now)?;
    (0..3).find(|&node| get_node(node) == uplink)
}

#[test]
fn an_uplink_node_that_was_silent_once_is_soon_used_again() {
    let mut siblings = create_siblings(0);
    siblings.start_forwarded_query(UPLINK, SECOND, 0);
    assert_eq!(siblings.take_failed_sibling(SILENCE_TIMEOUT), Some(UPLINK));
    let usable_at = SILENCE_TIMEOUT + SECOND;
    siblings.handle_ping(UPLINK, true, usable_at - 1);
    assert_eq!(siblings.select_uplink(usable_at - 1), None);
    assert_eq!(siblings.select_uplink(usable_at), Some(UPLINK));
}

#[test]
fn an_uplink_node_may_be_silent_for_longer_if_either_node_often_pauses() {
    for (input_waits, silence_ms) in [([0; 3], 30), ([1_000, 0, 0], 54), ([0, 4_000, 0], 60)] {
        let mut siblings = create_siblings(0);
        exchange_statuses(&mut siblings, input_waits, 0);
        siblings.start_forwarded_query(UPLINK, SECOND, 0);
        let failed_at = silence_ms * MILLISECOND;
        assert_eq!(siblings.take_failed_sibling(failed_at - 1), None);
        assert_eq!(siblings.take_failed_sibling(failed_at), Some(UPLINK));
    }
}

#[test]
fn the_uplink_node_is_the_lowest_one_that_waits_about_as_little_as_any() {
    for (input_waits, expected) in [
        ([1_000, 0, 0], Some(0)),
        ([2_000, 500, 1_000], Some(0)),
        ([9_000, 5_000, 5_000], Some(0)),
        ([3_500, 0, 0], None),
        ([3_500, 1_000, 1_000], None),
        ([3_500, 3_500, 0], Some(2)),
    ] {
        let uplink = exchange_statuses(&mut create_siblings(0), input_waits, 1);
        assert_eq!(uplink, expected, "input_waits = {input_waits:?}");
    }
}

#[test]
fn a_node_with_slower_links_to_a_quorum_is_not_the_uplink_node() {
    for contention_percent in [0, 90] {
        for (excess_ms, expected) in [(1, Some(UPLINK)), (30, None)] {
            let mut siblings = create_siblings(contention_percent);
            exchange_statuses(&mut siblings, [0; 3], 0);
            let status = SiblingStatus {
                sent_at: 1,
                clock_difference: Some(0),
                quorum_round_trip: Some((ROUND_TRIP + excess_ms * MILLISECOND) as u32),
                is_saturated: siblings.local_speed.is_saturated,
                input_wait: 0,
            };
            siblings.handle_status(UPLINK, &status, 1);
            assert_eq!(siblings.select_uplink(1), expected, "{excess_ms} ms");
        }
    }
}

#[test]
fn a_node_that_is_slow_at_times_gets_its_role_back_only_after_the_hold_down_time() {
    let mut siblings = create_siblings(0);
    for index in 0..40 {
        let input_wait = if index < 12 && index % 4 == 0 {
            3_500
        } else {
            0
        };
        let now = index * PING_INTERVAL;
        let uplink = exchange_statuses(&mut siblings, [input_wait, 0, 0], now);
        // The last status of a slow node counts until the next one.
        let is_held_down = now < 9 * PING_INTERVAL + 10 * SECOND;
        assert_eq!(uplink.is_none(), is_held_down, "now = {now}");
    }
}

#[test]
fn a_delay_that_begins_at_every_node_does_not_move_the_role() {
    let mut siblings = create_siblings(0);
    exchange_statuses(&mut siblings, [0; 3], 0);
    let uplink = exchange_statuses(&mut siblings, [4_000; 3], PING_INTERVAL);
    assert_eq!(uplink, Some(0));
}

#[test]
fn the_role_does_not_move_to_a_node_whose_cores_are_saturated() {
    for (contention_percent, expected) in [(70, None), (90, Some(0))] {
        let mut siblings = create_siblings(contention_percent);
        assert_eq!(exchange_statuses(&mut siblings, [3_500, 0, 0], 1), expected);
    }
}

#[test]
fn a_busy_node_passes_on_its_queries_if_it_is_slow_but_not_flooded() {
    for (rate, input_wait, expected) in [
        (2_000, 0, None),
        (2_000, 3_500, Some(0)),
        (9_000, 3_500, None),
    ] {
        let mut siblings = create_siblings(0);
        siblings.rate = rate;
        assert_eq!(
            exchange_statuses(&mut siblings, [0, input_wait, 0], 1),
            expected
        );
    }
}

#[test]
fn a_slow_link_to_a_sibling_counts_against_it_and_shortens_its_deadline() {
    let mut siblings = create_siblings(0);
    // The sibling's clock is 5 s ahead, and the link takes 10 ms in each direction.
    let status = SiblingStatus {
        sent_at: 5 * SECOND,
        clock_difference: Some(5_010_000),
        quorum_round_trip: Some(ROUND_TRIP as u32),
        input_wait: 0,
        is_saturated: false,
    };
    siblings.handle_status(UPLINK, &status, 10 * MILLISECOND);
    siblings.set_local_speed(Some(ROUND_TRIP), 0, 10 * MILLISECOND);
    assert_eq!(siblings.select_uplink(10 * MILLISECOND), None);
    let reply_by = siblings.start_forwarded_query(UPLINK, SECOND, 10 * MILLISECOND);
    assert_eq!(reply_by + siblings.wake_interval, 5_990 * MILLISECOND);
}
