//! `nilhaven manifest`: drafting, signing and distributing manifest versions.

mod approve;
mod draft;
mod publish;

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use nilhaven_config::read_manifest;
use nilhaven_manifest::{
    MAX_MEMBERS, Manifest, MemberId, SignedManifest, Terms,
    cohorts::{assign_cohorts, count_tolerated_absences},
};
use nilhaven_setup::{proposal::Proposal, review};

use super::organization::{ExchangeOption, StepOptions};

type Hash = [u8; 32];

#[derive(clap::Subcommand)]
pub enum ManifestCommand {
    /// Draft the first version after the ceremony, or the next version with changes
    Draft(Box<draft::DraftOptions>),
    /// As a member, add the encrypted secrets that the draft lacks
    Contribute {
        #[command(flatten)]
        step: StepOptions,
        /// Consent to a draft whose --add lets queriers compute this member's levels
        #[arg(long)]
        accept_exposure: bool,
    },
    /// Merge the contributions, and print the changes and the hash to sign
    Assemble(ExchangeOption),
    /// As an aggregator, verify and sign the assembled manifest
    Sign {
        #[command(flatten)]
        step: StepOptions,
        /// The hash that `manifest assemble` printed with the changes that were reviewed
        #[arg(long, value_parser = parse_hash)]
        hash: Hash,
        /// The hash of a manifest of this version that was signed here and never got a majority
        #[arg(long, value_name = "HASH", value_parser = parse_hash)]
        abandon: Option<Hash>,
    },
    /// Attach a majority's signatures, and append the manifest to the exchange's chain
    Finalize(ExchangeOption),
    /// Verify the exchange's chain, and copy it to this organization's directory
    Accept {
        #[command(flatten)]
        step: StepOptions,
        /// A manifest hash, confirmed outside the exchange; required the first time, and for a
        /// version that weakens this member's privacy
        #[arg(long, value_parser = parse_hash)]
        hash: Option<Hash>,
    },
    /// Send the versions that a running node lacks to that node
    Publish(publish::PublishOptions),
    /// As a member, let its running nodes score under a version that weakens its privacy
    Approve(approve::ApproveOptions),
    /// Verify the exchange's chain, and print each version's changes and hash
    Verify(ExchangeOption),
    /// Print a manifest or draft file, without verifying its signatures
    Show {
        /// The file
        file: PathBuf,
    },
    /// Print how many absent members a choice of k and cohort size tolerates
    Tolerance {
        /// The number of members
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..=MAX_MEMBERS as i64))]
        members: u16,
        /// k, the fewest members in a verdict [default: half]
        #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
        min_responders: Option<u16>,
        /// The smallest cohort
        #[arg(long, value_name = "COUNT", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
        cohort_size: u16,
    },
}

pub fn run_manifest(command: ManifestCommand) -> anyhow::Result<()> {
    match command {
        ManifestCommand::Draft(options) => draft::draft_manifest(*options),
        ManifestCommand::Contribute {
            step,
            accept_exposure,
        } => contribute_secrets(&step, accept_exposure),
        ManifestCommand::Assemble(exchange) => assemble_manifest(&exchange),
        ManifestCommand::Sign {
            step,
            hash,
            abandon,
        } => sign_manifest(&step, hash, abandon),
        ManifestCommand::Finalize(exchange) => finalize_manifest(&exchange),
        ManifestCommand::Accept { step, hash } => accept_manifests(&step, hash),
        ManifestCommand::Publish(options) => publish::publish_manifests(options),
        ManifestCommand::Approve(options) => approve::approve_manifest(options),
        ManifestCommand::Verify(exchange) => verify_chain(&exchange),
        ManifestCommand::Show { file } => show_manifest(&file),
        ManifestCommand::Tolerance {
            members,
            min_responders,
            cohort_size,
        } => print_tolerance(members, min_responders, cohort_size),
    }
}

fn parse_hash(text: &str) -> Result<Hash, &'static str> {
    hex::FromHex::from_hex(text).map_err(|_| "expected 64 hexadecimal digits")
}

fn get_unix_ms() -> u64 {
    u64::try_from(jiff::Timestamp::now().as_millisecond()).unwrap_or(0)
}

/// Prints a genesis manifest in full, or the changes of a later version.
fn print_review(manifest: &Manifest, earlier: &[SignedManifest]) {
    match earlier.last().map(SignedManifest::manifest) {
        None => print!("{}", review::Summary(manifest)),
        Some(previous) => {
            println!("changes in version {}:", manifest.version);
            for change in review::list_changes(manifest, previous) {
                println!("  {change}");
            }
            let absence_count = manifest.count_tolerated_absences();
            println!("tolerated absences: any {absence_count} members");
            print_approvers(manifest, earlier);
            let chain = Vec::from_iter(earlier.iter().map(SignedManifest::manifest));
            let warnings = review::list_change_warnings(manifest, previous).into_iter();
            for warning in warnings.chain(review::list_exposure_warnings(manifest, &chain)) {
                println!("warning: {warning}");
            }
        }
    }
    for warning in review::list_warnings(manifest) {
        eprintln!("warning: {warning}");
    }
}

