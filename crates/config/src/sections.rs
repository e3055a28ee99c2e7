//! Configuration sections that both node types have.

use std::{
    fmt,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use nilhaven_scoring::ScoringInjection;
use nilhaven_transport::certificates::parse_revocation_lists;
use nilhaven_transport::{ClientTrust, ClientTrustError};
use nilhaven_transport::{LinkDelays, Site};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{
    ConfigError, OidcSection, TlsIdentity,
    files::read_text,
    keys::{load_certificates, load_tls_identity},
};

const MIN_API_TOKEN_BYTES: usize = 16;
const MAX_IDLE_TIMEOUT_S: u32 = 86_400;
const MAX_WORKER_THREADS: usize = 256;

/// The bearer token of a node's HTTP API.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ApiToken(pub String);

impl ApiToken {
    /// Generates a token of 192 random bits.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut bytes = [0; 24];
        rng.fill_bytes(&mut bytes);
        Self(hex::encode(bytes))
    }

    /// Returns the secret text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    fn validate(&self, setting: &'static str) -> Result<(), ConfigError> {
        let token = self.as_str();
        if token.len() < MIN_API_TOKEN_BYTES || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
            let reason =
                format!("expected at least {MIN_API_TOKEN_BYTES} visible ASCII characters");
            return Err(ConfigError::describe_setting(setting, reason));
        }
        Ok(())
    }
}

impl fmt::Debug for ApiToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ApiToken(<redacted>)")
    }
}

/// The `[http]` section.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpSection {
    /// The address of the HTTP API.
    pub listen: SocketAddr,
    /// A token for every route. A member can revoke it under the name `config`.
    pub api_token: ApiToken,
    /// A token for every route that cannot be revoked, to replace lost tokens. It is never generated.
    pub recovery_token: Option<ApiToken>,
    /// The least time for which a connection without a new request stays open. The default is 120.
    pub idle_timeout_s: Option<u32>,
    /// Whether a member's exports, purges, new `admin` tokens and accepted losses need a second caller's approval.
    /// It keeps one stolen or misused token from doing those. It is off by default, because a new member
    /// has one token; turn it on once two people have their own (journal/design/approvals.md).
    pub require_approval: Option<bool>,
    /// The server's certificate. It is required unless `listen` is a loopback address.
    pub tls: Option<TlsFiles>,
    /// A provider whose access tokens are accepted beside the API tokens.
    pub oidc: Option<OidcSection>,
}

/// The `[http.tls]` section.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// The PEM certificate chain, leaf first.
    pub certificate: PathBuf,
    /// The PEM private key.
    pub private_key: PathBuf,
    /// PEM certificates. If set, a token is accepted only from a client with a certificate that one of them has issued.
    pub client_ca: Option<PathBuf>,
    /// The PEM revocation lists of the issuers of those certificates.
    pub client_crl: Option<PathBuf>,
    /// States that each CA with several keys has one revocation list for all of them, which its newest key signs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub client_crl_covers_earlier_keys: bool,
}

impl HttpSection {
    /// Reads the server's certificate and key, if TLS is configured.
    pub fn load_tls(&self) -> Result<Option<TlsIdentity>, ConfigError> {
        let load = |files: &TlsFiles| load_tls_identity(&files.certificate, &files.private_key);
        self.tls.as_ref().map(load).transpose()
    }

    /// Fails if `trust`, a result of [`Self::load_client_trust`], rejects all clients of a CA.
    pub fn check_client_trust(trust: &ClientTrust) -> Result<(), ConfigError> {
        trust.check_usable().map_err(|error| match error {
            ClientTrustError::UnusableCa { .. } => {
                ConfigError::describe_setting("http.tls.client_ca", error)
            }
            _ => ConfigError::describe_setting("http.tls.client_crl", error),
        })
    }

    /// Reads `tls.client_ca` and `tls.client_crl`, if clients need a certificate.
    pub fn load_client_trust(&self) -> Result<Option<ClientTrust>, ConfigError> {
        let Some(TlsFiles {
            client_ca: Some(ca_path),
            client_crl,
            client_crl_covers_earlier_keys,
            ..
        }) = &self.tls
        else {
            return Ok(None);
        };
        let load_lists = |path: &PathBuf| {
            parse_revocation_lists(&read_text(path)?)
                .map_err(|_| ConfigError::describe_malformed(path, "no valid PEM revocation list"))
        };
        let lists = client_crl.as_ref().map_or(Ok(Vec::new()), load_lists)?;
        let trust = ClientTrust::new(&load_certificates(ca_path)?, &lists);
        let mut trust = trust.map_err(|error| match (&error, client_crl) {
            (ClientTrustError::RevocationList(..), Some(path)) => {
                ConfigError::describe_malformed(path, error.to_string())
            }
            _ => ConfigError::describe_malformed(ca_path, error.to_string()),
        })?;
        trust.lists_cover_earlier_keys = *client_crl_covers_earlier_keys;
        Ok(Some(trust))
    }

