//! `nilhaven dispute`: opens and follows the member's own disputes, and decides incoming ones.

use nilhaven_client::api::limits::MAX_REVIEW_PERIOD_S;
use nilhaven_client::api::{
    Decision, Dispute, DisputePage, DisputeRequest, DisputeState, IncomingDispute,
};
use nilhaven_client::{Client, ClientError};
use serde::Serialize;

use super::query::parse_identifiers;
use crate::connection::{ConnectionArgs, block_on};
use crate::output::{ignore_closed_pipe, join_untrusted_lines, print_result};

const DAY_S: u32 = 86_400;

#[derive(clap::Args)]
pub struct DisputeArgs {
    #[command(subcommand)]
    action: Action,
    /// Print the response of the HTTP API; for a list, one dispute per line.
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Ask every member that flags an identifier to review its reports.
    Open(OpenArgs),
    /// Show one of your own disputes, with its count once it is closed.
    Get { dispute_id: String },
    /// List your own disputes.
    List,
    /// List the disputes about your reports that are neither upheld nor retracted.
    Incoming {
        /// Also list those that are.
        #[arg(long)]
        all: bool,
    },
    /// Make the reports of an incoming dispute stop counting for its identifier, until you uphold or retract them.
    Suspend { id: String },
    /// Keep the reports of an incoming dispute, and end their suspension.
    Uphold { id: String },
    /// Retract and erase the reports of an incoming dispute.
    Retract { id: String },
}

#[derive(clap::Args)]
struct OpenArgs {
    /// The disputed identifier, such as iban:GB82WEST12345698765432.
    #[arg(value_name = "TYPE:VALUE")]
    identifier: String,
    /// Your reference for the dispute. A repeated dispute counts once.
    #[arg(long, visible_alias = "id", value_name = "ID")]
    dispute_id: String,
    /// Country of a phone number in national format, such as GB.
    #[arg(long, value_name = "CODE")]
    country: Option<String>,
    /// How long each flagger has for its review, such as 90s, 12h or 14d. [default: 30d]
    #[arg(long, value_name = "DURATION", value_parser = parse_review_period)]
    review_period: Option<u32>,
}

fn parse_review_period(text: &str) -> Result<u32, String> {
    let units = [("s", 1), ("m", 60), ("h", 3600), ("d", DAY_S)];
    let convert = |(unit, unit_s)| {
        text.strip_suffix(unit)?
            .parse::<u32>()
            .ok()?
            .checked_mul(unit_s)
    };
    let period_s = units.into_iter().find_map(convert);
    (period_s.filter(|period_s| (1..=MAX_REVIEW_PERIOD_S).contains(period_s))).ok_or_else(|| {
        let max_days = MAX_REVIEW_PERIOD_S / DAY_S;
        format!("expected 1s to {max_days}d: an integer, and then s, m, h or d")
    })
}

pub fn run_dispute(args: DisputeArgs) -> anyhow::Result<()> {
    let (client, is_json) = (args.connection.create_client()?, args.json);
    block_on(async {
        let (id, decision) = match args.action {
            Action::Open(open) => {
                let dispute = open_dispute(&client, open).await?;
                return print_result(is_json, &dispute, &format_own_dispute(&dispute));
            }
            Action::Get { dispute_id } => {
                let dispute = client.get_dispute(&dispute_id).await?;
                return print_result(is_json, &dispute, &format_own_dispute(&dispute));
            }
            Action::List => {
                let fetch_page = async |after: Option<&str>| client.list_disputes(after).await;
                return ignore_closed_pipe(
                    print_pages(is_json, fetch_page, format_own_dispute).await,
                );
            }
            Action::Incoming { all } => {
                let fetch_page =
                    async |after: Option<&str>| client.list_incoming_disputes(after, !all).await;
                return ignore_closed_pipe(
                    print_pages(is_json, fetch_page, format_incoming_dispute).await,
                );
            }
            Action::Suspend { id } => (id, Decision::Suspend),
            Action::Uphold { id } => (id, Decision::Uphold),
            Action::Retract { id } => (id, Decision::Retract),
        };
        let dispute = client.decide_dispute(&id, decision).await?;
        print_result(is_json, &dispute, &format_incoming_dispute(&dispute))
    })
}

async fn open_dispute(client: &Client, args: OpenArgs) -> anyhow::Result<Dispute> {
    let request = DisputeRequest {
        dispute_id: args.dispute_id,
        identifier: parse_identifiers(&[args.identifier], args.country.as_deref())?.remove(0),
        review_period_s: args.review_period,
    };
    Ok(client.open_dispute(&request).await?)
}

async fn print_pages<T: Serialize>(
    is_json: bool,
    fetch_page: impl AsyncFn(Option<&str>) -> Result<DisputePage<T>, ClientError>,
    format_dispute: fn(&T) -> String,
) -> anyhow::Result<()> {
    let mut page = fetch_page(None).await?;
    if page.disputes.is_empty() {
        eprintln!("no dispute found");
    }
    loop {
        for dispute in &page.disputes {
            print_result(is_json, dispute, &format_dispute(dispute))?;
        }
        match page.next_after {
            Some(after) => page = fetch_page(Some(&after)).await?,
            None => return Ok(()),
        }
    }
}

fn format_own_dispute(dispute: &Dispute) -> String {
    let state = match (dispute.state, dispute.count) {
        (_, Some(count)) => format!(
            "is closed: flagged by {}, reviewed by {}",
            count.flagged_by, count.reviewed_by
        ),
        (DisputeState::Cancelled, _) => {
            "has no count, because the consortium has changed".to_owned()
        }
        (DisputeState::Expired, _) => "has no count, because a member did not vote".to_owned(),
        _ => format!("is open; its count comes after {}", dispute.review_ends_at),
    };
    join_untrusted_lines(&[format!("dispute {} {state}", dispute.dispute_id)])
}

fn format_incoming_dispute(dispute: &IncomingDispute) -> String {
    let state = match dispute.decision {
        None => "undecided",
        Some(Decision::Suspend) => "suspended",
        Some(Decision::Uphold) => "upheld",
        Some(Decision::Retract) => "retracted",
    };
    let mut lines = vec![format!(
        "{}  {state:9}  review by {:.0}  reports {}",
        dispute.id,
        dispute.review_ends_at,
        dispute.report_ids.join(", ")
    )];
    let unlisted_count = (dispute.report_count).saturating_sub(dispute.report_ids.len() as u64);
    if unlisted_count > 0 {
        lines[0] += &format!(" and {unlisted_count} more");
    }
    if dispute.suspended_count > 0 && dispute.decision != Some(Decision::Suspend) {
        let count = dispute.suspended_count;
        lines.push(format!(
            "  another dispute suspends the identifier in {count} of the reports"
        ));
    }
    if !dispute.later_report_ids.is_empty() {
        let report_ids = dispute.later_report_ids.join(", ");
        lines.push(format!(
            "  the decision does not apply to the later reports {report_ids}"
        ));
    }
    join_untrusted_lines(&lines)
}
