//! History files of release 0.2.0, which had no covered members and fewer resource counters.

use nilhaven_api::{RefusalCause, Verdict};
use serde::Deserialize;

use crate::record::get_probed_report;
use crate::workload::{Arrival, Interval, Target, Traffic};
use crate::{BenchError, MemberCounts, ReportRecord, RunContext, Sums};

pub(super) const FILE_HEADER: &[u8] = b"nilhaven history 1\n";

/// Nested structs are flattened, which does not change a postcard encoding.
#[derive(Deserialize)]
pub(super) struct RunHistory {
    #[serde(with = "super::as_toml")]
    context: RunContext,
    queries: Vec<QueryRecord>,
    reports: Vec<ReportRecord>,
    generator_cpu_us: u64,
    clock_error_us: u64,
    proposals: Vec<Proposal>,
    /// Members, then aggregators.
    samples: Vec<[RoleSample; 2]>,
    peak_rss_bytes: u64,
    downtime: Vec<(Target, Interval)>,
    failures: Vec<String>,
}

#[derive(Deserialize)]
struct QueryRecord {
    arrival: Arrival,
    is_first: bool,
    latency_us: u32,
    lag_us: u32,
    body_checksum: u32,
    outcome: Outcome,
}

#[derive(Deserialize)]
enum Outcome {
    Verdict {
        verdict: Verdict,
        responders: u16,
        min_responders: u16,
        identifier_count: u8,
        sums: Box<[Sums]>,
    },
    Refusal(bool, RefusalCause),
    HttpError(u16),
    Malformed,
    NoResponse,
}

#[derive(Deserialize)]
struct Proposal {
    committee: u8,
    ballot: [u64; 3],
    /// The digest and the members that answered, or `None` for a refusal.
    batch: Option<(u64, Box<[u16]>)>,
    acceptors: u16,
    queries: Box<[crate::QueryKey]>,
}

#[derive(Deserialize)]
struct RoleSample {
    cpu_us: u64,
    external_bytes: u64,
    rss_bytes: u64,
    disk_bytes: Option<u64>,
}

impl RunHistory {
    pub(super) fn migrate_history(self) -> Result<crate::RunHistory, BenchError> {
        let mut context = self.context;
        context.workload.validate()?;
        context.rules.has_fresh_lane = true;
        let traffic = Traffic::new(context.workload.clone(), context.run_index);
        let migrate_query = |query: QueryRecord| query.migrate_record(&traffic);
        let migrate_sample = |[members, aggregators]: [RoleSample; 2]| crate::ResourceSample {
            members: members.into(),
            aggregators: aggregators.into(),
        };
        Ok(crate::RunHistory {
            trace: None,
            context,
            load: crate::LoadRecord {
                queries: self.queries.into_iter().map(migrate_query).collect(),
                reports: self.reports,
                cpu_us: self.generator_cpu_us,
                clock_error_us: self.clock_error_us,
            },
            proposals: self.proposals.into_iter().map(Into::into).collect(),
            nodes: crate::NodeRecord {
                samples: self.samples.into_iter().map(migrate_sample).collect(),
                machine_samples: Vec::new(),
                peak_rss_bytes: self.peak_rss_bytes,
                downtime: self.downtime,
                failures: self.failures,
            },
        })
    }
}

impl QueryRecord {
    fn migrate_record(self, traffic: &Traffic) -> crate::QueryRecord {
        let member_count = traffic.workload.consortium.members;
        let outcome = match self.outcome {
            Outcome::Verdict {
                verdict,
                responders,
                min_responders,
                identifier_count,
                sums,
            } => crate::Outcome::Verdict {
                verdict,
                counts: MemberCounts::new(responders, min_responders, responders, member_count),
                identifier_count,
                sums,
            },
            Outcome::Refusal(is_final, cause) => crate::Outcome::Refusal { is_final, cause },
            Outcome::HttpError(status) => crate::Outcome::HttpError(status),
            Outcome::Malformed => crate::Outcome::Malformed,
            Outcome::NoResponse => crate::Outcome::NoResponse,
        };
        crate::QueryRecord {
            arrival: self.arrival,
            is_first: self.is_first,
            first_node: match get_probed_report(self.arrival) {
                Some(index) => traffic.reports[index].node,
                None => traffic.plan_query(self.arrival).node,
            },
            latency_us: self.latency_us,
            lag_us: self.lag_us,
            body_checksum: self.body_checksum,
            outcome,
        }
    }
}

impl From<Proposal> for crate::Proposal {
    fn from(proposal: Proposal) -> Self {
        let create_batch = |(digest, answered)| crate::Value::Batch {
            digest,
            answered,
            covered: Box::default(),
        };
        Self {
            committee: proposal.committee,
            ballot: proposal.ballot,
            value: proposal.batch.map_or(crate::Value::Refusal, create_batch),
            acceptors: proposal.acceptors,
            queries: proposal.queries,
            is_copy: false,
        }
    }
}

impl From<RoleSample> for crate::RoleSample {
    fn from(sample: RoleSample) -> Self {
        Self {
            cpu_us: sample.cpu_us,
            external_bytes: sample.external_bytes,
            rss_bytes: sample.rss_bytes,
            disk_bytes: sample.disk_bytes,
            ..Self::default()
        }
    }
}
