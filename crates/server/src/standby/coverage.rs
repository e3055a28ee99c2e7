//! Presents a member's coverage in its status and metrics.

use nilhaven_api::UncoveredReason;
use nilhaven_publishing::{Coverage, Maintenance, Uncovered};

/// What the standby thread tells the rest of a member node.
#[derive(Clone, Copy)]
pub struct MemberState {
    pub coverage: Coverage,
    pub maintenance: Option<Maintenance>,
    pub has_caught_up: bool,
    pub has_relay_majority: bool,
}

impl Default for MemberState {
    fn default() -> Self {
        Self {
            coverage: Err(Uncovered::AggregatorsUnavailable),
            maintenance: None,
            has_caught_up: false,
            has_relay_majority: false,
        }
    }
}

pub fn convert_coverage(state: MemberState) -> nilhaven_api::Coverage {
    let coverage = state.coverage;
    let counts = coverage.unwrap_or_default();
    nilhaven_api::Coverage {
        covered: coverage.is_ok(),
        reason: coverage.err().map(|cause| match cause {
            Uncovered::NoHolders => UncoveredReason::NoHolders,
            Uncovered::AggregatorsUnavailable => UncoveredReason::AggregatorsUnavailable,
            Uncovered::HoldersUnreachable => UncoveredReason::HoldersUnreachable,
            Uncovered::Withdrawn => UncoveredReason::Withdrawn,
            Uncovered::Publishing => UncoveredReason::Publishing,
        }),
        table_holders: counts.table,
        key_holders: counts.key,
        maintenance: match state.maintenance {
            None => nilhaven_api::Maintenance::Unknown,
            Some(Maintenance::Safe) => nilhaven_api::Maintenance::Safe,
            Some(Maintenance::OthersNotCovered) => nilhaven_api::Maintenance::OthersNotCovered,
            Some(Maintenance::NotCovered) => nilhaven_api::Maintenance::NotCovered,
            Some(Maintenance::QueriesRefused) => nilhaven_api::Maintenance::QueriesRefused,
        },
    }
}

pub fn record_coverage(coverage: Coverage) {
    let counts = coverage.unwrap_or_default();
    metrics::gauge!("nilhaven_standby_covered").set(u8::from(coverage.is_ok()));
    let has_holders = coverage != Err(Uncovered::NoHolders);
    metrics::gauge!("nilhaven_standby_enabled").set(u8::from(has_holders));
    metrics::gauge!("nilhaven_standby_holders", "kind" => "table").set(counts.table);
    metrics::gauge!("nilhaven_standby_holders", "kind" => "key").set(counts.key);
}
