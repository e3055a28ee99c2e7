//! An in-process scoring service, for tests and benchmarks.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;

use tokio::runtime::{Builder, Runtime};
use tonic::body::Body;
use tonic::server::Grpc;
use tonic::transport::Server;
use tonic::transport::server::TcpIncoming;
pub use tonic::transport::{Certificate, Identity, ServerTlsConfig};
pub use tonic::{Code, Status};
use tonic::{Request, Response};
use tonic_prost::ProstCodec;
use tower::service_fn;

use crate::messages::{ScoreBatchRequest, ScoreBatchResponse};

/// A gRPC scoring service on its own thread. Dropping it closes its connections.
pub struct TestService {
    address: SocketAddr,
    runtime: Option<Runtime>,
}

impl TestService {
    /// Serves `score` on an ephemeral loopback port, without TLS.
    pub fn start<F>(score: impl Fn(ScoreBatchRequest) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Vec<u32>, Status>> + Send + 'static,
    {
        Self::start_with(0, None, score)
    }

    /// Serves `score` on loopback port `port`.
    ///
    /// # Panics
    /// If `port` is in use or `tls` is invalid.
    pub fn start_with<F>(
        port: u16,
        tls: Option<ServerTlsConfig>,
        score: impl Fn(ScoreBatchRequest) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = Result<Vec<u32>, Status>> + Send + 'static,
    {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .expect("cannot create a runtime");
        let _guard = runtime.enter();
        let incoming = TcpIncoming::bind(([127, 0, 0, 1], port).into())
            .expect("cannot bind the port")
            .with_nodelay(Some(true));
        let address = incoming.local_addr().expect("the listener is bound");

        let score = Arc::new(score);
        let method = service_fn(move |request: Request<ScoreBatchRequest>| {
            let levels = score(request.into_inner());
            async {
                Ok(Response::new(ScoreBatchResponse {
                    levels: levels.await?,
                }))
            }
        });
        let service = service_fn(move |request: http::Request<Body>| {
            let method = method.clone();
            async {
                Ok::<_, Infallible>(
                    Grpc::new(ProstCodec::default())
                        .unary(method, request)
                        .await,
                )
            }
        });
        let server = match tls {
            Some(tls) => Server::builder().tls_config(tls).expect("invalid tls"),
            None => Server::builder(),
        };
        runtime.spawn(server.serve_with_incoming(service, incoming));
        Self {
            address,
            runtime: Some(runtime),
        }
    }

    /// Returns the port that the service listens on.
    pub fn get_port(&self) -> u16 {
        self.address.port()
    }

    /// Returns the service's `http://` URL.
    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Drop for TestService {
    fn drop(&mut self) {
        // A runtime cannot be dropped on a thread that is inside another runtime.
        let runtime = self.runtime.take();
        let _ = std::thread::spawn(|| drop(runtime)).join();
    }
}
