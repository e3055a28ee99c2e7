//! A member's *fence*: a grow-only set of opaque tags in every committee, from which a stale member node
//! learns that its history has ended, or that an API token is revoked.
//!
//! A tag is *stored* once a majority of every committee has synced it. Recoveries and handovers copy
//! tags, so a later read from a majority of any one committee returns it. Only the member can compute or
//! interpret its tags. No message of a query depends on this module.

mod client;
mod table;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};

use crate::message::RecoveryEpochs;
pub use client::{FenceClient, FenceEvent};
pub use table::FenceTable;

/// A keyed hash of one fact about a member.
pub type FenceTag = [u8; 8];

/// The most tags of one member: its 4,096 API tokens, and two tags for each of 256 histories.
pub const MAX_FENCE_TAGS: usize = 4_096 + 2 * 256;

/// Adds tags to the sender's fence, and reads it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceRequest {
    /// Returned in the reply.
    pub request_id: u64,
    /// The digest of the receiver's last reply on this connection.
    pub known_digest: Option<u64>,
    /// The tags that this reply lacked.
    pub new_tags: Vec<FenceTag>,
}

/// The synced fence of an acceptor that has recovered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceReply {
    /// See [`FenceRequest::request_id`].
    pub request_id: u64,
    /// The acceptor's newest manifest version, which may have more committees than the receiver's.
    pub manifest_version: u32,
    /// The highest epoch in which this process of the acceptor may act.
    pub confirmed_epoch: u32,
    /// A process of another node is superseded if its `confirmed_epoch` is below that node's entry.
    pub recovery_epochs: RecoveryEpochs,
    /// The digest of the tags.
    pub digest: u64,
    /// `None` if `digest` equals [`FenceRequest::known_digest`].
    pub tags: Option<Vec<FenceTag>>,
}

/// Tags are pseudorandom, so their sum identifies a set.
fn compute_digest<'a>(tags: impl IntoIterator<Item = &'a FenceTag>) -> u64 {
    (tags.into_iter().map(|tag| u64::from_le_bytes(*tag))).fold(0, u64::wrapping_add)
}
