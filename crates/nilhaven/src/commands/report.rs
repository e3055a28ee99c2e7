//! `nilhaven report`: saves, reads, searches for, retracts or purges reports.

use std::collections::HashSet;

use anyhow::{Context, ensure};
use jiff::{Timestamp, tz::TimeZone};
use nilhaven_client::api::{
    Category, Identifier, ProblemCode, PurgeRequest, ReportOutcome, ReportReceipt, ReportRecord,
    ReportRequest, ReportSearchRequest, ReportState, Role,
};
use nilhaven_client::{Client, ClientError};
use nilhaven_import::{parse_category, parse_timestamp};
use serde_json::json;
use uuid::Uuid;

use super::query::{IdentifierArgs, parse_identifiers};
use super::report_amendment::{AmendArgs, SetLevelArgs, amend_report, parse_level, set_level};
use crate::connection::{ConnectionArgs, block_on};
use crate::output::{create_progress_bar, print_result};

#[derive(clap::Args)]
#[command(subcommand_negates_reqs = true)]
#[command(mut_arg("identifiers", |argument| argument.required(false).required_unless_present("victim")))]
pub struct ReportArgs {
    #[command(subcommand)]
    action: Option<Action>,
    #[command(flatten)]
    identifiers: IdentifierArgs,
    /// A victim's identifier, which is stored and searchable, and flags nothing.
    #[arg(long, value_name = "TYPE:VALUE")]
    victim: Vec<String>,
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
    /// The report's own level, from 1 to 4. [default: the scorer decides]
    #[arg(long, value_name = "LEVEL", value_parser = parse_level)]
    level: Option<u8>,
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
    /// List your own reports on each identifier; with --json, one report per line.
    Search(IdentifierArgs),
    /// List your latest reports, newest first; with --json, one report per line.
    Recent {
        /// The number of reports, up to 1,000.
        #[arg(long, value_name = "N", default_value_t = 20)]
        limit: usize,
    },
    /// Change the named fields of a saved report, in one step.
    Amend(Box<AmendArgs>),
    /// Change a report's own level.
    SetLevel(SetLevelArgs),
    /// Retract a report and erase its content. Its ID cannot be used again.
    Retract {
        report_id: String,
        /// Only if the report still has this revision, which `report get` prints.
        #[arg(long, value_name = "N")]
        revision: Option<u64>,
    },
    /// Retract and erase the reports that have expired.
    Purge {
        /// Only reports whose expiry is before this time, or `now`.
        #[arg(long, value_name = "TIME", value_parser = parse_time_or_now)]
        expired_before: Timestamp,
    },
}

pub fn parse_time(text: &str) -> anyhow::Result<Timestamp> {
    parse_timestamp(text, None, &TimeZone::UTC)
        .ok()
        .context("expected a date such as 2024-01-31, or a time such as 2024-01-31T09:30:00Z")
}

fn parse_time_or_now(text: &str) -> anyhow::Result<Timestamp> {
    if text == "now" {
        return Ok(Timestamp::now());
    }
    parse_time(text)
}

pub fn run_report(args: ReportArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let is_json = args.json;
    block_on(async {
        let receipt = match args.action {
            Some(Action::Get { report_id }) => {
                let record = client.get_report(&report_id).await?;
                return print_result(is_json, &record, &serde_json::to_string_pretty(&record)?);
            }
            Some(Action::Search(identifiers)) => {
                return search_reports(&client, identifiers.into_identifiers()?, is_json).await;
            }
            Some(Action::Recent { limit }) => {
                let page = client.list_recent_reports(None, limit).await?;
                if page.reports.is_empty() {
                    eprintln!("no report found");
                }
                return (page.reports.iter()).try_for_each(|record| print_record(record, is_json));
            }
            Some(Action::Purge { expired_before }) => {
                return purge_reports(&client, expired_before, is_json).await;
            }
            Some(Action::Retract {
                report_id,
                revision,
            }) => match revision {
                Some(revision) => client.retract_revision(&report_id, revision).await?,
                None => client.retract_report(&report_id).await?,
            },
            Some(Action::Amend(args)) => amend_report(&client, &args).await?,
            Some(Action::SetLevel(args)) => set_level(&client, args).await?,
            None => save_report(&client, args).await?,
        };
        let outcome = match receipt.outcome {
            ReportOutcome::Created => "is saved",
            ReportOutcome::Duplicate => "was already saved",
            ReportOutcome::Conflict => "was already saved with other content",
            ReportOutcome::Retracted => "is retracted and does not count",
            ReportOutcome::Amended => "is amended",
            ReportOutcome::NotFound => "does not exist",
        };
        print_result(
            is_json,
            &receipt,
            &format!("report {} {outcome}", receipt.report_id),
        )
    })
}

fn print_record(record: &ReportRecord, is_json: bool) -> anyhow::Result<()> {
    let ReportRequest {
        report_id,
        category,
        confirmed_at,
        ..
    } = &record.report;
    let state = match record.state {
        ReportState::Live if record.suspended_identifiers.is_empty() => "live",
        ReportState::Live => "partly-suspended",
        ReportState::Suspended => "suspended",
        ReportState::Expired => "expired",
        ReportState::Retracted => "retracted",
    };
    let text = format!("{report_id}\t{state}\t{category}\t{confirmed_at}");
    print_result(is_json, record, &text)
}

