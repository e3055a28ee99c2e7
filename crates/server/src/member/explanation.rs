//! Explains a query from the traces of all of the member's nodes.

use nilhaven_api::{ProblemCode, QueryAttempt, QueryExplanation, RefusalCause};
use nilhaven_manifest::{Manifest, NodeId};
use nilhaven_protocol::member::{AggregatorAddress, QueryTrace, Stage, TracedOutcome};
use nilhaven_protocol::message::Rejection;
use nilhaven_protocol::query::QueryId;
use nilhaven_protocol::time::{MILLISECOND, Micros};
use uuid::Uuid;

use super::faults::{MAX_VOTE_TIME, describe_slow_votes};
use super::node::Node;
use super::query_log::Entry;
use crate::clock::{convert_to_ms, read_monotonic};

const VERDICT_OUTCOME: &str = "verdict";
/// How far apart the ages of one forwarded request at its two nodes can be.
const MAX_AGE_DIFFERENCE_MS: u64 = 2000;

impl Node {
    pub fn get_sibling_name(&self, number: u8) -> String {
        let organization = self.name.rsplit_once('-').map_or("", |parts| parts.0);
        format!("{organization}-{number}")
    }

    fn get_node_name(&self, sibling: Option<NodeId>) -> String {
        match sibling {
            Some(NodeId::Member { node, .. }) => self.get_sibling_name(node),
            _ => self.name.clone(),
        }
    }

    /// Returns this node's part in each request with `query_id`.
    pub fn list_local_attempts(&self, query_id: QueryId) -> Vec<QueryAttempt> {
        let shed_queries = self.queries.log.find_shed_queries(query_id).into_iter().map(|entry| QueryAttempt {
            outcome: RefusalCause::Overloaded.as_str().to_owned(),
            detail: "the node refused it at admission, before any work: queues were delaying its queries, so it limited their number".to_owned(),
            ..self.create_attempt(&entry)
        });
        let versions = self.manifests.get_versions();
        let traces = self
            .queries
            .log
            .find_traces(query_id)
            .into_iter()
            .map(|entry| {
                let trace = &entry.value;
                let (outcome, detail) = describe_outcome(trace);
                let [evaluation_ms, collection_ms, opening_ms] =
                    list_stage_times(trace).map(|time| time.map(convert_to_ms));
                QueryAttempt {
                    node: self.get_node_name(trace.forwarded_by),
                    gateway: self
                        .get_node_name(trace.forwarded_to.filter(|_| trace.is_forwarded())),
                    outcome: outcome.to_owned(),
                    detail,
                    coordinator: (trace.coordinator).map(|address| {
                        get_aggregator_name(&versions.get_newest().manifest, address)
                    }),
                    coordinator_count: trace.submission_count,
                    evaluation_ms,
                    collection_ms,
                    opening_ms,
                    total_ms: convert_to_ms(trace.total_time),
                    ..self.create_attempt(&entry)
                }
            });
        shed_queries.chain(traces).collect()
    }

    fn create_attempt<T>(&self, entry: &Entry<T>) -> QueryAttempt {
        QueryAttempt {
            node: self.name.clone(),
            gateway: self.name.clone(),
            age_ms: read_monotonic().saturating_sub(entry.ended_at) / MILLISECOND,
            faults: entry.list_faults(),
            ..QueryAttempt::default()
        }
    }

    /// Asks every node of the member, this one included.
    pub async fn gather_attempts(&self, query_id: Uuid) -> QueryExplanation {
        let (mut received, mut served, mut unreachable_nodes) =
            (Vec::new(), Vec::new(), Vec::new());
        let request = nilhaven_store::TraceRequest::Attempts(query_id.into_bytes());
        for (number, reply) in self.store.fetch_query_traces(request).await {
            let name = self.get_sibling_name(number);
            let Some(attempts) =
                reply.and_then(|json| serde_json::from_slice::<Vec<QueryAttempt>>(&json).ok())
            else {
                unreachable_nodes.push(name);
                continue;
            };
            for attempt in attempts {
                if attempt.node == name {
                    &mut received
                } else {
                    &mut served
                }
                .push(attempt);
            }
        }
        QueryExplanation {
            query_id,
            attempts: merge_attempts(received, served),
            unreachable_nodes,
        }
    }
}

