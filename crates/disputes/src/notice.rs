//! What a disputer publishes.

use std::fmt;
use std::str::FromStr;

use nilhaven_api::TimeRange;
use nilhaven_api::limits::MAX_REVIEW_PERIOD_S;
use nilhaven_crypto::sealing::{SealedToken, SealingKey};
use nilhaven_crypto::{Label, Token};
use nilhaven_manifest::{MemberId, hash_value};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

const DAY_S: u32 = 86_400;
/// How long a notice is delivered after its review period. A member that is down for less still votes.
const GRACE_PERIOD_S: u32 = 90 * DAY_S;

/// The big-endian opening time of a [`Notice`], and then the hash of its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NoticeId(pub [u8; 20]);

impl fmt::Display for NoticeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl FromStr for NoticeId {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// A dispute as every member receives it. It does not name the disputer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    /// The version whose sealing key, members and masks apply.
    pub manifest_version: u32,
    /// The disputer's Unix time.
    pub opened_at_s: u32,
    /// The time from a member's receipt to its vote.
    pub review_period_s: u32,
    pub(crate) label: Label,
    sealed_token: SealedToken,
    /// A MAC of the other fields under the sealing key, so that a relay cannot invent a notice.
    tag: [u8; 16],
}

impl Notice {
    /// Returns the ID. Notices that differ in any field have different IDs, and so separate counts.
    pub fn compute_id(&self) -> NoticeId {
        let mut id = [0; 20];
        id[..4].copy_from_slice(&self.opened_at_s.to_be_bytes());
        id[4..].copy_from_slice(&hash_value("nilhaven v1 dispute id", self)[..16]);
        NoticeId(id)
    }

    /// Returns the disputed token, or `None` unless a holder of `sealing_key` has created the notice.
    pub fn unseal_token(&self, sealing_key: &SealingKey) -> Option<Token> {
        bool::from(self.compute_tag(sealing_key).ct_eq(&self.tag))
            .then(|| sealing_key.unseal_all(&[self.label], &[self.sealed_token])[0])
    }

    /// Returns the UTC day on whose limit the dispute counts.
    pub fn get_unix_day(&self) -> u32 {
        self.opened_at_s / DAY_S
    }

    /// Returns the Unix time before which no member that keeps the same time votes.
    pub fn get_review_end_ms(&self) -> i64 {
        (i64::from(self.opened_at_s) + i64::from(self.review_period_s)) * 1000
    }

    /// Returns the Unix time at which delivery and counting end.
    pub fn get_expiry_ms(&self) -> i64 {
        self.get_review_end_ms() + i64::from(GRACE_PERIOD_S) * 1000
    }

    /// Returns whether members offer and receive the notice at `unix_ms`. That has no earliest time,
    /// because a member's time may lag.
    pub fn is_deliverable(&self, unix_ms: i64) -> bool {
        self.review_period_s <= MAX_REVIEW_PERIOD_S && unix_ms < self.get_expiry_ms()
    }

    /// Returns whether a relay lists the notice at `unix_ms`, for clocks that differ by up to a day.
    pub fn is_current(&self, unix_ms: i64) -> bool {
        let earliest_ms = (i64::from(self.opened_at_s) - i64::from(DAY_S)) * 1000;
        self.is_deliverable(unix_ms) && unix_ms >= earliest_ms
    }

    /// Returns what a member does with the notice when it arrives at one of `times`.
    pub fn date_arrival(&self, times: TimeRange) -> Arrival {
        let opened_at_ms = i64::from(self.opened_at_s) * 1000;
        match times.find_period_start() {
            _ if !self.is_deliverable(times.earliest_ms) => Arrival::Ignored,
            Some(start_ms) => Arrival::ReceivedAt(start_ms.max(opened_at_ms)),
            None => Arrival::Deferred,
        }
    }

    fn compute_tag(&self, sealing_key: &SealingKey) -> [u8; 16] {
        let untagged = Self {
            tag: [0; 16],
            ..*self
        };
        let label = hash_to_label("nilhaven v1 dispute tag", &untagged);
        sealing_key.seal(&label, &Token([0; 16])).0
    }
}

/// The result of [`Notice::date_arrival`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    /// The member's review period starts at this Unix time.
    ReceivedAt(i64),
    /// The member cannot tell the time, and must read the notice again.
    Deferred,
    /// The notice has certainly expired, or its period is invalid.
    Ignored,
}

/// A notice with the proof of who has opened it, which only relays see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// What the relay lists.
    pub notice: Notice,
    salt: [u8; 16],
}

impl Offer {
    /// Creates the dispute of `disputer` about `token`. `sealing_key` is that of `manifest_version`.
    pub fn new(
        disputer: MemberId,
        token: &Token,
        (manifest_version, sealing_key): (u32, &SealingKey),
        opened_at_s: u32,
        review_period_s: u32,
        rng: &mut impl CryptoRng,
    ) -> Self {
        let salt = rng.random();
        let label = derive_label(disputer, salt);
        let mut notice = Notice {
            manifest_version,
            opened_at_s,
            review_period_s,
            label,
            sealed_token: sealing_key.seal(&label, token),
            tag: [0; 16],
        };
        notice.tag = notice.compute_tag(sealing_key);
        Self { notice, salt }
    }

    pub(crate) fn is_opened_by(&self, member: MemberId) -> bool {
        self.notice.label == derive_label(member, self.salt)
    }
}

fn derive_label(disputer: MemberId, salt: [u8; 16]) -> Label {
    hash_to_label("nilhaven v1 dispute label", &(disputer, salt))
}

pub(crate) fn hash_to_label(context: &str, value: &impl Serialize) -> Label {
    Label(hash_value(context, value).as_chunks().0[0])
}
