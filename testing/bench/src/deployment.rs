//! From a workload to a cluster's parameters, and from a prepared cluster to its endpoints and rules.

use std::path::Path;
use std::sync::Arc;

use nilhaven_cluster::{
    ClusterFile, ClusterSpec, HomeTerms, Hosts, MemberTraffic, NodeInfo, PreparedCluster,
};
use nilhaven_manifest::NodeId;
use nilhaven_scoring::ScoringInjection;
use nilhaven_transport::LinkDelays;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::workload::{Target, Workload};
use crate::{BenchError, Rules};

/// Returns the cluster that `workload` describes. With `hosts`, no network or scoring delay is injected.
pub fn create_cluster_spec(
    workload: &Workload,
    directory: &Path,
    executable: &Path,
    hosts: Option<Hosts>,
) -> ClusterSpec {
    let consortium = &workload.consortium;
    let mut spec = ClusterSpec {
        members: consortium.members,
        nodes_per_member: consortium.nodes_per_member,
        aggregators: consortium.aggregators,
        committees: consortium.committees,
        homes: create_home_terms(workload),
        min_responders: consortium.min_responders,
        cohort_size: consortium.cohort_size,
        retention_s: consortium.retention_s,
        tuning: workload.tuning.clone(),
        hosts,
        ..ClusterSpec::new(directory, executable)
    };
    if spec.hosts.is_none() {
        spec.link_delays = create_link_delays(workload, 0);
        spec.committee_sites = (0..consortium.committees)
            .map(|committee| create_link_delays(workload, committee).aggregator_sites)
            .collect();
        spec.scoring_injection = Some(create_scoring_injection(workload));
    }
    spec
}

/// Lets each member declare its share of the queries.
fn create_home_terms(workload: &Workload) -> HomeTerms {
    let consortium = &workload.consortium;
    if consortium.committees == 1 && consortium.regions.is_empty() {
        return HomeTerms::default();
    }
    let weights =
        (1..=consortium.members).map(|rank| f64::from(rank).powf(-workload.queries.member_skew));
    let mean_weight = weights.clone().sum::<f64>() / f64::from(consortium.members);
    let find_region = |member_index: usize| {
        let sites = &workload.network.sites;
        let site = &sites[member_index.checked_rem(sites.len())?];
        let mut regions = consortium.regions.iter();
        regions.find(|region| region.member_sites.contains(&site.name))
    };
    let create_traffic = |(member_index, weight): (usize, f64)| MemberTraffic {
        // The declared volume is also a budget, which no member may exhaust.
        relative_volume: (weight / mean_weight).max(0.01),
        region: find_region(member_index).map(|region| region.name.clone()),
    };
    HomeTerms {
        member_traffic: weights.enumerate().map(create_traffic).collect(),
        committee_regions: ((0..).zip(&consortium.regions))
            .map(|(committee, region)| (committee, region.name.clone()))
            .collect(),
        skips_homes: consortium.homes == Some(false),
    }
}

/// Returns the delays of a local cluster's links that end in `committee`.
pub(crate) fn create_link_delays(workload: &Workload, committee: u8) -> LinkDelays {
    let network = &workload.network;
    let region = workload.consortium.regions.get(usize::from(committee));
    let site_names = region.iter().flat_map(|region| &region.aggregator_sites);
    LinkDelays {
        seed: workload.seed,
        rtt_ms: network.rtt_ms,
        jitter_ms: network.jitter_ms,
        sites: network.sites.clone(),
        aggregator_sites: (site_names.filter_map(|name| network.find_site(name))).collect(),
    }
}

/// Returns the scoring delays of member 0's node 0.
pub fn create_scoring_injection(workload: &Workload) -> ScoringInjection {
    let scoring = &workload.scoring;
    ScoringInjection {
        seed: workload.seed,
        member: 0,
        node: 0,
        median_ms: scoring.median_ms,
        sigma: scoring.sigma,
        node_stall_fraction: scoring.node_stall_fraction,
        member_stall_fraction: scoring.member_stall_fraction,
        stall_ms: scoring.stall_ms,
    }
}

/// In a test cluster, a member's ID is its index.
pub(crate) fn convert_to_target(node: &NodeInfo) -> Target {
    match node.node_id {
        NodeId::Member { member, node } => Target::MemberNode {
            member: member.0,
            node,
        },
        NodeId::Aggregator {
            aggregator,
            committee,
        } => Target::Aggregator {
            aggregator,
            committee,
        },
    }
}

impl Rules {
    pub(crate) fn from_cluster(cluster: &PreparedCluster, reference_unix_day: u32) -> Self {
        let manifest = cluster.manifest.manifest();
        Self {
            cohorts: manifest
                .cohorts
                .iter()
                .map(|cohort| cohort.iter().map(|member| member.0).collect())
                .collect(),
            min_responders: manifest.min_responders,
            aggregator_count: manifest.aggregator_count(),
            policy: manifest.policy,
            scorers: cluster.scorers.clone(),
            reference_unix_day,
            key_holders: (manifest.assign_holders().iter())
                .map(|holders| holders.key.iter().map(|&index| index as u16).collect())
                .collect(),
            has_fresh_lane: false,
            imported_reports: Vec::new(),
        }
    }
}

/// One node's HTTP API.
#[derive(Clone)]
pub struct NodeEndpoint {
    /// Which node it is.
    pub target: Target,
    /// `http://HOST:PORT` or `https://HOST:PORT`.
    pub url: String,
    /// The bearer token.
    pub api_token: String,
    /// DER certificates of the authorities that an `https` server must chain to.
    pub ca_certificates: Arc<Vec<Vec<u8>>>,
}

/// Everything that a client needs to reach a cluster.
#[derive(Clone, Default)]
pub struct Deployment {
    /// The nodes of each member, by member index and node index.
    pub members: Vec<Vec<NodeEndpoint>>,
    /// The aggregator nodes of all committees.
    pub aggregators: Vec<NodeEndpoint>,
}

impl Deployment {
    /// Returns the endpoints that a `cluster.json` lists.
    pub fn from_cluster_file(file: &ClusterFile) -> Result<Self, BenchError> {
        let mut ca_certificates = Vec::new();
        if let Some(path) = &file.ca_file {
            let certificate =
                CertificateDer::from_pem_file(path).map_err(|error| BenchError::InvalidFile {
                    path: path.clone(),
                    cause: error.to_string(),
                })?;
            ca_certificates.push(certificate.to_vec());
        }
        let ca_certificates = Arc::new(ca_certificates);
        let create_endpoint = |node: &NodeInfo, api_token: &str| NodeEndpoint {
            target: convert_to_target(node),
            url: node.url.clone(),
            api_token: api_token.to_owned(),
            ca_certificates: ca_certificates.clone(),
        };
        let members = file.members.iter().map(|member| {
            member
                .nodes
                .iter()
                .map(|node| create_endpoint(node, &member.api_token))
                .collect()
        });
        let aggregators = file
            .aggregators
            .iter()
            .map(|aggregator| create_endpoint(&aggregator.node, &aggregator.api_token));
        Ok(Self {
            members: members.collect(),
            aggregators: aggregators.collect(),
        })
    }

    /// Returns every node, members first.
    pub fn iter_nodes(&self) -> impl Iterator<Item = &NodeEndpoint> {
        self.members.iter().flatten().chain(&self.aggregators)
    }
}
