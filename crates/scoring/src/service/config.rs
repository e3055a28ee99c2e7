//! The settings of a scoring service, and their conversion to a gRPC endpoint.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use http::Uri;
use serde::{Deserialize, Serialize};
use tonic::transport::{Certificate, ClientTlsConfig, Endpoint, Identity};

use crate::ScorerConfigError;
use crate::config::check_value;

const DEFAULT_TIMEOUT_MS: u64 = 10_000;
const MAX_TIMEOUT_MS: u64 = 600_000;
/// Limit on connecting.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(2);

/// Connection to a member's own gRPC scoring service.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceConfig {
    /// `http://` with a loopback host, or `https://`.
    pub url: String,
    /// A call that takes longer is cancelled and repeated.
    #[serde(default = "get_default_timeout_ms")]
    pub timeout_ms: u64,
    /// Time between the starts of two sweeps. By default it grows with the number of identifiers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sweep_interval_s: Option<u32>,
    /// Has no effect, because no query waits for the service. Existing files may contain it.
    #[serde(default, skip_serializing)]
    pub response_time_ms: Option<u64>,
    /// PEM file of the authority that issued the service's certificate. Required for `https://`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca_certificate: Option<PathBuf>,
    /// PEM file of the certificate chain that the node presents, for mutual TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client_certificate: Option<PathBuf>,
    /// PEM file of the private key of `client_certificate`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub client_private_key: Option<PathBuf>,
}

fn get_default_timeout_ms() -> u64 {
    DEFAULT_TIMEOUT_MS
}

impl ServiceConfig {
    /// Returns the default settings for a service at `url`.
    pub fn new(url: impl Into<String>) -> Self {
        Self {
            url: url.into(),
            timeout_ms: DEFAULT_TIMEOUT_MS,
            sweep_interval_s: None,
            response_time_ms: None,
            ca_certificate: None,
            client_certificate: None,
            client_private_key: None,
        }
    }

    /// Checks every value, and returns the endpoint without its TLS settings.
    pub(crate) fn parse_endpoint(&self) -> Result<Endpoint, ScorerConfigError> {
        let uri: Uri = self
            .url
            .parse()
            .map_err(|error| create_error("scorer.url", error))?;
        let has_tls = uri.scheme_str() == Some("https");
        check_value(
            has_tls || uri.scheme_str() == Some("http"),
            "scorer.url",
            "expected http:// or https://",
        )?;
        check_value(
            uri.path_and_query().is_none_or(|path| path == "/"),
            "scorer.url",
            "expected no path or query",
        )?;
        check_value(
            has_tls || uri.host().is_some_and(is_loopback),
            "scorer.url",
            "a host other than loopback requires https://",
        )?;
        check_value(
            has_tls == self.ca_certificate.is_some(),
            "scorer.ca_certificate",
            "required with an https:// url, and invalid with http://",
        )?;
        check_value(
            has_tls || self.client_certificate.is_none(),
            "scorer.client_certificate",
            "requires an https:// url",
        )?;
        check_value(
            self.client_certificate.is_some() == self.client_private_key.is_some(),
            "scorer.client_private_key",
            "set both client_certificate and client_private_key, or neither",
        )?;
        check_value(
            (1..=MAX_TIMEOUT_MS).contains(&self.timeout_ms),
            "scorer.timeout_ms",
            &format!("expected 1 to {MAX_TIMEOUT_MS}"),
        )?;
        check_value(
            self.sweep_interval_s != Some(0),
            "scorer.sweep_interval_s",
            "expected at least 1",
        )?;
        // No keep-alive: by default a gRPC server closes a connection whose client sends pings.
        Ok(Endpoint::from(uri).connect_timeout(CONNECTION_TIMEOUT))
    }

    /// Like [`Self::parse_endpoint`], and reads the TLS files.
    pub(crate) fn load_endpoint(&self) -> Result<Endpoint, ScorerConfigError> {
        let endpoint = self.parse_endpoint()?;
        let Some(ca_path) = &self.ca_certificate else {
            return Ok(endpoint);
        };
        let ca_certificate =
            Certificate::from_pem(read_pem("scorer.ca_certificate", ca_path, "CERTIFICATE")?);
        let mut tls = ClientTlsConfig::new()
            .ca_certificate(ca_certificate)
            .timeout(CONNECTION_TIMEOUT);
        if let Some((certificate_path, key_path)) = self
            .client_certificate
            .as_ref()
            .zip(self.client_private_key.as_ref())
        {
            let certificate =
                read_pem("scorer.client_certificate", certificate_path, "CERTIFICATE")?;
            tls = tls.identity(Identity::from_pem(
                certificate,
                read_pem("scorer.client_private_key", key_path, "PRIVATE KEY")?,
            ));
        }
        endpoint
            .tls_config(tls)
            .map_err(|error| create_error("scorer TLS files", super::describe_error_chain(&error)))
    }
}

fn is_loopback(host: &str) -> bool {
    host == "localhost"
        || host
            .trim_matches(['[', ']'])
            .parse::<IpAddr>()
            .is_ok_and(|address| address.is_loopback())
}

/// Reads a file that must have a PEM section whose label ends in `label`.
fn read_pem(key: &'static str, path: &Path, label: &str) -> Result<String, ScorerConfigError> {
    let text = fs::read_to_string(path).map_err(|error| {
        create_error(key, format_args!("cannot read {}: {error}", path.display()))
    })?;
    check_value(
        text.contains(&format!("{label}-----")),
        key,
        &format!("{} has no PEM section of type {label}", path.display()),
    )?;
    Ok(text)
}

fn create_error(key: &'static str, cause: impl ToString) -> ScorerConfigError {
    ScorerConfigError {
        key,
        cause: cause.to_string(),
    }
}