async fn search_reports(
    client: &Client,
    identifiers: Vec<Identifier>,
    is_json: bool,
) -> anyhow::Result<()> {
    let mut printed_ids = HashSet::new();
    for identifier in identifiers {
        let mut request = ReportSearchRequest {
            identifier,
            after: None,
            limit: None,
        };
        loop {
            let page = client.search_reports(&request).await?;
            for record in page.reports {
                if printed_ids.insert(record.report.report_id.clone()) {
                    print_record(&record, is_json)?;
                }
            }
            let Some(after) = page.next_after else { break };
            request.after = Some(after);
        }
    }
    if printed_ids.is_empty() {
        eprintln!("no report found");
    }
    Ok(())
}

async fn purge_reports(
    client: &Client,
    expired_before: Timestamp,
    is_json: bool,
) -> anyhow::Result<()> {
    let progress = create_progress_bar("{spinner} {human_pos} reports");
    let mut request = PurgeRequest {
        expired_before,
        after: None,
    };
    loop {
        let response = client.purge_reports(&request).await?;
        progress.inc(response.purged);
        let Some(after) = response.next_after else {
            break;
        };
        request.after = Some(after);
    }
    let purged_count = progress.position();
    drop(progress);
    let text = format!("purged {purged_count} expired reports");
    print_result(is_json, &json!({"purged": purged_count}), &text)
}

async fn save_report(client: &Client, args: ReportArgs) -> anyhow::Result<ReportReceipt> {
    let victims =
        parse_identifiers(&args.victim, args.identifiers.country.as_deref()).context("--victim")?;
    let mut identifiers = args.identifiers.into_identifiers()?;
    identifiers.extend(
        victims
            .into_iter()
            .map(|victim| victim.with_role(Role::Victim)),
    );
    let mut report = ReportRequest {
        report_id: args
            .report_id
            .clone()
            .unwrap_or_else(|| Uuid::now_v7().to_string()),
        identifiers,
        category: args.category.context("--category is required")?,
        confirmed_at: args.confirmed_at.unwrap_or_else(Timestamp::now),
        amount_minor: args.amount_minor,
        currency: args.currency,
        // 9999-12-31 means never, as in the API and in an import.
        expires_at: args.expires_at.filter(|time| *time != Timestamp::MAX),
        level: args.level,
        revision: nilhaven_client::api::FIRST_REVISION,
    };
    let has_default_time = args.report_id.is_some() && args.confirmed_at.is_none();
    // With the current time, a repeated command would be invalid once its expiry has passed.
    if has_default_time
        && report
            .expires_at
            .is_some_and(|time| time <= report.confirmed_at)
        && let Ok(saved) = client.get_report(&report.report_id).await
    {
        report.confirmed_at = saved.report.confirmed_at;
    }
    let mut result = save_or_repeat_report(client, &mut report, has_default_time).await;
    // Release 0.4.0 saved 9999-12-31 as the last time that it could represent.
    if args.expires_at == Some(Timestamp::MAX) && result.as_ref().is_err_and(is_conflict) {
        report.expires_at = args.expires_at;
        result = save_or_repeat_report(client, &mut report, has_default_time).await;
    }
    let receipt = result?;
    ensure!(
        receipt.outcome != ReportOutcome::Retracted,
        "the report is not saved, because the ID {:?} is retracted; use a new ID",
        receipt.report_id
    );
    Ok(receipt)
}

/// Saves `report`. With `has_default_time`, a saved report that differs only in `confirmed_at` is a duplicate.
async fn save_or_repeat_report(
    client: &Client,
    report: &mut ReportRequest,
    has_default_time: bool,
) -> anyhow::Result<ReportReceipt> {
    let result = client.save_report(report).await;
    let result = result.map_err(|error| add_retry_hint(error, report));
    let conflict = match result {
        Err(error) if has_default_time && is_conflict(&error) => error,
        result => return result,
    };
    let create_receipt = |outcome| ReportReceipt {
        report_id: report.report_id.clone(),
        outcome,
    };
    if let Some(ClientError::Problem { problem, .. }) = conflict.downcast_ref()
        && problem.field.as_deref() == Some("confirmed_at")
    {
        return Ok(create_receipt(ReportOutcome::Duplicate));
    }
    // The node may have been unable to compare the reports, and compares none without the scope `read`.
    match client.get_report(&report.report_id).await {
        Ok(saved) => report.confirmed_at = saved.report.confirmed_at,
        Err(error) => {
            return match error.get_problem_code() {
                Some(ProblemCode::ReportRetracted) => Ok(create_receipt(ReportOutcome::Retracted)),
                Some(ProblemCode::Forbidden) => Err(anyhow::Error::new(UncomparedConflict)),
                _ => Err(add_retry_hint(error, report)),
            };
        }
    }
    let result = client.save_report(report).await;
    result.map_err(|error| add_retry_hint(error, report))
}

/// A conflict that may be only one of `confirmed_at`, with a token that cannot read the saved report.
#[derive(Debug)]
struct UncomparedConflict;

impl std::error::Error for UncomparedConflict {}

impl std::fmt::Display for UncomparedConflict {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(
            "report_id_conflict: a report with this ID is already saved, perhaps by an earlier run; to compare them, pass that run's --confirmed-at, or use a token with the scope read",
        )
    }
}

fn is_conflict(error: &anyhow::Error) -> bool {
    let code = error.downcast_ref().and_then(ClientError::get_problem_code);
    error.is::<UncomparedConflict>() || code == Some(ProblemCode::ReportIdConflict)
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
