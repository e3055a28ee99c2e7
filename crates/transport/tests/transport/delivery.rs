//! Ordering, queue limits, reconnection and replacement.

use std::time::{Duration, Instant};

use bytes::Bytes;
use nilhaven_transport::{Event, MAX_EXPIRED_BYTES, MAX_FRAME_BYTES, MAX_QUEUED_BYTES};

use crate::support::{AGGREGATOR, Authorities, MEMBER, TestNode};

async fn start_connected_pair(authorities: &Authorities) -> (TestNode, TestNode) {
    let mut server = TestNode::start(authorities.build_config(AGGREGATOR));
    let mut client = TestNode::start(authorities.build_config(MEMBER));
    client.connect(&mut server).await;
    (client, server)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn frames_of_all_sizes_arrive_in_order_in_both_directions() {
    let (mut client, mut server) = start_connected_pair(&Authorities::generate()).await;
    let sizes = (0..2000).chain([16_384, 65_536, MAX_FRAME_BYTES, 0, 70_000, 1]);
    let frames: Vec<Bytes> = sizes.map(|size| vec![size as u8; size].into()).collect();
    for frame in &frames {
        assert!(client.endpoint.send(AGGREGATOR, frame.clone()));
        assert!(server.endpoint.send(MEMBER, frame.clone()));
    }
    for frame in &frames {
        server
            .expect_event(Event::Frame(MEMBER, frame.clone()))
            .await;
        client
            .expect_event(Event::Frame(AGGREGATOR, frame.clone()))
            .await;
    }
    let counts = server.endpoint.get_byte_counts();
    assert!(counts.external_received > frames.iter().map(|frame| frame.len() as u64).sum());
    assert_eq!(counts.internal_received, 0);
}

#[tokio::test]
async fn frames_queued_together_share_one_tls_record() {
    let (client, mut server) = start_connected_pair(&Authorities::generate()).await;
    (0..10).for_each(|_| client.send_text(AGGREGATOR, "ping"));
    for _ in 0..10 {
        server.expect_text(MEMBER, "ping").await;
    }
    let (record_overhead_bytes, first_cookie_bytes) = (22, 36);
    assert_eq!(
        client.endpoint.get_byte_counts().external_sent,
        10 * 8 + record_overhead_bytes + first_cookie_bytes
    );
}

#[tokio::test]
async fn send_refuses_unknown_peer_oversized_frame_and_full_queue() {
    let (client, _server) = start_connected_pair(&Authorities::generate()).await;
    assert!(!client.endpoint.send(MEMBER, "self".into()));
    assert!(
        !client
            .endpoint
            .send(AGGREGATOR, vec![0; MAX_FRAME_BYTES + 1].into())
    );
    let frame = Bytes::from(vec![0; 1 << 20]);
    let accepted_count = (0..100)
        .filter(|_| client.endpoint.send(AGGREGATOR, frame.clone()))
        .count();
    assert_eq!(accepted_count, MAX_QUEUED_BYTES / frame.len() - 1);
    assert!(client.endpoint.get_queued_bytes(AGGREGATOR) <= MAX_QUEUED_BYTES);
}

#[tokio::test]
async fn congested_link_drops_expired_frames_and_keeps_the_others_in_order() {
    let (client, mut server) = start_connected_pair(&Authorities::generate()).await;
    let (past, future) = (Instant::now(), Instant::now() + Duration::from_secs(3600));
    let send = |frame: &Bytes, deadline| {
        let endpoint = &client.endpoint;
        assert!(endpoint.send_with_deadline(AGGREGATOR, frame.clone(), deadline));
    };
    let [expired, permanent, current] = [0, 1, 2].map(|byte| Bytes::from(vec![byte; 1 << 17]));
    // Nothing is written until this task yields.
    send(&permanent, None);
    for _ in 0..2 * MAX_QUEUED_BYTES / expired.len() {
        send(&expired, Some(past));
    }
    assert!(client.endpoint.get_queued_bytes(AGGREGATOR) < 3 * expired.len());
    send(&current, Some(future));
    send(&permanent, None);
    for frame in [&permanent, &current, &permanent] {
        server
            .expect_event(Event::Frame(MEMBER, frame.clone()))
            .await;
    }

    let small = Bytes::from(vec![3; MAX_EXPIRED_BYTES]);
    send(&small, Some(past));
    server.expect_event(Event::Frame(MEMBER, small)).await;
}

#[tokio::test]
async fn dialer_reconnects_to_restarted_peer() {
    let authorities = Authorities::generate();
    let (mut client, server) = start_connected_pair(&authorities).await;
    server.endpoint.shutdown();
    client.expect_event(Event::Disconnected(AGGREGATOR)).await;
    assert!(!client.endpoint.send(AGGREGATOR, "lost".into()));

    let mut config = authorities.build_config(AGGREGATOR);
    config.listen = Some(server.get_address());
    let mut server = TestNode::start(config);
    client.expect_event(Event::Connected(AGGREGATOR)).await;
    client.send_text(AGGREGATOR, "again");
    server.expect_event(Event::Connected(MEMBER)).await;
    server.expect_text(MEMBER, "again").await;
}

#[tokio::test]
async fn new_connection_replaces_old_one() {
    let authorities = Authorities::generate();
    let (mut old_client, mut server) = start_connected_pair(&authorities).await;
    let mut new_client = TestNode::start(authorities.build_config(MEMBER));
    new_client.dial(&server);
    old_client
        .expect_event(Event::Disconnected(AGGREGATOR))
        .await;
    old_client.endpoint.shutdown();
    server.expect_event(Event::Disconnected(MEMBER)).await;
    server.expect_event(Event::Connected(MEMBER)).await;
    server.send_text(MEMBER, "new");
    new_client.expect_event(Event::Connected(AGGREGATOR)).await;
    new_client.expect_text(AGGREGATOR, "new").await;
    let detail = server.endpoint.take_link_faults().duplicate_node.unwrap();
    assert!(
        detail.contains(&format!("two processes run as {MEMBER}")),
        "{detail}"
    );
    assert_eq!(server.endpoint.take_link_faults(), Default::default());
}

#[tokio::test]
async fn unchanged_dial_target_stays_connected_and_removed_one_does_not() {
    let (mut client, mut server) = start_connected_pair(&Authorities::generate()).await;
    client.dial(&server);
    client.expect_no_event().await;
    client.endpoint.set_dial_targets(Vec::new());
    server.expect_event(Event::Disconnected(MEMBER)).await;
    server.expect_no_event().await;
}

#[tokio::test]
async fn idle_connection_is_closed_and_redialed() {
    let (mut client, server) = start_connected_pair(&Authorities::generate()).await;
    server.endpoint.set_idle_timeout(Duration::from_millis(90));
    client.expect_event(Event::Disconnected(AGGREGATOR)).await;
    client.expect_event(Event::Connected(AGGREGATOR)).await;
}
