//! What aggregator nodes tell a member node about stopping. Only they know which members are absent.

use std::collections::BTreeMap;

use nilhaven_manifest::NodeId;
use serde::{Deserialize, Serialize};

use crate::timing::{Micros, STATUS_TIMEOUT};
use crate::topology::Topology;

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
    /// `None` until the sender's coordinator has a prediction.
    pub maintenance: Option<Maintenance>,
    /// Whether a sibling of the receiver has an absent owner's version that the receiver lacks. Only relays can tell.
    pub is_catching_up: bool,
}

/// A member node's copy of each aggregator node's prediction, with the time at which it expires.
#[derive(Default)]
pub(crate) struct Predictions(BTreeMap<NodeId, (Option<Maintenance>, Micros)>);

impl Predictions {
    pub fn handle_assessment(&mut self, sender: NodeId, assessment: Assessment, now: Micros) {
        (self.0).insert(sender, (assessment.maintenance, now + STATUS_TIMEOUT));
    }

    pub fn handle_disconnect(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }

    /// Returns the worst effect of a stop among the committees, each of which has its own links and cover plans.
    /// A committee's is the best that a majority of its nodes predicts. `None` if one has too few predictions.
    pub fn get_maintenance(&self, topology: &Topology, now: Micros) -> Option<Maintenance> {
        (0..topology.committee_count).try_fold(Maintenance::Safe, |worst, committee| {
            let predictions = (0..topology.aggregator_count).filter_map(|aggregator| {
                let &(effect, expires_at) = self.0.get(&NodeId::Aggregator {
                    aggregator,
                    committee,
                })?;
                effect.filter(|_| now < expires_at)
            });
            let mut effects = Vec::from_iter(predictions);
            effects.sort();
            Some(worst.max(*effects.get(topology.majority as usize - 1)?))
        })
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;

    use super::Maintenance::{NotCovered, Safe};
    use super::*;

    #[test]
    fn stop_is_safe_only_while_a_majority_of_every_committee_says_so() {
        let mut manifest = generate_consortium(6, 3, 2, 2, &mut rand::rng()).manifest;
        manifest.routing[0].committee_count = 2;
        let (topology, mut predictions) = (Topology::new(&manifest), Predictions::default());
        for (committee, aggregator, effect, expected) in [
            (0, 0, Safe, None),
            (0, 1, Safe, None),
            (1, 0, NotCovered, None),
            (1, 1, Safe, Some(NotCovered)),
            (1, 2, Safe, Some(Safe)),
        ] {
            let sender = NodeId::Aggregator {
                aggregator,
                committee,
            };
            let assessment = Assessment {
                maintenance: Some(effect),
                is_catching_up: false,
            };
            predictions.handle_assessment(sender, assessment, 0);
            assert_eq!(predictions.get_maintenance(&topology, 0), expected);
        }
        assert_eq!(predictions.get_maintenance(&topology, STATUS_TIMEOUT), None);
    }
}
