//! `nilhaven manifest draft`: the changes of the next version.

use std::path::{Path, PathBuf};

use anyhow::Context;
use nilhaven_manifest::RoutingEntry;
use nilhaven_setup::{ManifestChanges, QuotaChange, proposal::Proposal};

use crate::commands::organization::ExchangeOption;

#[derive(clap::Args)]
pub struct DraftOptions {
    #[command(flatten)]
    exchange: ExchangeOption,
    /// Discard an existing draft of this version, with its contributions and signatures
    #[arg(long)]
    replace: bool,
    /// Add enrolled members that count at once; after version 1, everybody whom that exposes must consent
    /// [default for version 1: all, in order of name]
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    add: Vec<String>,
    /// Add enrolled members that query and import, and count in no verdict until --activate
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    stage: Vec<String>,
    /// Let at least three staged members count, in new cohorts
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    activate: Vec<String>,
    /// Remove members
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    remove: Vec<String>,
    /// Take these organizations' revised enrolments (CAs, addresses, declarations) from the exchange
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    update: Vec<String>,
    /// Require new mask seeds from these members
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    rotate_seeds: Vec<String>,
    /// Require a new sealing key; --add, --stage and --remove imply it
    #[arg(long)]
    rotate_sealing_key: bool,
    /// Switch to the key shares of the finished `nilhaven refresh`
    #[arg(long)]
    refresh_shares: bool,
    /// Give the index of an aggregator that the refresh excluded to a newly enrolled one
    #[arg(long, value_name = "OLD=NEW", value_parser = parse_replacement)]
    replace_aggregator: Option<(String, String)>,
    /// k, the fewest members in a verdict [default for version 1: half]
    #[arg(long, value_name = "COUNT")]
    min_responders: Option<u16>,
    /// The smallest cohort [default for version 1: 2]
    #[arg(long, value_name = "COUNT")]
    cohort_size: Option<u16>,
    /// The lowest score_sum that is known fraud [default for version 1: 5]
    #[arg(long, value_name = "SUM")]
    known_fraud_score_sum: Option<u32>,
    /// The lowest flagged_by that is known fraud [default for version 1: 3]
    #[arg(long, value_name = "COUNT")]
    known_fraud_flagged_by: Option<u32>,
    /// For how many days after its confirmation a report counts, or `none` [default for version 1: none]
    #[arg(long, value_name = "DAYS", value_parser = parse_max_age)]
    max_report_age_days: Option<MaxAgeDays>,
    /// Whether members count before they have applied the maximum report age, which every verdict then says.
    /// Set it to false once all have [default: true if the maximum changes, and otherwise unchanged]
    #[arg(long, value_name = "BOOL")]
    allow_former_report_age: Option<bool>,
    /// Recommend the built-in [scorer] of this TOML file to all members, or `none`
    #[arg(long, value_name = "FILE")]
    recommend_scorer: Option<PathBuf>,
    /// How long a query ID can be retried [default for version 1: 3600]
    #[arg(long, value_name = "SECONDS")]
    retention_s: Option<u32>,
    /// Accepted for the scripts of release 0.5.0; every new sum is authenticated
    #[arg(long, hide = true)]
    authenticate_sums: bool,
    /// The query quota
    #[arg(long, value_name = "RATE")]
    queries_per_s: Option<u32>,
    /// The OPRF quota for queries and live reports
    #[arg(long, value_name = "RATE")]
    oprf_per_s: Option<u32>,
    /// The OPRF quota for imports
    #[arg(long, value_name = "RATE")]
    import_per_s: Option<u32>,
    /// Apply the quotas to these members only [default: all]
    #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
    quotas_for: Vec<String>,
    /// Use this many committees; some members move to the added ones
    #[arg(long, value_name = "COUNT", requires = "committees_from")]
    committees: Option<u8>,
    /// The first query ID timestamp that --committees applies to, in RFC 3339
    #[arg(long, value_name = "TIME", requires = "committees")]
    committees_from: Option<jiff::Timestamp>,
    /// Reserve founding or added committees, counted from 0, for the members that have declared a region
    #[arg(long, value_name = "COMMITTEE=REGION,..", value_delimiter = ',', value_parser = parse_region)]
    regions: Vec<(u8, String)>,
    /// Assign no home committees outside --regions: a member without one uses all others, by a hash of the query ID
    #[arg(long)]
    no_homes: bool,
}