/// Joins each request that a node `received` and forwarded with its trace at the sibling that `served` it.
fn merge_attempts(
    mut received: Vec<QueryAttempt>,
    mut served: Vec<QueryAttempt>,
) -> Vec<QueryAttempt> {
    for attempt in &mut received {
        let candidates = (served.iter().enumerate())
            .filter(|(_, other)| (&other.node, &other.gateway) == (&attempt.node, &attempt.gateway))
            .map(|(index, other)| (other.age_ms.abs_diff(attempt.age_ms), index));
        let Some((..=MAX_AGE_DIFFERENCE_MS, index)) = candidates.min() else {
            continue;
        };
        let mut merged = served.swap_remove(index);
        // The client got the outcome of the node that it asked.
        if merged.outcome != attempt.outcome {
            merged.detail = format!("{}; there, {}", attempt.detail, merged.detail);
        }
        (merged.age_ms, merged.total_ms) = (attempt.age_ms, attempt.total_ms);
        merged.outcome = std::mem::take(&mut attempt.outcome);
        *attempt = merged;
    }
    received.append(&mut served);
    received.sort_by_key(|attempt| std::cmp::Reverse(attempt.age_ms));
    received
}

pub fn get_aggregator_name(manifest: &Manifest, address: AggregatorAddress) -> String {
    let entry = manifest.aggregators.get(usize::from(address.aggregator));
    let organization = entry.map_or("", |entry| &entry.name);
    match address.committee {
        0 => organization.to_owned(),
        committee => format!("{organization}-{committee}"),
    }
}

/// Returns the times of evaluation, collection and opening. The stage that was not measured to its end
/// gets the remaining time.
fn list_stage_times(trace: &QueryTrace) -> [Option<Micros>; 3] {
    match trace.evaluation_time {
        None if trace.timed_out_in == Some(Stage::Evaluation) => {
            [Some(trace.total_time), None, None]
        }
        None => [None; 3],
        Some(time) => [
            Some(time),
            trace
                .collection_time
                .or(Some(trace.total_time.saturating_sub(time))),
            trace.opening_time,
        ],
    }
}

pub fn describe_timeout(stage: Stage) -> &'static str {
    match stage {
        Stage::Blocked => "neither this node nor a sibling reached a majority of the aggregators",
        Stage::Forwarded => "the sibling that ran the query had not answered by the deadline",
        Stage::Evaluation => {
            "no majority of the aggregators had evaluated the OPRF by the deadline"
        }
        Stage::Collection => {
            "no vote had arrived by the deadline: the coordinator, the members or the aggregators' disks were slow"
        }
        Stage::Opening => {
            "only a minority of the aggregators' votes had arrived by the deadline: their links or disks were slow"
        }
    }
}

fn describe_verdict(trace: &QueryTrace, omitted_count: u16) -> String {
    let descriptions = [
        "the aggregators' OPRF evaluation took longest",
        "the coordinator's wait for the members took longest",
        "the aggregators' votes took longest",
    ];
    let longest = list_stage_times(trace).into_iter().zip(descriptions).max();
    let fault = match trace.get_vote_time() {
        _ if trace.submission_count > 1 => {
            Some("its first coordinator failed, and another took over".to_owned())
        }
        Some(time) if time > MAX_VOTE_TIME => Some(describe_slow_votes(Some(time))),
        _ => None,
    };
    // A member cannot know which others answered, and the times of the stages do not explain an omission.
    if omitted_count > 0 {
        let omission = format!(
            "the verdict is incomplete: it omits {omitted_count} of the members, because at least one was absent or late, \
             and not covered, which also leaves out its cohort mates; an aggregator's operator can see which"
        );
        return [omission]
            .into_iter()
            .chain(fault)
            .collect::<Vec<_>>()
            .join("; ");
    }
    fault.unwrap_or_else(|| match longest {
        Some((Some(_), description)) => description.to_owned(),
        _ => "a sibling ran the query, and has the times of its stages".to_owned(),
    })
}

