//! What a relay tells a member node about stopping. Only a relay knows which members are absent.

use serde::{Deserialize, Serialize};

/// What would happen if all nodes of a member stopped now. A worse result compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Maintenance {
    /// Every other member's queries would count the same members as before.
    Safe,
    /// Some queries would no longer count another member, which is absent.
    OthersNotCovered,
    /// Some queries would not count this member.
    NotCovered,
    /// Some member's queries would be refused.
    QueriesRefused,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Assessment {
    /// `None` until the relay's coordinator has a prediction.
    pub maintenance: Option<Maintenance>,
    /// Whether a sibling of the receiver has an absent owner's version that the receiver lacks.
    pub is_catching_up: bool,
}