/// The alias keeps clap from taking the option's value as optional.
type MaxAgeDays = Option<u32>;

fn parse_max_age(text: &str) -> Result<MaxAgeDays, &'static str> {
    let days = (text != "none").then(|| text.parse()).transpose();
    days.map_err(|_| "expected a number of days, or none")
}

fn read_recommended_scorer(path: &Path) -> anyhow::Result<Option<String>> {
    if path == Path::new("none") {
        return Ok(None);
    }
    let describe_file = || format!("cannot use --recommend-scorer {}", path.display());
    let document = std::fs::read_to_string(path).with_context(describe_file)?;
    (nilhaven_config::format_recommended_scorer(&document).map(Some)).with_context(describe_file)
}

fn parse_replacement(text: &str) -> Result<(String, String), &'static str> {
    let (old_name, new_name) = text.split_once('=').ok_or("expected OLD=NEW")?;
    Ok((old_name.to_owned(), new_name.to_owned()))
}

fn parse_region(text: &str) -> Result<(u8, String), &'static str> {
    (text.split_once('='))
        .and_then(|(committee, region)| Some((committee.parse().ok()?, region.to_owned())))
        .ok_or("expected COMMITTEE=REGION, such as 1=west")
}

pub fn draft_manifest(options: DraftOptions) -> anyhow::Result<()> {
    let add_routing = match options.committees.zip(options.committees_from) {
        Some((committee_count, start)) => Some(RoutingEntry {
            from_ms: u64::try_from(start.as_millisecond())
                .context("--committees-from is before 1970")?,
            committee_count,
        }),
        None => None,
    };
    let changes = ManifestChanges {
        add_members: options.add,
        stage_members: options.stage,
        activate_members: options.activate,
        remove_members: options.remove,
        update_enrolments: options.update,
        rotate_seeds: options.rotate_seeds,
        rotate_sealing_key: options.rotate_sealing_key,
        refresh_shares: options.refresh_shares,
        replace_aggregator: options.replace_aggregator,
        min_responders: options.min_responders,
        cohort_size: options.cohort_size,
        known_fraud_score_sum: options.known_fraud_score_sum,
        known_fraud_flagged_by: options.known_fraud_flagged_by,
        max_report_age_days: options.max_report_age_days,
        allows_former_report_age: options.allow_former_report_age,
        recommended_scorer: (options.recommend_scorer.as_deref())
            .map(read_recommended_scorer)
            .transpose()?,
        retention_s: options.retention_s,
        authenticate_sums: options.authenticate_sums,
        quotas: QuotaChange {
            members: options.quotas_for,
            queries_per_s: options.queries_per_s,
            oprf_per_s: options.oprf_per_s,
            import_per_s: options.import_per_s,
        },
        add_routing,
        committee_regions: options.regions,
        skips_homes: options.no_homes,
    };
    let proposal = Proposal::create(&options.exchange.open()?, &changes, options.replace)?;
    let draft = proposal.get_draft();
    super::print_review(draft, &proposal.load_earlier_versions()?);
    let consenters = proposal.list_consenters(draft)?;
    if !consenters.is_empty() {
        let names = Vec::from_iter(consenters.iter().map(|entry| entry.name.as_str())).join(", ");
        println!("needs `nilhaven manifest contribute --accept-exposure`, at: {names}");
        let remedy = match changes.add_members.is_empty() {
            true => "--remove for those that joined under the lower cohort size",
            false => "--stage instead of --add",
        };
        println!("to expose no newcomer, draft it with --replace and {remedy}");
    }
    let unseeded = draft.members.iter().filter(|entry| entry.seeds.is_none());
    let contributors: Vec<&str> = unseeded.map(|entry| entry.name.as_str()).collect();
    if !contributors.is_empty() {
        println!(
            "next, at {}: nilhaven manifest contribute",
            contributors.join(", ")
        );
    } else if draft.sealing_key.is_none() {
        println!("next, at any one member: nilhaven manifest contribute");
    } else {
        println!("next: nilhaven manifest assemble");
    }
    Ok(())
}
