//! Checks that acknowledged writes survived, and measures how soon reports counted.

use std::collections::HashMap;

use super::answers::ProbeResult;
use super::{Findings, ViolationKind};
use crate::record::{ReadBack, ReportRecord};
use crate::workload::Traffic;

pub(super) fn check_reports(traffic: &Traffic, records: &[ReportRecord], findings: &mut Findings) {
    let mut probes = std::mem::take(&mut findings.probes);
    probes.sort_unstable();
    let probes_by_report: HashMap<usize, &[ProbeResult]> = probes
        .chunk_by(|a, b| a.report_index == b.report_index)
        .map(|probes| (probes[0].report_index, probes))
        .collect();
    for record in records {
        let describe = || format!("{record:?}\n  {:?}", traffic.reports[record.index as usize]);
        if record.created_count > 1 || record.rejection_status.is_some() {
            findings.add_violation(ViolationKind::ReportMishandled, describe);
        }
        let Some(acknowledged_us) = record.acknowledged_us else {
            continue;
        };
        let is_intact = match record.read_back {
            Some(ReadBack::Live) => record.retraction_acknowledged_us.is_none(),
            Some(ReadBack::Retracted) => record.retraction_sent_us.is_some(),
            Some(ReadBack::Altered | ReadBack::Missing | ReadBack::Unreachable) | None => false,
        };
        if !is_intact {
            findings.add_violation(ViolationKind::ReportLost, describe);
        }
        if let Some(counted_us) = probes_by_report
            .get(&(record.index as usize))
            .and_then(|probes| find_counted_us(record, probes))
        {
            findings.max_visibility_us = findings
                .max_visibility_us
                .max(counted_us.saturating_sub(acknowledged_us));
        }
    }
}

/// Returns when the report stopped being missed: at the probe after its last miss, or else at its first probe. Time in
/// which its member was not counted, or in which probes were refused, does not extend the result.
fn find_counted_us(record: &ReportRecord, probes: &[ProbeResult]) -> Option<u64> {
    let retraction_us = record.retraction_sent_us.unwrap_or(u64::MAX);
    let probes = &probes[..probes.partition_point(|probe| probe.scored_us < retraction_us)];
    match probes.iter().rposition(|probe| probe.is_miss) {
        Some(index) => Some(probes.get(index + 1).unwrap_or(&probes[index]).scored_us),
        None => Some(
            record.acknowledged_us?
                + probes
                    .first()
                    .map(|probe| probe.scored_us - probe.sent_us)?,
        ),
    }
}
