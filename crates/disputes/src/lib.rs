//! Delivers a dispute to every member, and counts its flaggers without naming one.
//!
//! The disputer offers a [`Notice`] to each relay's [`Board`], which every member polls. After the
//! review period each member masks a [`Ballot`], and a board releases its share of their sum once it
//! has all of them. An [`Inquiry`] for the details of a flag is counted likewise, at once.
//! Nothing here performs I/O or reads a clock. `docs/disputes.md` describes the protocol.

mod board;
mod count;
mod details;
mod inquiry_board;
mod message;
mod notice;

pub use board::{Board, SecretsSource};
pub use count::{Ballot, Share, Vote, has_counting_relays, open_count};
pub use details::{Answer, DetailShares, Facts, Inquiry, InquiryId};
pub use inquiry_board::INQUIRY_LIFETIME_MS;
pub use message::{
    Cursor, FRAME_TAG, InquiryResult, MAX_LIST_LENGTH, OfferResult, Reply, Request, decode_frame,
    encode_frame,
};
pub use notice::{Arrival, Notice, NoticeId, Offer};
