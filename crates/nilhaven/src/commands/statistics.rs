//! `nilhaven outcome` and `nilhaven statistics`.

use nilhaven_client::api::{
    Date, FIRST_REVISION, OutcomeBatchRequest, OutcomeRecord, OutcomeTotal, PaymentOutcome,
    ReportOutcome, Statistics, Verdict,
};
use serde::de::DeserializeOwned;
use uuid::Uuid;

use crate::connection::{ConnectionArgs, block_on};
use crate::output::print_result;

#[derive(clap::Args)]
pub struct OutcomeArgs {
    /// The query_id of the verdict.
    query_id: Uuid,
    /// What the payment has turned out to be: fraud or legitimate.
    #[arg(value_parser = parse_name::<PaymentOutcome>)]
    outcome: PaymentOutcome,
    /// The verdict that the query got: clear, suspicious or known_fraud.
    #[arg(long, value_parser = parse_name::<Verdict>)]
    verdict: Verdict,
    /// The payment's amount in minor units, such as pence.
    #[arg(long, value_name = "N", requires = "currency")]
    amount_minor: Option<u64>,
    /// ISO 4217 code of the amount.
    #[arg(long, value_name = "CODE", requires = "amount_minor")]
    currency: Option<String>,
    /// A higher revision replaces the saved outcome.
    #[arg(long, value_name = "N", default_value_t = FIRST_REVISION)]
    revision: u64,
    /// Print the result as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Args)]
pub struct StatisticsArgs {
    /// The first UTC day, such as 2027-01-01. [default: 29 days before the last]
    #[arg(long, value_name = "DATE")]
    from: Option<Date>,
    /// The last UTC day. [default: today]
    #[arg(long, value_name = "DATE")]
    to: Option<Date>,
    /// Print the response of the HTTP API.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

/// Parses the name that a variant has in the HTTP API.
fn parse_name<T: DeserializeOwned>(name: &str) -> Result<T, serde_json::Error> {
    serde_json::from_value(name.into())
}

pub fn run_outcome(args: OutcomeArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let record = OutcomeRecord {
        query_id: args.query_id,
        verdict: args.verdict,
        outcome: args.outcome,
        amount_minor: args.amount_minor,
        currency: args.currency,
        revision: args.revision,
    };
    let outcomes = vec![record.validate()?];
    let batch = OutcomeBatchRequest { outcomes };
    let result = block_on(async { Ok(client.record_outcomes(&batch).await?[0]) })?;
    let effect = match result {
        ReportOutcome::Created => "is saved",
        ReportOutcome::Duplicate => "was already saved",
        ReportOutcome::Amended => "is replaced",
        _ => anyhow::bail!(
            "query {} has another outcome, with revision {} or above; pass a higher --revision to replace it",
            args.query_id,
            args.revision
        ),
    };
    let text = format!("the outcome of query {} {effect}", args.query_id);
    print_result(args.json, &result, &text)
}

pub fn run_statistics(args: StatisticsArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let statistics = block_on(async { Ok(client.get_statistics(args.from, args.to).await?) })?;
    print_result(args.json, &statistics, &format_statistics(&statistics))
}

fn format_statistics(statistics: &Statistics) -> String {
    let format_rate = |rate: Option<f64>, base: &str| {
        rate.map(|rate| format!("  {:.2}% of {base}", 100.0 * rate))
            .unwrap_or_default()
    };
    let format_amounts = |total: &OutcomeTotal| -> String {
        (total.amounts_minor.iter())
            .map(|(currency, amount)| {
                format!("  {amount} minor units of {}", currency.escape_debug())
            })
            .collect()
    };
    let Statistics {
        counts,
        confirmed_hits,
        false_alarms,
        missed_fraud,
        confirmed_clear,
        ..
    } = statistics;
    let false_alarm_rate = format_rate(statistics.false_alarm_rate, "hits with an outcome");
    let rows = [
        ("verdicts", counts.verdicts, String::new()),
        (
            "hits",
            counts.hits,
            format_rate(statistics.hit_rate, "verdicts"),
        ),
        ("only from peers", counts.peer_only_hits, String::new()),
        (
            "confirmed hits",
            confirmed_hits.count,
            format_amounts(confirmed_hits),
        ),
        (
            "false alarms",
            false_alarms.count,
            false_alarm_rate + &format_amounts(false_alarms),
        ),
        (
            "missed fraud",
            missed_fraud.count,
            format_amounts(missed_fraud),
        ),
        (
            "confirmed clear",
            confirmed_clear.count,
            format_amounts(confirmed_clear),
        ),
    ];
    let lines = rows.map(|(name, count, detail)| format!("\n  {name:<16}{count:>12}{detail}"));
    format!(
        "queries of {} to {}, UTC{}",
        statistics.from,
        statistics.to,
        lines.concat()
    )
}
