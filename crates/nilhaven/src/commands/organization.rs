//! `nilhaven org`: an organization's keys and enrolment.

use std::io::IsTerminal as _;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use nilhaven_config::files::encode_document;
use nilhaven_manifest::{Declaration, NamedHolders, Role};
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

/// What a member states about itself. An option that is not given keeps its value.
#[derive(clap::Args)]
pub struct DeclarationOptions {
    /// The most identifiers that this member queries and reports in a day [default: 60000000]
    #[arg(long, value_name = "COUNT")]
    identifiers_per_day: Option<u64>,
    /// The total number of identifiers in all of its imports [default: 250000000]
    #[arg(long, value_name = "COUNT")]
    import_identifiers: Option<u64>,
    /// Agree to query through this region's committees, whose batches show the region, or `none` [default: none]
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// Size its standby tables for at least this many identifiers, which hides their growth
    #[arg(long, value_name = "COUNT")]
    table_capacity: Option<u64>,
    /// Whether this organization also runs an aggregator; it is then nobody's holder
    #[arg(long, value_name = "BOOL")]
    runs_aggregator: Option<bool>,
    /// Whether others may count its flags by category and recency, once all members agree [default: false]
    #[arg(long, value_name = "BOOL")]
    share_details: Option<bool>,
    /// The members that hold its tables, up to 4
    #[arg(
        long,
        value_name = "NAME,..",
        value_delimiter = ',',
        requires = "key_holders"
    )]
    table_holders: Vec<String>,
    /// The members that hold its tables' keys, up to 4
    #[arg(
        long,
        value_name = "NAME,..",
        value_delimiter = ',',
        requires = "table_holders"
    )]
    key_holders: Vec<String>,
    /// Use the holders that the manifest assigns, or none [default: assigned]
    #[arg(long, conflicts_with = "table_holders")]
    holders: Option<HolderChoice>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum HolderChoice {
    Assigned,
    None,
}

impl DeclarationOptions {
    fn apply_to(self, previous: Declaration) -> Declaration {
        Declaration {
            identifiers_per_day: self.identifiers_per_day.or(previous.identifiers_per_day),
            import_identifiers: self.import_identifiers.or(previous.import_identifiers),
            region: (self.region.or(previous.region)).filter(|region| region != "none"),
            table_capacity: self.table_capacity.or(previous.table_capacity),
            runs_aggregator: self.runs_aggregator.unwrap_or(previous.runs_aggregator),
            assumes_no_aggregator: previous.assumes_no_aggregator && self.runs_aggregator.is_none(),
            shares_details: self.share_details.unwrap_or(previous.shares_details),
            holders: match self.holders {
                Some(HolderChoice::Assigned) => None,
                Some(HolderChoice::None) => Some(NamedHolders::default()),
                None if self.table_holders.is_empty() => previous.holders,
                None => Some(NamedHolders {
                    table: self.table_holders,
                    key: self.key_holders,
                }),
            },
        }
    }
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
        #[command(flatten)]
        declaration: DeclarationOptions,
    },
    /// Change a member's declared volumes or holders in the enrolment
    Declare {
        #[command(flatten)]
        step: StepOptions,
        #[command(flatten)]
        declaration: DeclarationOptions,
    },
    /// Write the enrolment to the exchange again, and print its fingerprint
    Enrol(StepOptions),
    /// Print the API token that `config generate` gives to the organization's nodes
    Token(OrganizationOption),
    /// Print this member's secret storage keys, as a node's `keys.command` must print them
    StorageKeys(OrganizationOption),
    /// Add a key for this member's data directories and backups; the earlier keys remain readable
    RotateStorageKey(OrganizationOption),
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
            declaration,
        } => {
            let role = match role {
                RoleName::Member => Role::Member,
                RoleName::Aggregator => Role::Aggregator,
            };
            let exchange = Exchange::new(&step.exchange.exchange_directory);
            let mut defaults = Declaration::default();
            if role == Role::Member && declaration.runs_aggregator.is_none() {
                let is_terminal = std::io::stdout().is_terminal();
                defaults.runs_aggregator = assume_runs_aggregator(&exchange, is_terminal)?;
                defaults.assumes_no_aggregator = !defaults.runs_aggregator;
            }
            let profile = Profile {
                consortium,
                name,
                role,
                addresses,
                declaration: declaration.apply_to(defaults),
            };
            exchange.check_name_available(&profile.name)?;
            Organization::create(&step.organization.organization_directory, profile)?;
            publish_revision(&step, |_| Ok(()))
        }
        OrganizationCommand::Declare { step, declaration } => {
            publish_revision(&step, |organization| {
                let previous = organization.get_enrolment().declaration.clone();
                organization.set_declaration(declaration.apply_to(previous))
            })
        }
        OrganizationCommand::Enrol(step) => publish_revision(&step, |_| Ok(())),
        OrganizationCommand::Token(organization) => {
            println!("{}", organization.open()?.read_api_token()?.as_str());
            Ok(())
        }
        OrganizationCommand::StorageKeys(organization) => {
            let document = encode_document(&organization.open()?.read_storage_keys()?);
            print!("{}", str::from_utf8(&document)?);
            Ok(())
        }
        OrganizationCommand::RotateStorageKey(organization) => {
            let keys = organization.open()?.rotate_storage_key()?;
            println!("storage key: {}", keys.get_current_id());
            println!(
                "next: back up the organization directory; then run `nilhaven config renew` for each node, and restart it"
            );
            Ok(())
        }
        OrganizationCommand::RotateCa(step) => publish_revision(&step, Organization::add_ca),
        OrganizationCommand::RetireCa(step) => publish_revision(&step, Organization::retire_ca),
        OrganizationCommand::SetAddresses { step, addresses } => {
            publish_revision(&step, |organization| organization.set_addresses(addresses))
        }
    }
}

/// Returns the value of an omitted `--runs-aggregator`, which only the operator knows. One at a terminal
/// must state it. A script enrols a member that is nobody's holder, unless one machine has all secrets anyway.
fn assume_runs_aggregator(exchange: &Exchange, is_terminal: bool) -> anyhow::Result<bool> {
    let message = "state with --runs-aggregator true or false whether this organization also runs \
                   an aggregator: as a holder, it could then learn other members' levels";
    ensure!(!is_terminal, message);
    let is_local = exchange.has_only_loopback_aggregators();
    let assumption = if is_local {
        "false is assumed, because all aggregators have loopback addresses, and only while they do"
    } else {
        "this member is nobody's holder until `nilhaven org declare --runs-aggregator false`"
    };
    eprintln!("warning: {message}; {assumption}");
    Ok(!is_local)
}

fn publish_revision(
    step: &StepOptions,
    revise: impl FnOnce(&mut Organization) -> Result<(), nilhaven_setup::SetupError>,
) -> anyhow::Result<()> {
    let mut organization = step.organization.open()?;
    let exchange = Exchange::new(&step.exchange.exchange_directory);
    organization.adopt_newest_enrolment(&exchange)?;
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

#[cfg(test)]
mod tests {
    #[test]
    fn an_operator_at_a_terminal_must_declare_whether_it_runs_an_aggregator() {
        let directory = tempfile::tempdir().unwrap();
        let exchange = super::Exchange::new(directory.path());
        let error = super::assume_runs_aggregator(&exchange, true).unwrap_err();
        assert!(error.to_string().contains("--runs-aggregator"));
        assert!(super::assume_runs_aggregator(&exchange, false).unwrap());
    }
}
