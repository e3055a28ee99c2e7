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
    ];
    let mut accepted = Vec::new();
    for (sender, receiver) in links {
        if let Ok(message) = Message::decode(sender, receiver, frame) {
            assert_eq!(
                Message::decode(sender, receiver, &message.encode()).as_ref(),
                Ok(&message)
            );
            accepted.push(message);
        }
    }
    // Only manifests may cross more than one kind of link.
    assert!(matches!(
        accepted[..],
        [] | [_] | [Message::Manifest(_), ..]
    ));
});
