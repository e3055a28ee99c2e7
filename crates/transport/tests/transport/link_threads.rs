//! A poller that passes large turns to other threads.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use nilhaven_manifest::NodeId;
use nilhaven_transport::{Endpoint, Event, Faults, LinkDelays, Poller};

use crate::support::{AGGREGATOR, Authorities, MEMBER, TIMEOUT, TestNode};

const PEER_COUNT: u8 = 96;
const ROUND_COUNT: u8 = 30;

type EventsByPeer = BTreeMap<NodeId, Vec<Event<Vec<u8>>>>;

/// Some frames span several TLS records.
fn create_frame(round: u8) -> Vec<u8> {
    vec![round; if round % 10 == 3 { 40_000 } else { 100 }]
}

fn collect_events(poller: &mut Poller, events: &mut EventsByPeer) {
    poller.transfer_frames(|event| {
        let (Event::Connected(peer) | Event::Disconnected(peer) | Event::Frame(peer, _)) = event;
        events
            .entry(peer)
            .or_default()
            .push(event.map_payload(Vec::from));
    });
}

async fn wait_for_events(poller: &mut Poller, events: &mut EventsByPeer, count_per_peer: u8) {
    let expected_count = usize::from(PEER_COUNT) * usize::from(count_per_peer);
    while events.values().map(Vec::len).sum::<usize>() < expected_count {
        poll_fn(|context| poller.poll_ready(context)).await;
        collect_events(poller, events);
        tokio::task::yield_now().await;
    }
}

/// With `is_busy`, the poller counts as busy in two rounds of three, and at the end.
async fn exchange_frames(delay: Duration, is_busy: bool) {
    let authorities = Authorities::generate();
    let mut config = authorities.build_config(AGGREGATOR);
    let faults = config
        .faults
        .insert(Faults::new(AGGREGATOR, LinkDelays::default()));
    faults.set_extra_delay(delay);
    let (endpoint, mut poller) = Endpoint::start_with_poller(config).unwrap();
    endpoint.set_idle_timeout(TIMEOUT);
    poller.set_thread_limit(3);
    let address = endpoint.local_address().unwrap().to_string();
    let mut peers = Vec::from_iter((0..PEER_COUNT).map(|node| {
        let NodeId::Member { member, .. } = MEMBER else {
            unreachable!()
        };
        let peer = TestNode::start(authorities.build_config(NodeId::Member { member, node }));
        peer.endpoint.set_idle_timeout(TIMEOUT);
        peer.endpoint
            .set_dial_targets(vec![(AGGREGATOR, address.clone())]);
        peer
    }));
    let mut events = EventsByPeer::new();
    wait_for_events(&mut poller, &mut events, 1).await;
    for peer in &mut peers {
        peer.expect_event(Event::Connected(AGGREGATOR)).await;
    }

    // No round waits for the previous one, so turns meet connections that a thread still has.
    for round in 0..ROUND_COUNT {
        poller.set_caller_busy(is_busy && round % 3 > 0);
        for peer in &peers {
            assert!(peer.endpoint.send(AGGREGATOR, create_frame(round).into()));
            assert!(poller.send_frame(peer.id, create_frame(round), None));
        }
        poller.flush_frames();
        tokio::task::yield_now().await;
        collect_events(&mut poller, &mut events);
    }
    let receive_and_close = async {
        for peer in &mut peers {
            for round in 0..ROUND_COUNT {
                peer.expect_event(Event::Frame(AGGREGATOR, create_frame(round).into()))
                    .await;
            }
            while peer.endpoint.get_queued_bytes(AGGREGATOR) > 0 {
                tokio::task::yield_now().await;
            }
            peer.endpoint.shutdown();
        }
    };
    tokio::join!(
        receive_and_close,
        wait_for_events(&mut poller, &mut events, ROUND_COUNT + 2)
    );
    for (peer, events) in events {
        let mut expected = vec![Event::Connected(peer)];
        expected.extend((0..ROUND_COUNT).map(|round| Event::Frame(peer, create_frame(round))));
        expected.push(Event::Disconnected(peer));
        assert!(events == expected, "the events of {peer} are out of order");
    }
}

#[test]
fn link_threads_keep_each_peers_frames_in_order_up_to_its_disconnection() {
    for (delay_ms, is_busy) in [(0, false), (2, false), (0, true), (2, true)] {
        let delay = Duration::from_millis(delay_ms);
        let thread_count = Arc::new(AtomicUsize::new(0));
        let counter = Arc::clone(&thread_count);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .on_thread_start(move || _ = counter.fetch_add(1, Relaxed))
            .build()
            .unwrap();
        let exchange =
            async { tokio::time::timeout(TIMEOUT, exchange_frames(delay, is_busy)).await };
        runtime.block_on(exchange).unwrap();
        assert!(thread_count.load(Relaxed) > 0);
    }
}
