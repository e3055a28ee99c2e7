//! A frame between organizations is refused, or round-trips.
#![no_main]

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_protocol::message::Message;

const MEMBER: NodeId = NodeId::Member {
    member: MemberId(0),
    node: 0,
};
const AGGREGATOR: NodeId = NodeId::Aggregator {
    aggregator: 0,
    committee: 0,
};

libfuzzer_sys::fuzz_target!(|frame: &[u8]| {
    let links = [
        (MEMBER, AGGREGATOR),
        (AGGREGATOR, MEMBER),
        (AGGREGATOR, AGGREGATOR),
        (MEMBER, MEMBER),
    ];
    let mut accepted = Vec::new();
    for (sender, receiver) in links {
        let messages = Vec::from_iter(Message::decode_frame(sender, receiver, frame).flatten());
        let encoded = Vec::from_iter(messages.iter().flat_map(Message::encode));
        let decoded: Result<Vec<_>, _> =
            Message::decode_frame(sender, receiver, &encoded).collect();
        assert_eq!(decoded.as_ref(), Ok(&messages));
        accepted.extend(messages.into_iter().next());
    }
    // Only manifests may cross more than one kind of link.
    assert!(matches!(
        accepted[..],
        [] | [_] | [Message::Manifest(_), ..]
    ));
});
