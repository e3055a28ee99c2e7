//! Remembers the levels that rechecks have replaced with higher ones, in memory.
//!
//! Each instance of a service polls for its cases at its own times. One that still gives a replaced
//! level for unchanged reports is presumably behind the instance that replaced it.

use foldhash::HashMap;
use nilhaven_crypto::Token;

/// With more tokens, all are forgotten.
const MAX_TOKEN_COUNT: usize = 200_000;

#[derive(Default)]
struct TokenLevels {
    /// Bit `n` is set if level `n` has been replaced.
    superseded_mask: u8,
    /// Whether this node's instance has given a level that was not superseded. A later change of
    /// its level is then not due to a late poll.
    is_instance_current: bool,
}

#[derive(Default)]
pub(crate) struct SupersededLevels(HashMap<Token, TokenLevels>);

/// Returns 0 for a `level` that the mask cannot hold.
fn convert_to_mask(level: u8) -> u8 {
    1_u8.unbounded_shl(level.into())
}

impl SupersededLevels {
    pub(crate) fn add_level(&mut self, token: Token, level: u8) {
        self.get_entry(token).superseded_mask |= convert_to_mask(level);
    }

    /// Forgets the levels of a `token` whose level has changed in another way.
    pub(crate) fn remove_token(&mut self, token: &Token) {
        self.0.remove(token);
    }

    /// Records that this node's instance gives `new_level`, and returns whether that may replace `current_level`.
    pub(crate) fn accept_level(&mut self, token: Token, current_level: u8, new_level: u8) -> bool {
        if new_level == current_level && !self.0.contains_key(&token) {
            return true;
        }
        let entry = self.get_entry(token);
        entry.is_instance_current |=
            new_level == current_level || entry.superseded_mask & convert_to_mask(new_level) == 0;
        entry.is_instance_current
    }

    fn get_entry(&mut self, token: Token) -> &mut TokenLevels {
        if self.0.len() > MAX_TOKEN_COUNT {
            self.0.clear();
        }
        self.0.entry(token).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOKEN: Token = Token([7; 16]);

    #[test]
    fn superseded_level_is_rejected_until_the_instance_has_given_another() {
        for polled_level in [3, 4] {
            let mut levels = SupersededLevels::default();
            assert!(levels.accept_level(TOKEN, 2, 2));
            levels.add_level(TOKEN, 2);
            assert!(!levels.accept_level(TOKEN, 4, 2));
            assert!(!levels.accept_level(TOKEN, 4, 2));
            assert!(levels.accept_level(TOKEN, 4, polled_level));
            assert!(levels.accept_level(TOKEN, polled_level, 2));
        }
    }

    #[test]
    fn instance_can_restore_a_level_that_it_has_replaced() {
        let mut levels = SupersededLevels::default();
        assert!(levels.accept_level(TOKEN, 2, 4));
        levels.add_level(TOKEN, 2);
        assert!(levels.accept_level(TOKEN, 4, 2));
    }

    #[test]
    fn removed_token_has_no_superseded_level() {
        let mut levels = SupersededLevels::default();
        levels.add_level(TOKEN, 2);
        levels.remove_token(&TOKEN);
        assert!(levels.accept_level(TOKEN, 4, 2));
    }
}
