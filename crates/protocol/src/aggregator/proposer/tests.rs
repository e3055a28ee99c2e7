use rand::SeedableRng as _;

use super::*;
use crate::message::{MAX_BATCH_TOKENS, Message};
use crate::query::{Fingerprint, QueryId};

const POSITION: Position = Position {
    aggregator: 0,
    committee: 0,
    aggregator_count: 3,
};
const KEY: QueryKey = QueryKey {
    query_id: QueryId([1; 16]),
    member: MemberId(0),
};
const FIRST_COORDINATOR: NodeBits = 0b100;
const CUT_OFF: Micros = 60 * MILLISECOND;

fn create_value() -> (Arc<Basis>, Vec<Entry>) {
    let basis = Basis {
        manifest_version: 1,
        scoring: None,
    };
    let entry = Entry {
        key: KEY,
        fingerprint: Fingerprint([2; 16]),
        masked_sums: Default::default(),
    };
    (Arc::new(basis), vec![entry])
}

fn list_destinations(outbox: Outbox) -> Vec<NodeId> {
    Vec::from_iter(outbox.into_frames().iter().map(|frame| frame.destination))
}

fn create_submit(failed_coordinators: NodeBits) -> Submit {
    Submit {
        batch_at: None,
        query_id: KEY.query_id,
        fingerprint: Fingerprint([2; 16]),
        manifest_version: 1,
        sealed_tokens: Default::default(),
        cut_off: CUT_OFF,
        expires_at: 2 * CUT_OFF,
        failed_coordinators,
        successors: Default::default(),
        share_slacks: Default::default(),
        is_retry_only: false,
        lookup_epoch: None,
        requires_complete: false,
        is_background: false,
    }
}

/// Returns a proposer that has taken a query over at time 0, and has prepared it only at aggregator 1.
fn start_takeover() -> Proposer {
    let mut proposer = Proposer::new(POSITION, 0, StdRng::seed_from_u64(0));
    (proposer.failed_peers, proposer.takeover_peers) = (FIRST_COORDINATOR, 0b010);
    let mut outbox = Outbox::default();
    proposer.start_query(KEY, 0, &create_submit(FIRST_COORDINATOR), 0);
    proposer.send_prepares(0, &mut outbox);
    assert_eq!(list_destinations(outbox), [POSITION.get_node(1)]);
    proposer
}

fn add_value(proposer: &mut Proposer) {
    proposer.handle_values(create_value(), 0, &mut Outbox::default());
}

fn is_prepared_locally(proposer: &mut Proposer, now: Micros) -> bool {
    let mut outbox = Outbox::default();
    proposer.release_prepares(now, &mut outbox);
    list_destinations(outbox).contains(&POSITION.get_node(0))
}

#[test]
fn a_takeover_from_a_silent_coordinator_prepares_locally_once_it_has_a_value() {
    let mut proposer = start_takeover();
    assert!(!is_prepared_locally(&mut proposer, 0));
    add_value(&mut proposer);
    assert!(is_prepared_locally(&mut proposer, 0));
}

#[test]
fn a_second_failure_releases_a_prepare_without_a_value() {
    let mut proposer = start_takeover();
    (proposer.failed_peers, proposer.takeover_peers) = (0b110, 0);
    assert!(is_prepared_locally(&mut proposer, 0));
}

#[test]
fn a_coordinator_that_is_heard_again_has_until_the_cut_off_for_its_accept() {
    let mut proposer = start_takeover();
    (proposer.failed_peers, proposer.takeover_peers) = (0, 0);
    add_value(&mut proposer);
    assert!(!is_prepared_locally(&mut proposer, CUT_OFF - 1));
    assert!(is_prepared_locally(&mut proposer, CUT_OFF));
}

#[test]
fn a_working_coordinator_that_has_the_query_is_not_preempted_at_the_cut_off() {
    let mut proposer = start_takeover();
    proposer.observe_handoff(2, [KEY], 0);
    (proposer.failed_peers, proposer.takeover_peers) = (0, 0);
    add_value(&mut proposer);
    assert!(!is_prepared_locally(
        &mut proposer,
        CUT_OFF + MAX_MARGIN - 1
    ));
    assert!(is_prepared_locally(&mut proposer, CUT_OFF + MAX_MARGIN));
}

#[test]
fn a_delayed_prepare_waits_while_a_working_coordinator_has_the_query() {
    let mut proposer = Proposer::new(POSITION, 0, StdRng::seed_from_u64(0));
    proposer.start_query(KEY, 0, &create_submit(FIRST_COORDINATOR), 0);
    proposer.delay_prepare(KEY, 0);
    proposer.observe_handoff(2, [KEY], 0);
    proposer.failed_peers = 0;
    assert!(!proposer.handle_tick(0, 0));
    proposer.failed_peers = FIRST_COORDINATOR;
    assert!(proposer.handle_tick(0, 0));
}

