//! What a member's fence tags mean, free of I/O and clocks.

use std::collections::BTreeSet;

use serde::Serialize;

use super::FenceTag;
use crate::api_tokens::table::{CONFIG_HASH, SecretHash};
use crate::codec::encode;

/// What a tag states. Aggregators keep tags for ever, so the encoding must not change.
#[derive(Serialize)]
enum Fact {
    /// Committee 0 has had a witness of a history with a higher number.
    HistoryEnded(u64),
    TokenRevoked(SecretHash),
    /// The token `config` is revoked in this history. It is valid again in a later one, because a
    /// member that has lost every disk restores its other tokens with it. The restore then revokes it.
    ConfigTokenRevoked(u64),
}

/// The history numbers of a history check that has passed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct PassedCheck {
    pub store_history: u64,
    /// It is lower than `store_history` until committee 0 has a witness of an accepted loss. Until then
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
    pub(super) fn new(secret: [u8; 32]) -> Self {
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

    pub(super) fn set_tags(&mut self, tags: BTreeSet<FenceTag>) {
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

    pub(crate) fn is_revoked(&self, hash: &SecretHash) -> bool {
        if *hash != CONFIG_HASH {
            return self.has_fact(Fact::TokenRevoked(*hash));
        }
        (self.last_check).is_some_and(|check| self.is_config_revoked_since(check.store_history))
    }

    pub(crate) fn is_config_revoked_since(&self, first_history: u64) -> bool {
        (first_history..=self.newest_history.max(first_history))
            .any(|history| self.has_fact(Fact::ConfigTokenRevoked(history)))
    }

    /// Unlike [`Self::is_revoked`], it needs no history check.
    pub(crate) fn is_config_revoked_in_newest_history(&self) -> bool {
        self.has_fact(Fact::ConfigTokenRevoked(self.newest_history))
    }

    /// Returns `None` for the token `config` until a history check has passed.
    pub(crate) fn compute_revocation_tag(&self, hash: SecretHash) -> Option<FenceTag> {
        Some(self.compute_tag(match hash {
            CONFIG_HASH => Fact::ConfigTokenRevoked(self.last_check?.store_history),
            _ => Fact::TokenRevoked(hash),
        }))
    }

    pub(super) fn list_history_tags(&self) -> Vec<FenceTag> {
        (0..self.newest_history)
            .map(|history| self.compute_tag(Fact::HistoryEnded(history)))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECRET: [u8; 32] = [7; 32];

    fn create_facts(store_history: u64, witness_history: u64) -> Facts {
        let mut facts = Facts::new(SECRET);
        facts.record_check(PassedCheck {
            store_history,
            witness_history,
        });
        facts
    }

    #[test]
    fn tags_keep_their_stored_values() {
        let facts = create_facts(1, 1);
        let mut tags = facts.list_history_tags();
        tags.extend([[1; 32], CONFIG_HASH].map(|hash| facts.compute_revocation_tag(hash).unwrap()));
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
        let tags = BTreeSet::from_iter(create_facts(2, 2).list_history_tags());
        for (store_history, witness_history, expected) in [
            (0, 0, true),
            (1, 1, true),
            (2, 1, true),
            (2, 2, false),
            (3, 2, false),
        ] {
            let mut facts = create_facts(store_history, witness_history);
            assert!(!facts.is_check_outdated());
            facts.set_tags(tags.clone());
            facts.set_tags(BTreeSet::new());
            assert_eq!(
                facts.is_check_outdated(),
                expected,
                "{store_history} {witness_history}"
            );
        }
    }

    #[test]
    fn tags_under_another_secret_mean_nothing() {
        let other = Facts {
            secret: [8; 32],
            ..create_facts(1, 1)
        };
        let mut facts = create_facts(0, 0);
        let tags = other.list_history_tags().into_iter();
        facts.set_tags(tags.chain(other.compute_revocation_tag([1; 32])).collect());
        assert!(!facts.is_check_outdated() && !facts.is_revoked(&[1; 32]));
    }

    #[test]
    fn config_token_is_revoked_up_to_its_history_and_a_named_token_everywhere() {
        let source = create_facts(1, 1);
        let mut tags = BTreeSet::from_iter(source.list_history_tags());
        tags.extend(
            [CONFIG_HASH, [1; 32]].map(|hash| source.compute_revocation_tag(hash).unwrap()),
        );
        for (mut facts, expected) in [
            (create_facts(0, 0), true),
            (create_facts(1, 1), true),
            (create_facts(2, 1), false),
            (Facts::new(SECRET), false),
        ] {
            facts.set_tags(tags.clone());
            assert_eq!(facts.is_revoked(&CONFIG_HASH), expected);
            assert!(facts.is_revoked(&[1; 32]) && !facts.is_revoked(&[2; 32]));
        }
    }
}
