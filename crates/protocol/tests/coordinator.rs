//! What one aggregator node sends to members and to its peers.

use std::collections::BTreeSet;

use nilhaven_crypto::sealing::SealedToken;
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::aggregator::{AggregatorNode, Position};
use nilhaven_protocol::consortium::{Consortium, Version, Versions};
use nilhaven_protocol::decision_store::MemoryStore;
use nilhaven_protocol::message::{
    AcceptorMessage, AggregatorMessage, CoordinatorMessage, Handoff, MAX_BATCH_TOKENS,
    MemberMessage, MemberQuery, Message, MessageError, Ping, Prepare, PrepareKind, Status, Submit,
};
use nilhaven_protocol::node::Node as _;
use nilhaven_protocol::query::{Fingerprint, MAX_IDENTIFIERS, QueryId, QueryKey};
use nilhaven_protocol::time::{MILLISECOND, Micros, Now, SECOND};
use nilhaven_protocol::timing::{QUERY_DEADLINE, QUERY_LIFETIME};
use nilhaven_protocol::tuning::Tuning;
use nilhaven_protocol::value::Ballot;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

const POSITION: Position = Position {
    aggregator: 0,
    committee: 0,
    aggregator_count: 3,
};
const MEMBER: MemberId = MemberId(0);
const MEMBER_NODE: NodeId = NodeId::Member {
    member: MEMBER,
    node: 0,
};
/// The time of the last step of [`start_coordinator`].
const READY_AT: Micros = 2 * SECOND;

fn create_now(monotonic: Micros) -> Now {
    Now {
        monotonic,
        unix_ms: 0,
    }
}

type Aggregator = AggregatorNode<MemoryStore>;

/// Runs a committee until [`READY_AT`], and returns its first node.
fn start_coordinator() -> Aggregator {
    let consortium = generate_consortium(4, 3, 2, 2, &mut StdRng::seed_from_u64(0));
    let mut nodes = Vec::from_iter((0..3).map(|aggregator| {
        let versions = Versions::new(Version {
            consortium: Consortium::new(consortium.manifest.clone()),
            secrets: consortium.aggregator_secrets[usize::from(aggregator)].clone(),
            installed_at: None,
        });
        let key_share = consortium.key_shares[usize::from(aggregator)].clone();
        let mut node = Aggregator::new(
            Position {
                aggregator,
                ..POSITION
            },
            &Tuning::default(),
            versions,
            key_share,
            [aggregator; 32],
            0,
        );
        node.attach_store(MemoryStore::default(), 0);
        node
    }));
    for now in (0..=READY_AT)
        .step_by(5 * MILLISECOND as usize)
        .map(create_now)
    {
        for sender in 0..3 {
            let node = &mut nodes[usize::from(sender)];
            node.handle_timeout(now);
            let frames = Vec::from_iter(std::iter::from_fn(|| node.poll_transmit()));
            while let Some(job) = node.poll_job() {
                node.handle_job_output((job.run)(now.monotonic), now);
            }
            node.handle_sync_result(Ok(node.get_store().unwrap().get_last_sequence()));
            for frame in frames {
                let index = POSITION
                    .list_nodes()
                    .position(|node| node == frame.destination)
                    .unwrap();
                nodes[index]
                    .handle_frame(POSITION.get_node(sender), &frame.bytes, now)
                    .unwrap();
            }
        }
    }
    nodes.swap_remove(0)
}

fn decode_at_member(frame: &[u8]) -> Result<Vec<Message>, MessageError> {
    Message::decode_frame(POSITION.get_node(0), MEMBER_NODE, frame).collect()
}

/// Runs a step, and returns its messages to [`MEMBER_NODE`].
fn run_step(coordinator: &mut Aggregator, time: Micros) -> Vec<Message> {
    coordinator.handle_timeout(create_now(time));
    let frames = std::iter::from_fn(|| coordinator.poll_transmit());
    frames
        .filter(|frame| frame.destination == MEMBER_NODE)
        .flat_map(|frame| decode_at_member(&frame.bytes).unwrap())
        .collect()
}

