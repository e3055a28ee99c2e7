//! `nilhaven org`: an organization's keys and enrolment.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use nilhaven_manifest::Role;
use nilhaven_setup::{Exchange, Organization, Profile};

/// The private directory of the operator's organization.
#[derive(clap::Args)]
pub struct OrganizationOption {
    /// This organization's private directory
    #[arg(long = "org", value_name = "DIR", env = "NILHAVEN_ORG")]
    organization_directory: PathBuf,
}

impl OrganizationOption {
    pub fn open(&self) -> anyhow::Result<Organization> {
        let directory = &self.organization_directory;
        Organization::open(directory)
            .with_context(|| format!("cannot open the organization in {}", directory.display()))
    }
}

/// The directory of public files.
#[derive(clap::Args)]
pub struct ExchangeOption {
    /// The directory of public files that the organizations share
    #[arg(long = "exchange", value_name = "DIR", env = "NILHAVEN_EXCHANGE")]
    exchange_directory: PathBuf,
}

impl ExchangeOption {
    /// Opens an existing exchange. A mistyped path would otherwise be created, and appear empty.
    pub fn open(&self) -> anyhow::Result<Exchange> {
        let directory = &self.exchange_directory;
        ensure!(
            directory.is_dir(),
            "the exchange {} is not a directory; check --exchange or NILHAVEN_EXCHANGE",
            directory.display()
        );
        Ok(Exchange::new(directory))
    }
}

/// The options of a step that one organization runs on the exchange.
#[derive(clap::Args)]
pub struct StepOptions {
    #[command(flatten)]
    organization: OrganizationOption,
    #[command(flatten)]
    exchange: ExchangeOption,
}

impl StepOptions {
    pub fn open(&self) -> anyhow::Result<(Organization, Exchange)> {
        Ok((self.organization.open()?, self.exchange.open()?))
    }
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum RoleName {
    Member,
    Aggregator,
}

#[derive(clap::Subcommand)]
pub enum OrganizationCommand {
    /// Generate keys and a CA, and write the public enrolment to the exchange
    Init {
        #[command(flatten)]
        step: StepOptions,
        /// The consortium's name, equal for all organizations
        #[arg(long)]
        consortium: String,
        /// This organization's name: lowercase letters, digits and hyphens
        #[arg(long)]
        name: String,
        /// Whether the organization files reports and queries, or aggregates
        #[arg(long)]
        role: RoleName,
        /// An aggregator's public address; repeat it for each committee
        #[arg(
            long = "address",
            value_name = "HOST:PORT",
            required_if_eq("role", "aggregator")
        )]
        addresses: Vec<String>,
    },
    /// Write the enrolment to the exchange again, and print its fingerprint
    Enrol(StepOptions),
    /// Print the API token that `config generate` gives to the organization's nodes
    Token(OrganizationOption),
    /// Start a certificate rotation: add a second CA to the enrolment
    RotateCa(StepOptions),
    /// End a certificate rotation: remove the old CA from the enrolment
    RetireCa(StepOptions),
    /// Replace an aggregator's addresses in the enrolment
    SetAddresses {
        #[command(flatten)]
        step: StepOptions,
        /// The public address; repeat it for each committee
        #[arg(long = "address", value_name = "HOST:PORT", required = true)]
        addresses: Vec<String>,
    },
}

pub fn run_organization(command: OrganizationCommand) -> anyhow::Result<()> {
    match command {
        OrganizationCommand::Init {
            step,
            consortium,
            name,
            role,
            addresses,
        } => {
            let role = match role {
                RoleName::Member => Role::Member,
                RoleName::Aggregator => Role::Aggregator,
            };
            let profile = Profile {
                consortium,
                name,
                role,
                addresses,
            };
            Exchange::new(&step.exchange.exchange_directory).check_name_available(&profile.name)?;
            Organization::create(&step.organization.organization_directory, profile)?;
            publish_revision(&step, |_| Ok(()))
        }
        OrganizationCommand::Enrol(step) => publish_revision(&step, |_| Ok(())),
        OrganizationCommand::Token(organization) => {
            println!("{}", organization.open()?.read_api_token()?.as_str());
            Ok(())
        }
        OrganizationCommand::RotateCa(step) => publish_revision(&step, Organization::add_ca),
        OrganizationCommand::RetireCa(step) => publish_revision(&step, Organization::retire_ca),
        OrganizationCommand::SetAddresses { step, addresses } => {
            publish_revision(&step, |organization| organization.set_addresses(addresses))
        }
    }
}

fn publish_revision(
    step: &StepOptions,
    revise: impl FnOnce(&mut Organization) -> Result<(), nilhaven_setup::SetupError>,
) -> anyhow::Result<()> {
    let mut organization = step.organization.open()?;
    let exchange = Exchange::new(&step.exchange.exchange_directory);
    revise(&mut organization)?;
    organization.publish_enrolment(&exchange)?;
    let enrolment = organization.get_enrolment();
    println!(
        "enrolled {} {} with serial {}",
        enrolment.role, enrolment.name, enrolment.serial
    );
    println!("fingerprint: {}", enrolment.keys.format_fingerprint());
    if enrolment.serial > 1 {
        println!("next: nilhaven manifest draft --update {}", enrolment.name);
    }
    Ok(())
}
