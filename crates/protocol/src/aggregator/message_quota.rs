//! Limits the rate of each member's messages, including those that no other quota counts or grants.

use foldhash::HashMap;
use nilhaven_manifest::MemberId;

use crate::message::{MemberMessage, Message, MessageError};
use crate::time::Micros;
use crate::timing::TokenBucket;

/// The rate and the burst. It is several times what a whole consortium sends one node at its capacity.
const MESSAGES_PER_S: f64 = 100_000.0;
/// A ping counts as this many messages, because its reply is costly. A node usually sends two a second.
const PING_WEIGHT: f64 = 20.0;
/// The same for a request of the fence, whose reply can have 37 KB.
const FENCE_WEIGHT: f64 = 100.0;

#[derive(Default)]
pub(super) struct MessageQuota(HashMap<MemberId, TokenBucket>);

impl MessageQuota {
    /// Charges `message` to `member`. An error closes the connection, since ignoring messages costs time too.
    pub fn charge_message(
        &mut self,
        member: MemberId,
        message: &Message,
        now: Micros,
    ) -> Result<(), MessageError> {
        let weight = match message {
            Message::Member(
                MemberMessage::Ping(_)
                | MemberMessage::ObservedTime(_)
                | MemberMessage::ProvisionalTime(_),
            ) => PING_WEIGHT,
            Message::Member(MemberMessage::Fence(_)) => FENCE_WEIGHT,
            _ => 1.0,
        };
        let create_bucket = || TokenBucket::new(MESSAGES_PER_S, MESSAGES_PER_S);
        let bucket = self.0.entry(member).or_insert_with(create_bucket);
        bucket.refill(now);
        (bucket.try_spend(weight).then_some(())).ok_or(MessageError::RateExceeded(member))
    }
}
