//! A member node's links to the other nodes of its member, to which it passes the payloads it gets.
//!
//! Versions wait for the node's next inventory, and each sibling then sends its own. So a sibling
//! wakes once a second, and the aggregators learn of its versions as early as of this node's.

use std::collections::BTreeMap;

use bytes::Bytes;
use nilhaven_manifest::{MAX_MEMBER_NODES, MemberId};

use crate::message::{MemberNodeId, SiblingMessage, encode_value};
use crate::outbox::{Lane, Outbox};
use crate::timing::{Micros, SIBLING_KEEP_ALIVE_INTERVAL};

const _: () = assert!(MAX_MEMBER_NODES as u32 <= u16::BITS);

#[derive(Default)]
struct SiblingLink {
    /// The frames of the versions that wait for [`Siblings::send_batches`].
    batch: Vec<Bytes>,
    keep_alive_at: Micros,
}

pub(crate) struct Siblings {
    member: MemberId,
    links: BTreeMap<u8, SiblingLink>,
}

impl Siblings {
    pub fn new(member: MemberId) -> Self {
        Self {
            member,
            links: BTreeMap::new(),
        }
    }

    pub fn handle_connect(&mut self, node: u8) {
        self.links.insert(node, SiblingLink::default());
    }

    pub fn handle_disconnect(&mut self, node: u8) {
        self.links.remove(&node);
    }

    pub fn get_linked_bitmap(&self) -> u16 {
        create_bitmap(self.links.keys().copied())
    }

    /// Adds `frame`, which has a version, to the batches of the linked nodes of the bitmap `siblings`.
    pub fn add_to_batches(&mut self, siblings: u16, frame: &Bytes) {
        for node in list_nodes(siblings) {
            if let Some(link) = self.links.get_mut(&node) {
                link.batch.push(frame.clone());
            }
        }
    }

    /// Sends the waiting versions, or a keep-alive on a link that has been idle.
    pub fn send_batches(&mut self, outbox: &mut Outbox, now: Micros) {
        let member = self.member;
        for (&node, link) in &mut self.links {
            if !link.batch.is_empty() || now >= link.keep_alive_at {
                link.keep_alive_at = now + SIBLING_KEEP_ALIVE_INTERVAL;
                let end = encode_value(&SiblingMessage::EndOfBatch);
                for frame in link.batch.drain(..).chain([end]) {
                    let sibling = MemberNodeId { member, node };
                    outbox.push_payload(sibling, Lane::SmallVersion, frame, None);
                }
            }
        }
    }
}

/// Returns the bitmap of `nodes`, which are below [`MAX_MEMBER_NODES`].
pub(crate) fn create_bitmap(nodes: impl Iterator<Item = u8>) -> u16 {
    nodes.fold(0, |bitmap, node| bitmap | 1 << node)
}

pub(crate) fn list_nodes(bitmap: u16) -> impl Iterator<Item = u8> {
    (0..MAX_MEMBER_NODES).filter(move |node| bitmap & 1 << node != 0)
}