    fn validate(&self) -> Result<(), ConfigError> {
        if (self.tls.as_ref())
            .is_some_and(|tls| tls.client_crl.is_some() && tls.client_ca.is_none())
        {
            return Err(ConfigError::describe_setting(
                "http.tls.client_crl",
                "it requires http.tls.client_ca",
            ));
        }
        self.api_token.validate("http.api_token")?;
        if let Some(token) = &self.recovery_token {
            token.validate("http.recovery_token")?;
        }
        if let Some(timeout_s) = self.idle_timeout_s
            && !(1..=MAX_IDLE_TIMEOUT_S).contains(&timeout_s)
        {
            let reason = format!("{timeout_s} is not between 1 and {MAX_IDLE_TIMEOUT_S}");
            return Err(ConfigError::describe_setting("http.idle_timeout_s", reason));
        }
        self.oidc.iter().try_for_each(OidcSection::validate)?;
        if self.tls.is_none() && !self.listen.ip().is_loopback() {
            let reason = format!(
                "it is required because http.listen, {}, is not loopback",
                self.listen
            );
            return Err(ConfigError::describe_setting("http.tls", reason));
        }
        Ok(())
    }
}

/// The `[injection]` section: simulated delays and faults for benchmarks and tests.
///
/// It is refused outside a test cluster. On loopback, its presence also enables `PUT /v1/injection`; on other
/// addresses, it may hold only `scoring`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct InjectionSection {
    /// A file that receives every decrypted inbound frame, for privacy tests.
    pub capture_file: Option<PathBuf>,
    /// An error that the query protocol adds to the wall clock.
    pub clock_offset_ms: Option<i64>,
    /// The simulated network between organizations.
    pub link_delays: LinkDelays,
    /// The simulated scoring delay of a member node.
    pub scoring: Option<ScoringInjection>,
}

impl InjectionSection {
    /// Whether this build has the `testing` feature, without which the section is refused.
    pub const IS_SUPPORTED: bool = cfg!(feature = "testing");

    fn has_only_scoring(&self) -> bool {
        self.scoring.is_some()
            && self.capture_file.is_none()
            && self.clock_offset_ms.is_none()
            && self.link_delays == LinkDelays::default()
    }
}

/// A view of the settings that both node types have.
pub(crate) struct CommonSettings<'a> {
    pub data_dir: &'a Path,
    pub worker_threads: usize,
    pub local_cluster: bool,
    pub http: &'a HttpSection,
    pub injection: Option<&'a InjectionSection>,
    /// The manifest directory and every key file.
    pub protected_paths: [&'a Path; 4],
    /// Whether every address is loopback.
    pub is_loopback_only: bool,
}

impl CommonSettings<'_> {
    pub fn validate(&self) -> Result<(), ConfigError> {
        self.http.validate()?;
        if !(1..=MAX_WORKER_THREADS).contains(&self.worker_threads) {
            let reason = format!(
                "{} is not between 1 and {MAX_WORKER_THREADS}",
                self.worker_threads
            );
            return Err(ConfigError::describe_setting("worker_threads", reason));
        }
        if let Some(path) = self
            .protected_paths
            .iter()
            .find(|path| path.starts_with(self.data_dir))
        {
            let reason = format!(
                "it contains {}, which must outlive a lost disk",
                path.display()
            );
            return Err(ConfigError::describe_setting("data_dir", reason));
        }
        let Some(injection) = self.injection else {
            return Ok(());
        };
        for (is_satisfied, reason) in [
            (
                InjectionSection::IS_SUPPORTED,
                "this is a production build, without the `testing` feature",
            ),
            (self.local_cluster, "it requires local_cluster = true"),
            (
                self.is_loopback_only || injection.has_only_scoring(),
                "it requires loopback addresses, unless it has only injection.scoring",
            ),
        ] {
            if !is_satisfied {
                return Err(ConfigError::describe_setting("injection", reason));
            }
        }
        let LinkDelays {
            rtt_ms: [low_ms, high_ms],
            jitter_ms,
            ..
        } = injection.link_delays;
        if !(0.0 <= low_ms
            && low_ms <= high_ms
            && jitter_ms >= 0.0
            && (high_ms + jitter_ms).is_finite())
        {
            let reason =
                "expected finite values with 0 <= rtt_ms[0] <= rtt_ms[1] and 0 <= jitter_ms";
            return Err(ConfigError::describe_setting(
                "injection.link_delays",
                reason,
            ));
        }
        Site::validate_matrix(&injection.link_delays.sites)
            .map_err(|reason| ConfigError::describe_setting("injection.link_delays.sites", reason))
    }
}

/// Makes the optional paths of `[http]` and `[injection]`, and `paths`, relative to `directory`.
pub(crate) fn resolve_paths(
    directory: &Path,
    paths: [&mut PathBuf; 5],
    http: &mut HttpSection,
    injection: &mut Option<InjectionSection>,
) {
    let tls_paths = (http.tls.iter_mut()).flat_map(|tls| {
        [&mut tls.certificate, &mut tls.private_key]
            .into_iter()
            .chain(&mut tls.client_ca)
            .chain(&mut tls.client_crl)
    });
    let oidc_path = http.oidc.as_mut().and_then(|oidc| oidc.ca_file.as_mut());
    let capture_path = injection
        .as_mut()
        .and_then(|section| section.capture_file.as_mut());
    for path in paths
        .into_iter()
        .chain(tls_paths)
        .chain(oidc_path)
        .chain(capture_path)
    {
        *path = directory.join(&path);
    }
}
