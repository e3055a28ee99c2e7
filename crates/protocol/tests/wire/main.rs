//! The wire format: pinned bytes, roles, limits, and arbitrary input.

mod samples;

use std::sync::Arc;

use nilhaven_crypto::Label;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::message::*;
use nilhaven_protocol::query::MAX_IDENTIFIERS;
use nilhaven_protocol::value::Cover;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use samples::*;

const MEMBER: NodeId = NodeId::Member {
    member: MemberId(1),
    node: 0,
};
const FIRST_COMMITTEE: NodeId = NodeId::Aggregator {
    aggregator: 0,
    committee: 0,
};
const SECOND_COMMITTEE: NodeId = NodeId::Aggregator {
    aggregator: 1,
    committee: 1,
};

fn decode_first(sender: NodeId, receiver: NodeId, frame: &[u8]) -> Result<Message, MessageError> {
    let messages: Result<Vec<_>, _> = Message::decode_frame(sender, receiver, frame).collect();
    messages?
        .into_iter()
        .next()
        .ok_or(MessageError::Malformed("the frame is empty".to_owned()))
}

/// Decodes `frame` on a link whose roles permit its first byte, which is the [`Message`] variant.
fn decode_on_permitted_link(frame: &[u8]) -> Result<Message, MessageError> {
    match frame.first() {
        Some(0) => decode_first(MEMBER, FIRST_COMMITTEE, frame),
        Some(1) => decode_first(FIRST_COMMITTEE, MEMBER, frame),
        Some(5) => decode_first(MEMBER, MEMBER, frame),
        _ => decode_first(FIRST_COMMITTEE, FIRST_COMMITTEE, frame),
    }
}

/// After a release, other bytes need a new [`WIRE_PROTOCOL`].
/// Before one, `UPDATE_FIXTURES=1 cargo test -p nilhaven-protocol --test wire` rewrites the fixture.
#[test]
fn every_message_has_its_pinned_bytes() {
    assert_eq!(WIRE_PROTOCOL, "nilhaven-query/7");
    let messages = list_messages();
    let encode_line = |message: &Message| hex::encode(message.encode()) + "\n";
    let lines: String = messages.iter().map(encode_line).collect();
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v7-frames.hex");
    if std::env::var_os("UPDATE_FIXTURES").is_some() {
        std::fs::write(path, &lines).unwrap();
    }
    let fixture = std::fs::read_to_string(path).unwrap();
    assert!(lines == fixture, "the frames differ from {path}:\n{lines}");
    for (line, message) in fixture.lines().zip(messages) {
        assert_eq!(
            decode_on_permitted_link(&hex::decode(line).unwrap()),
            Ok(message)
        );
    }
}

#[test]
fn only_a_hash_message_decodes_as_a_manifest_hash() {
    for message in list_messages() {
        let expected = match message {
            Message::Manifest(ManifestMessage::Hash(hash)) => Some(hash),
            _ => None,
        };
        assert_eq!(ManifestHash::decode_frame(&message.encode()), expected);
    }
}

/// Any other request could unmask a member's level for a chosen token.
#[test]
fn an_audit_request_needs_the_label_and_the_sealed_token_of_its_seed() {
    let changes: [fn(&mut Batch); 3] = [
        |batch| batch.labels[0].0[0] ^= 1,
        |batch| batch.sealed_tokens[0].0[0] ^= 1,
        |batch| {
            batch.labels.push(batch.labels[0]);
            batch.sealed_tokens.push(create_batch().sealed_tokens[0]);
        },
    ];
    for change_batch in changes {
        let mut request = create_audit_request();
        change_batch(Arc::make_mut(&mut request.batch));
        let frame = Message::from(CoordinatorMessage::AuditRequest(request)).encode();
        assert!(matches!(
            decode_on_permitted_link(&frame),
            Err(MessageError::Invalid(_))
        ));
    }
}

