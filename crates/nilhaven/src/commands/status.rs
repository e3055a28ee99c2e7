//! `nilhaven status`: shows the state of nodes, and fails unless all of them are ready and report no fault.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use nilhaven_client::api::{Maintenance, NodeRole, QueryForecast, Status, TrafficSample};
use nilhaven_client::{ClientError, NodeClient};
use serde::Serialize;

use crate::connection::{ConnectionArgs, block_on};
use crate::output::{format_error, join_untrusted_lines, print_result};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const HEADINGS: [&str; 11] = [
    "NODE",
    "STATE",
    "MANIFEST",
    "AGGREGATORS",
    "STORE",
    "COVERED",
    "MEMBERS",
    "VERDICTS",
    "REFUSALS",
    "P99",
    "MAINTENANCE",
];

#[derive(clap::Args)]
#[command(after_help = "--url may also name aggregators. --dir without --member shows every node.")]
pub struct StatusArgs {
    /// Print each node's full status as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(Serialize)]
struct NodeReport {
    url: String,
    #[serde(flatten)]
    result: NodeResult,
}

#[derive(Serialize)]
#[serde(untagged)]
enum NodeResult {
    Reached {
        status: Box<Status>,
        /// The queries of the last two minutes, on a member node.
        traffic: Option<TrafficSample>,
    },
    Failed {
        error: String,
    },
}

pub fn run_status(args: StatusArgs) -> anyhow::Result<()> {
    let nodes = args.connection.create_node_clients()?;
    let requests = nodes.into_iter().map(async |node| {
        let node = node.with_timeout(REQUEST_TIMEOUT);
        let result = fetch_status(&node)
            .await
            .unwrap_or_else(|error| NodeResult::Failed {
                error: format_error(&error.into()),
            });
        NodeReport {
            url: node.url().to_owned(),
            result,
        }
    });
    let reports = block_on(async { Ok(futures::future::join_all(requests).await) })?;
    print_result(args.json, &reports, &format_reports(&reports))?;
    let is_ready = |report: &&NodeReport| matches!(&report.result, NodeResult::Reached { status, .. } if status.node.ready);
    let (ready_count, node_count) = (reports.iter().filter(is_ready).count(), reports.len());
    ensure!(
        ready_count == node_count,
        "only {ready_count} of {node_count} nodes are ready"
    );
    let causes = BTreeSet::from_iter(
        reports
            .iter()
            .flat_map(|report| match &report.result {
                NodeResult::Reached { status, .. } => &status.node.faults[..],
                NodeResult::Failed { .. } => &[],
            })
            .map(|fault| fault.cause.as_str()),
    );
    ensure!(
        causes.is_empty(),
        "verdicts are lost or weakened: {}",
        Vec::from_iter(causes).join(", ")
    );
    let awaits_restore = |report: &NodeReport| matches!(&report.result, NodeResult::Reached { status, .. } if status.node.store.iter().any(|store| store.restore_unfinished));
    ensure!(
        !reports.iter().any(awaits_restore),
        "verdicts omit the member, because a restore has not finished"
    );
    Ok(())
}

async fn fetch_status(node: &NodeClient) -> Result<NodeResult, ClientError> {
    let status = Box::new(node.get_status().await?);
    let traffic = match status.role {
        NodeRole::Member => Some(node.get_traffic().await?.total),
        NodeRole::Aggregator => None,
    };
    Ok(NodeResult::Reached { status, traffic })
}

/// Returns a table with one row per node, followed by one line per fault.
fn format_reports(reports: &[NodeReport]) -> String {
    let mut rows = vec![HEADINGS.map(str::to_owned).to_vec()];
    let mut faults = Vec::new();
    for NodeReport { url, result } in reports {
        match result {
            NodeResult::Reached { status, traffic } => {
                rows.push(build_row(status, traffic.as_ref()));
                let name = &status.node.name;
                faults.extend(list_faults(status).map(|fault| format!("{name}: {fault}")));
            }
            NodeResult::Failed { error } => {
                rows.push(vec![url.clone(), "unknown".to_owned()]);
                faults.push(match error.contains(url.as_str()) {
                    true => error.clone(),
                    false => format!("{url}: {error}"),
                });
            }
        }
    }
    let mut lines = align_columns(&rows);
    if !faults.is_empty() {
        lines.push(String::new());
        lines.extend(faults);
    }
    join_untrusted_lines(&lines)
}

fn build_row(status: &Status, traffic: Option<&TrafficSample>) -> Vec<String> {
    let node = &status.node;
    let voting_count = node
        .aggregators
        .iter()
        .filter(|link| link.connected && link.voting)
        .count();
    let answering_count = node
        .members
        .iter()
        .filter(|member| member.answering)
        .count();
    let cells = [
        Some(node.name.clone()),
        Some(
            match (node.ready, node.faults.is_empty()) {
                (false, _) => "not ready",
                (true, false) => "degraded",
                (true, true) => "ready",
            }
            .to_owned(),
        ),
        Some(node.manifest_version.to_string()),
        Some(format!("{voting_count}/{} voting", node.aggregators.len())),
        (node.store.as_ref()).map(|store| {
            format!(
                "{}/{} {}",
                store.connected_nodes, store.node_count, store.role
            )
        }),
        node.coverage.map(|coverage| match coverage.covered {
            true => format!("by {}+{}", coverage.table_holders, coverage.key_holders),
            false => "no".to_owned(),
        }),
        (status.role == NodeRole::Aggregator)
            .then(|| format!("{answering_count}/{} answering", node.members.len())),
        traffic.map(|traffic| traffic.verdicts.to_string()),
        traffic.map(|traffic| traffic.refusals.values().sum::<u64>().to_string()),
        traffic
            .and_then(|traffic| traffic.p99_ms)
            .map(|p99_ms| format!("{p99_ms} ms")),
        node.coverage.map(|coverage| {
            match coverage.maintenance {
                Maintenance::Safe => "safe",
                Maintenance::Unknown => "unknown",
                _ => "postpone",
            }
            .to_owned()
        }),
    ];
    cells
        .map(|cell| cell.unwrap_or_else(|| "-".to_owned()))
        .to_vec()
}

fn list_faults(status: &Status) -> impl Iterator<Item = String> {
    let link_faults = status.node.aggregators.iter().filter_map(|link| {
        let state = match (link.connected, link.voting, link.key_share_verified) {
            (false, _, _) => "is disconnected",
            (_, _, Some(false)) => "has a wrong OPRF key share",
            (_, false, _) => "is recovering",
            _ => return None,
        };
        let cause =
            (link.dial_error.as_ref()).map_or_else(String::new, |error| format!(": {error}"));
        Some(format!(
            "aggregator {} (committee {}) {state}{cause}",
            link.name, link.committee
        ))
    });
    let scoring_fault = (status.node.decline_cause.as_ref())
        .map(|cause| format!("the latest batch was not scored: {cause}"));
    let coverage_fault = (status.node.coverage.and_then(|coverage| coverage.reason))
        .map(|reason| format!("the member is not covered: {reason}"));
    let maintenance_fault = (status.node.coverage)
        .filter(|coverage| coverage.covered)
        .map(|coverage| coverage.maintenance)
        .filter(|effect| !matches!(effect, Maintenance::Safe | Maintenance::Unknown))
        .map(|effect| format!("postpone maintenance: if the member stopped, {effect}"));
    let query_faults = status.node.members.iter().filter_map(|member| {
        let fault = match member.queries.filter(|_| status.node.ready)? {
            QueryForecast::Complete => return None,
            QueryForecast::Incomplete => "get incomplete verdicts",
            QueryForecast::Refused => "are refused",
        };
        Some(format!("the queries of member {} {fault}", member.name))
    });
    let scorer_faults = status.node.store.iter().flat_map(|store| {
        let mismatch =
            "its [scorer] table is not in effect, because no majority of the member's nodes has it, or a switch to a service waits for an absent or older node";
        let pending = format!(
            "identifiers that wait for the scoring service, and have a provisional level: {}",
            store.unscored_count
        );
        store
            .scoring_error
            .clone()
            .into_iter()
            .chain((store.unscored_count > 0).then_some(pending))
            .chain(store.storage_error.clone())
            .chain(store.clock_error.clone())
            .chain(store.report_age_pending.then(|| "a change of max_report_age_days has not reached all reports; unless the manifest has allows_former_report_age, verdicts omit this member until it has".to_owned()))
            .chain(store.restore_unfinished.then(|| super::accept_loss::UNFINISHED_RESTORE_MESSAGE.to_owned()))
            .chain(store.scorer_overridden.then(|| mismatch.to_owned()))
    });
    let is_scorer_different =
        (status.node.store.iter()).any(|store| store.scorer_differs_from_recommended);
    let recommendation = (status.node.recommended_scorer.iter())
        .filter(move |_| is_scorer_different)
        .map(|table| {
            format!(
                "the member's scorer differs from the one that the manifest recommends: {table}"
            )
        });
    let quarantines = (status.node.store.iter()).flat_map(|store| &store.kept_quarantines);
    let quarantine_faults = quarantines.map(|path| {
        format!("{path} may hold the only copy of some reports, so no compaction erases it; recover what you need, then delete it")
    });
    let absent_members = status
        .node
        .members
        .iter()
        .filter(|member| !member.answering);
    let member_faults = absent_members.map(|member| {
        let absent_s = member.absent_for_ms.unwrap_or(0) / 1000;
        let (name, node_count) = (&member.name, member.connected_nodes);
        format!("member {name} has been absent for {absent_s} s ({node_count} nodes connected)")
    });
    let staging_notice = (status.node.staged).then(|| {
        "the member is staged: its reports count in no verdict, not even its own, until a manifest version activates it".to_owned()
    });
    let staged_members = status.node.staged_members.iter().map(|member| {
        let state = match (member.ready, member.covered) {
            (true, true) => "can be activated",
            (true, false) => "is not covered yet",
            (false, _) => "has no ready node",
        };
        format!("member {} is staged, and {state}", member.name)
    });
    status
        .node
        .not_ready_reasons
        .iter()
        .cloned()
        .chain(status.node.faults.iter().map(|fault| fault.detail.clone()))
        .chain(status.node.required_approval.clone())
        .chain(scoring_fault)
        .chain(scorer_faults)
        .chain(recommendation)
        .chain(quarantine_faults)
        .chain(coverage_fault)
        .chain(maintenance_fault)
        .chain(link_faults)
        .chain(member_faults)
        .chain(query_faults)
        .chain(staging_notice)
        .chain(staged_members)
}

fn align_columns(rows: &[Vec<String>]) -> Vec<String> {
    let widths: [usize; HEADINGS.len()] = std::array::from_fn(|column| {
        let cells = rows.iter().filter_map(|row| row.get(column));
        cells.map(|cell| cell.chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &Vec<String>| {
        let cells = row
            .iter()
            .zip(widths)
            .map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned()
    };
    rows.iter().map(format_row).collect()
}