#[test]
fn the_accept_of_a_coordinator_that_is_heard_again_is_not_voided() {
    let mut proposer = start_takeover();
    (proposer.failed_peers, proposer.takeover_peers) = (0, 0);
    let (basis, entries) = create_value();
    let accept = Accept {
        roster: 0,
        proposal: Proposal {
            ballot: Ballot::default(),
            basis,
            entries,
        },
        gateways: vec![1],
        share_slacks: vec![Default::default()],
        zero_seed: [0; 32],
        proposed_at_ms: 0,
    };
    proposer.adopt_values(&accept, 0, &mut Outbox::default());
    assert!(!is_prepared_locally(&mut proposer, CUT_OFF));
}

/// Decodes the messages of `outbox` to the local acceptor, as their receiver does.
fn decode_local_messages(outbox: Outbox) -> Vec<Message> {
    let (local, frames) = (POSITION.get_node(0), outbox.into_frames());
    let frames = frames.iter().filter(|frame| frame.destination == local);
    let messages = frames.flat_map(|frame| Message::decode_frame(local, local, &frame.bytes));
    messages.map(Result::unwrap).collect()
}

#[test]
fn a_burst_of_refusals_is_split_into_valid_prepares_and_accepts() {
    let mut proposer = Proposer::new(POSITION, 0, StdRng::seed_from_u64(0));
    let (basis, entries) = create_value();
    let entries = Vec::from_iter((0..=2 * MAX_BATCH_TOKENS as u128).map(|number| Entry {
        key: QueryKey {
            query_id: QueryId(number.to_be_bytes()),
            ..KEY
        },
        ..entries[0].clone()
    }));
    for entry in &entries {
        proposer.start_query(entry.key, 0, &create_submit(0), 0);
    }
    let (mut prepares, mut accepts) = (Outbox::default(), Outbox::default());
    proposer.send_prepares(0, &mut prepares);
    proposer.handle_values((basis, entries.clone()), 0, &mut accepts);
    let mut largest_key_count = 0;
    for message in decode_local_messages(prepares) {
        let Message::Acceptor(AcceptorMessage::Prepare(prepare)) = message else {
            panic!("expected a prepare, got {message:?}");
        };
        largest_key_count = largest_key_count.max(prepare.keys.len());
        for sender in 0..2 {
            let promise = Promise {
                ballot: prepare.ballot,
                exceptions: Vec::new(),
            };
            proposer.handle_promise(sender, promise, 0, &mut accepts);
        }
    }
    let mut proposed = Vec::new();
    for message in decode_local_messages(accepts) {
        let Message::Acceptor(AcceptorMessage::Accept(accept)) = message else {
            panic!("expected an accept, got {message:?}");
        };
        proposed.extend(accept.proposal.entries.clone());
    }
    assert_eq!(proposed, entries);
    assert_eq!(largest_key_count, MAX_PREPARE_KEYS);
}

#[test]
fn an_ordinary_query_replaces_one_that_only_looks_for_a_value() {
    let mut proposer = Proposer::new(POSITION, 0, StdRng::seed_from_u64(0));
    let (ordinary, mut retry) = (create_submit(0), create_submit(0));
    retry.is_retry_only = true;
    proposer.start_retry(KEY, 0, &retry, 0);
    assert!(proposer.join_query(KEY, 1, &retry));
    assert!(!proposer.join_query(KEY, 2, &ordinary));
    proposer.start_query(KEY, 2, &ordinary, 0);
    assert!(proposer.join_query(KEY, 0, &retry));
    let query = &proposer.queries[&KEY];
    assert_eq!((query.gateways, query.value.is_none()), (0b111, true));
    assert_eq!(proposer.count_queries(KEY.member), (1, 1));
}

#[test]
fn a_rejected_query_lets_another_coordinator_prepare_at_once() {
    use crate::aggregator::registers::Registers;
    use crate::decision_store::MemoryStore;

    let mut registers = Registers::new(MemoryStore::default());
    let mut proposer = Proposer::new(POSITION, 0, StdRng::seed_from_u64(0));
    proposer.start_query(KEY, 0, &create_submit(0), 0);
    let mut outbox = Outbox::default();
    proposer.send_prepares(0, &mut outbox);
    let [Message::Acceptor(AcceptorMessage::Prepare(prepare))] = &decode_local_messages(outbox)[..]
    else {
        panic!("the proposer has sent no single prepare");
    };
    let promise = registers.prepare(prepare, |_| true, 0).unwrap();
    let mut rival = prepare.clone();
    (rival.ballot.round, rival.ballot.incarnation) = (9, !prepare.ballot.incarnation);
    let is_blocked = |registers: &mut Registers<_>| {
        !(registers.prepare(&rival, |_| true, 0).unwrap().exceptions).is_empty()
    };
    assert!(is_blocked(&mut registers));

    let mut outbox = Outbox::default();
    (0..2).for_each(|sender| proposer.handle_promise(sender, promise.clone(), 0, &mut outbox));
    proposer.handle_shortfall(&[KEY], Rejection::TooFewResponders, 0, &mut outbox);
    for message in decode_local_messages(outbox) {
        if let Message::Acceptor(AcceptorMessage::Release(ballot, keys)) = message {
            registers.release_promises(ballot, &keys);
        }
    }
    assert!(!is_blocked(&mut registers));
}
