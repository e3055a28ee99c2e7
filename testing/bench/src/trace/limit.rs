//! The least time of a query: with the links' least delays and the scoring delays, but no stall, queue or CPU time.

use nilhaven_manifest::NodeId;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt as _, SeedableRng as _};
use rand_distr::LogNormal;

use super::index::NodeIndex;
use super::path::{Segment, Segments, Tracer};
use crate::workload::ScoringSpec;

impl Tracer<'_> {
    /// Draws the fastest path of a query from `gateway` through the committee of `coordinator`: the t-th nearest OPRF
    /// server, the best coordinator, the slowest of the members that have `responders`, and the t-th share.
    pub fn draw_limit(
        &self,
        [gateway, coordinator]: [NodeIndex; 2],
        responders: &[NodeIndex],
        scoring: &ScoringSpec,
        seed: u64,
    ) -> Option<Segments> {
        let get_committee = |node: NodeIndex| match self.index.nodes[node].node_id {
            NodeId::Aggregator { committee, .. } => Some(committee),
            NodeId::Member { .. } => None,
        };
        let committee = Vec::from_iter(
            (self.index.aggregators.iter().copied())
                .filter(|&node| get_committee(node) == get_committee(coordinator)),
        );
        let get_link_ms = |from, to| self.clocks.get_link_ms(from, to);
        let compare_sums =
            |left: &[f64], right: &[f64]| left.iter().sum::<f64>().total_cmp(&right.iter().sum());
        let find_quorum_links = |start| {
            let mut links = Vec::from_iter(
                committee
                    .iter()
                    .map(|&node| [get_link_ms(start, node), get_link_ms(node, gateway)]),
            );
            links.sort_by(|left, right| compare_sums(left, right));
            links.get(self.threshold - 1).copied()
        };
        let mut generator = Xoshiro256PlusPlus::seed_from_u64(seed);
        let ratios = LogNormal::new(0.0, scoring.sigma).ok()?;
        // A gateway selects its coordinator before it knows the scoring delays.
        let list_links = |node| {
            let farthest_ms = responders
                .iter()
                .map(|&member| get_link_ms(node, member))
                .reduce(f64::max)?;
            let [accept_ms, share_ms] = find_quorum_links(node)?;
            Some((
                node,
                [
                    get_link_ms(gateway, node),
                    2.0 * farthest_ms,
                    accept_ms,
                    share_ms,
                ],
            ))
        };
        let routes = committee.iter().copied().filter_map(list_links);
        let (best, [link_3, _, link_6, link_7]) =
            routes.min_by(|left, right| compare_sums(&left.1, &right.1))?;
        let answers = responders.iter().map(|&member| {
            [
                2.0 * get_link_ms(best, member),
                scoring.median_ms * generator.sample::<f64, _>(ratios),
            ]
        });
        let [round_trip_ms, scoring_ms] =
            answers.max_by(|left, right| compare_sums(left, right))?;
        let [link_1, link_2] = find_quorum_links(gateway)?;
        let phases_ms = [
            link_1 + link_2,
            link_3 + round_trip_ms + scoring_ms,
            link_6 + link_7,
        ];
        let mut segments = Segments::default();
        for (segment, time_ms) in [
            (Segment::Total, phases_ms.iter().sum()),
            (Segment::Evaluation, phases_ms[0]),
            (Segment::Link1, link_1),
            (Segment::Link2, link_2),
            (Segment::Collection, phases_ms[1]),
            (Segment::Link3, link_3),
            (Segment::UntilLastAnswer, round_trip_ms + scoring_ms),
            (Segment::Link4, round_trip_ms / 2.0),
            (Segment::Scoring, scoring_ms),
            (Segment::Link5, round_trip_ms / 2.0),
            (Segment::Opening, phases_ms[2]),
            (Segment::Link6, link_6),
            (Segment::Link7, link_7),
        ] {
            segments.set_value(segment, time_ms, gateway);
        }
        Some(segments)
    }
}
