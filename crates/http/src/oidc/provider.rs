//! Fetches an OpenID Connect provider's metadata and signing keys.

use std::sync::Arc;
use std::time::Duration;

use jsonwebtoken::DecodingKey;
use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use nilhaven_config::{ConfigError, OidcSection};
use reqwest::header::CACHE_CONTROL;
use rustls_platform_verifier::BuilderVerifierExt;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use url::Url;

use super::read_boot_time_ms;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_RESPONSE_BYTES: usize = 1 << 20;

/// Why the provider cannot be used. No message contains a token.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum OidcError {
    #[error("cannot read http.oidc.ca_file")]
    CaFile(#[from] ConfigError),
    #[error("cannot configure TLS for http.oidc.issuer")]
    Tls(#[from] rustls::Error),
    #[error("the request failed")]
    Request(#[from] reqwest::Error),
    #[error("{url}: {cause}")]
    InvalidResponse { url: String, cause: String },
}

/// The used fields of the discovery document.
#[derive(Deserialize)]
pub(super) struct Metadata {
    issuer: String,
    /// Replaces `issuer` in the access tokens of AD FS.
    pub access_token_issuer: Option<String>,
    jwks_uri: Url,
    pub authorization_endpoint: Option<Url>,
    pub token_endpoint: Option<Url>,
}

impl Metadata {
    /// Returns whether the keys are at `ISSUER/keys`, as in every version of Dex.
    pub fn may_be_dex(&self) -> bool {
        let path = (self.jwks_uri.as_str()).strip_prefix(self.issuer.trim_end_matches('/'));
        path == Some("/keys")
    }
}

/// The result of one successful fetch.
pub(super) struct Snapshot {
    pub metadata: Metadata,
    pub keys: Vec<Jwk>,
    /// The boot time before the keys were requested.
    pub requested_at_ms: i64,
}

pub(super) fn build_http_client(settings: &OidcSection) -> Result<reqwest::Client, OidcError> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let tls = rustls::ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?;
    let certificates = settings.load_ca_certificates()?;
    let tls = if certificates.is_none() && settings.issuer.starts_with("https:") {
        tls.with_platform_verifier()?
    } else {
        let mut roots = rustls::RootCertStore::empty();
        (certificates.into_iter().flatten()).try_for_each(|certificate| roots.add(certificate))?;
        tls.with_root_certificates(roots)
    };
    let builder = reqwest::Client::builder()
        .tls_backend_preconfigured(tls.with_no_client_auth())
        .user_agent(concat!("nilhaven/", env!("CARGO_PKG_VERSION")))
        .redirect(reqwest::redirect::Policy::none())
        .pool_max_idle_per_host(0)
        .timeout(REQUEST_TIMEOUT);
    Ok(match settings.is_issuer_loopback() {
        true => builder.no_proxy().build()?,
        false => builder.build()?,
    })
}

pub(super) async fn fetch_snapshot(
    client: &reqwest::Client,
    settings: &OidcSection,
) -> Result<Snapshot, OidcError> {
    #[derive(Deserialize)]
    struct KeySet {
        keys: Vec<serde_json::Value>,
    }
    let url = format!(
        "{}/.well-known/openid-configuration",
        settings.issuer.trim_end_matches('/')
    );
    let metadata: Metadata = fetch_json(client, &url).await?;
    if metadata.issuer != settings.issuer {
        let cause = format!(
            "issuer is {:?}; expected exactly {:?}",
            metadata.issuer, settings.issuer
        );
        return Err(reject_response(&url, cause));
    }
    let endpoints = metadata
        .authorization_endpoint
        .iter()
        .chain(&metadata.token_endpoint);
    if let Some(endpoint) = endpoints
        .chain([&metadata.jwks_uri])
        .find(|url| !settings.is_secure_url(url))
    {
        return Err(reject_response(
            &url,
            format!("the endpoint {endpoint} does not use https"),
        ));
    }
    let (url, requested_at_ms) = (metadata.jwks_uri.as_str(), read_boot_time_ms());
    let key_set: KeySet = fetch_json(client, url).await?;
    // A key of an unknown type must not hide the others.
    let keys = (key_set.keys.into_iter()).filter_map(|key| serde_json::from_value(key).ok());
    Ok(Snapshot {
        metadata,
        keys: keys.filter(is_public_signing_key).collect(),
        requested_at_ms,
    })
}

/// Anybody could sign with a symmetric key that the provider has published.
fn is_public_signing_key(key: &Jwk) -> bool {
    use AlgorithmParameters::{EllipticCurve, OctetKeyPair, RSA};
    // The library panics on an Ed25519 key of under 32 bytes.
    let has_ed25519_length =
        |key: DecodingKey| key.try_get_as_bytes().is_ok_and(|bytes| bytes.len() == 32);
    let is_usable = match key.algorithm {
        RSA(_) | EllipticCurve(_) => true,
        OctetKeyPair(_) => DecodingKey::from_jwk(key).is_ok_and(has_ed25519_length),
        _ => false,
    };
    is_usable
        && matches!(
            key.common.public_key_use,
            None | Some(PublicKeyUse::Signature)
        )
}

async fn fetch_json<T: DeserializeOwned>(
    client: &reqwest::Client,
    url: &str,
) -> Result<T, OidcError> {
    // A cache's copy may have a withdrawn key, or lack a new one.
    let request = client.get(url).header(CACHE_CONTROL, "no-cache");
    let mut response = request.send().await?;
    if !response.status().is_success() {
        return Err(reject_response(
            url,
            format!("the status is {}", response.status()),
        ));
    }
    let mut body = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        body.extend_from_slice(&chunk);
        if body.len() > MAX_RESPONSE_BYTES {
            return Err(reject_response(
                url,
                format!("the body exceeds {MAX_RESPONSE_BYTES} bytes"),
            ));
        }
    }
    serde_json::from_slice(&body).map_err(|error| reject_response(url, error))
}

fn reject_response(url: &str, cause: impl ToString) -> OidcError {
    OidcError::InvalidResponse {
        url: url.to_owned(),
        cause: cause.to_string(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ed25519_key_needs_32_bytes() {
        for (digit_count, expected) in [(0, false), (42, false), (43, true), (44, false)] {
            let key =
                serde_json::json!({"kty": "OKP", "crv": "Ed25519", "x": "A".repeat(digit_count)});
            let key = serde_json::from_value(key).unwrap();
            assert_eq!(is_public_signing_key(&key), expected, "{digit_count}");
        }
    }
}