fn create_ping(time: Micros) -> MemberMessage {
    MemberMessage::Ping(Ping {
        sent_at: time,
        round_trip: Some(1_000),
        min_round_trip: 1_000,
        manifest_version: 1,
        is_responder_ready: true,
        is_uplink: true,
        known_run_id: None,
        suspect_ids: Default::default(),
    })
}

/// Announces [`MEMBER_NODE`] as ready, and returns the reply.
fn send_ping(coordinator: &mut Aggregator, time: Micros) -> Status {
    let ping = create_ping(time);
    coordinator
        .handle_frame(MEMBER_NODE, &Message::from(ping).encode(), create_now(time))
        .unwrap();
    match run_step(coordinator, time).swap_remove(0) {
        Message::Aggregator(AggregatorMessage::Status(status)) => status,
        other => panic!("expected a status, got {other:?}"),
    }
}

fn create_query(number: usize) -> MemberQuery {
    MemberQuery {
        member: MEMBER,
        node: 0,
        submit: Submit {
            batch_at: None,
            query_id: QueryId((number as u128).to_be_bytes()),
            fingerprint: Fingerprint([1; 16]),
            manifest_version: 1,
            sealed_tokens: vec![SealedToken([2; 16]); MAX_IDENTIFIERS].into(),
            cut_off: READY_AT + QUERY_DEADLINE,
            expires_at: READY_AT + QUERY_DEADLINE,
            failed_coordinators: 0,
            successors: vec![0].into(),
            share_slacks: Default::default(),
            is_retry_only: false,
            lookup_epoch: None,
            requires_complete: false,
            is_background: false,
        },
    }
}

#[test]
fn large_takeover_is_split_into_batches_that_members_accept() {
    let query_count = 2 * MAX_BATCH_TOKENS / MAX_IDENTIFIERS + 1;
    let mut coordinator = start_coordinator();
    send_ping(&mut coordinator, READY_AT);
    let handoff = CoordinatorMessage::Handoff(Handoff {
        sent_at: READY_AT,
        queries: (0..query_count).map(create_query).collect(),
    });
    let now = create_now(READY_AT);
    coordinator
        .handle_frame(POSITION.get_node(1), &Message::from(handoff).encode(), now)
        .unwrap();
    coordinator.handle_disconnect(POSITION.get_node(1), now);

    let mut labels = BTreeSet::new();
    for message in run_step(&mut coordinator, READY_AT + MILLISECOND) {
        if let Message::Aggregator(AggregatorMessage::Batch(request)) = message {
            labels.extend(request.batch.labels.clone());
        }
    }
    assert_eq!(labels.len(), query_count * MAX_IDENTIFIERS);
}

#[test]
fn status_with_more_round_trips_than_aggregators_is_refused() {
    let status = AggregatorMessage::Status(Status {
        peer_round_trips: vec![None; 10],
        ..send_ping(&mut start_coordinator(), READY_AT)
    });
    let result = decode_at_member(&Message::from(status).encode());
    assert!(matches!(result, Err(MessageError::Invalid(_))));
}

/// Returns whether a peer's prepare gets a promise after it has waited `wait` for the acceptor's job.
fn is_prepare_answered(wait: Micros) -> bool {
    let (mut node, peer) = (start_coordinator(), POSITION.get_node(1));
    let prepare = Message::from(AcceptorMessage::Prepare(Prepare {
        roster: u32::MAX,
        ballot: Ballot::default(),
        kind: PrepareKind::Ordinary,
        keys: Vec::new(),
        background_count: 0,
    }));
    (node.handle_frame(peer, &prepare.encode(), create_now(READY_AT))).unwrap();
    let now = create_now(READY_AT + wait);
    node.handle_timeout(now);
    while let Some(job) = node.poll_job() {
        node.handle_job_output((job.run)(now.monotonic), now);
    }
    node.handle_timeout(create_now(now.monotonic + QUERY_DEADLINE));
    let mut frames = std::iter::from_fn(|| node.poll_transmit());
    frames.any(|frame| {
        Message::decode_frame(POSITION.get_node(0), peer, &frame.bytes).any(|message| {
            matches!(
                message,
                Ok(Message::Coordinator(CoordinatorMessage::Promise(_)))
            )
        })
    })
}

