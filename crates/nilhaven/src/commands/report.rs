//! `nilhaven report`: saves, reads or retracts one report.

use anyhow::Context;
use jiff::{Timestamp, tz::TimeZone};
use nilhaven_client::api::{Category, ReportOutcome, ReportReceipt, ReportRequest};
use nilhaven_client::{Client, ClientError};
use nilhaven_import::{parse_category, parse_timestamp};
use uuid::Uuid;

use super::query::IdentifierArgs;
use crate::connection::{ConnectionArgs, block_on};
use crate::output::print_result;

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true)]
pub struct ReportArgs {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    identifiers: IdentifierArgs,
    /// One of mule_account, authorized_push_payment, account_takeover, identity_fraud,
    /// card_fraud, first_party and other.
    #[arg(long, required = true, value_parser = parse_category)]
    category: Option<Category>,
    /// Your reference for the report. A repeated report counts once. [default: a new ID]
    #[arg(long, visible_alias = "id", value_name = "ID")]
    report_id: Option<String>,
    /// When the fraud was confirmed; UTC unless it has an offset. [default: now]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    confirmed_at: Option<Timestamp>,
    /// When the report stops counting.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    expires_at: Option<Timestamp>,
    /// The loss in minor units, such as pence.
    #[arg(long, value_name = "N", requires = "currency")]
    amount_minor: Option<u64>,
    /// ISO 4217 code of the loss.
    #[arg(long, value_name = "CODE", requires = "amount_minor")]
    currency: Option<String>,
    /// Print the response of the HTTP API.
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Print a saved report.
    Get { report_id: String },
    /// Retract a report permanently. Its ID cannot be used again.
    Retract { report_id: String },
}

pub fn parse_time(text: &str) -> anyhow::Result<Timestamp> {
    parse_timestamp(text, None, &TimeZone::UTC)
        .ok()
        .context("expected a date such as 2024-01-31, or a time such as 2024-01-31T09:30:00Z")
}

pub fn run_report(args: ReportArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let is_json = args.json;
    block_on(async {
        let receipt = match &args.action {
            Some(Action::Get { report_id }) => {
                let record = client.get_report(report_id).await?;
                return print_result(is_json, &record, &serde_json::to_string_pretty(&record)?);
            }
            Some(Action::Retract { report_id }) => client.retract_report(report_id).await?,
            None => save_report(&client, args).await?,
        };
        let outcome = match receipt.outcome {
            ReportOutcome::Created => "is saved",
            ReportOutcome::Duplicate => "was already saved",
            ReportOutcome::Conflict => "was already saved with other content",
            ReportOutcome::Retracted => "is retracted and does not count",
        };
        print_result(
            is_json,
            &receipt,
            &format!("report {} {outcome}", receipt.report_id),
        )
    })
}

async fn save_report(client: &Client, args: ReportArgs) -> anyhow::Result<ReportReceipt> {
    let mut report = ReportRequest {
        report_id: args
            .report_id
            .clone()
            .unwrap_or_else(|| Uuid::now_v7().to_string()),
        identifiers: args.identifiers.into_identifiers(),
        category: args.category.context("--category is required")?,
        confirmed_at: args.confirmed_at.unwrap_or_else(Timestamp::now),
        amount_minor: args.amount_minor,
        currency: args.currency,
        expires_at: args.expires_at,
    };
    // A repeated command must send the first run's time, or it would conflict with that report.
    if args.report_id.is_some()
        && args.confirmed_at.is_none()
        && let Ok(saved) = client.get_report(&report.report_id).await
    {
        report.confirmed_at = saved.report.confirmed_at;
    }
    client
        .save_report(&report)
        .await
        .map_err(|error| add_retry_hint(error, &report))
}

fn add_retry_hint(error: ClientError, report: &ReportRequest) -> anyhow::Error {
    if !error.is_transient() {
        return error.into();
    }
    let hint = format!(
        "the report may not be saved; retry with --report-id {:?}",
        report.report_id
    );
    anyhow::Error::new(error).context(hint)
}
