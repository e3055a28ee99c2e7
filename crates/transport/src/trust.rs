//! Which certificates an endpoint accepts.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use nilhaven_manifest::{Manifest, MemberId, NodeId};
use rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use webpki::{EndEntityCert, KeyUsage};

use crate::certificates::parse_node_name;
use crate::error::TrustError;

/// Every chain is validated as of 2000-01-01, so no wall clock affects who is trusted, and a signature
/// outlasts its certificate. Only a handshake checks the expiry.
pub(crate) const VALIDATION_TIME: Duration = Duration::from_secs(946_684_800);

/// The operator of a set of nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Organization {
    /// A member.
    Member(MemberId),
    /// The aggregator with this index in the manifest.
    Aggregator(u8),
}

impl From<NodeId> for Organization {
    fn from(node: NodeId) -> Self {
        match node {
            NodeId::Member { member, .. } => Self::Member(member),
            NodeId::Aggregator { aggregator, .. } => Self::Aggregator(aggregator),
        }
    }
}

impl fmt::Display for Organization {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(member) => write!(formatter, "member {member}"),
            Self::Aggregator(aggregator) => write!(formatter, "aggregator {aggregator}"),
        }
    }
}

type RoleFilter = Arc<dyn Fn(NodeId) -> bool + Send + Sync>;

/// The CAs of each organization, and the nodes that an endpoint may connect with.
///
/// A CA vouches only for its own organization's nodes. The default value trusts nobody.
#[derive(Clone, Default)]
pub struct Trust {
    anchors: BTreeMap<Organization, Vec<TrustAnchor<'static>>>,
    role_filters: Vec<RoleFilter>,
}

impl fmt::Debug for Trust {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Trust")
            .field("organizations", &self.anchors.keys())
            .finish_non_exhaustive()
    }
}

impl Trust {
    /// Trusts the CAs of every organization in `manifest`, with no role filter.
    ///
    /// A malformed CA is logged and skipped, so that it locks out only its own organization.
    pub fn from_manifest(manifest: &Manifest) -> Self {
        let members = manifest
            .members
            .iter()
            .map(|entry| (Organization::Member(entry.id), &entry.ca_certificates));
        let aggregators = (0..)
            .zip(&manifest.aggregators)
            .map(|(index, entry)| (Organization::Aggregator(index), &entry.ca_certificates));
        let mut trust = Self::default();
        for (organization, certificates) in members.chain(aggregators) {
            for certificate in certificates {
                if let Err(error) = trust.add_ca(organization, &certificate[..].into()) {
                    tracing::error!(%organization, %error, "skipped a CA in the manifest");
                }
            }
        }
        trust
    }

    /// Trusts `certificate` to issue certificates for the nodes of `organization`.
    pub fn add_ca(
        &mut self,
        organization: Organization,
        certificate: &CertificateDer<'_>,
    ) -> Result<(), TrustError> {
        let anchor =
            webpki::anchor_from_trusted_cert(certificate).map_err(TrustError::Malformed)?;
        let anchors = self.anchors.entry(organization).or_default();
        anchors.push(anchor.to_owned());
        Ok(())
    }

    /// Rejects, in addition, every node for which `is_permitted` returns false.
    #[must_use]
    pub fn with_role_filter(
        mut self,
        is_permitted: impl Fn(NodeId) -> bool + Send + Sync + 'static,
    ) -> Self {
        self.role_filters.push(Arc::new(is_permitted));
        self
    }

    /// Validates a leaf certificate and returns the node that it identifies.
    ///
    /// CAs issue node certificates directly, so intermediate certificates are not considered.
    pub fn verify_certificate(&self, leaf: &CertificateDer<'_>) -> Result<NodeId, TrustError> {
        let node = read_node_id(leaf)?;
        let organization = Organization::from(node);
        let anchors = self
            .anchors
            .get(&organization)
            .ok_or(TrustError::UnknownOrganization(node))?;
        EndEntityCert::try_from(leaf)
            .map_err(TrustError::Malformed)?
            .verify_for_usage(
                crate::tls::PROVIDER.signature_verification_algorithms.all,
                anchors,
                &[],
                UnixTime::since_unix_epoch(VALIDATION_TIME),
                KeyUsage::client_auth(),
                None,
                None,
            )
            .map_err(|cause| TrustError::UnknownIssuer {
                node,
                organization,
                cause,
            })?;
        if !self.role_filters.iter().all(|filter| filter(node)) {
            return Err(TrustError::WrongRole(node));
        }
        Ok(node)
    }
}

/// Returns the node that `leaf` claims to identify, without validating the claim.
pub(crate) fn read_node_id(leaf: &CertificateDer<'_>) -> Result<NodeId, TrustError> {
    let certificate = EndEntityCert::try_from(leaf).map_err(TrustError::Malformed)?;
    let mut names = certificate.valid_dns_names();
    match (names.next().and_then(parse_node_name), names.next()) {
        (Some(node), None) => Ok(node),
        _ => Err(TrustError::NoNodeName),
    }
}
