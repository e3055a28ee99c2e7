//! What one coordinator sends to members, with its peers played by the test.

use std::collections::BTreeSet;

use nilhaven_crypto::sealing::SealedToken;
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::aggregator::{AcceptorState, Coordinator, Position};
use nilhaven_protocol::consortium::{Consortium, Version, Versions};
use nilhaven_protocol::load::QueryRate;
use nilhaven_protocol::message::{
    AcceptorMessage, AggregatorMessage, CoordinatorMessage, Handoff, Heartbeat, MAX_BATCH_TOKENS,
    MemberMessage, MemberQuery, Message, MessageError, Outbox, Ping, Prepare, Status, Submit,
};
use nilhaven_protocol::query::{Fingerprint, MAX_IDENTIFIERS, QueryId};
use nilhaven_protocol::time::{MILLISECOND, Micros, Now, QUERY_DEADLINE, SECOND};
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
/// The time of the last tick of [`start_coordinator`].
const READY_AT: Micros = 2 * SECOND;

fn create_now(monotonic: Micros) -> Now {
    Now {
        monotonic,
        unix_ms: 0,
    }
}

/// Returns a coordinator that has heard both of its peers until [`READY_AT`].
fn start_coordinator() -> Coordinator {
    let mut consortium = generate_consortium(4, 3, 2, 2, &mut StdRng::seed_from_u64(0));
    let versions = Versions::new(Version {
        consortium: Consortium::new(consortium.manifest),
        secrets: consortium.aggregator_secrets.remove(0),
        installed_at: None,
    });
    let mut coordinator = Coordinator::new(POSITION, Tuning::default(), versions, [0; 32], 0);
    coordinator.set_acceptor_state(AcceptorState {
        is_voting: true,
        usable_epoch: 1,
        ..AcceptorState::default()
    });
    for time in (0..=READY_AT).step_by(5 * MILLISECOND as usize) {
        let outbox = &mut Outbox::default();
        for peer in [1, 2] {
            let heartbeat = CoordinatorMessage::Heartbeat(Heartbeat {
                now: create_now(time),
                echo: Some(time),
                manifest_version: 1,
                is_voting: true,
                is_isolated: false,
                is_idle: false,
                usable_epoch: 1,
                absences: Vec::new(),
            });
            coordinator.handle_peer_message(peer, heartbeat, time, outbox);
        }
        coordinator.handle_tick(create_now(time), outbox);
    }
    coordinator
}

fn decode_at_member(frame: &[u8]) -> Result<Message, MessageError> {
    Message::decode(POSITION.get_node(0), MEMBER_NODE, frame)
}

/// Announces [`MEMBER_NODE`] as ready, and returns the reply.
fn send_ping(coordinator: &mut Coordinator, time: Micros) -> Status {
    let ping = MemberMessage::Ping(Ping {
        sent_at: time,
        round_trip: Some(1_000),
        manifest_version: 1,
        is_responder_ready: true,
    });
    let mut outbox = Outbox::default();
    coordinator.handle_member_message(MEMBER, 0, ping, create_now(time), &mut outbox);
    match decode_at_member(&outbox.frames[0].bytes) {
        Ok(Message::Aggregator(AggregatorMessage::Status(status))) => status,
        other => panic!("expected a status, got {other:?}"),
    }
}

fn create_query(number: usize) -> MemberQuery {
    MemberQuery {
        member: MEMBER,
        node: 0,
        submit: Submit {
            query_id: QueryId((number as u128).to_be_bytes()),
            fingerprint: Fingerprint([1; 16]),
            manifest_version: 1,
            sealed_tokens: vec![SealedToken([2; 16]); MAX_IDENTIFIERS].into(),
            cut_off: READY_AT + QUERY_DEADLINE,
            expires_at: READY_AT + QUERY_DEADLINE,
            failed_coordinators: 0,
            successors: vec![0].into(),
            share_senders: 0b111,
        },
    }
}

#[test]
fn large_takeover_is_split_into_batches_that_members_accept() {
    let query_count = 2 * MAX_BATCH_TOKENS / MAX_IDENTIFIERS + 1;
    let (mut coordinator, mut outbox) = (start_coordinator(), Outbox::default());
    send_ping(&mut coordinator, READY_AT);
    let handoff = CoordinatorMessage::Handoff(Handoff {
        sent_at: READY_AT,
        queries: (0..query_count).map(create_query).collect(),
    });
    coordinator.handle_peer_message(1, handoff, READY_AT, &mut outbox);
    coordinator.handle_disconnect(POSITION.get_node(1), READY_AT);
    coordinator.handle_tick(create_now(READY_AT + MILLISECOND), &mut outbox);

    let mut labels = BTreeSet::new();
    for frame in outbox.frames {
        if frame.destination == MEMBER_NODE
            && let Message::Aggregator(AggregatorMessage::Batch(batch)) =
                decode_at_member(&frame.bytes).unwrap()
        {
            labels.extend(batch.labels);
        }
    }
    assert_eq!(labels.len(), query_count * MAX_IDENTIFIERS);
}

#[test]
fn status_does_not_count_the_queries_of_a_small_batch() {
    let mut coordinator = start_coordinator();
    let prepare = AcceptorMessage::Prepare(Prepare {
        ballot: Ballot::default(),
        preempts: false,
        keys: vec![create_query(0).get_key()],
    });
    coordinator.observe_acceptor_message(1, &prepare, READY_AT);
    let time = READY_AT + 100 * MILLISECOND;
    coordinator.handle_tick(create_now(time), &mut Outbox::default());
    assert_eq!(coordinator.get_query_rate(), QueryRate(10));
    assert_eq!(send_ping(&mut coordinator, time).query_rate, QueryRate(0));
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
