//! `nilhaven service-report`: shows each member's availability and latency in a month.

use anyhow::bail;
use futures::future::join_all;
use nilhaven_client::ClientError;
use nilhaven_client::api::{Month, ProblemCode, ServiceReport};
use serde::Serialize;

use crate::connection::{ConnectionArgs, block_on};
use crate::output::{format_error, join_untrusted_lines, print_result};

#[derive(clap::Args)]
pub struct ServiceReportArgs {
    /// A month in UTC, such as 2027-01. The default is the current one.
    #[arg(long)]
    month: Option<Month>,
    /// Print a list with each aggregator's `url` and its response.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(Serialize)]
struct NodeReport {
    url: String,
    #[serde(flatten)]
    report: ServiceReport,
}

/// Prints the report of every given aggregator that answers, and fails only if none does.
pub fn run_service_report(args: ServiceReportArgs) -> anyhow::Result<()> {
    let nodes = args.connection.create_node_clients()?;
    let requests = nodes.iter().map(|node| node.get_service_report(args.month));
    let results = block_on(async { Ok(join_all(requests).await) })?;
    let mut reports = Vec::new();
    for (node, result) in nodes.iter().zip(results) {
        let url = node.url().to_owned();
        match result {
            Ok(report) => reports.push(NodeReport { url, report }),
            // A cluster directory also names the member nodes, which lack the route.
            Err(ClientError::Problem { problem, .. }) if problem.code == ProblemCode::NotFound => {}
            Err(error) => eprintln!("warning: {url}: {}", format_error(&error.into())),
        }
    }
    if reports.is_empty() {
        bail!("no node gave a service report; give the URL and the token of an aggregator");
    }
    let lines = Vec::from_iter(reports.iter().flat_map(format_report));
    print_result(args.json, &reports, &join_untrusted_lines(&lines))
}

fn format_report(NodeReport { url, report }: &NodeReport) -> Vec<String> {
    if report.members.is_empty() {
        return vec![format!("{url} has no samples of {}", report.month)];
    }
    let name_lengths = report.members.iter().map(|member| member.name.len());
    let width = name_lengths.fold("member".len(), usize::max);
    let format_time = |time: Option<u16>| time.map_or("-".to_owned(), |time| time.to_string());
    let mut lines = vec![
        format!("{}, as seen by {url}", report.month),
        format!(
            "  {:width$}  availability   live_s  covered_s  missing_s  p50_ms  p99_ms",
            "member"
        ),
    ];
    lines.extend(report.members.iter().map(|member| {
        format!(
            "  {:width$}  {:11.4}%  {:7}  {:9}  {:9}  {:>6}  {:>6}",
            member.name,
            member.availability * 100.0,
            member.live_s,
            member.covered_s,
            member.missing_s,
            format_time(member.response_p50_ms),
            format_time(member.response_p99_ms),
        )
    }));
    lines
}
