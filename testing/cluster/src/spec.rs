//! The parameters of a cluster.

use std::path::{Path, PathBuf};

use nilhaven_manifest::Quotas;
use nilhaven_scoring::{ScorerConfig, ScoringInjection};
use nilhaven_setup::local::HomeTerms;
use nilhaven_transport::LinkDelays;
use serde::{Deserialize, Serialize};

use crate::placement::count_ports;
use crate::{ClusterError, Hosts};

const MAX_NODES_PER_MEMBER: u8 = 9;
/// High enough that no benchmark on a test cluster is limited by a quota.
const DEFAULT_QUOTA_PER_S: u32 = 10_000_000;

/// The parameters of [`crate::prepare`].
///
/// Those from `members` to `hosts` determine keys, addresses or the manifest, and are fixed for a
/// directory. The later ones only affect configuration files, and may change between runs.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterSpec {
    /// Receives keys, configurations, logs and data.
    #[serde(skip)]
    pub directory: PathBuf,
    /// The `nilhaven` executable that runs the nodes.
    #[serde(skip)]
    pub executable: PathBuf,
    /// The number of member organizations.
    pub members: u16,
    /// The number of replicas in each member. With fewer than 3, a report has fewer than three copies.
    pub nodes_per_member: u8,
    /// The number of aggregator organizations.
    pub aggregators: u8,
    /// The number of nodes that each aggregator organization runs.
    pub committees: u8,
    /// What decides the members' home committees. A directory keeps the declarations of its first run.
    #[serde(default)]
    pub homes: HomeTerms,
    /// The smallest responder count of a verdict.
    pub min_responders: u16,
    /// The number of members in a cohort.
    pub cohort_size: u16,
    /// How long aggregators keep a decision.
    pub retention_s: u32,
    /// The quotas of every member.
    pub quotas: Quotas,
    /// The first of the cluster's consecutive ports. `None` reuses the directory's earlier choice,
    /// or else chooses a free range (9000 with `hosts`).
    pub base_port: Option<u16>,
    /// The machines of the nodes. `None` puts all of them on loopback.
    pub hosts: Option<Hosts>,
    /// The injected delay between organizations. Loopback only.
    pub link_delays: LinkDelays,
    /// For each of the first committees, its [`LinkDelays::aggregator_sites`].
    #[serde(default)]
    pub committee_sites: Vec<Vec<usize>>,
    /// The injected scoring delay, whose `member` and `node` are set for each node.
    pub scoring_injection: Option<ScoringInjection>,
    /// Whether every node writes its decrypted frames to a file. Loopback only; see
    /// [`nilhaven_transport::Faults::start_capture`] for the cost.
    pub capture_frames: bool,
    /// The scorers of the first members. The others get [`ScorerConfig::create_for_member`].
    pub scorers: Vec<ScorerConfig>,
    /// The `[tuning]` table of every node.
    pub tuning: toml::Table,
}

impl ClusterSpec {
    /// Returns the default cluster: 40 members of 5 nodes, 5 aggregators, and no injected delay.
    pub fn new(directory: impl AsRef<Path>, executable: impl AsRef<Path>) -> Self {
        Self {
            directory: directory.as_ref().to_owned(),
            executable: executable.as_ref().to_owned(),
            members: 40,
            nodes_per_member: 5,
            aggregators: 5,
            committees: 1,
            homes: HomeTerms::default(),
            min_responders: 20,
            cohort_size: 2,
            retention_s: 3600,
            quotas: Quotas {
                queries_per_s: DEFAULT_QUOTA_PER_S,
                oprf_per_s: DEFAULT_QUOTA_PER_S,
                import_per_s: DEFAULT_QUOTA_PER_S,
            },
            base_port: None,
            hosts: None,
            link_delays: LinkDelays::default(),
            committee_sites: Vec::new(),
            scoring_injection: None,
            capture_frames: false,
            scorers: Vec::new(),
            tuning: toml::Table::new(),
        }
    }

    pub(crate) fn get_scorer(&self, member_index: usize) -> ScorerConfig {
        let configured = self.scorers.get(member_index).cloned();
        configured.unwrap_or_else(|| ScorerConfig::create_for_member(member_index))
    }

    /// Checks what must hold before any file is written. The manifest checks the rest.
    pub(crate) fn validate(&self) -> Result<(), ClusterError> {
        let require = |condition: bool, parameter, requirement: String| {
            condition
                .then_some(())
                .ok_or(ClusterError::InvalidParameter {
                    parameter,
                    requirement,
                })
        };
        require(self.members > 0, "members", "it must be positive".into())?;
        require(
            self.committees > 0,
            "committees",
            "it must be positive".into(),
        )?;
        require(
            (1..=MAX_NODES_PER_MEMBER).contains(&self.nodes_per_member),
            "nodes_per_member",
            format!(
                "{} is not between 1 and {MAX_NODES_PER_MEMBER}",
                self.nodes_per_member
            ),
        )?;
        let (base_port, port_count) = (usize::from(self.base_port.unwrap_or(1)), count_ports(self));
        require(
            base_port > 0 && base_port + port_count <= 1 << 16,
            "base_port",
            format!("{port_count} ports from {base_port} do not fit between 1 and 65535"),
        )?;
        let Some(hosts) = &self.hosts else {
            return Ok(());
        };
        let has_link_delay = self.link_delays.rtt_ms != [0.0; 2]
            || self.link_delays.jitter_ms != 0.0
            || !self.link_delays.sites.is_empty();
        require(
            !has_link_delay && !self.capture_frames,
            "hosts",
            "injected link delays and frame capture are available on loopback only".into(),
        )?;
        hosts.validate()
    }

    /// Fails if a parameter that is fixed for a directory differs from `saved`.
    pub(crate) fn check_compatible(&self, saved: &Self) -> Result<(), ClusterError> {
        macro_rules! compare_parameters {
            ($($($parameter:ident).+),*) => {$(
                if self.$($parameter).+ != saved.$($parameter).+ {
                    return Err(ClusterError::ParameterMismatch {
                        directory: self.directory.clone(),
                        parameter: stringify!($($parameter).+),
                        saved: serde_json::json!(saved.$($parameter).+).to_string(),
                        requested: serde_json::json!(self.$($parameter).+).to_string(),
                    });
                }
            )*};
        }
        compare_parameters!(
            members,
            nodes_per_member,
            aggregators,
            committees,
            homes.skips_homes,
            homes.committee_regions,
            min_responders,
            cohort_size,
            retention_s,
            quotas,
            base_port,
            hosts
        );
        Ok(())
    }
}
