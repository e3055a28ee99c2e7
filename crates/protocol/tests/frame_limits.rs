//! Size limits that decoding enforces.

use std::sync::Arc;

use nilhaven_crypto::sharing::{FieldElement, Nonce};
use nilhaven_manifest::{MAX_MEMBERS, MemberId, NodeId};
use nilhaven_protocol::message::{
    Accept, AcceptorMessage, AggregatorMessage, CoordinatorMessage, Handoff, MAX_BATCH_TOKENS,
    MAX_PREPARE_KEYS, ManifestMessage, Message, MessageError, Promise, PromiseException,
    QueryShares, RecoveryRequest,
};
use nilhaven_protocol::query::{Fingerprint, MAX_IDENTIFIERS, QueryId, QueryKey};
use nilhaven_protocol::value::{
    Accepted, Ballot, Basis, Cover, Entry, Proposal, Scoring, SumFormat,
};
use nilhaven_transport::MAX_FRAME_BYTES;

const MEMBER: NodeId = NodeId::Member {
    member: MemberId(0),
    node: 0,
};
const AGGREGATOR: NodeId = NodeId::Aggregator {
    aggregator: 0,
    committee: 0,
};

fn is_over_limit(sender: NodeId, receiver: NodeId, message: impl Into<Message>) -> bool {
    match Message::decode_frame(sender, receiver, &message.into().encode())
        .next()
        .unwrap()
    {
        Ok(_) => false,
        Err(MessageError::Invalid(_)) => true,
        Err(error) => panic!("{error}"),
    }
}

fn create_shares(share_count: usize) -> AggregatorMessage {
    let shares = QueryShares {
        proposed_at_ms: u16::MAX,
        synced: Default::default(),
        query_id: QueryId([1; 16]),
        ballot: Ballot {
            epoch: u32::MAX,
            round: u64::MAX,
            incarnation: u64::MAX,
        },
        fingerprint: Fingerprint([2; 16]),
        manifest_version: u32::MAX,
        counts: None,
        shares: vec![Default::default(); share_count].into(),
        has_flags: true,
        is_time_lagging: false,
    };
    AggregatorMessage::Shares(shares)
}

fn create_accept(entry_count: usize) -> AcceptorMessage {
    let create_entry = |number: usize| Entry {
        key: QueryKey {
            query_id: QueryId((number as u128).to_be_bytes()),
            member: MemberId(0),
        },
        fingerprint: Fingerprint([2; 16]),
        masked_sums: Default::default(),
    };
    AcceptorMessage::Accept(Arc::new(Accept {
        proposed_at_ms: 0,
        proposal: Proposal {
            ballot: Ballot::default(),
            basis: Arc::new(Basis {
                manifest_version: 1,
                scoring: None,
            }),
            entries: (0..entry_count).map(create_entry).collect(),
        },
        gateways: vec![1; entry_count],
        share_slacks: vec![Default::default(); entry_count],
        roster: 0,
        zero_seed: [3; 32],
    }))
}

#[test]
fn accepts_and_shares_are_refused_above_their_limits() {
    assert!(!is_over_limit(
        AGGREGATOR,
        AGGREGATOR,
        create_accept(MAX_BATCH_TOKENS)
    ));
    assert!(is_over_limit(
        AGGREGATOR,
        AGGREGATOR,
        create_accept(MAX_BATCH_TOKENS + 1)
    ));
    assert!(!is_over_limit(
        AGGREGATOR,
        MEMBER,
        create_shares(MAX_IDENTIFIERS)
    ));
    assert!(is_over_limit(
        AGGREGATOR,
        MEMBER,
        create_shares(MAX_IDENTIFIERS + 1)
    ));
}

#[test]
fn only_a_manifest_may_exceed_the_limit_of_a_member_link() {
    for (sender, receiver) in [(AGGREGATOR, MEMBER), (MEMBER, AGGREGATOR)] {
        assert!(is_over_limit(sender, receiver, create_shares(1 << 19)));
        assert!(!is_over_limit(
            sender,
            receiver,
            ManifestMessage::Signed(vec![0; 2 << 20].into())
        ));
    }
}

#[test]
fn an_empty_handoff_and_a_repeated_bucket_are_refused() {
    let handoff = CoordinatorMessage::Handoff(Handoff {
        sent_at: 0,
        queries: Vec::new(),
    });
    assert!(is_over_limit(AGGREGATOR, AGGREGATOR, handoff));
    for (buckets, expected) in [([1, 2], false), ([1, 1], true), ([2, 1], true)] {
        let request = AcceptorMessage::RecoveryRequest {
            roster: 0,
            request_id: 0,
            request: RecoveryRequest::ReadValues {
                buckets: buckets.into(),
                from: None,
            },
        };
        assert_eq!(is_over_limit(AGGREGATOR, AGGREGATOR, request), expected);
    }
}

#[test]
fn the_largest_promise_fits_a_frame() {
    let cover = Cover {
        owner_index: MAX_MEMBERS as u16,
        key_holder_index: MAX_MEMBERS as u16,
        nonce: Nonce::default(),
    };
    // A covered member takes more bytes than a live one.
    let scoring = Scoring {
        digest: [0; 32],
        answered: [MAX_MEMBERS - 1].into_iter().collect(),
        nonces: vec![Nonce::default()],
        covers: vec![cover; MAX_MEMBERS],
        format: SumFormat::WithFlags,
        is_time_lagging: false,
    };
    let accepted = Accepted {
        ballot: Ballot::default(),
        basis: Arc::new(Basis {
            manifest_version: u32::MAX,
            scoring: Some(scoring),
        }),
        entry: Entry {
            key: QueryKey::create_first_in_bucket(0),
            fingerprint: Fingerprint([2; 16]),
            masked_sums: vec![FieldElement::ONE; 2 * MAX_IDENTIFIERS].into(),
        },
    };
    let promise = CoordinatorMessage::Promise(Promise {
        ballot: Ballot::default(),
        exceptions: vec![(u32::MAX, PromiseException::Accepted(accepted)); MAX_PREPARE_KEYS],
    });
    // The rest of the frame is left for the messages that precede the promise.
    assert!(Message::from(promise).encode().len() < MAX_FRAME_BYTES - (1 << 20));
}
