//! The wire format: a member node's request and a relay's reply, on their standby connection.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Answer, DetailShares, Inquiry, InquiryId, Notice, NoticeId, Offer, Share, Vote};

/// The first byte of each frame. No message of standby publishing starts with it.
pub const FRAME_TAG: u8 = 0xff;
/// The most entries in any list of a message.
pub const MAX_LIST_LENGTH: usize = 1024;

/// A position in one board's notices. The default precedes all notices of every board.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub(crate) board_id: u64,
    pub(crate) sequence: u64,
}

/// From a member node to a relay.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// A random number, which the reply repeats.
    pub request_id: u64,
    /// Asks for the notices from this position on, and for [`Reply::missing_votes`] and [`Reply::inquiries`].
    pub cursor: Option<Cursor>,
    /// The member's own disputes, each with whether it asks for the count.
    pub offers: Vec<(Offer, bool)>,
    /// The member's votes.
    pub votes: Vec<(NoticeId, Vote)>,
    /// The member's own inquiry.
    pub inquiry: Option<Inquiry>,
    /// The member's answers to inquiries.
    pub answers: Vec<(InquiryId, Answer)>,
}

/// From a relay to a member node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reply {
    /// See [`Request::request_id`].
    pub request_id: u64,
    /// The notices from [`Request::cursor`] on.
    pub notices: Vec<Notice>,
    /// The position after `notices`.
    pub next_cursor: Cursor,
    /// The counts that wait for this member.
    pub missing_votes: Vec<NoticeId>,
    /// One for each of [`Request::offers`].
    pub offer_results: Vec<OfferResult>,
    /// The inquiries that wait for this member.
    pub inquiries: Vec<Inquiry>,
    /// The state of [`Request::inquiry`].
    pub inquiry_result: Option<InquiryResult>,
}

/// What a relay has done with an [`Inquiry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InquiryResult {
    /// Some member has not answered, or the relay cannot use the inquiry's manifest version.
    Pending,
    /// It exceeds the sender's daily limit.
    LimitReached,
    /// Every member has answered.
    Counted(DetailShares),
}

/// What a relay has done with an [`Offer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OfferResult {
    /// It is not the sender's, is not current, exceeds the daily limit, or has an unknown manifest version.
    Refused,
    /// Members can fetch the notice.
    Listed,
    /// Every member has voted.
    Counted(Share),
}

/// Encodes a [`Request`] or a [`Reply`].
pub fn encode_frame(message: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(&(FRAME_TAG, message)).expect("postcard encodes every message")
}

/// Decodes a frame that starts with [`FRAME_TAG`]. The error is the cause.
pub fn decode_frame<T: DeserializeOwned>(frame: &[u8]) -> Result<T, String> {
    let (_, message): (u8, T) =
        postcard::from_bytes_exact(frame).map_err(|error| error.to_string())?;
    Ok(message)
}
