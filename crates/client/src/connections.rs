//! The pooled connections to one node.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use reqwest::header::{AUTHORIZATION, HeaderValue};
use reqwest::{Method, RequestBuilder};
use tokio::time::Instant;
use url::Url;

/// Limits the handshakes that a client causes at a node that is only slow.
const MIN_RESET_INTERVAL: Duration = Duration::from_secs(5);

/// What every request and connection has in common.
#[derive(Clone)]
pub(crate) struct ConnectionSettings {
    /// Shared by all nodes of a client.
    pub authorization: Arc<ArcSwap<HeaderValue>>,
    pub tls: rustls::ClientConfig,
}

impl ConnectionSettings {
    fn build_http_client(&self) -> reqwest::Result<reqwest::Client> {
        reqwest::Client::builder()
            .tls_backend_preconfigured(self.tls.clone())
            // Plaintext identifiers go only to the configured nodes.
            .no_proxy()
            .redirect(reqwest::redirect::Policy::none())
            .build()
    }
}

pub(crate) struct ConnectionPool {
    settings: ConnectionSettings,
    http: ArcSwap<reqwest::Client>,
    reset_at: Mutex<Option<Instant>>,
}

impl ConnectionPool {
    pub fn new(settings: ConnectionSettings) -> reqwest::Result<Self> {
        Ok(Self {
            http: ArcSwap::from_pointee(settings.build_http_client()?),
            settings,
            reset_at: Mutex::default(),
        })
    }

    pub fn create_request(&self, method: Method, url: Url) -> RequestBuilder {
        let authorization = HeaderValue::clone(&self.settings.authorization.load());
        self.http
            .load()
            .request(method, url)
            .header(AUTHORIZATION, authorization)
    }

    pub fn set_authorization(&self, authorization: HeaderValue) {
        self.settings.authorization.store(Arc::new(authorization));
    }

    /// Makes later requests use new connections, at most once in [`MIN_RESET_INTERVAL`]. Requests in
    /// flight continue. A firewall or proxy that has dropped one connection has usually dropped the others.
    pub fn reset_connections(&self) {
        let mut reset_at = self.reset_at.lock();
        if reset_at.is_none_or(|time| time.elapsed() >= MIN_RESET_INTERVAL)
            && let Ok(http) = self.settings.build_http_client()
        {
            self.http.store(Arc::new(http));
            *reset_at = Some(Instant::now());
        }
    }
}
