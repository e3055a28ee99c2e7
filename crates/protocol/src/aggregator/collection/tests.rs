//! The rules that depend on a batch's own manifest version.

use nilhaven_crypto::sealing::SealedToken;
use nilhaven_manifest::NodeId;
use nilhaven_manifest::testing::generate_consortium;
use nilhaven_standby::{OwnerCover, VersionId};
use rand::SeedableRng as _;
use rand::rngs::StdRng;

use super::*;
use crate::aggregator::Position;
use crate::consortium::Consortium;
use crate::message::{AcceptorMessage, AggregatorMessage, Message, Ping, Promise, Submit};
use crate::query::QueryId;
use crate::time::SECOND;

const POSITION: Position = Position {
    aggregator: 0,
    committee: 0,
    aggregator_count: 3,
};
const MEMBER_COUNT: u16 = 6;
const MIN_RESPONDERS: u16 = 3;
const COHORT_SIZE: u16 = 2;

fn decode_messages(outbox: Outbox) -> Vec<Message> {
    let sender: NodeId = POSITION.get_node(0);
    let mut messages = Vec::new();
    for frame in outbox.into_frames() {
        let decoded = Message::decode_frame(sender, frame.destination, &frame.bytes);
        messages.extend(decoded.map(Result::unwrap));
    }
    messages
}

/// Polls a prepared batch of version 1 while the members in `linked` are available, and returns what it sends.
/// Member 0 has a cover that requires `approved`: a k and a cohort size.
fn poll_batch(
    linked: std::ops::Range<u16>,
    approved: (u16, u16),
    shortfall_version: Option<u32>,
) -> Vec<Message> {
    let mut rng = StdRng::seed_from_u64(0);
    let mut generated = generate_consortium(MEMBER_COUNT, 3, COHORT_SIZE, MIN_RESPONDERS, &mut rng);
    let consortium = Consortium::new(generated.manifest);
    let key_holders = consortium.holders[0].key.iter();
    let cover = OwnerCover {
        version_id: VersionId([0; 16]),
        holder_nodes: (1..MEMBER_COUNT).map(|id| (MemberId(id), 1)).collect(),
        key_holders: key_holders.map(|&index| MemberId(index as u16)).collect(),
        valid_until: SECOND,
        min_responders: approved.0,
        cohort_size: approved.1,
    };
    let mut responders = Responders::new(MEMBER_COUNT.into());
    let ping = Ping {
        sent_at: 0,
        round_trip: Some(0),
        min_round_trip: 0,
        manifest_version: 1,
        is_responder_ready: true,
    };
    linked.for_each(|member| responders.handle_ping(MemberId(member), 0, &ping, 0));
    let query = MemberQuery {
        member: MemberId(1),
        node: 0,
        submit: Submit {
            query_id: QueryId([1; 16]),
            fingerprint: Fingerprint([1; 16]),
            manifest_version: 1,
            sealed_tokens: vec![SealedToken([2; 16])].into(),
            cut_off: SECOND,
            expires_at: SECOND,
            failed_coordinators: 0,
            successors: Default::default(),
            share_slacks: Default::default(),
            is_retry_only: false,
        },
    };

    let (mut proposer, mut outbox) = (Proposer::new(POSITION, 0, rng), Outbox::default());
    proposer.start_query(query.get_key(), 0, &query.submit, 0);
    proposer.send_prepares(0, &mut outbox);
    let messages = decode_messages(std::mem::take(&mut outbox));
    let Message::Acceptor(AcceptorMessage::Prepare(prepare)) = &messages[0] else {
        panic!("expected a prepare, got {messages:?}");
    };
    for sender in 0..2 {
        let promise = Promise {
            ballot: prepare.ballot,
            exceptions: Vec::new(),
        };
        proposer.handle_promise(sender, promise, 0, &mut outbox);
    }
    let version = Arc::new(Version {
        consortium,
        secrets: generated.aggregator_secrets.remove(0),
        installed_at: None,
    });
    let pending = PendingQuery {
        querier_index: 1,
        query,
    };
    Collection::new(0, version, &[pending], 0, 0).poll(&mut Context {
        responders: &mut responders,
        hedge_budget: &mut HedgeBudget::default(),
        member_round_trip: 0,
        cover_plan: &CoverPlan {
            owners: [(MemberId(0), cover)].into(),
        },
        proposer: &mut proposer,
        shortfall_version,
        is_isolated: false,
        now: 0,
        outbox: &mut outbox,
        events: &mut VecDeque::new(),
    });
    decode_messages(outbox)
}

#[test]
fn a_batch_uses_no_cover_whose_owner_has_not_approved_its_version() {
    let asks_holders = |approved| {
        let messages = poll_batch(1..MEMBER_COUNT, approved, None);
        messages.iter().any(|message| {
            matches!(message, Message::Aggregator(AggregatorMessage::Batch(request))
                if !request.standby_requests.is_empty())
        })
    };
    assert!(asks_holders((MIN_RESPONDERS, COHORT_SIZE)));
    assert!(!asks_holders((MIN_RESPONDERS + 1, COHORT_SIZE)));
    assert!(!asks_holders((MIN_RESPONDERS, COHORT_SIZE + 1)));
}

#[test]
fn only_a_batch_of_the_newest_version_is_refused_finally() {
    let refuse_batch = |newest_version| poll_batch(0..0, (0, 0), Some(newest_version)).remove(0);
    assert!(matches!(
        refuse_batch(1),
        Message::Acceptor(AcceptorMessage::Accept(_))
    ));
    assert!(matches!(
        refuse_batch(2),
        Message::Aggregator(AggregatorMessage::Rejected { .. })
    ));
}
