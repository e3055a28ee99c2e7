//! The `[http.oidc]` section.

use std::collections::BTreeMap;
use std::path::PathBuf;

use nilhaven_api::Scope;
use nilhaven_transport::{CertificateDer, find_ca_fault};
use serde::{Deserialize, Serialize};
use url::{Host, Url};

use crate::ConfigError;
use crate::keys::load_certificates;

/// An OpenID Connect provider whose access tokens the HTTP API accepts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OidcSection {
    /// The provider's issuer URL, exactly as in the claim `iss`.
    pub issuer: String,
    /// The value that the claim `aud` must have.
    pub audience: String,
    /// PEM certificates to trust for the provider, instead of the operating system's.
    pub ca_file: Option<PathBuf>,
    /// The claim that names the caller. The default, and the fallback for a token without it, is `sub`.
    pub name_claim: Option<String>,
    /// The claim that lists the caller's roles, or a JSON pointer to it. The default is `roles`.
    pub roles_claim: Option<String>,
    /// The public client with which the console signs in.
    pub console_client_id: Option<String>,
    /// Further parameters of the console's authorization request, such as `scope` or `resource`.
    #[serde(default)]
    pub console_parameters: BTreeMap<String, String>,
    /// The scopes that each role grants.
    pub roles: BTreeMap<String, Vec<Scope>>,
}

impl OidcSection {
    /// Reads the certificates of `ca_file`, if it is set. Fails unless one of them can verify a server.
    pub fn load_ca_certificates(
        &self,
    ) -> Result<Option<Vec<CertificateDer<'static>>>, ConfigError> {
        let Some(path) = &self.ca_file else {
            return Ok(None);
        };
        let certificates = load_certificates(path)?;
        let faults: Option<Vec<_>> = certificates.iter().map(find_ca_fault).collect();
        match faults.as_deref() {
            Some([cause, ..]) => Err(ConfigError::describe_malformed(
                path,
                format!("no CA is usable; the first is not, because {cause}"),
            )),
            _ => Ok(Some(certificates)),
        }
    }

    /// Returns whether the issuer is on this machine, as only a test's or a sidecar's is.
    pub fn is_issuer_loopback(&self) -> bool {
        Url::parse(&self.issuer).is_ok_and(|url| is_loopback(&url))
    }

    /// Returns whether `url` may be an endpoint of the provider: it has TLS, or is loopback like the issuer.
    pub fn is_secure_url(&self, url: &Url) -> bool {
        url.scheme() == "https"
            || (url.scheme() == "http" && is_loopback(url) && self.is_issuer_loopback())
    }

    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        let (setting, reason) = if !Url::parse(&self.issuer)
            .is_ok_and(|url| self.is_secure_url(&url))
        {
            (
                "http.oidc.issuer",
                "expected an https:// URL, or http:// with a loopback host",
            )
        } else if self.audience.is_empty() {
            ("http.oidc.audience", "it is empty")
        } else if self.console_client_id.as_ref() == Some(&self.audience) {
            (
                "http.oidc.audience",
                "it equals console_client_id, so ID tokens would pass as access tokens; register the API separately",
            )
        } else if self.roles.values().all(Vec::is_empty) {
            ("http.oidc.roles", "no role has a scope")
        } else {
            return Ok(());
        };
        Err(ConfigError::describe_setting(setting, reason))
    }
}

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        host => host == Some(Host::Domain("localhost")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unsafe_settings_are_rejected_by_name() {
        let valid = "issuer = 'https://sso.example'\naudience = 'api'\nconsole_client_id = 'console'\nroles.analyst = ['read']";
        let validate = |text: &str| toml::from_str::<OidcSection>(text).unwrap().validate();
        validate(valid).unwrap();
        validate(&valid.replace("https://sso.example", "http://127.0.0.1:1")).unwrap();
        for (old, new, expected) in [
            ("https:", "http:", "http.oidc.issuer"),
            ("'api'", "''", "http.oidc.audience"),
            ("'api'", "'console'", "http.oidc.audience"),
            ("['read']", "[]", "http.oidc.roles"),
        ] {
            let error = validate(&valid.replace(old, new)).unwrap_err().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
