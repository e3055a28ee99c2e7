//! `nilhaven report amend` and `set-level`: change a saved report by revision.

use anyhow::{Context, ensure};
use jiff::Timestamp;
use nilhaven_client::Client;
use nilhaven_client::api::limits::MAX_LEVEL;
use nilhaven_client::api::{
    Category, FIRST_REVISION, LevelChange, NormalizedIdentifier, ReportReceipt, ReportRequest,
    Rules, ValidReport, normalize_identifier,
};
use nilhaven_import::parse_category;

use super::query::parse_identifiers;
use super::report::parse_time;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").required(true).multiple(true))]
pub struct AmendArgs {
    report_id: String,
    /// An identifier to flag, also if it is a victim's now.
    #[arg(long, value_name = "TYPE:VALUE", group = "change")]
    add: Vec<String>,
    /// An identifier to keep as a victim's, also if the report flags it now.
    #[arg(long, value_name = "TYPE:VALUE", group = "change")]
    victim: Vec<String>,
    /// An identifier to erase from the report.
    #[arg(long, value_name = "TYPE:VALUE", group = "change")]
    remove: Vec<String>,
    /// Country of phone numbers in national format, such as GB.
    #[arg(long, value_name = "CODE")]
    country: Option<String>,
    /// The kind of fraud.
    #[arg(long, value_parser = parse_category, group = "change")]
    category: Option<Category>,
    /// When the fraud was confirmed; UTC unless it has an offset.
    #[arg(long, value_name = "TIME", value_parser = parse_time, group = "change")]
    confirmed_at: Option<Timestamp>,
    /// When the report stops counting; 9999-12-31 means never.
    #[arg(long, value_name = "TIME", value_parser = parse_time, group = "change")]
    expires_at: Option<Timestamp>,
    /// The loss in minor units, such as pence.
    #[arg(long, value_name = "N", group = "change")]
    amount_minor: Option<u64>,
    /// ISO 4217 code of the loss.
    #[arg(long, value_name = "CODE", group = "change")]
    currency: Option<String>,
    /// From 1 to 4, or `none` to leave the report to the scorer.
    #[arg(long, value_parser = parse_new_level, group = "change")]
    level: Option<NewLevel>,
}

#[derive(clap::Args)]
pub struct SetLevelArgs {
    report_id: String,
    /// From 1 to 4, or `none` to leave the report to the scorer.
    #[arg(value_parser = parse_new_level)]
    level: NewLevel,
    /// The report's new revision, which must exceed the saved one. [default: the next one]
    #[arg(long, value_name = "N")]
    revision: Option<u64>,
}

#[derive(Clone)]
struct NewLevel(Option<u8>);

pub fn parse_level(text: &str) -> anyhow::Result<u8> {
    let level = text
        .parse()
        .ok()
        .filter(|level| (1..=MAX_LEVEL).contains(level));
    level.with_context(|| format!("expected a level from 1 to {MAX_LEVEL}"))
}

fn parse_new_level(text: &str) -> anyhow::Result<NewLevel> {
    (text != "none")
        .then(|| parse_level(text))
        .transpose()
        .map(NewLevel)
}

pub async fn set_level(client: &Client, args: SetLevelArgs) -> anyhow::Result<ReportReceipt> {
    let NewLevel(level) = args.level;
    let revision = match args.revision {
        Some(revision) => revision,
        None => {
            // A repeated command names the saved revision, and so waits for its acknowledgement.
            let saved = client.get_report(&args.report_id).await?.report;
            saved.revision + u64::from(saved.level != level)
        }
    };
    let change = LevelChange {
        report_id: args.report_id,
        revision,
        level,
    };
    Ok(client.change_level(&change).await?)
}

/// Changes the named fields of the saved report. It fails if somebody amends the report meanwhile.
pub async fn amend_report(client: &Client, args: &AmendArgs) -> anyhow::Result<ReportReceipt> {
    let saved = client.get_report(&args.report_id).await?.report;
    let saved = saved.validate_under(Rules::Stored)?;
    let mut report = ReportRequest::from(change_identifiers(saved.clone(), args)?);
    report.category = args.category.unwrap_or(report.category);
    report.confirmed_at = args.confirmed_at.unwrap_or(report.confirmed_at);
    report.amount_minor = args.amount_minor.or(report.amount_minor);
    report.currency = args.currency.clone().or(report.currency);
    if let Some(time) = args.expires_at {
        report.expires_at = (time != Timestamp::MAX).then_some(time);
    }
    if let Some(NewLevel(level)) = args.level {
        report.level = level;
    }
    // A repeated command repeats the saved revision, and so waits for its acknowledgement.
    report.revision += u64::from(report.validate_under(Rules::Stored)? != saved);
    Ok(match report.revision {
        FIRST_REVISION => client.save_report(&report).await?,
        _ => client.amend_report(&report).await?,
    })
}

fn change_identifiers(mut report: ValidReport, args: &AmendArgs) -> anyhow::Result<ValidReport> {
    let normalize = |option: &'static str, texts| normalize_arguments(texts, args).context(option);
    let (added, victims) = (
        normalize("--add", &args.add)?,
        normalize("--victim", &args.victim)?,
    );
    let removed = normalize("--remove", &args.remove)?;
    for (number, identifier) in (1..).zip(&removed) {
        ensure!(
            (report.iter_all_identifiers()).any(|saved| saved == identifier),
            "--remove: identifier {number} is not in the report"
        );
    }
    for identifiers in [&mut report.identifiers, &mut report.victims] {
        identifiers.retain(|saved| {
            ![&added, &victims, &removed]
                .iter()
                .any(|named| named.contains(saved))
        });
    }
    report.identifiers.extend(added);
    report.victims.extend(victims);
    Ok(report)
}

/// The node rejects a new identifier that only an earlier release accepted.
fn normalize_arguments(
    texts: &[String],
    args: &AmendArgs,
) -> anyhow::Result<Vec<NormalizedIdentifier>> {
    let identifiers = parse_identifiers(texts, args.country.as_deref())?;
    let normalize =
        |(index, identifier)| Ok(normalize_identifier(identifier, index, Rules::Stored)?);
    identifiers.iter().enumerate().map(normalize).collect()
}
