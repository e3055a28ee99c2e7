//! `nilhaven report set-level`: changes a saved report's own level.

use anyhow::Context;
use nilhaven_client::Client;
use nilhaven_client::api::limits::MAX_LEVEL;
use nilhaven_client::api::{LevelChange, ReportReceipt};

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