/// Returns the outcome as the client saw it, and its cause.
fn describe_outcome(trace: &QueryTrace) -> (&'static str, String) {
    let unreachable = RefusalCause::QuorumUnreachable.as_str();
    if let Some(stage) = trace.timed_out_in {
        return (unreachable, describe_timeout(stage).to_owned());
    }
    let (outcome, detail) = match trace.outcome {
        TracedOutcome::Verdict { omitted_count } => {
            return (VERDICT_OUTCOME, describe_verdict(trace, omitted_count));
        }
        TracedOutcome::InvalidValue => (
            unreachable,
            "the opened sum was out of range: a member or an aggregator is faulty",
        ),
        TracedOutcome::FutureId => (
            ProblemCode::QueryIdInFuture.as_str(),
            "the query ID's timestamp was ahead of the committee's clock",
        ),
        TracedOutcome::Refused(rejection) => match rejection {
            Rejection::Unavailable => (
                unreachable,
                "no majority of the aggregators was reachable and voting",
            ),
            Rejection::Overloaded => (
                RefusalCause::Overloaded.as_str(),
                "it was admitted, but a later queue was full or too slow",
            ),
            Rejection::TooFewResponders => (
                RefusalCause::TooFewResponders.as_str(),
                "fewer than k live members could be counted by the cut-off, or fewer than all with require_complete; \
                 one that answers is left out if a cohort mate is late or absent, and not covered",
            ),
            Rejection::QuotaExceeded => (
                ProblemCode::QuotaExceeded.as_str(),
                "the member's query or OPRF quota was exhausted",
            ),
            Rejection::Expired => (
                ProblemCode::QueryExpired.as_str(),
                "the query ID was older than the retention period, or preceded a restart of the aggregators that may have lost its answer",
            ),
            Rejection::NotDecided => (
                ProblemCode::QueryIdConflict.as_str(),
                "the query ID had no answer for these identifiers",
            ),
        },
    };
    (outcome, detail.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_incomplete_verdict_is_explained_by_an_absence_and_not_by_its_longest_stage() {
        let trace = QueryTrace {
            submission_count: 1,
            evaluation_time: Some(1_000),
            collection_time: Some(1_000),
            opening_time: Some(2_500),
            ..QueryTrace::new(QueryId([0; 16]))
        };
        assert_eq!(
            describe_verdict(&trace, 0),
            "the aggregators' votes took longest"
        );
        let detail = describe_verdict(&trace, 2);
        assert!(detail.contains("omits 2 of the members, because at least one was absent or late"));
        assert!(!detail.contains("took longest"), "{detail}");
    }

    #[test]
    fn each_retry_joins_its_own_trace_and_keeps_the_outcome_that_the_client_got() {
        let create_attempt = |age_ms, outcome: &str, coordinator: Option<&str>| QueryAttempt {
            node: "m00-1".to_owned(),
            gateway: "m00-0".to_owned(),
            age_ms,
            outcome: outcome.to_owned(),
            coordinator: coordinator.map(str::to_owned),
            ..QueryAttempt::default()
        };
        let received = vec![
            create_attempt(100, "verdict", None),
            create_attempt(400, "quorum_unreachable", None),
        ];
        let served = vec![
            create_attempt(395, "verdict", Some("a1")),
            create_attempt(101, "verdict", Some("a2")),
            create_attempt(9000, "overloaded", None),
        ];
        let attempts = merge_attempts(received, served);
        let summary = attempts
            .iter()
            .map(|attempt| (&*attempt.outcome, attempt.coordinator.as_deref()));
        assert_eq!(
            Vec::from_iter(summary),
            [
                ("overloaded", None),
                ("quorum_unreachable", Some("a1")),
                ("verdict", Some("a2"))
            ]
        );
    }
}
