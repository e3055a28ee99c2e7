//! Client settings and their validation.

use std::{fmt, sync::Arc, time::Duration};

use arc_swap::ArcSwap;
use reqwest::header::HeaderValue;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject};
use rustls::{ConfigBuilder, client::WantsClientCert};
use rustls_platform_verifier::BuilderVerifierExt;
use url::{Host, Url};

use crate::connections::ConnectionSettings;

/// Timing of the attempts of one call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RetryPolicy {
    /// Time limit of the whole call, over all attempts.
    pub timeout: Duration,
    /// Time without a response after which another node also gets the request. If none is left, the
    /// last one gets it once more, on a new connection.
    pub hedge_delay: Duration,
}

impl RetryPolicy {
    /// The default for queries. A running node answers within 200 ms, so healthy queries are never hedged.
    pub const FOR_QUERIES: Self = Self {
        timeout: Duration::from_secs(1),
        hedge_delay: Duration::from_millis(220),
    };
    /// The default for other calls. An acknowledgement takes up to 1.5 s, and the timeout allows for a leader election.
    pub const FOR_REPORTS: Self = Self {
        timeout: Duration::from_secs(15),
        hedge_delay: Duration::from_secs(2),
    };
}

/// A paused node is detected after twice this, which leaves 160 ms for the attempt at another node.
pub const DEFAULT_PROBE_DELAY: Duration = Duration::from_millis(20);

/// Settings of a [`crate::Client`].
#[derive(Clone)]
pub struct ClientConfig {
    /// Base URLs of one member's nodes. `http` is accepted only for a loopback host.
    pub urls: Vec<String>,
    /// The member's API token.
    pub token: String,
    /// PEM certificates to trust instead of the operating system's roots.
    pub ca_certificates_pem: Option<Vec<u8>>,
    /// The PEM certificate chain and private key, for nodes that require a client certificate.
    pub client_identity_pem: Option<Vec<u8>>,
    /// Timing of queries.
    pub query_policy: RetryPolicy,
    /// Timing of all other calls.
    pub report_policy: RetryPolicy,
    /// Time without any response after which a node with a query in flight gets `GET /readyz`. If it stays silent
    /// for as long again, plus two round trips, its queries also go to another node.
    pub probe_delay: Duration,
    /// Number of times that a query is repeated after a refusal with `final: false`. Each may add
    /// 200 ms, so use 0 if a payment cannot wait.
    pub provisional_refusal_retries: u32,
}

impl ClientConfig {
    /// Creates a configuration with the default timing.
    pub fn new(
        urls: impl IntoIterator<Item = impl Into<String>>,
        token: impl Into<String>,
    ) -> Self {
        Self {
            urls: urls.into_iter().map(Into::into).collect(),
            token: token.into(),
            ca_certificates_pem: None,
            client_identity_pem: None,
            query_policy: RetryPolicy::FOR_QUERIES,
            report_policy: RetryPolicy::FOR_REPORTS,
            probe_delay: DEFAULT_PROBE_DELAY,
            provisional_refusal_retries: 1,
        }
    }

    pub(crate) fn parse_urls(&self) -> Result<Vec<Url>, ConfigError> {
        if self.urls.is_empty() {
            return Err(ConfigError::NoUrls);
        }
        self.urls.iter().map(|url| parse_url(url)).collect()
    }

    pub(crate) fn build_connection_settings(
        &self,
        urls: &[Url],
    ) -> Result<ConnectionSettings, ConfigError> {
        Ok(ConnectionSettings {
            authorization: Arc::new(ArcSwap::from_pointee(create_authorization(&self.token)?)),
            tls: self.build_tls_config(urls)?,
        })
    }

    fn build_tls_config(&self, urls: &[Url]) -> Result<rustls::ClientConfig, ConfigError> {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let builder = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?;
        let mut roots = rustls::RootCertStore::empty();
        if let Some(pem) = &self.ca_certificates_pem {
            for certificate in CertificateDer::pem_slice_iter(pem) {
                roots.add(certificate.map_err(|_| ConfigError::InvalidCaCertificates)?)?;
            }
            if roots.is_empty() {
                return Err(ConfigError::InvalidCaCertificates);
            }
        } else if urls.iter().any(|url| url.scheme() == "https") {
            return self.add_client_identity(builder.with_platform_verifier()?);
        }
        self.add_client_identity(builder.with_root_certificates(roots))
    }

    fn add_client_identity(
        &self,
        builder: ConfigBuilder<rustls::ClientConfig, WantsClientCert>,
    ) -> Result<rustls::ClientConfig, ConfigError> {
        let Some(pem) = &self.client_identity_pem else {
            return Ok(builder.with_no_client_auth());
        };
        let chain = CertificateDer::pem_slice_iter(pem).collect::<Result<_, _>>();
        let (chain, key) = (chain.ok().zip(PrivateKeyDer::from_pem_slice(pem).ok()))
            .ok_or(ConfigError::InvalidClientIdentity)?;
        (builder.with_client_auth_cert(chain, key)).map_err(|error| match error {
            rustls::Error::InvalidCertificate(_) => ConfigError::InvalidClientCertificate(error),
            _ => ConfigError::InvalidClientIdentity,
        })
    }
}

impl fmt::Debug for ClientConfig {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("ClientConfig")
            .field("urls", &self.urls)
            .field("query_policy", &self.query_policy)
            .field("report_policy", &self.report_policy)
            .finish_non_exhaustive()
    }
}

pub(crate) fn create_authorization(token: &str) -> Result<HeaderValue, ConfigError> {
    let mut authorization = HeaderValue::try_from(format!("Bearer {token}"))
        .ok()
        .filter(|_| !token.is_empty())
        .ok_or(ConfigError::InvalidToken)?;
    authorization.set_sensitive(true);
    Ok(authorization)
}

fn parse_url(text: &str) -> Result<Url, ConfigError> {
    let url = Url::parse(text)
        .ok()
        .filter(|url| matches!(url.scheme(), "http" | "https"))
        .ok_or_else(|| ConfigError::InvalidUrl(text.to_owned()))?;
    let is_loopback = match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    };
    if url.scheme() == "http" && !is_loopback {
        return Err(ConfigError::PlaintextUrl(text.to_owned()));
    }
    Ok(url)
}

/// An invalid [`ClientConfig`].
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum ConfigError {
    #[error("at least one node URL is required")]
    NoUrls,
    #[error("{0:?} is not an http:// or https:// URL")]
    InvalidUrl(String),
    #[error("{0:?} would send the token and identifiers unencrypted; use https:// or loopback")]
    PlaintextUrl(String),
    #[error("the API token is empty or contains a control character")]
    InvalidToken,
    #[error("the CA file does not contain PEM certificates")]
    InvalidCaCertificates,
    #[error(
        "the client certificate needs a PEM chain, leaf first, and the unencrypted PEM private key of that leaf"
    )]
    InvalidClientIdentity,
    #[error(
        "the client certificate is not a valid one of X.509 version 3, which `openssl x509 -req` issues if it is given an extension"
    )]
    InvalidClientCertificate(#[source] rustls::Error),
    #[error("cannot configure TLS")]
    Tls(#[from] rustls::Error),
    #[error("cannot create the HTTP client")]
    Http(#[source] reqwest::Error),
}