/// The exchange does not say who has approved what, so a second line covers a member that has not
/// approved the previous version.
fn print_approvers(manifest: &Manifest, earlier: &[SignedManifest]) {
    let chain: Vec<_> = (earlier.iter().map(SignedManifest::manifest))
        .chain([manifest])
        .collect();
    let approvers = review::list_approvers(&chain, earlier.len());
    if !approvers.is_empty() {
        let names = approvers.join(", ");
        println!("needs `nilhaven manifest approve` before publication, at: {names}");
    }
    let mut dissenters = review::list_approvers(&chain, earlier.len() - 1);
    dissenters.retain(|name| !approvers.contains(name));
    if !dissenters.is_empty() {
        let (version, names) = (earlier.len(), dissenters.join(", "));
        println!(
            "needs approval at those of these that have not approved version {version}: {names}"
        );
    }
}

fn contribute_secrets(step: &StepOptions, accepts_exposure: bool) -> anyhow::Result<()> {
    let (member, exchange) = step.open()?;
    let proposal = Proposal::open(&exchange)?;
    if accepts_exposure {
        proposal.accept_exposure(&member)?;
        print_review(proposal.get_draft(), &proposal.load_earlier_versions()?);
        println!("{} consented to this draft", member.get_name());
    }
    proposal.check_own_consent(&member)?;
    let contribution = proposal.contribute_secrets(&member)?;
    let secrets = match (contribution.has_seeds, contribution.has_sealing_key) {
        (true, true) => "mask seeds and the sealing key",
        (true, false) => "mask seeds",
        (false, true) => "the sealing key",
        (false, false) => "nothing, because the draft needs no secret from it",
    };
    println!("{} contributed {secrets}", member.get_name());
    Ok(())
}

fn assemble_manifest(exchange: &ExchangeOption) -> anyhow::Result<()> {
    let proposal = Proposal::open(&exchange.open()?)?;
    let assembled = proposal.assemble_manifest()?;
    print_review(assembled.manifest(), &proposal.load_earlier_versions()?);
    println!("hash: {}", hex::encode(assembled.hash()));
    let threshold = assembled.manifest().threshold();
    println!("next, at {threshold} or more aggregators: nilhaven manifest sign --hash HASH");
    Ok(())
}

fn sign_manifest(
    step: &StepOptions,
    hash: Hash,
    abandoned_hash: Option<Hash>,
) -> anyhow::Result<()> {
    let (aggregator, exchange) = step.open()?;
    let proposal = Proposal::open(&exchange)?;
    let assembled = proposal.read_assembled()?;
    if let Some(previous) = proposal.get_previous() {
        review::check_routing_notice(assembled.manifest(), previous, get_unix_ms())?;
    }
    proposal.sign_manifest(&aggregator, hash, abandoned_hash)?;
    println!(
        "{} signed version {}",
        aggregator.get_name(),
        assembled.manifest().version
    );
    Ok(())
}

fn finalize_manifest(exchange: &ExchangeOption) -> anyhow::Result<()> {
    let signed = Proposal::open(&exchange.open()?)?.finalize_manifest()?;
    let version = signed.manifest().version;
    println!(
        "version {version} is final, with {} signatures",
        signed.signatures().len()
    );
    println!("hash: {}", hex::encode(signed.hash()));
    match version {
        1 => println!("next, at every organization: nilhaven manifest accept --hash HASH"),
        _ => println!("next: nilhaven manifest publish"),
    }
    Ok(())
}

fn accept_manifests(step: &StepOptions, hash: Option<Hash>) -> anyhow::Result<()> {
    let (organization, exchange) = step.open()?;
    let latest = organization.accept_manifests(&exchange, hash)?;
    println!(
        "{} accepted version {}",
        organization.get_name(),
        latest.manifest().version
    );
    Ok(())
}

fn verify_chain(exchange: &ExchangeOption) -> anyhow::Result<()> {
    let chain = exchange.open()?.open_manifests()?.load_chain()?;
    for (index, signed) in chain.iter().enumerate() {
        print_review(signed.manifest(), &chain[..index]);
        println!("hash: {}\n", hex::encode(signed.hash()));
    }
    println!("the chain is valid");
    Ok(())
}

fn show_manifest(path: &Path) -> anyhow::Result<()> {
    let signed = read_manifest(path)?;
    signed.manifest().validate_draft()?;
    print_review(signed.manifest(), &[]);
    println!("signatures (not verified): {}", signed.signatures().len());
    println!("hash: {}", hex::encode(signed.hash()));
    Ok(())
}

fn print_tolerance(
    member_count: u16,
    min_responders: Option<u16>,
    cohort_size: u16,
) -> anyhow::Result<()> {
    ensure!(
        cohort_size <= member_count,
        "--cohort-size {cohort_size} exceeds --members {member_count}"
    );
    let min_responders =
        min_responders.unwrap_or(Terms::for_member_count(member_count).min_responders);
    let members: Vec<MemberId> = (0..member_count).map(MemberId).collect();
    let absences =
        count_tolerated_absences(&assign_cohorts(&[], &members, cohort_size), min_responders)
            .with_context(|| {
                format!("--min-responders {min_responders} exceeds --members {member_count}")
            })?;
    println!(
        "with min_responders {min_responders} and cohort_size {cohort_size}, any {absences} of \
         {member_count} members may be absent; {} can be enough to refuse a query",
        absences + 1
    );
    Ok(())
}
