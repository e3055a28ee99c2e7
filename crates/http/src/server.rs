//! Starts and stops the server, and accepts its connections.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use nilhaven_transport::certificates::TlsIdentity;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::certificate::AcceptorCache;
use crate::connection::ConnectionServer;
use crate::connection_table::ConnectionTable;
use crate::exposition::{install_metrics_recorder, run_metrics_upkeep};
use crate::query_threads::{QueryThreadOptions, QueryThreads};
use crate::routes::{AggregatorRouter, MemberRouter, Router};
use crate::{AggregatorBackend, ClientVerifier, MemberBackend, OidcVerifier, ServerCertificate};

/// Replaces the default of 128, beyond which a connection attempt is retransmitted after 1 s.
/// The kernel limits it to `net.core.somaxconn`.
const LISTEN_BACKLOG: i32 = 8192;
/// Pause after a failed `accept`, which would otherwise spin while file descriptors are exhausted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Time that [`HttpServer::shutdown`] allows for requests in progress.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(1);

/// Settings of the server.
#[derive(Clone)]
pub struct ServerOptions {
    /// A bearer token for every route, unless the backend has revoked it.
    pub api_token: String,
    /// A bearer token for every route that the backend cannot revoke.
    pub recovery_token: Option<String>,
    /// Checks the bearer tokens of an OpenID Connect provider.
    pub oidc: Option<Arc<OidcVerifier>>,
    /// If set, a token is accepted only on a connection with a client certificate.
    pub client_verifier: Option<Arc<ClientVerifier>>,
    /// Whether exports, purges and other sensitive requests need the approval of a second caller.
    pub requires_approval: bool,
    /// A further connection evicts the oldest one that has not sent a valid token, or else is
    /// closed. HTTP/1.1 needs one connection per query in progress, so the
    /// default of 8,192 allows 40,000 queries/s of 200 ms each.
    pub max_connections: usize,
    /// Time from `accept` to the end of the first request header, TLS handshake included.
    pub header_timeout: Duration,
    /// Time from a request header to the end of its body.
    pub body_timeout: Duration,
    /// A connection is closed after between one and two times this long without a new request.
    pub idle_timeout: Duration,
    /// By default there are none.
    pub query_threads: QueryThreadOptions,
}

impl ServerOptions {
    /// Creates options with the default limits.
    pub fn new(api_token: impl Into<String>) -> Self {
        Self {
            api_token: api_token.into(),
            recovery_token: None,
            requires_approval: false,
            client_verifier: None,
            oidc: None,
            max_connections: 8192,
            header_timeout: Duration::from_secs(10),
            body_timeout: Duration::from_secs(30),
            // Above the 90 s of common client pools, so that the client is the side that closes.
            idle_timeout: Duration::from_secs(120),
            query_threads: QueryThreadOptions::default(),
        }
    }
}

