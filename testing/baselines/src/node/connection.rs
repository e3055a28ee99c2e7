//! One gRPC client connection, for unary calls or for one long-lived stream.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};

use bytes::Bytes;
use foldhash::HashMap;
use futures::future::BoxFuture;
use http::uri::PathAndQuery;
use hyper::body::Incoming;
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_transport::certificates::format_node_name;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio_rustls::TlsConnector;
use tokio_util::io::{InspectReader, InspectWriter};
use tonic::body::Body;
use tonic::client::Grpc;
use tonic::{Request, Streaming};
use tonic_prost::ProstCodec;

use super::messages::{SCORE_PATH, SCORE_STREAM_PATH, ScoreRequest, ScoreResponse};
use crate::topology::Mode;

const STREAM_QUEUE_CAPACITY: usize = 1024;

/// Everything that is needed to dial one node.
pub struct Dialer {
    pub local_member: MemberId,
    pub remote: NodeId,
    pub address: SocketAddr,
    pub mode: Mode,
    pub connector: TlsConnector,
    /// Counts TLS bytes in both directions. A node's server side is counted by its clients.
    pub byte_count: Arc<AtomicU64>,
}

pub struct Connection {
    local_member: MemberId,
    method: Method,
}

enum Method {
    Unary(Grpc<DirectChannel>),
    Stream {
        requests: mpsc::Sender<ScoreRequest>,
        calls: Arc<Mutex<PendingCalls>>,
    },
}

#[derive(Default)]
struct PendingCalls {
    last_sequence: u64,
    senders: HashMap<u64, oneshot::Sender<Bytes>>,
}

/// An HTTP/2 connection without the queue and the worker task that `tonic`'s `Channel` adds to each call.
#[derive(Clone)]
struct DirectChannel(SendRequest<Body>);

impl tower::Service<http::Request<Body>> for DirectChannel {
    type Response = http::Response<Incoming>;
    type Error = hyper::Error;
    type Future = BoxFuture<'static, hyper::Result<Self::Response>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<hyper::Result<()>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        Box::pin(self.0.send_request(request))
    }
}

impl Dialer {
    pub async fn open_connection(&self) -> anyhow::Result<Connection> {
        let socket = TcpStream::connect(self.address).await?;
        socket.set_nodelay(true)?;
        let byte_count = self.byte_count.clone();
        let count_bytes = move |bytes: &[u8]| {
            byte_count.fetch_add(bytes.len() as u64, Relaxed);
        };
        let socket =
            InspectWriter::new(InspectReader::new(socket, count_bytes.clone()), count_bytes);
        let name = format_node_name(self.remote);
        let origin = format!("https://{name}").parse()?;
        let stream = self.connector.connect(name.try_into()?, socket).await?;
        let (sender, driver) = http2::handshake(TokioExecutor::new(), TokioIo::new(stream)).await?;
        tokio::spawn(driver);
        let client = Grpc::with_origin(DirectChannel(sender), origin);
        let method = match self.mode {
            Mode::Unary => Method::Unary(client),
            Mode::Batched { .. } => open_stream(client).await?,
        };
        Ok(Connection {
            local_member: self.local_member,
            method,
        })
    }
}

async fn open_stream(mut client: Grpc<DirectChannel>) -> anyhow::Result<Method> {
    let (requests, mut receiver) = mpsc::channel(STREAM_QUEUE_CAPACITY);
    let request_stream = futures::stream::poll_fn(move |context| receiver.poll_recv(context));
    let path = PathAndQuery::from_static(SCORE_STREAM_PATH);
    client.ready().await?;
    let mut responses: Streaming<ScoreResponse> = client
        .streaming(Request::new(request_stream), path, ProstCodec::default())
        .await?
        .into_inner();
    let calls = Arc::new(Mutex::new(PendingCalls::default()));
    tokio::spawn({
        let calls = calls.clone();
        async move {
            while let Ok(Some(response)) = responses.message().await {
                if let Some(sender) = calls.lock().senders.remove(&response.sequence) {
                    // The caller may have taken another replica's response.
                    let _ = sender.send(response.levels);
                }
            }
            calls.lock().senders.clear();
        }
    });
    Ok(Method::Stream { requests, calls })
}

impl Connection {
    /// Returns the level of each of `hashes`, or `None` if the call failed.
    pub async fn request_levels(&self, hashes: Bytes) -> Option<Bytes> {
        let mut request = ScoreRequest {
            sequence: 0,
            member: self.local_member.0.into(),
            hashes,
        };
        match &self.method {
            Method::Unary(client) => {
                let mut client = client.clone();
                client.ready().await.ok()?;
                let path = PathAndQuery::from_static(SCORE_PATH);
                let response = client.unary::<_, ScoreResponse, _>(
                    Request::new(request),
                    path,
                    ProstCodec::default(),
                );
                Some(response.await.ok()?.into_inner().levels)
            }
            Method::Stream { requests, calls } => {
                let permit = requests.try_reserve().ok()?;
                let (sender, receiver) = oneshot::channel();
                {
                    let mut calls = calls.lock();
                    calls.last_sequence += 1;
                    request.sequence = calls.last_sequence;
                    calls.senders.insert(request.sequence, sender);
                }
                permit.send(request);
                receiver.await.ok()
            }
        }
    }
}