#[test]
fn an_acceptor_drops_a_prepare_that_has_outlived_its_queries() {
    assert!(is_prepare_answered(QUERY_LIFETIME - 1));
    assert!(!is_prepare_answered(QUERY_LIFETIME));
}

/// Returns whether aggregator 2 overrides the promise to aggregator 1, once that has been silent for `silence`.
fn is_takeover_promised(silence: Micros) -> bool {
    let mut node = start_coordinator();
    let mut send_prepare = |sender: u8, kind, time| {
        let prepare = Message::from(AcceptorMessage::Prepare(Prepare {
            roster: u32::MAX,
            ballot: Ballot {
                epoch: node.get_coordinator().get_acceptor_state().usable_epoch,
                round: sender.into(),
                incarnation: sender.into(),
            },
            kind,
            keys: vec![QueryKey {
                member: MEMBER,
                query_id: QueryId((1_000u128 << 80).to_be_bytes()),
            }],
            background_count: 0,
        }));
        let (peer, now) = (POSITION.get_node(sender), create_now(time));
        node.handle_frame(peer, &prepare.encode(), now).unwrap();
        node.handle_timeout(now);
        while let Some(job) = node.poll_job() {
            node.handle_job_output((job.run)(time), now);
            node.handle_sync_result(Ok(node.get_store().unwrap().get_last_sequence()));
            node.handle_timeout(now);
        }
        let frames = std::iter::from_fn(|| node.poll_transmit());
        let mut replies = frames
            .filter(|frame| frame.destination == peer)
            .flat_map(|frame| {
                Vec::from_iter(Message::decode_frame(
                    POSITION.get_node(0),
                    peer,
                    &frame.bytes,
                ))
            });
        let promise = replies.find_map(|message| match message.unwrap() {
            Message::Coordinator(CoordinatorMessage::Promise(promise)) => Some(promise),
            _ => None,
        });
        promise.unwrap().exceptions.is_empty()
    };
    // By then the committee's clock has passed the acceptor's watermark.
    let prepared_at = READY_AT + 5 * MILLISECOND;
    assert!(send_prepare(1, PrepareKind::Ordinary, prepared_at));
    send_prepare(2, PrepareKind::Takeover(0b010), prepared_at + silence)
}

#[test]
fn a_takeover_preempts_only_a_coordinator_that_the_acceptor_does_not_hear() {
    assert!(!is_takeover_promised(5 * MILLISECOND));
    assert!(is_takeover_promised(10 * MILLISECOND));
}

#[test]
fn a_flood_of_messages_is_refused_only_for_its_member_and_while_it_lasts() {
    let submit = MemberMessage::Submit(create_query(0).submit);
    for (message, limit) in [(create_ping(READY_AT), 5_000), (submit, 100_000)] {
        let mut coordinator = start_coordinator();
        let frame = Message::from(message).encode();
        let mut send_frame = |member, node, time| {
            let (sender, now) = (NodeId::Member { member, node }, create_now(time));
            // A new connection does not renew the quota.
            coordinator.handle_disconnect(sender, now);
            coordinator.handle_frame(sender, &frame, now)
        };
        for index in 0..limit {
            assert_eq!(send_frame(MEMBER, (index % 5) as u8, READY_AT), Ok(()));
        }
        assert_eq!(
            send_frame(MEMBER, 0, READY_AT),
            Err(MessageError::RateExceeded(MEMBER))
        );
        assert_eq!(send_frame(MemberId(1), 0, READY_AT), Ok(()));
        assert_eq!(send_frame(MEMBER, 0, READY_AT + MILLISECOND), Ok(()));
    }
}