#[test]
fn each_message_is_permitted_only_between_its_roles() {
    let within_committees = [
        (FIRST_COMMITTEE, FIRST_COMMITTEE),
        (SECOND_COMMITTEE, SECOND_COMMITTEE),
    ];
    let nodes = [MEMBER, FIRST_COMMITTEE, SECOND_COMMITTEE];
    for message in list_messages() {
        for link @ (sender, receiver) in nodes
            .into_iter()
            .flat_map(|sender| nodes.map(|receiver| (sender, receiver)))
        {
            let is_permitted = match &message {
                Message::Member(_) => sender == MEMBER && receiver != MEMBER,
                Message::Aggregator(_) => sender != MEMBER && receiver == MEMBER,
                Message::Manifest(_) => true,
                Message::Sibling(_) => link == (MEMBER, MEMBER),
                _ if within_committees.contains(&link) => true,
                Message::Acceptor(AcceptorMessage::RecoveryRequest { request, .. }) => {
                    let is_write = matches!(
                        request,
                        RecoveryRequest::SyncEpoch(..)
                            | RecoveryRequest::Confirm(_)
                            | RecoveryRequest::Fence(_)
                            | RecoveryRequest::RevokeMarker(_)
                            | RecoveryRequest::AnnounceEpoch(_)
                    );
                    !is_write && link == (SECOND_COMMITTEE, FIRST_COMMITTEE)
                }
                Message::Acceptor(AcceptorMessage::RecoveryReply { .. }) => {
                    link == (FIRST_COMMITTEE, SECOND_COMMITTEE)
                }
                Message::Acceptor(_) | Message::Coordinator(_) => false,
            };
            let expected = is_permitted
                .then(|| message.clone())
                .ok_or(MessageError::WrongRole { sender, receiver });
            assert_eq!(decode_first(sender, receiver, &message.encode()), expected);
        }
    }
}

#[test]
fn a_member_node_number_must_fit_a_bitmap() {
    let frame = Message::from(MemberMessage::BatchReply {
        batch_id: 1,
        reply: BatchReply::Decline,
    })
    .encode();
    let decode_from = |node| {
        decode_first(
            NodeId::Member {
                member: MemberId(1),
                node,
            },
            FIRST_COMMITTEE,
            &frame,
        )
    };
    assert!(decode_from(15).is_ok());
    assert!(matches!(
        decode_from(16),
        Err(MessageError::WrongRole { .. })
    ));
}

/// Returns the cause for which `message` is invalid, or an empty string.
fn find_cause(message: impl Into<Message>) -> &'static str {
    match decode_on_permitted_link(&message.into().encode()) {
        Ok(_) => "",
        Err(MessageError::Invalid(cause)) => cause,
        Err(error) => panic!("{error}"),
    }
}

#[test]
fn counts_are_accepted_exactly_up_to_their_limits() {
    for (count, is_valid) in [
        (0, false),
        (MAX_IDENTIFIERS, true),
        (MAX_IDENTIFIERS + 1, false),
    ] {
        let (mut submit, mut accept) = (create_submit(), create_accept());
        submit.sealed_tokens.resize(count, submit.sealed_tokens[0]);
        assert_eq!(
            find_cause(MemberMessage::Submit(submit)).is_empty(),
            is_valid
        );
        accept.proposal.entries[0]
            .masked_sums
            .resize(2 * count, Default::default());
        assert_eq!(
            find_cause(AcceptorMessage::Accept(accept.into())).is_empty(),
            is_valid
        );
    }
    for (count, is_valid) in [(0, false), (MAX_ELEMENTS, true), (MAX_ELEMENTS + 1, false)] {
        let mut request = create_evaluate();
        request.elements.resize(count, Default::default());
        assert_eq!(
            find_cause(MemberMessage::Evaluate(request)).is_empty(),
            is_valid
        );
    }
    for (count, is_valid) in [(MAX_BATCH_TOKENS, true), (MAX_BATCH_TOKENS + 1, false)] {
        let mut batch = create_batch();
        batch.labels = (0..count as u128)
            .map(|index| Label(index.to_be_bytes()))
            .collect();
        batch.sealed_tokens.resize(count, batch.sealed_tokens[0]);
        assert_eq!(find_cause(wrap_batch(batch)).is_empty(), is_valid);
    }
}

