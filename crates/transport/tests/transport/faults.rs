//! Injected delays, partitions and capture. Only lower bounds on time are asserted.

use std::time::{Duration, Instant};

use bytes::Bytes;
use nilhaven_manifest::MemberId;
use nilhaven_transport::capture::{Direction, read_capture};
use nilhaven_transport::{Event, Faults, LinkDelays, Organization};

use crate::support::{AGGREGATOR, Authorities, MEMBER, OTHER_MEMBER, TestNode};

/// Returns an unconnected member and aggregator, and the aggregator's faults.
fn start_pair(link_delays: LinkDelays) -> (TestNode, TestNode, Faults) {
    let authorities = Authorities::generate();
    let faults = Faults::new(AGGREGATOR, link_delays);
    let mut config = authorities.build_config(AGGREGATOR);
    config.faults = Some(faults.clone());
    (
        TestNode::start(authorities.build_config(MEMBER)),
        TestNode::start(config),
        faults,
    )
}

#[test]
fn round_trips_are_symmetric_in_range_and_zero_within_an_organization() {
    let delays = LinkDelays {
        seed: 7,
        rtt_ms: [10.0, 40.0],
        jitter_ms: 0.0,
        ..LinkDelays::default()
    };
    let aggregator = Organization::Aggregator(0);
    let mut total = Duration::ZERO;
    for member in (0..1000).map(|id| Organization::Member(MemberId(id))) {
        let round_trip = delays.get_round_trip(member, aggregator);
        assert_eq!(round_trip, delays.get_round_trip(aggregator, member));
        assert!((10..=40).contains(&round_trip.as_millis()));
        assert_eq!(delays.get_round_trip(member, member), Duration::ZERO);
        total += round_trip;
    }
    assert!(
        (24.0..26.0).contains(&total.as_secs_f64()),
        "mean of {total:?} / 1000"
    );
}

#[tokio::test]
async fn jitter_preserves_order() {
    let (mut member, mut aggregator, _) = start_pair(LinkDelays {
        seed: 1,
        rtt_ms: [60.0, 60.0],
        jitter_ms: 20.0,
        ..LinkDelays::default()
    });
    member.connect(&mut aggregator).await;
    let frames: Vec<Bytes> = (0..200u8).map(|index| vec![index].into()).collect();
    let start = Instant::now();
    for frame in &frames {
        assert!(aggregator.endpoint.send(MEMBER, frame.clone()));
    }
    for frame in frames {
        member.expect_event(Event::Frame(AGGREGATOR, frame)).await;
        assert!(start.elapsed() >= Duration::from_millis(29));
    }
}

#[tokio::test]
async fn extra_delay_applies_to_both_directions_and_its_removal_preserves_order() {
    let (mut member, mut aggregator, faults) = start_pair(LinkDelays::default());
    member.connect(&mut aggregator).await;
    faults.set_extra_delay(Duration::from_millis(50));
    let start = Instant::now();
    member.send_text(AGGREGATOR, "inbound");
    aggregator.expect_text(MEMBER, "inbound").await;
    aggregator.send_text(MEMBER, "delayed");
    faults.set_extra_delay(Duration::ZERO);
    aggregator.send_text(MEMBER, "undelayed");
    member.expect_text(AGGREGATOR, "delayed").await;
    assert!(start.elapsed() >= Duration::from_millis(99));
    member.expect_text(AGGREGATOR, "undelayed").await;
}

#[tokio::test]
async fn one_way_partitions_hold_frames_until_healed() {
    let (mut member, mut aggregator, faults) = start_pair(LinkDelays::default());
    member.connect(&mut aggregator).await;

    faults.set_partition(true, false);
    member.send_text(AGGREGATOR, "held inbound");
    aggregator.send_text(MEMBER, "passes outbound");
    member.expect_text(AGGREGATOR, "passes outbound").await;
    aggregator.expect_no_event().await;

    faults.set_partition(false, true);
    aggregator.send_text(MEMBER, "held outbound");
    aggregator.expect_text(MEMBER, "held inbound").await;
    member.expect_no_event().await;

    faults.set_partition(false, false);
    member.expect_text(AGGREGATOR, "held outbound").await;
}

