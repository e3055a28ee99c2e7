//! An endpoint whose owner transfers its frames.

use std::future::poll_fn;
use std::time::Duration;

use nilhaven_transport::{Endpoint, Event, Faults, LinkDelays, MAX_FRAME_BYTES, Poller};
use tokio::time::timeout;

use crate::support::{AGGREGATOR, Authorities, MEMBER, TIMEOUT, TestNode};

/// Returns the events of the first transfer that has any.
async fn receive_events(poller: &mut Poller) -> Vec<Event<Vec<u8>>> {
    let mut events = Vec::new();
    while events.is_empty() {
        poll_fn(|context| poller.poll_ready(context)).await;
        poller.transfer_frames(|event| events.push(event.map_payload(Vec::from)));
        tokio::task::yield_now().await;
    }
    events
}

async fn connect_polled_member() -> (Endpoint, Poller, Faults, TestNode) {
    let authorities = Authorities::generate();
    let mut server = TestNode::start(authorities.build_config(AGGREGATOR));
    let mut config = authorities.build_config(MEMBER);
    let faults = Faults::new(MEMBER, LinkDelays::default());
    config.faults = Some(faults.clone());
    let (endpoint, mut poller) = Endpoint::start_with_poller(config).unwrap();
    endpoint.set_dial_targets(vec![(AGGREGATOR, server.get_address().to_string())]);
    let events = timeout(TIMEOUT, receive_events(&mut poller)).await;
    assert_eq!(events, Ok(vec![Event::Connected(AGGREGATOR)]));
    server.expect_event(Event::Connected(MEMBER)).await;
    (endpoint, poller, faults, server)
}

#[tokio::test]
async fn frame_is_written_without_a_transfer_and_read_only_by_one() {
    let (endpoint, mut poller, _, mut server) = connect_polled_member().await;
    assert!(poller.send_frame(AGGREGATOR, b"request".into(), None));
    assert!(!poller.send_frame(MEMBER, b"unknown peer".into(), None));
    server.expect_text(MEMBER, "request").await;
    server.send_text(MEMBER, "response");
    server.expect_no_event().await;
    assert_eq!(endpoint.get_byte_counts().external_received, 0);
    let events = timeout(TIMEOUT, receive_events(&mut poller)).await;
    assert_eq!(
        events,
        Ok(vec![Event::Frame(AGGREGATOR, b"response".into())])
    );
}

#[tokio::test]
async fn frame_does_not_overtake_a_queued_delayed_or_partly_written_one() {
    let (endpoint, mut poller, faults, mut server) = connect_polled_member().await;
    let large_frame = vec![7; MAX_FRAME_BYTES];
    assert!(endpoint.send(AGGREGATOR, "queued".into()));
    assert!(poller.send_frame(AGGREGATOR, b"first".into(), None));
    faults.set_extra_delay(Duration::from_millis(20));
    assert!(poller.send_frame(AGGREGATOR, b"delayed".into(), None));
    faults.set_extra_delay(Duration::ZERO);
    assert!(poller.send_frame(AGGREGATOR, b"second".into(), None));
    tokio::select! {
        events = receive_events(&mut poller) => panic!("unexpected events: {events:?}"),
        () = async {
            for text in ["queued", "first", "delayed", "second"] {
                server.expect_text(MEMBER, text).await;
            }
        } => {}
    }
    assert!(poller.send_frame(AGGREGATOR, large_frame.clone(), None));
    assert!(poller.send_frame(AGGREGATOR, b"third".into(), None));
    assert!(endpoint.get_queued_bytes(AGGREGATOR) > 0);
    tokio::spawn(async move { receive_events(&mut poller).await });
    (server.expect_event(Event::Frame(MEMBER, large_frame.into()))).await;
    server.expect_text(MEMBER, "third").await;
}

#[tokio::test]
async fn partition_holds_a_frame_of_the_poller() {
    let (_endpoint, mut poller, faults, mut server) = connect_polled_member().await;
    faults.set_partition(false, true);
    assert!(poller.send_frame(AGGREGATOR, b"held".into(), None));
    tokio::spawn(async move { receive_events(&mut poller).await });
    server.expect_no_event().await;
    faults.set_partition(false, false);
    server.expect_text(MEMBER, "held").await;
}

#[tokio::test]
async fn dropping_the_poller_closes_its_connections() {
    let (endpoint, poller, _, mut server) = connect_polled_member().await;
    drop(poller);
    server.expect_event(Event::Disconnected(MEMBER)).await;
    assert!(!endpoint.is_connected(AGGREGATOR));
}

#[tokio::test]
async fn link_that_is_woken_repeatedly_gets_one_share_of_a_transfer() {
    // A transfer writes 64 KiB of a link's queue, so each of these frames takes one.
    const FRAME_BYTES: usize = 64 << 10;
    let (endpoint, mut poller, faults, _server) = connect_polled_member().await;
    for _ in 0..4 {
        // Each change of the partition wakes every link.
        faults.set_partition(false, false);
        tokio::task::yield_now().await;
    }
    for _ in 0..4 {
        assert!(endpoint.send(AGGREGATOR, vec![7; FRAME_BYTES].into()));
    }
    poller.transfer_frames(|_| {});
    assert_eq!(endpoint.get_queued_bytes(AGGREGATOR) / FRAME_BYTES, 3);
}
