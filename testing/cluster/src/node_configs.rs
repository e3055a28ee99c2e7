//! The configuration files and HTTPS certificates of a cluster's nodes.
//!
//! Paths in a configuration are relative to its node directory, so the cluster directory can be
//! copied to other machines.

use std::path::{Path, PathBuf};

use nilhaven_config::{
    AggregatorConfig, ApiToken, CONFIG_FILE_NAME, HttpSection, InjectionSection, MemberConfig,
    StoreSection, TlsFiles,
};
use nilhaven_manifest::NodeId;
use nilhaven_scoring::ScoringInjection;
use nilhaven_transport::Organization;
use nilhaven_transport::certificates::{CertifiedKey, issue_server_certificate};

use crate::files::write_file;
use crate::placement::Placement;
use crate::{ClusterError, ClusterSpec};

pub(crate) const CAPTURE_FILE_NAME: &str = "frames.jsonl";
/// Attestation markers are in the node directory, so that they are deleted with the cluster.
pub const RUNTIME_DIRECTORY_NAME: &str = "run";
const HTTP_IDENTITY_PATH: &str = "keys/http.pem";

/// Returns the data directory, which is relative to the node directory unless `data_root` is set.
pub(crate) fn get_data_directory(spec: &ClusterSpec, node: &Placement) -> PathBuf {
    let data_root = spec
        .hosts
        .as_ref()
        .and_then(|hosts| hosts.data_root.as_ref());
    data_root.map_or("data".into(), |root| root.join(&node.name))
}

pub(crate) fn write_http_identity(
    node_directory: &Path,
    node: &Placement,
    ca: &CertifiedKey,
) -> Result<(), ClusterError> {
    let identity = issue_server_certificate(
        ca,
        &[node.host.clone(), "localhost".into(), "127.0.0.1".into()],
    )?;
    write_file(
        &node_directory.join(HTTP_IDENTITY_PATH),
        &(identity.certificate_pem + &identity.private_key_pem),
    )
}

pub(crate) fn write_node_config(
    node_directory: &Path,
    spec: &ClusterSpec,
    placements: &[Placement],
    node: &Placement,
    api_token: ApiToken,
) -> Result<(), ClusterError> {
    let path = node_directory.join(CONFIG_FILE_NAME);
    let is_loopback = spec.hosts.is_none();
    let data_directory = get_data_directory(spec, node);
    // Elsewhere this setting requires a tmpfs, so the launcher passes the directory instead.
    let runtime_dir = is_loopback.then(|| RUNTIME_DIRECTORY_NAME.into());
    let http = HttpSection {
        listen: node.http_listen,
        api_token,
        recovery_token: None,
        oidc: None,
        require_approval: None,
        idle_timeout_s: None,
        tls: (!is_loopback).then(|| TlsFiles {
            certificate: HTTP_IDENTITY_PATH.into(),
            private_key: HTTP_IDENTITY_PATH.into(),
            client_ca: None,
            client_crl: None,
            client_crl_covers_earlier_keys: false,
        }),
    };
    // An aggregator node applies the delays of all its links to members.
    let mut link_delays = spec.link_delays.clone();
    if let NodeId::Aggregator { committee, .. } = node.node_id
        && let Some(sites) = spec.committee_sites.get(usize::from(committee))
    {
        link_delays.aggregator_sites.clone_from(sites);
    }
    let build_injection = |scoring: Option<ScoringInjection>| {
        (is_loopback || scoring.is_some()).then(|| InjectionSection {
            capture_file: spec.capture_frames.then(|| CAPTURE_FILE_NAME.into()),
            link_delays: link_delays.clone(),
            clock_offset_ms: None,
            scoring,
        })
    };
    match node.node_id {
        NodeId::Member {
            member,
            node: node_number,
        } => {
            let replicas = placements
                .iter()
                .filter(|other| Organization::from(other.node_id) == node.node_id.into());
            let store = StoreSection::new(
                node.link_listen,
                replicas.map(Placement::format_link_address),
            );
            let scoring = spec
                .scoring_injection
                .clone()
                .map(|injection| ScoringInjection {
                    member: member.0,
                    node: node_number,
                    ..injection
                });
            let injection = build_injection(scoring);
            MemberConfig {
                local_cluster: true,
                allow_background_queries: true,
                scorer: spec.get_scorer(member.0.into()),
                injection,
                runtime_dir,
                tuning: spec.tuning.clone(),
                ..MemberConfig::new(member, node_number, data_directory, http, store)
            }
            .save(&path)?;
        }
        NodeId::Aggregator {
            aggregator,
            committee,
        } => AggregatorConfig {
            local_cluster: true,
            injection: build_injection(None),
            runtime_dir,
            tuning: spec.tuning.clone(),
            ..AggregatorConfig::new(
                aggregator,
                committee,
                data_directory,
                http,
                node.link_listen,
            )
        }
        .save(&path)?,
    }
    Ok(())
}
