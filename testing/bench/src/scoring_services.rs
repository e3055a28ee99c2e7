//! Members' gRPC scoring services with a workload's delays and stalls.
//!
//! Only a node on loopback accepts injected delays. On separate machines the delay is therefore in a service beside
//! each node, as a member's own model would be. The service returns the levels of the member's built-in scorer.

use std::sync::Arc;
use std::time::Duration;

use nilhaven_cluster::{NodeInfo, PreparedCluster};
use nilhaven_crypto::Token;
use nilhaven_index::Features;
use nilhaven_manifest::NodeId;
use nilhaven_scoring::messages::ScoreBatchRequest;
use nilhaven_scoring::testing::{Status, TestService};
use nilhaven_scoring::{Scorer, ScorerConfig, ScoringInjection};

use crate::BenchError;
use crate::clock::get_unix_ms;
use crate::deployment::create_scoring_injection;
use crate::workload::Workload;

/// Running services. Dropping this stops them.
pub struct ScoringServices {
    _services: Vec<TestService>,
}

impl ScoringServices {
    /// Starts a service for each member node of `cluster` for which `is_selected` holds.
    pub fn start(
        workload: &Workload,
        cluster: &PreparedCluster,
        is_selected: impl Fn(&NodeInfo) -> bool,
    ) -> Result<Self, BenchError> {
        let mut services = Vec::new();
        for info in cluster.file.iter_nodes().filter(|node| is_selected(node)) {
            let NodeId::Member { member, node } = info.node_id else {
                continue;
            };
            let port = cluster.spec.get_scoring_port(member, node).ok_or_else(|| {
                BenchError::InvalidFile {
                    path: cluster.spec.directory.clone(),
                    cause: "it was prepared without --scoring-services".to_owned(),
                }
            })?;
            let injection = ScoringInjection {
                member: member.0,
                node,
                ..create_scoring_injection(workload)
            };
            let model = DelayedModel::new(&cluster.scorers[usize::from(member.0)], injection)?;
            services.push(model.start_service(port));
        }
        Ok(Self {
            _services: services,
        })
    }
}

struct DelayedModel {
    /// Has the log-normal delay, and no stalls.
    scorer: Scorer,
    /// Evaluated on the wall clock, because a member's machines share no other clock and must stall together.
    stalls: ScoringInjection,
}

impl DelayedModel {
    fn new(config: &ScorerConfig, injection: ScoringInjection) -> Result<Self, BenchError> {
        let delays = ScoringInjection {
            node_stall_fraction: 0.0,
            member_stall_fraction: 0.0,
            ..injection.clone()
        };
        Ok(Self {
            scorer: Scorer::new(config, Some(delays))?,
            stalls: injection,
        })
    }

    fn start_service(self, port: u16) -> TestService {
        let model = Arc::new(self);
        TestService::start_with(port, None, move |request| {
            model.clone().score_batch(request)
        })
    }

    async fn score_batch(self: Arc<Self>, request: ScoreBatchRequest) -> Result<Vec<u32>, Status> {
        let stall_ms = self.stalls.compute_stall_wait_ms(get_unix_ms() as f64);
        if stall_ms > 0.0 {
            tokio::time::sleep(Duration::from_secs_f64(stall_ms / 1e3)).await;
        }
        let features: Vec<_> = request
            .items
            .iter()
            .map(|item| item.features.as_ref().map(convert_features))
            .collect();
        // A built-in scorer does not read tokens.
        let tokens = vec![Token([0; 16]); features.len()];
        let levels = self
            .scorer
            .score_batch(&tokens, &features, request.unix_ms)
            .await
            .map_err(|error| Status::internal(error.to_string()))?;
        Ok(levels.iter().map(|level| level.value().into()).collect())
    }
}

fn convert_features(features: &nilhaven_scoring::messages::Features) -> Features {
    let add_category = |mask: u8, category: &i32| mask | 1u8.wrapping_shl((category - 1) as u32);
    Features::from_parts(
        features.report_count as u8,
        features.categories.iter().fold(0, add_category),
        features.amount_digits as u8,
        features.confirmed_unix_day as u16,
        0,
    )
}

#[cfg(test)]
mod tests {
    use nilhaven_scoring::{BuiltInScorer, convert_to_unix_day};

    use super::*;

    #[tokio::test]
    async fn levels_equal_those_of_the_built_in_scorer() {
        const UNIX_MS: u64 = 1_800_000_000_000;
        let create_features = |index: u8| {
            let confirmed_unix_s = UNIX_MS as i64 / 1000 - i64::from(index) * 30 * 86_400;
            Features::from_report(index, confirmed_unix_s, Some(10u64.pow(index.into())), 0)
        };
        let mut features: Vec<_> = (0..7).map(|index| Some(create_features(index))).collect();
        features.extend([None, (0..7).map(create_features).reduce(Features::merge)]);
        let tokens = vec![Token([1; 16]); features.len()];

        for member in 0..8 {
            let config = ScorerConfig::create_for_member(member);
            let model = Arc::new(DelayedModel::new(&config, ScoringInjection::default()).unwrap());
            let request = ScoreBatchRequest::new(&tokens, &features, UNIX_MS);
            let expected: Vec<u32> = BuiltInScorer::new(&config)
                .unwrap()
                .score_all(&features, convert_to_unix_day(UNIX_MS))
                .iter()
                .map(|level| level.value().into())
                .collect();
            assert_eq!(model.score_batch(request).await.unwrap(), expected);
        }
    }
}