/// Why the server did not start.
#[derive(Debug, thiserror::Error)]
pub enum ServeError {
    /// The listener is reachable from other machines, and no certificate was given.
    #[error("the HTTP listen address {0} is not loopback, so a TLS certificate is required")]
    TlsRequired(SocketAddr),
    /// No client could send the token in a header.
    #[error("api_token must be one or more printable ASCII characters, without spaces")]
    InvalidToken,
    /// rustls rejected the certificate or the key.
    #[error("the HTTP TLS certificate or private key is unusable: {0}")]
    Tls(#[from] rustls::Error),
    /// The listener has no local address, or rejects the backlog.
    #[error("cannot configure the HTTP listener: {0}")]
    Listener(#[from] std::io::Error),
}

/// A running server. Dropping it starts a graceful shutdown without waiting for the end.
#[must_use = "dropping the handle stops the server"]
pub struct HttpServer {
    local_address: SocketAddr,
    certificate: Option<Arc<ServerCertificate>>,
    client_verifier: Option<Arc<ClientVerifier>>,
    /// Never sent to: connections watch for it to be dropped.
    shutdown_sender: watch::Sender<()>,
    accept_task: JoinHandle<()>,
}

impl HttpServer {
    /// Returns the address of the listener.
    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Returns the server's certificate, if it uses TLS.
    pub fn get_certificate(&self) -> Option<Arc<ServerCertificate>> {
        self.certificate.clone()
    }

    /// Returns [`ServerOptions::client_verifier`].
    pub fn get_client_verifier(&self) -> Option<Arc<ClientVerifier>> {
        self.client_verifier.clone()
    }

    /// Closes the listener, and waits up to one second for requests in progress.
    pub async fn shutdown(self) {
        drop(self.shutdown_sender);
        if tokio::time::timeout(SHUTDOWN_TIMEOUT, self.accept_task)
            .await
            .is_err()
        {
            tracing::debug!("HTTP connections remained open after the shutdown timeout");
        }
    }
}

/// Starts a member node's server on the current runtime.
pub fn serve_member(
    listener: TcpListener,
    tls: Option<TlsIdentity>,
    backend: Arc<impl MemberBackend>,
    options: ServerOptions,
) -> Result<HttpServer, ServeError> {
    install_metrics_recorder();
    let threads = QueryThreads::new(options.query_threads);
    let router = MemberRouter::new(backend, threads.clone(), &options);
    start_server(listener, tls, router, threads, options)
}

/// Starts an aggregator node's server on the current runtime.
pub fn serve_aggregator(
    listener: TcpListener,
    tls: Option<TlsIdentity>,
    backend: Arc<impl AggregatorBackend>,
    options: ServerOptions,
) -> Result<HttpServer, ServeError> {
    install_metrics_recorder();
    start_server(
        listener,
        tls,
        AggregatorRouter::new(backend, &options),
        QueryThreads::new(QueryThreadOptions::default()),
        options,
    )
}

fn start_server(
    listener: TcpListener,
    tls: Option<TlsIdentity>,
    router: impl Router,
    threads: Arc<QueryThreads>,
    options: ServerOptions,
) -> Result<HttpServer, ServeError> {
    let local_address = listener.local_addr()?;
    check_tls_requirement(local_address, tls.is_some())?;
    metrics::gauge!(crate::oidc::PROVIDER_DOWN_METRIC).increment(0);
    metrics::counter!(crate::handshake::REJECTIONS_METRIC).increment(0);
    let token = &options.api_token;
    if token.is_empty() || !token.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Err(ServeError::InvalidToken);
    }
    rustix::net::listen(&listener, LISTEN_BACKLOG).map_err(std::io::Error::from)?;
    let certificate = tls.map(ServerCertificate::new).transpose()?.map(Arc::new);
    let acceptor = certificate
        .clone()
        .map(|certificate| AcceptorCache::new(certificate, options.client_verifier.clone()))
        .transpose()?;
    let server = Arc::new(ConnectionServer::new(router, acceptor, &options));
    let (shutdown_sender, mut shutdown) = watch::channel(());
    let table = Arc::new(ConnectionTable::new(options.max_connections, threads));
    let metrics_upkeep = crate::background::RUNTIME.spawn(run_metrics_upkeep());
    let accept_task = tokio::spawn(async move {
        tokio::select! {
            () = accept_connections(listener, server, &table, shutdown.clone()) => {}
            _ = shutdown.changed() => {}
        }
        metrics_upkeep.abort();
        table.wait_until_empty().await;
    });
    Ok(HttpServer {
        local_address,
        certificate,
        client_verifier: options.client_verifier,
        shutdown_sender,
        accept_task,
    })
}

fn check_tls_requirement(address: SocketAddr, has_tls: bool) -> Result<(), ServeError> {
    if has_tls || address.ip().to_canonical().is_loopback() {
        Ok(())
    } else {
        Err(ServeError::TlsRequired(address))
    }
}

async fn accept_connections<R: Router>(
    listener: TcpListener,
    server: Arc<ConnectionServer<R>>,
    table: &Arc<ConnectionTable>,
    shutdown: watch::Receiver<()>,
) {
    let refused_connections = metrics::counter!("nilhaven_http_connections_refused_total");
    for sequence in 0.. {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        let Some(permit) = table.acquire_permit().await else {
            refused_connections.increment(1);
            continue;
        };
        let (server, shutdown) = (server.clone(), shutdown.clone());
        table.spawn_connection(permit, sequence, async move |state| {
            if let Err(error) = server.serve_connection(stream, state, shutdown).await {
                tracing::debug!(%error, "HTTP connection ended with an error");
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_addresses_may_omit_tls() {
        for (address, is_loopback) in [
            ("127.0.0.1:1", true),
            ("127.8.9.10:1", true),
            ("[::1]:1", true),
            ("[::ffff:127.0.0.1]:1", true),
            ("0.0.0.0:1", false),
            ("[::]:1", false),
            ("192.0.2.1:1", false),
        ] {
            let address = address.parse().unwrap();
            assert_eq!(
                check_tls_requirement(address, false).is_ok(),
                is_loopback,
                "{address}"
            );
            assert!(check_tls_requirement(address, true).is_ok());
        }
    }
}
