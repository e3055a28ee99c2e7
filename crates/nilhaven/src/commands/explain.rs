//! `nilhaven explain`: shows the path, the times and the cause of a recent query.

use nilhaven_client::api::QueryAttempt;
use uuid::Uuid;

use crate::connection::{ConnectionArgs, block_on};
use crate::output::{join_untrusted_lines, print_result};

#[derive(clap::Args)]
pub struct ExplainArgs {
    /// The `query_id` of a verdict or a refusal.
    query_id: Uuid,
    /// Print the explanation as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run_explain(args: ExplainArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let explanation = block_on(async { Ok(client.explain_query(args.query_id).await?) })?;
    let mut lines = Vec::from_iter(explanation.attempts.iter().flat_map(format_attempt));
    lines.extend(
        (explanation.unreachable_nodes.iter()).map(|name| format!("{name} could not be asked")),
    );
    print_result(args.json, &explanation, &join_untrusted_lines(&lines))
}

fn format_attempt(attempt: &QueryAttempt) -> Vec<String> {
    let QueryAttempt {
        node,
        gateway,
        outcome,
        total_ms,
        ..
    } = attempt;
    let format_time = |time_ms: Option<f64>| time_ms.map(|time_ms| format!("{time_ms:.1} ms"));
    let faults = Vec::from_iter(attempt.faults.iter().map(|cause| cause.as_str())).join(", ");
    let fields = [
        ("cause", Some(attempt.detail.clone())),
        ("forwarded to", (gateway != node).then(|| gateway.clone())),
        ("coordinator", attempt.coordinator.clone()),
        ("evaluation", format_time(attempt.evaluation_ms)),
        ("collection", format_time(attempt.collection_ms)),
        ("opening", format_time(attempt.opening_ms)),
        ("faults", (!faults.is_empty()).then_some(faults)),
    ];
    let heading = format!(
        "{outcome} after {total_ms:.1} ms at {node}, {} s ago",
        attempt.age_ms / 1000
    );
    let fields = fields
        .into_iter()
        .filter_map(|(name, value)| Some(format!("  {name:14}{}", value?)));
    std::iter::once(heading).chain(fields).collect()
}
