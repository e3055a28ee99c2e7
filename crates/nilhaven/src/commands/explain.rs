//! `nilhaven explain`: shows the path, the times and the cause of a recent query.

use jiff::Timestamp;
use nilhaven_client::api::{PaymentReference, QueryAttempt};
use uuid::Uuid;

use super::query::parse_creation_time;
use crate::connection::{ConnectionArgs, block_on};
use crate::output::{join_untrusted_lines, print_result};

#[derive(clap::Args)]
pub struct ExplainArgs {
    /// The `query_id` of a verdict or a refusal.
    #[arg(required_unless_present = "payment_id", conflicts_with_all = ["payment_id", "created_at"])]
    query_id: Option<Uuid>,
    /// The query's `payment_id`, instead of its query ID. The token needs the scope `query`.
    #[arg(long, value_name = "ID", requires = "created_at")]
    payment_id: Option<String>,
    /// The query's `created_at`, to the millisecond.
    #[arg(long, value_name = "TIME", requires = "payment_id", value_parser = parse_creation_time)]
    created_at: Option<Timestamp>,
    /// Print the explanation as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run_explain(args: ExplainArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let explanation = block_on(async {
        Ok(
            match (args.query_id, args.payment_id.zip(args.created_at)) {
                (Some(query_id), _) => client.explain_query(query_id).await?,
                (_, Some((payment_id, created_at))) => {
                    let payment = PaymentReference {
                        payment_id,
                        created_at,
                    };
                    client.explain_payment(&payment).await?
                }
                (None, None) => unreachable!("clap requires a query ID or a payment"),
            },
        )
    })?;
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
