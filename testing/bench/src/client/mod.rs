//! A minimal HTTP client for one node, because the load generator shares its cores with the cluster.

mod failover;
mod http1;
mod http2;
mod mixed;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::uri::{Authority, Scheme};
use http::{HeaderValue, Method, Uri};
use rustls::pki_types::{CertificateDer, ServerName};
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_util::either::Either;

pub(crate) use self::failover::{MemberClient, REQUEST_TIMEOUT, RETRY_AFTER};
use crate::{BenchError, NodeEndpoint};

/// The HTTP version of the load generator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum HttpVersion {
    /// HTTP/1.1 on idle connections, up to a limit, and HTTP/2 for all other requests. Under TLS, where a connection
    /// costs a handshake and more memory, HTTP/2 alone.
    #[default]
    Mixed,
    /// A pool with one connection for each request in flight. It is off because a burst waits for new connections, and
    /// can exhaust the open-file limit. Use it to model HTTP/1.1 clients; see
    /// `journal/design/load-generator.md`.
    Http1,
    /// One multiplexed connection for each node. It sends fewer packets, but is off because it costs both sides more
    /// CPU time on loopback. Use it to model HTTP/2 clients; see
    /// `journal/design/load-generator.md`.
    Http2,
}

/// A request. Cloning it is cheap.
#[derive(Clone, Debug)]
pub(crate) struct Request {
    method: Method,
    path: http::uri::PathAndQuery,
    /// JSON, or empty.
    body: Bytes,
}

impl Request {
    /// Panics if `path` is not a valid URI path; every caller builds it from literals and numbers.
    pub(crate) fn new(method: Method, path: impl Into<Bytes>, body: impl Into<Bytes>) -> Self {
        let path = http::uri::PathAndQuery::from_maybe_shared(path.into())
            .expect("the path is ASCII without spaces");
        Self {
            method,
            path,
            body: body.into(),
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Response {
    pub(crate) status: u16,
    pub(crate) body: Bytes,
}

type Stream = Either<TcpStream, Box<tokio_rustls::client::TlsStream<TcpStream>>>;

/// Where a node is, and how to authenticate to it.
struct Origin {
    scheme: Scheme,
    authority: Authority,
    authorization: HeaderValue,
    tls: Option<(TlsConnector, ServerName<'static>)>,
}

impl Origin {
    fn new(
        endpoint: &NodeEndpoint,
        alpn_protocol: &[u8],
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let parts = endpoint.url.parse::<Uri>()?.into_parts();
        let (scheme, authority) = parts
            .scheme
            .zip(parts.authority)
            .ok_or("expected SCHEME://HOST:PORT")?;
        let mut tls = None;
        if scheme == Scheme::HTTPS {
            let mut roots = rustls::RootCertStore::empty();
            for certificate in endpoint.ca_certificates.iter() {
                roots.add(CertificateDer::from_slice(certificate))?;
            }
            let mut config = rustls::ClientConfig::builder_with_provider(
                nilhaven_transport::get_crypto_provider(),
            )
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth();
            config.alpn_protocols = vec![alpn_protocol.to_vec()];
            let server_name =
                ServerName::try_from(authority.host().trim_matches(['[', ']']).to_owned())?;
            tls = Some((TlsConnector::from(Arc::new(config)), server_name));
        }
        let authorization = HeaderValue::try_from(format!("Bearer {}", endpoint.api_token))?;
        Ok(Self {
            scheme,
            authority,
            authorization,
            tls,
        })
    }

    async fn connect(&self) -> io::Result<Stream> {
        let stream = TcpStream::connect(self.authority.as_str()).await?;
        stream.set_nodelay(true)?;
        Ok(match &self.tls {
            None => Either::Left(stream),
            Some((connector, name)) => {
                Either::Right(Box::new(connector.connect(name.clone(), stream).await?))
            }
        })
    }
}

enum Connections {
    Http1(http1::Pool),
    Http2(http2::Multiplexer),
    Mixed(mixed::MixedConnections),
}

/// Connects on first use, and again after a failure.
pub(crate) struct NodeClient {
    origin: Arc<Origin>,
    connections: Connections,
}

impl NodeClient {
    pub(crate) fn new(endpoint: &NodeEndpoint, version: HttpVersion) -> Result<Self, BenchError> {
        let alpn_protocol: &[u8] = match version {
            HttpVersion::Http1 => b"http/1.1",
            HttpVersion::Http2 | HttpVersion::Mixed => b"h2",
        };
        let origin =
            Origin::new(endpoint, alpn_protocol).map_err(|error| BenchError::Endpoint {
                url: endpoint.url.clone(),
                cause: error.to_string(),
            })?;
        let connections = match version {
            HttpVersion::Http1 => Connections::Http1(Default::default()),
            HttpVersion::Mixed if origin.tls.is_none() => Connections::Mixed(Default::default()),
            HttpVersion::Http2 | HttpVersion::Mixed => Connections::Http2(Default::default()),
        };
        Ok(Self {
            origin: Arc::new(origin),
            connections,
        })
    }

    pub(crate) async fn send_request(&self, request: &Request) -> io::Result<Response> {
        match &self.connections {
            Connections::Http1(pool) => pool.send_request(&self.origin, request).await,
            Connections::Http2(multiplexer) => {
                multiplexer.send_request(&self.origin, request).await
            }
            Connections::Mixed(connections) => {
                connections.send_request(&self.origin, request).await
            }
        }
    }

    pub(crate) async fn fetch_response(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> io::Result<Response> {
        let Ok(result) = tokio::time::timeout(timeout, self.send_request(request)).await else {
            // A host that lost power closes no connection, so a silent one must not be reused.
            self.disconnect();
            return Err(io::ErrorKind::TimedOut.into());
        };
        result
    }

    /// Returns the body of a 2xx response. Any other status is an error, and so is a timeout.
    pub(crate) async fn fetch_body(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> io::Result<Bytes> {
        let Response { status, body } = self.fetch_response(request, timeout).await?;
        if !(200..300).contains(&status) {
            return Err(io::Error::other(format!(
                "HTTP status {status}: {}",
                String::from_utf8_lossy(&body)
            )));
        }
        Ok(body)
    }

    pub(crate) async fn fetch_json<T: DeserializeOwned>(
        &self,
        path: &'static str,
        timeout: Duration,
    ) -> io::Result<T> {
        let body = self
            .fetch_body(&Request::new(Method::GET, path, ""), timeout)
            .await?;
        Ok(serde_json::from_slice(&body)?)
    }

    /// Makes the next request open a new connection. Requests in flight continue.
    pub(crate) fn disconnect(&self) {
        match &self.connections {
            Connections::Http1(pool) => pool.clear(),
            Connections::Http2(multiplexer) => multiplexer.clear(),
            Connections::Mixed(connections) => connections.clear(),
        }
    }
}

/// Returns a loopback listener, and its origin.
#[cfg(test)]
async fn bind_test_node() -> (tokio::net::TcpListener, Origin) {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = NodeEndpoint {
        target: crate::workload::Target::MemberNode { member: 0, node: 0 },
        url: format!("http://{}", listener.local_addr().unwrap()),
        api_token: "token".into(),
        ca_certificates: Arc::default(),
    };
    (listener, Origin::new(&endpoint, b"h2").unwrap())
}