#[tokio::test]
async fn partition_hides_a_close_from_the_peer() {
    let (mut member, mut aggregator, faults) = start_pair(LinkDelays::default());
    member.connect(&mut aggregator).await;
    faults.set_partition(true, true);
    aggregator.endpoint.disconnect(MEMBER);
    aggregator.expect_event(Event::Disconnected(MEMBER)).await;
    member.expect_no_event().await;
    faults.set_partition(false, false);
    member.expect_event(Event::Disconnected(AGGREGATOR)).await;
    member.expect_event(Event::Connected(AGGREGATOR)).await;
}

#[tokio::test]
async fn partition_blocks_new_connections_of_acceptor_and_dialer() {
    for is_dialer_partitioned in [false, true] {
        let (mut member, mut aggregator, faults) = start_pair(LinkDelays::default());
        faults.set_partition(true, false);
        if is_dialer_partitioned {
            aggregator.dial(&member);
        } else {
            member.dial(&aggregator);
        }
        member.expect_no_event().await;
        faults.set_partition(false, false);
        member.expect_event(Event::Connected(AGGREGATOR)).await;
        aggregator.expect_event(Event::Connected(MEMBER)).await;
    }
}

#[tokio::test]
async fn partition_from_one_member_spares_other_peers() {
    let authorities = Authorities::generate();
    let faults = Faults::new(AGGREGATOR, LinkDelays::default());
    let mut config = authorities.build_config(AGGREGATOR);
    config.faults = Some(faults.clone());
    let mut aggregator = TestNode::start(config);
    let mut member = TestNode::start(authorities.build_config(MEMBER));
    let mut other_member = TestNode::start(authorities.build_config(OTHER_MEMBER));
    member.connect(&mut aggregator).await;
    faults.set_partition_members(Some(vec![MemberId(0)]));
    faults.set_partition(true, true);

    member.send_text(AGGREGATOR, "held");
    aggregator.send_text(MEMBER, "held");
    other_member.connect(&mut aggregator).await;
    other_member.send_text(AGGREGATOR, "request");
    aggregator.expect_text(OTHER_MEMBER, "request").await;
    aggregator.send_text(OTHER_MEMBER, "response");
    other_member.expect_text(AGGREGATOR, "response").await;

    member.endpoint.disconnect(AGGREGATOR);
    member.expect_event(Event::Disconnected(AGGREGATOR)).await;
    member.expect_no_event().await;
    aggregator.expect_no_event().await;
    faults.set_partition(false, false);
    member.expect_event(Event::Connected(AGGREGATOR)).await;
}

#[tokio::test]
async fn capture_records_decrypted_frames_of_both_directions() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("frames.jsonl");
    let (mut member, mut aggregator, faults) = start_pair(LinkDelays::default());
    faults.start_capture(&path).unwrap();
    member.connect(&mut aggregator).await;
    member.send_text(AGGREGATOR, "request");
    aggregator.expect_text(MEMBER, "request").await;
    aggregator.send_text(MEMBER, "response");
    let frames = read_capture(&path).unwrap();
    let frames: Vec<_> = frames
        .iter()
        .map(|frame| (frame.direction, frame.peer, &frame.payload[..]))
        .collect();
    assert_eq!(
        frames,
        [
            (Direction::Received, MEMBER, &b"request"[..]),
            (Direction::Sent, MEMBER, b"response")
        ]
    );
}

#[tokio::test]
async fn rolled_back_endpoint_never_connects_again_whichever_side_dials() {
    for is_dialer in [false, true] {
        let (authorities, logs) = (Authorities::generate(), crate::support::LogCapture::start());
        let faults = Faults::new(MEMBER, LinkDelays::default());
        let mut config = authorities.build_config(MEMBER);
        config.faults = Some(faults.clone());
        let (mut node, mut peer) = (
            TestNode::start(config),
            TestNode::start(authorities.build_config(AGGREGATOR)),
        );
        if is_dialer {
            node.connect(&mut peer).await;
        } else {
            peer.connect(&mut node).await;
        }
        node.send_text(AGGREGATOR, "vote");
        peer.expect_text(MEMBER, "vote").await;

        faults.roll_back_memory();
        node.expect_event(Event::Disconnected(AGGREGATOR)).await;
        logs.wait_for_text("resumed from a memory snapshot").await;
        node.expect_shutdown().await;
    }
}