#[test]
fn an_inconsistent_message_is_refused_with_its_cause() {
    // Two tokens under one label would share a mask, and their difference would be in the clear.
    let mut batch = create_batch();
    batch.labels[1] = batch.labels[0];
    assert!(find_cause(wrap_batch(batch.clone())).contains("strictly ascending"));
    batch.labels.pop();
    assert!(find_cause(wrap_batch(batch)).contains("one label for each"));

    let [mut foreign_gateway, mut foreign_successor] = [(); 2].map(|()| create_handoff());
    foreign_gateway.queries[0].node = 16;
    assert!(find_cause(CoordinatorMessage::Handoff(foreign_gateway)).contains("gateway"));
    foreign_successor.queries[0].submit.successors[0] = 16;
    assert!(find_cause(CoordinatorMessage::Handoff(foreign_successor)).contains("successors"));

    let mut batch = create_batch();
    batch.flag_key_versions.push((MemberId(4), 1));
    assert!(find_cause(wrap_batch(batch)).contains("flag_key_versions"));

    let mut accept = create_accept();
    accept.proposal.entries[0]
        .masked_sums
        .push(Default::default());
    assert!(find_cause(AcceptorMessage::Accept(accept.into())).contains("1 to 8 sums"));

    let mut promise = create_promise();
    promise.exceptions.reverse();
    assert!(find_cause(CoordinatorMessage::Promise(promise)).contains("strictly ascending"));

    let mut accept = create_accept();
    accept.gateways.clear();
    assert!(find_cause(AcceptorMessage::Accept(accept.into())).contains("gateways"));

    let [mut repeated, mut refusal, mut unmasked] = [(); 3].map(|()| create_accept().proposal);
    repeated.entries.extend_from_within(..);
    Arc::make_mut(&mut refusal.basis).scoring = None;
    Arc::make_mut(&mut unmasked.basis)
        .scoring
        .as_mut()
        .unwrap()
        .nonces
        .pop();
    for (proposal, expected) in [
        (repeated, "distinct"),
        (refusal, "a refusal none"),
        (unmasked, "one nonce"),
    ] {
        let page = RecoveryReply::Values {
            proposals: vec![proposal],
            resume_from: None,
        };
        assert!(
            find_cause(wrap_reply(page)).contains(expected),
            "{expected}"
        );
    }
}

#[test]
fn an_accept_that_counts_a_member_twice_is_refused() {
    // Member 4 is covered, and member 9 is live.
    for (owner_index, is_valid) in [(4, false), (5, true), (9, false)] {
        let mut accept = create_accept();
        let covers = &mut Arc::make_mut(&mut accept.proposal.basis)
            .scoring
            .as_mut()
            .unwrap()
            .covers;
        covers.push(Cover {
            owner_index,
            ..covers[0]
        });
        let cause = find_cause(AcceptorMessage::Accept(accept.into()));
        assert_eq!(
            cause,
            if is_valid {
                ""
            } else {
                "a value must not count a member twice"
            }
        );
    }
}

#[test]
fn the_debug_output_of_an_accept_omits_its_zero_seed() {
    let accept = create_accept();
    assert!(!format!("{accept:?}").contains(&format!("{:?}", accept.zero_seed)));
}

#[test]
fn a_sibling_message_from_another_member_is_refused() {
    let sender = NodeId::Member {
        member: MemberId(2),
        node: 1,
    };
    let frame = Message::from(SiblingMessage::Ping { has_quorums: true }).encode();
    assert!(matches!(
        decode_first(sender, MEMBER, &frame),
        Err(MessageError::WrongRole { .. })
    ));
}

#[test]
fn a_truncated_or_extended_frame_is_malformed() {
    for frame in list_messages().iter().map(Message::encode) {
        let extended = [&frame[..], &[0]].concat();
        for input in (0..frame.len())
            .map(|length| &frame[..length])
            .chain([&extended[..]])
        {
            assert!(matches!(
                decode_on_permitted_link(input),
                Err(MessageError::Malformed(_))
            ));
        }
    }
}

#[test]
fn a_huge_declared_length_is_malformed() {
    // `Evaluated` with 2^62 elements and no bytes for them.
    let frame = [&[1, 1, 7, 0][..], &[0x80; 8], &[0x40]].concat();
    assert!(matches!(
        decode_on_permitted_link(&frame),
        Err(MessageError::Malformed(_))
    ));
}

fn check_round_trip(frame: &[u8]) {
    if let Ok(message) = decode_on_permitted_link(frame) {
        assert_eq!(decode_on_permitted_link(&message.encode()), Ok(message));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10_000))]

    #[test]
    fn arbitrary_bytes_are_refused_or_round_trip(variants in [0..5_u8, 0..5], rest in vec(any::<u8>(), 0..200)) {
        check_round_trip(&[&variants[..], &rest].concat());
    }

    #[test]
    fn an_edited_frame_is_refused_or_round_trips(
        message in select(list_messages()),
        edits in vec((any::<Index>(), vec(any::<u8>(), 0..3)), 1..4),
    ) {
        let mut frame = message.encode().to_vec();
        for (index, replacement) in edits {
            let index = index.index(frame.len() + 1);
            frame.splice(index..frame.len().min(index + 1), replacement);
        }
        check_round_trip(&frame);
    }
}
