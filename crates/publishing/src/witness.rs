//! The store position that a minimum records for its owner, so that an old or empty store is noticed.
//!
//! Relays only compare stamps, so the position travels in their low bits. No relay can read the log
//! index, which would count writes.
//!
//! | field | bits, from the highest |
//! |---|---|
//! | `Session::nonce` | 32: the session count; 32: the leader of the witness when the session started |
//! | `Stamp::sequence` | 29: the minimum count, from 1; 1: whether the leader is the session's; 34: the masked index |
//!
//! A sequence below 2<sup>35</sup> was stored by release 0.3.0, and shows only the session's leader.

use nilhaven_crypto::envelope::EncryptionSecretKey;
use nilhaven_manifest::hash_value;

use crate::minimum::{Session, Stamp};
use crate::store::{LeaderTerm, LogPosition};

const INDEX_MASK: u64 = (1 << 34) - 1;
const OWN_LEADER_FLAG: u64 = 1 << 34;
const COUNT_SHIFT: u32 = 35;
/// The most minimums of one session: 17 years at one a second.
pub(crate) const MAX_MINIMUM_COUNT: u64 = u64::MAX >> COUNT_SHIFT;

/// A log entry that was on enough disks to survive the bad ones. A store that lacks it is behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Witness {
    /// The epoch of the session that recorded the entry.
    pub epoch: u64,
    /// The low half of the entry's [`LeaderTerm::leader`], or 0 if no entry is recorded.
    pub leader: u32,
    /// The entry's index, or 0 for the first entry of `leader`.
    pub index: u64,
}

impl From<LogPosition> for Witness {
    fn from(LogPosition { term, index }: LogPosition) -> Self {
        Self {
            epoch: term.epoch,
            leader: term.leader as u32,
            index,
        }
    }
}

impl Session {
    /// Creates the session with number `count` in this process, which starts from `witness`.
    pub fn new(term: LeaderTerm, count: u32, witness: Witness) -> Self {
        let nonce = u64::from(count) << 32 | u64::from(witness.leader);
        Self { term, nonce }
    }

    /// Returns whether a stamp of this session can name the leader of `witness`.
    pub fn can_record(self, witness: Witness) -> bool {
        [self.term.leader as u32, self.nonce as u32].contains(&witness.leader)
    }
}

/// Masks log indexes. It derives from a key that all nodes of a member share, and that never changes.
pub(crate) struct WitnessKey([u8; 32]);

impl WitnessKey {
    pub fn new(secret_key: &EncryptionSecretKey) -> Self {
        Self(hash_value("nilhaven v1 standby witness key", secret_key))
    }

    fn compute_mask(&self, session: Session, count: u64) -> u64 {
        let hash = hash_value("nilhaven v1 standby witness", &(self.0, session, count));
        u64::from_le_bytes(std::array::from_fn(|index| hash[index])) & INDEX_MASK
    }

    /// Returns the stamp of minimum number `count`, from 1. `session` must be able to record `witness`.
    pub fn create_stamp(&self, session: Session, count: u64, witness: Witness) -> Stamp {
        let is_own = witness.leader == session.term.leader as u32;
        let flag = if is_own { OWN_LEADER_FLAG } else { 0 };
        let index = witness.index.min(INDEX_MASK) ^ self.compute_mask(session, count);
        let sequence = count << COUNT_SHIFT | flag | index;
        Stamp { session, sequence }
    }

    pub fn read_witness(&self, Stamp { session, sequence }: Stamp) -> Witness {
        let term = session.term;
        let mut witness = Witness::from(LogPosition { term, index: 0 });
        if let count @ 1.. = sequence >> COUNT_SHIFT {
            witness.index = (sequence & INDEX_MASK) ^ self.compute_mask(session, count);
            if sequence & OWN_LEADER_FLAG == 0 {
                witness.leader = session.nonce as u32;
            }
        }
        witness
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TERM: LeaderTerm = LeaderTerm {
        epoch: 2,
        number: 3,
        leader: 0x1111_1111_2222_2222,
    };

    fn create_witness(leader: u32, index: u64) -> Witness {
        Witness {
            epoch: TERM.epoch,
            leader,
            index,
        }
    }

    #[test]
    fn stamps_keep_their_witness_order_and_bits() {
        let key = WitnessKey([7; 32]);
        let [inherited, own] = [(0x3333, 900), (0x2222_2222, 905)]
            .map(|(leader, index)| create_witness(leader, index));
        let session = Session::new(TERM, 5, inherited);
        let witnesses = [(1, inherited), (2, own), (MAX_MINIMUM_COUNT, own)];
        let stamps = witnesses.map(|(count, witness)| key.create_stamp(session, count, witness));
        assert!(stamps.is_sorted());
        assert_eq!(
            stamps.map(|stamp| key.read_witness(stamp)),
            [inherited, own, own]
        );
        assert_eq!(session.nonce, 0x5_0000_3333);
        assert_eq!(
            stamps.map(|stamp| stamp.sequence),
            [44_795_569_026, 101_630_099_341, 18_446_744_072_091_047_888]
        );
    }

    #[test]
    fn stamp_of_release_0_3_0_names_the_first_entry_of_its_leader() {
        let session = Session {
            term: TERM,
            nonce: 0xffff_ffff,
        };
        let stamp = Stamp {
            session,
            sequence: 40_000_000,
        };
        assert_eq!(
            WitnessKey([7; 32]).read_witness(stamp),
            create_witness(0x2222_2222, 0)
        );
    }
}
