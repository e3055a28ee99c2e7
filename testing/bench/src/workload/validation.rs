//! Range checks on a parsed workload. The generators rely on them.

use std::fmt::Display;
use std::ops::RangeInclusive;

use nilhaven_transport::Site;

use super::event::Selection;
use super::{Event, EventKind, MAX_QUERY_IDENTIFIERS, Role, Workload, WorkloadError};

const FRACTION: RangeInclusive<f64> = 0.0..=1.0;
const STALL_FRACTION: RangeInclusive<f64> = 0.0..=0.99;
const SKEW: RangeInclusive<f64> = 0.0..=10.0;
const RATE: RangeInclusive<f64> = 0.0..=10_000_000.0;
const SECONDS: RangeInclusive<f64> = 0.0..=86_400.0;
const MILLISECONDS: RangeInclusive<f64> = 0.0..=86_400_000.0;
const MAX_MEMBERS: u16 = 1024;
/// The least part of a period after the nodes have settled.
const MIN_COUNTED_PERIOD_S: f64 = 0.5;
const MAX_IDENTIFIERS: u64 = 1 << 48;
/// Each event adds at most one query stream, and a query ID has 12 bits for the stream.
const MAX_EVENTS: usize = 4000;
/// A query's sequence number in its stream has 32 bits.
const MAX_STREAM_REQUESTS: f64 = 4e9;

fn reject(key: &str, reason: impl Into<String>) -> Result<(), WorkloadError> {
    Err(WorkloadError::Key {
        key: key.to_owned(),
        reason: reason.into(),
    })
}

fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<(), WorkloadError> {
    if range.contains(&value) {
        return Ok(());
    }
    reject(
        key,
        format!(
            "expected {} to {}, found {value}",
            range.start(),
            range.end()
        ),
    )
}

fn check_bounds(key: &str, [low, high]: [f64; 2]) -> Result<(), WorkloadError> {
    check_range(key, low, MILLISECONDS)?;
    check_range(key, high, MILLISECONDS)?;
    if low > high {
        return reject(key, format!("lower bound {low} exceeds upper bound {high}"));
    }
    Ok(())
}

impl Workload {
    /// Checks every value's range, and names the first key that fails.
    pub fn validate(&self) -> Result<(), WorkloadError> {
        check_range("warmup_s", self.warmup_s, SECONDS)?;
        check_range("duration_s", self.duration_s, 0.001..=*SECONDS.end())?;
        self.validate_cluster()?;
        self.validate_traffic()?;
        self.validate_variants()?;
        check_range(
            "trace.max_duration_s",
            self.trace.max_duration_s,
            1.0..=3600.0,
        )?;
        check_range("events (length)", self.events.len(), 0..=MAX_EVENTS)?;
        for (index, event) in self.events.iter().enumerate() {
            self.validate_event(index, event)?;
        }
        Ok(())
    }

    fn validate_variants(&self) -> Result<(), WorkloadError> {
        check_range("variant_settle_s", self.variant_settle_s, SECONDS)?;
        let periods = self.variant_settle_s + MIN_COUNTED_PERIOD_S..=*SECONDS.end();
        check_range("variant_period_s", self.variant_period_s, periods)?;
        if let Some(name) = self
            .variants
            .keys()
            .nth(self.iter_variant_periods().count())
        {
            return reject(
                "duration_s",
                format!("the run ends before a period of variant {name:?}"),
            );
        }
        Ok(())
    }

    fn validate_cluster(&self) -> Result<(), WorkloadError> {
        let Self {
            consortium,
            history,
            network,
            scoring,
            ..
        } = self;
        check_range("consortium.members", consortium.members, 2..=MAX_MEMBERS)?;
        check_range(
            "consortium.nodes_per_member",
            consortium.nodes_per_member,
            1..=5,
        )?;
        check_range("consortium.aggregators", consortium.aggregators, 3..=7)?;
        check_range(
            "consortium.min_responders",
            consortium.min_responders,
            1..=consortium.members,
        )?;
        check_range(
            "consortium.cohort_size",
            consortium.cohort_size,
            1..=consortium.members,
        )?;
        check_range("consortium.committees", consortium.committees, 1..=u8::MAX)?;
        check_range(
            "consortium.retention_s",
            consortium.retention_s,
            1..=u32::MAX,
        )?;
        check_range(
            "history.identifiers",
            history.identifiers,
            0..=MAX_IDENTIFIERS,
        )?;
        check_range("history.member_skew", history.member_skew, SKEW)?;
        check_range("history.overlap", history.overlap, FRACTION)?;
        if let Some(days) = history.lifetime_days {
            check_range("history.lifetime_days", days, 1..=u16::MAX)?;
        }
        check_bounds("network.rtt_ms", network.rtt_ms)?;
        check_range("network.jitter_ms", network.jitter_ms, MILLISECONDS)?;
        Site::validate_matrix(&network.sites).or_else(|reason| reject("network.sites", reason))?;
        check_range(
            "the length of consortium.regions",
            consortium.regions.len(),
            0..=consortium.committees.into(),
        )?;
        for (index, region) in consortium.regions.iter().enumerate() {
            let key = format!("consortium.regions[{index}]");
            let mut names = region.member_sites.iter().chain(&region.aggregator_sites);
            if let Some(name) = names.find(|name| network.find_site(name).is_none()) {
                return reject(&key, format!("network.sites has no site {name:?}"));
            }
            if region.aggregator_sites.len() != usize::from(consortium.aggregators) {
                let count = consortium.aggregators;
                return reject(&key, format!("aggregator_sites must have {count} names"));
            }
        }
        check_range("scoring.median_ms", scoring.median_ms, MILLISECONDS)?;
        check_range("scoring.sigma", scoring.sigma, 0.0..=10.0)?;
        check_range(
            "scoring.node_stall_fraction",
            scoring.node_stall_fraction,
            STALL_FRACTION,
        )?;
        check_range(
            "scoring.member_stall_fraction",
            scoring.member_stall_fraction,
            STALL_FRACTION,
        )?;
        check_bounds("scoring.stall_ms", scoring.stall_ms)
    }

