//! Presents a member's coverage in its status and metrics.

use nilhaven_api::UncoveredReason;
use nilhaven_publishing::{Coverage, Uncovered};

pub fn convert_coverage(coverage: Coverage) -> nilhaven_api::Coverage {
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
