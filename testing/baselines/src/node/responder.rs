//! The gRPC server: it looks hashes up and scores them, with the injected delays.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::TryStreamExt;
use hyper::body::Incoming;
use hyper_util::rt::{TokioExecutor, TokioIo};
use nilhaven_config::MemberConfig;
use nilhaven_crypto::Token;
use nilhaven_index::Index;
use nilhaven_manifest::MemberId;
use nilhaven_scoring::{BuiltInScorer, DelaySampler, convert_to_unix_day};
use nilhaven_transport::Organization;
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tonic::body::Body;
use tonic::server::Grpc;
use tonic::{Request, Response, Status, Streaming};
use tonic_prost::ProstCodec;
use tower::service_fn;

use super::messages::{SCORE_PATH, SCORE_STREAM_PATH, ScoreRequest, ScoreResponse};
use crate::topology::Topology;

/// Limits the calls of one connection, and the requests of one stream. It is never reached below overload.
const MAX_CONCURRENT_REQUESTS: u32 = 8192;
/// The mean time by which `tokio::time::sleep` overshoots.
const TIMER_OVERSHOOT: Duration = Duration::from_millis(1);

pub struct Responder {
    index: Index,
    scorer: BuiltInScorer,
    delay_sampler: Option<DelaySampler>,
    reference_unix_ms: u64,
    /// By the caller's member ID.
    round_trips: Vec<Duration>,
    max_jitter: Duration,
}

/// Returns the injected round-trip time between the node's member and `other_member`.
pub fn get_round_trip(config: &MemberConfig, other_member: MemberId) -> Duration {
    let delays = config
        .injection
        .as_ref()
        .map(|injection| injection.link_delays.clone())
        .unwrap_or_default();
    delays.get_round_trip(
        Organization::Member(config.member),
        Organization::Member(other_member),
    )
}

impl Responder {
    pub fn new(config: &MemberConfig, topology: &Topology) -> anyhow::Result<Self> {
        let injection = config
            .injection
            .as_ref()
            .context("the configuration has no [injection] table")?;
        Ok(Self {
            index: Index::open(&config.data_dir)?,
            scorer: BuiltInScorer::new(&config.scorer)?,
            delay_sampler: injection
                .scoring
                .clone()
                .map(DelaySampler::new)
                .transpose()?,
            reference_unix_ms: topology.reference_unix_ms,
            round_trips: (0..topology.addresses.len() as u16)
                .map(|member| get_round_trip(config, MemberId(member)))
                .collect(),
            max_jitter: Duration::from_secs_f64(injection.link_delays.jitter_ms / 1e3),
        })
    }

    pub async fn serve_connections(
        self: Arc<Self>,
        listener: TcpListener,
        acceptor: TlsAcceptor,
    ) -> anyhow::Result<()> {
        loop {
            let (socket, _) = listener.accept().await?;
            // A failed connection needs no handling here, because its client dials again.
            tokio::spawn(self.clone().serve_connection(socket, acceptor.clone()));
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        socket: TcpStream,
        acceptor: TlsAcceptor,
    ) -> anyhow::Result<()> {
        socket.set_nodelay(true)?;
        let stream = TokioIo::new(acceptor.accept(socket).await?);
        let service = hyper::service::service_fn(|request| self.clone().route_request(request));
        Ok(
            hyper::server::conn::http2::Builder::new(TokioExecutor::new())
                .auto_date_header(false)
                .max_concurrent_streams(MAX_CONCURRENT_REQUESTS)
                .max_pending_accept_reset_streams(MAX_CONCURRENT_REQUESTS as usize)
                .serve_connection(stream, service)
                .await?,
        )
    }

    async fn route_request(
        self: Arc<Self>,
        request: http::Request<Incoming>,
    ) -> Result<http::Response<Body>, Infallible> {
        let mut grpc = Grpc::new(ProstCodec::default());
        Ok(match request.uri().path() {
            SCORE_PATH => {
                let service = service_fn(|request: Request<ScoreRequest>| {
                    let response = self.clone().score_request(request.into_inner());
                    async { response.await.map(Response::new) }
                });
                grpc.unary(service, request).await
            }
            SCORE_STREAM_PATH => {
                let service = service_fn(|requests: Request<Streaming<ScoreRequest>>| {
                    let responder = self.clone();
                    let responses = requests
                        .into_inner()
                        .map_ok(move |request| responder.clone().score_request(request));
                    std::future::ready(Ok(Response::new(
                        responses.try_buffer_unordered(MAX_CONCURRENT_REQUESTS as usize),
                    )))
                });
                grpc.streaming(service, request).await
            }
            _ => Status::unimplemented("the request path names no method").into_http(),
        })
    }

    async fn score_request(
        self: Arc<Self>,
        request: ScoreRequest,
    ) -> Result<ScoreResponse, Status> {
        let round_trip = *self
            .round_trips
            .get(request.member as usize)
            .ok_or_else(|| Status::invalid_argument("member is out of range"))?;
        // One timer stands for both directions, so that the injection costs as little CPU time as possible.
        if !round_trip.is_zero() {
            let jitter = self
                .max_jitter
                .mul_f64(rand::random::<f64>() + rand::random::<f64>());
            tokio::time::sleep((round_trip + jitter).saturating_sub(TIMER_OVERSHOOT)).await;
        }
        let tokens: Vec<Token> = request
            .hashes
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(Token)
            .collect();
        let mut features = vec![None; tokens.len()];
        self.index.lookup_all(&tokens, &mut features);
        let delay = self.delay_sampler.as_ref().map(DelaySampler::sample_delay);
        if let Some(delay) = delay.filter(|delay| *delay > TIMER_OVERSHOOT / 2) {
            tokio::time::sleep(delay.saturating_sub(TIMER_OVERSHOOT)).await;
        }
        let levels = self
            .scorer
            .score_all(&features, convert_to_unix_day(self.reference_unix_ms));
        Ok(ScoreResponse {
            sequence: request.sequence,
            levels: levels.into_iter().map(|level| level.value()).collect(),
        })
    }
}
