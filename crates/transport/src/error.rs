//! Errors of endpoints and connections.

use std::io;
use std::net::SocketAddr;

use nilhaven_manifest::NodeId;

use crate::framing::{FRAMING_VERSION, OversizedFrame};
use crate::trust::Organization;

/// Why an endpoint did not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The listening socket could not be opened.
    #[error("cannot listen on {address}: {cause}")]
    Listen {
        /// The configured listen address.
        address: SocketAddr,
        /// The operating system's error.
        cause: io::Error,
    },
    /// The local certificate is malformed or names no node.
    #[error("invalid local certificate: {0}")]
    Certificate(#[from] TrustError),
    /// The local certificate was issued for another node.
    #[error("the local certificate names {named}, but this node is {local}")]
    WrongCertificate {
        /// The node in the certificate.
        named: NodeId,
        /// The configured node.
        local: NodeId,
    },
    /// The private key is unsupported or does not match the certificate.
    #[error("invalid local certificate or private key: {0}")]
    Tls(#[from] rustls::Error),
    /// The timer for injected delays could not be created.
    #[error("cannot create the link delay timer: {0}")]
    Timer(io::Error),
}

/// Why a certificate is not accepted.
#[derive(Debug, thiserror::Error)]
pub enum TrustError {
    /// The chain is empty.
    #[error("no certificate was presented")]
    Missing,
    /// The certificate is not valid X.509.
    #[error("malformed certificate: {0}")]
    Malformed(webpki::Error),
    /// The subject alternative names are not exactly one node name.
    #[error("the certificate does not name exactly one node")]
    NoNodeName,
    /// The named node's organization has no trusted CA.
    #[error("unknown certificate: it names {0}, whose organization is not in the manifest")]
    UnknownOrganization(NodeId),
    /// The certificate does not chain to a CA of the named node's organization.
    #[error(
        "unknown certificate: it names {node}, but no CA of {organization} issued it ({cause})"
    )]
    UnknownIssuer {
        /// The node in the certificate.
        node: NodeId,
        /// The organization of `node`.
        organization: Organization,
        /// The path validation error.
        cause: webpki::Error,
    },
    /// The certificate's lifetime has ended.
    #[error(
        "expired certificate: that of {0} was valid until {1}; its operator must run `nilhaven config renew`"
    )]
    Expired(NodeId, jiff::Timestamp),
    /// The certificate is genuine, but the role filter excludes its node.
    #[error("wrong role: {0} is not permitted on this endpoint")]
    WrongRole(NodeId),
    /// The dialed address belongs to another node.
    #[error("wrong peer: the certificate names {0}, not the node that was dialed")]
    UnexpectedNode(NodeId),
}

/// Why a connection was not established, or ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum ConnectionError {
    #[error("{0}")]
    Io(io::Error),
    #[error("{0}")]
    Untrusted(String),
    #[error("TLS error: {0}")]
    Tls(rustls::Error),
    #[error("wrong protocol version: the peer does not support {0}")]
    WrongProtocol(&'static str),
    #[error("wrong framing version: the peer uses {0}, this node uses {FRAMING_VERSION}")]
    WrongFramingVersion(u8),
    #[error(transparent)]
    OversizedFrame(#[from] OversizedFrame),
    #[error("timeout during {0}")]
    Timeout(&'static str),
    #[error("closed by the peer")]
    ClosedByPeer,
    #[error("nothing was received within the idle timeout")]
    Idle,
    #[error("replaced by a newer connection from the same peer")]
    Replaced,
    #[error("this process was resumed from a memory snapshot")]
    RolledBack,
    #[error("closed locally")]
    ClosedLocally,
}

impl ConnectionError {
    /// Whether the cause is misconfiguration or misbehavior rather than an outage.
    pub(crate) fn is_rejection(&self) -> bool {
        matches!(
            self,
            Self::Untrusted(_)
                | Self::Tls(_)
                | Self::WrongProtocol(_)
                | Self::WrongFramingVersion(_)
                | Self::OversizedFrame(_)
                | Self::RolledBack
        )
    }
}

impl From<io::Error> for ConnectionError {
    fn from(error: io::Error) -> Self {
        match error.downcast::<rustls::Error>() {
            Ok(tls_error) => tls_error.into(),
            Err(error) => Self::Io(error),
        }
    }
}

impl From<rustls::Error> for ConnectionError {
    fn from(error: rustls::Error) -> Self {
        match error {
            // `tls::PeerVerifier` wraps a `TrustError`, which rustls would print with `Debug`.
            rustls::Error::InvalidCertificate(rustls::CertificateError::Other(cause)) => {
                Self::Untrusted(cause.to_string())
            }
            error => Self::Tls(error),
        }
    }
}

impl From<TrustError> for ConnectionError {
    fn from(error: TrustError) -> Self {
        Self::Untrusted(error.to_string())
    }
}
