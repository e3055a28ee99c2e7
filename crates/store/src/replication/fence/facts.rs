//! What a member's fence tags mean, free of I/O and clocks.

use std::collections::BTreeSet;

use serde::Serialize;

use super::FenceTag;
use crate::state::api_tokens::{CONFIG_HASH, SecretHash};
use crate::types::codec::encode;

/// What a tag states. Aggregators keep tags for ever, so the encoding must not change.
#[derive(Serialize)]
enum Fact {
    /// Committee 0 has had a witness of a history with a higher number.
    HistoryEnded(u64),
    TokenRevoked(SecretHash),
    /// The token `config` was revoked in this history. Releases up to 0.6.0 wrote it, and it is only read.
    ConfigTokenRevoked(u64),
}

/// The history number of a history check that has passed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct PassedCheck {
    /// It is lower than the store's until committee 0 has a witness of an accepted loss. Until then
    /// other machines can start another history with the same number.
    pub witness_history: u64,
}

/// What one process knows from the fence and from its own history checks.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Facts {
    /// A secret of the member, without which nobody can compute or recognize a tag.
    secret: [u8; 32],
    tags: BTreeSet<FenceTag>,
    /// The number of the first history that is not known to have ended.
    newest_history: u64,
    last_check: Option<PassedCheck>,
}

impl Facts {
    pub(crate) fn new(secret: [u8; 32]) -> Self {
        Self {
            secret,
            ..Self::default()
        }
    }

    fn compute_tag(&self, fact: Fact) -> FenceTag {
        let hash = blake3::derive_key("nilhaven v1 fence tag", &encode(&(self.secret, fact)));
        std::array::from_fn(|index| hash[index])
    }

    fn has_fact(&self, fact: Fact) -> bool {
        self.tags.contains(&self.compute_tag(fact))
    }

    pub(crate) fn set_tags(&mut self, tags: BTreeSet<FenceTag>) {
        self.tags = tags;
        while self.has_fact(Fact::HistoryEnded(self.newest_history)) {
            self.newest_history += 1;
        }
    }

    pub(crate) fn record_check(&mut self, check: PassedCheck) {
        self.newest_history = self.newest_history.max(check.witness_history);
        self.last_check = Some(check);
    }

    pub(crate) fn get_newest_history(&self) -> u64 {
        self.newest_history
    }

    /// Returns whether the history of the witness in the last passed check has ended.
    pub(crate) fn is_check_outdated(&self) -> bool {
        (self.last_check).is_some_and(|check| check.witness_history < self.newest_history)
    }

    /// A revocation applies in every history.
    pub(crate) fn is_revoked(&self, hash: &SecretHash) -> bool {
        // A history can start before the end of its predecessor has a tag.
        let mut histories = 0..=self.newest_history + 1;
        self.has_fact(Fact::TokenRevoked(*hash))
            || *hash == CONFIG_HASH
                && histories.any(|history| self.has_fact(Fact::ConfigTokenRevoked(history)))
    }

    pub(crate) fn compute_revocation_tag(&self, hash: SecretHash) -> FenceTag {
        self.compute_tag(Fact::TokenRevoked(hash))
    }

    pub(crate) fn list_history_tags(&self) -> Vec<FenceTag> {
        (0..self.newest_history)
            .map(|history| self.compute_tag(Fact::HistoryEnded(history)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: [u8; 32] = [7; 32];

    fn create_facts(witness_history: u64) -> Facts {
        let mut facts = Facts::new(SECRET);
        facts.record_check(PassedCheck { witness_history });
        facts
    }

    #[test]
    fn tags_keep_their_stored_values() {
        let facts = create_facts(1);
        let mut tags = facts.list_history_tags();
        tags.push(facts.compute_revocation_tag([1; 32]));
        tags.push(facts.compute_tag(Fact::ConfigTokenRevoked(1)));
        let numbers: Vec<_> = tags.into_iter().map(u64::from_le_bytes).collect();
        assert_eq!(
            numbers,
            [
                18178656598345604948,
                4843349779247065180,
                349090965506729718
            ]
        );
    }

    #[test]
    fn later_history_outdates_each_check_without_its_witness_for_good() {
        let tags = BTreeSet::from_iter(create_facts(2).list_history_tags());
        for (witness_history, expected) in [(0, true), (1, true), (2, false)] {
            let mut facts = create_facts(witness_history);
            assert!(!facts.is_check_outdated());
            facts.set_tags(tags.clone());
            facts.set_tags(BTreeSet::new());
            assert_eq!(facts.is_check_outdated(), expected, "{witness_history}");
        }
    }

    #[test]
    fn tags_under_another_secret_mean_nothing() {
        let other = Facts {
            secret: [8; 32],
            ..create_facts(1)
        };
        let mut facts = create_facts(0);
        let tags = other.list_history_tags().into_iter();
        facts.set_tags(
            tags.chain([other.compute_revocation_tag([1; 32])])
                .collect(),
        );
        assert!(!facts.is_check_outdated() && !facts.is_revoked(&[1; 32]));
    }

    #[test]
    fn revocation_applies_in_every_history_and_before_any_check() {
        let source = create_facts(1);
        for config_fact in [Fact::TokenRevoked(CONFIG_HASH), Fact::ConfigTokenRevoked(1)] {
            let mut tags = BTreeSet::from_iter(source.list_history_tags());
            tags.insert(source.compute_revocation_tag([1; 32]));
            tags.insert(source.compute_tag(config_fact));
            for mut facts in [create_facts(0), create_facts(1), Facts::new(SECRET)] {
                assert!(!facts.is_revoked(&CONFIG_HASH));
                facts.set_tags(tags.clone());
                assert!(facts.is_revoked(&CONFIG_HASH) && facts.is_revoked(&[1; 32]));
                assert!(!facts.is_revoked(&[2; 32]));
            }
        }
    }
}