    fn validate_traffic(&self) -> Result<(), WorkloadError> {
        let Self {
            queries, reports, ..
        } = self;
        self.check_rate("queries.rate", queries.rate)?;
        let (key, weights) = (
            "queries.identifier_count_weights",
            &queries.identifier_count_weights,
        );
        check_range(
            &format!("{key} (length)"),
            weights.len(),
            1..=MAX_QUERY_IDENTIFIERS,
        )?;
        for &weight in weights {
            check_range(key, weight, 0.0..=1e9)?;
        }
        if weights.iter().all(|&weight| weight == 0.0) {
            return reject(key, "at least one weight must be positive");
        }
        check_range("queries.member_skew", queries.member_skew, SKEW)?;
        check_range(
            "queries.population",
            queries.population,
            1..=MAX_IDENTIFIERS,
        )?;
        check_range("queries.identifier_skew", queries.identifier_skew, SKEW)?;
        check_range(
            "queries.flagged_fraction",
            queries.flagged_fraction,
            FRACTION,
        )?;
        check_range("queries.retry_fraction", queries.retry_fraction, FRACTION)?;
        check_bounds("queries.retry_after_ms", queries.retry_after_ms)?;
        check_range(
            "queries.client_hedge_ms",
            queries.client_hedge_ms,
            1.0..=*MILLISECONDS.end(),
        )?;
        self.check_rate("reports.rate", reports.rate)?;
        check_range("reports.retry_fraction", reports.retry_fraction, FRACTION)?;
        check_range(
            "reports.retract_fraction",
            reports.retract_fraction,
            FRACTION,
        )?;
        check_bounds("reports.retry_after_ms", reports.retry_after_ms)
    }

    fn check_rate(&self, key: &str, rate: f64) -> Result<(), WorkloadError> {
        check_range(key, rate, RATE)?;
        if rate * (self.warmup_s + self.duration_s) > MAX_STREAM_REQUESTS {
            return reject(
                key,
                format!("{rate} per second exceeds {MAX_STREAM_REQUESTS} requests in one run"),
            );
        }
        Ok(())
    }

    fn validate_event(&self, index: usize, event: &Event) -> Result<(), WorkloadError> {
        let format_key = |name: &str| format!("events[{index}].{name}");
        for (name, value) in [("at_s", event.at_s), ("duration_s", event.duration_s)] {
            match (value, event.whole_run) {
                (Some(seconds), false) => check_range(&format_key(name), seconds, SECONDS)?,
                (None, false) => reject(&format_key(name), "required unless whole_run is true")?,
                (Some(_), true) => reject(&format_key(name), "not allowed when whole_run is true")?,
                (None, true) => {}
            }
        }
        match event.kind {
            EventKind::HotIdentifier {
                rate, report_rate, ..
            } => {
                self.check_rate(&format_key("rate"), rate)?;
                self.check_rate(&format_key("report_rate"), report_rate)?;
            }
            EventKind::QueryBurst { rate, .. } | EventKind::ReportBurst { rate, .. } => {
                self.check_rate(&format_key("rate"), rate)?;
            }
            EventKind::MemberSlow { delay_ms, .. } | EventKind::LinkDelay { delay_ms, .. } => {
                check_range(&format_key("delay_ms"), delay_ms, MILLISECONDS)?;
            }
            EventKind::Partition {
                role,
                from_members: Some(count),
                ..
            } => {
                let key = format_key("from_members");
                if role != Role::Aggregator {
                    return reject(&key, "allowed only when role is aggregator");
                }
                check_range(&key, count, 1..=self.consortium.members)?;
            }
            _ => {}
        }
        let consortium = &self.consortium;
        let [node_count, member_count] = match event.kind.get_selection() {
            Selection::Members(_) => [0, consortium.members],
            Selection::Nodes {
                role: Role::MemberNode,
                ..
            } => [consortium.nodes_per_member.into(), consortium.members],
            Selection::Nodes { .. } => [
                u16::from(consortium.aggregators) * u16::from(consortium.committees),
                0,
            ],
        };
        for (name, index, count) in [
            ("first_node", event.first_node, node_count),
            ("first_member", event.first_member, member_count),
        ] {
            match (index, count.checked_sub(1)) {
                (Some(index), Some(last)) => check_range(&format_key(name), index, 0..=last)?,
                (Some(_), None) => {
                    reject(&format_key(name), "not allowed with this kind and role")?
                }
                (None, _) => {}
            }
        }
        let members = match event.kind.get_selection() {
            Selection::Members(members) => members,
            Selection::Nodes {
                role: Role::MemberNode,
                count,
                members,
            } => {
                check_range(
                    &format_key("count"),
                    count,
                    1..=consortium.nodes_per_member.into(),
                )?;
                members
            }
            Selection::Nodes {
                role: Role::Aggregator,
                members: Some(_),
                ..
            } => {
                return reject(
                    &format_key("members"),
                    "not allowed when role is aggregator",
                );
            }
            Selection::Nodes {
                role: Role::Aggregator,
                count,
                members: None,
            } => return check_range(&format_key("count"), count, 1..=node_count),
        };
        check_range(
            &format_key("members"),
            members.unwrap_or(1),
            1..=consortium.members,
        )
    }
}
