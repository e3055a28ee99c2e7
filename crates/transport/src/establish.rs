//! The life cycle of connections: accepting, dialing, the handshake and replacement.

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use nilhaven_manifest::NodeId;
use parking_lot::Mutex;
use rustls::AlertDescription;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::{Accepted, Acceptor};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

use crate::certificates::format_node_name;
use crate::connection::Connection;
use crate::cookies::report_rollback;
use crate::endpoint::Shared;
use crate::error::{ConnectionError, TrustError};
use crate::framing::{FRAMING_VERSION, ReturnedCookies};
use crate::link::Link;
use crate::pending_handshakes::PendingHandshakes;
use crate::socket::create_socket;
use crate::trust::read_node_id;

/// Shorter than the kernel's 1 s SYN retransmission, so that a healed network is noticed sooner.
/// A path with a longer round trip could not carry a query anyway.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(300);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Randomized, so that the peers of a restarted node do not dial it all at once.
const REDIAL_DELAY_MS: Range<u64> = 100..250;
const REDIAL_DELAY_AFTER_REJECTION: Duration = Duration::from_secs(1);
/// A second process with the same node ID redials, and so displaces a connection, within this time.
const MAX_DISPLACEMENT_TIME: Duration = Duration::from_secs(1);
const MAX_CONCURRENT_HANDSHAKES: usize = 2048;
const REJECTIONS_METRIC: &str = "nilhaven_transport_rejected_connections_total";
const MAX_REJECTION_LOGS_PER_S: u32 = 10;

/// Shared by all endpoints, because one may accept the connections of another.
static NEXT_SEQUENCE: AtomicU64 = AtomicU64::new(0);

/// A connection whose handshake is complete.
struct Session {
    sequence: u64,
    socket: TcpStream,
    tls: rustls::Connection,
}

pub(crate) fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = create_socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_CONCURRENT_HANDSHAKES as u32)
}

/// Limits how many log lines unauthenticated peers can cause.
struct LogLimiter {
    window_start: Instant,
    line_count: u32,
}

impl LogLimiter {
    fn try_acquire(&mut self) -> bool {
        if self.window_start.elapsed() >= Duration::from_secs(1) {
            (self.window_start, self.line_count) = (Instant::now(), 0);
        }
        self.line_count += 1;
        self.line_count <= MAX_REJECTION_LOGS_PER_S
    }
}

pub(crate) async fn accept_connections(shared: Arc<Shared>, listener: TcpListener) {
    // Alerts on a rate need the series to exist before its first increment.
    metrics::counter!(REJECTIONS_METRIC).increment(0);
    let handshakes = PendingHandshakes::new(MAX_CONCURRENT_HANDSHAKES);
    let log_limiter = Arc::new(Mutex::new(LogLimiter {
        window_start: Instant::now(),
        line_count: 0,
    }));
    loop {
        let (socket, address) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::error!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(REDIAL_DELAY_MS.start)).await;
                continue;
            }
        };
        let sequence = NEXT_SEQUENCE.fetch_add(1, Relaxed);
        let mut slot = handshakes.insert_connection(address.ip(), sequence);
        let (shared, log_limiter) = (shared.clone(), log_limiter.clone());
        tokio::spawn(async move {
            let routing = async {
                let mut hello = read_client_hello(&shared, socket).await?;
                let mut endpoint = &shared;
                while !offers_protocol(endpoint, &hello.accepted) {
                    if offers_protocol_family(endpoint, &hello.accepted) {
                        hello.has_other_version = true;
                        break;
                    }
                    if endpoint.secondary_protocol.is_none() {
                        break;
                    }
                    endpoint = endpoint.secondary_endpoint.wait().await;
                }
                Ok((endpoint.clone(), hello))
            };
            let (shared, hello) = match slot.run_step(complete_handshake(&shared, routing)).await {
                Some(Ok(routed)) => routed,
                Some(Err(error)) => return log_accept_error(&log_limiter, address, &error),
                None => return,
            };
            shared.runtime.clone().spawn(async move {
                let handshake =
                    complete_handshake(&shared, accept_session(&shared, hello, address, sequence));
                let result = slot.run_step(handshake).await;
                drop(slot);
                match result {
                    Some(Ok(session)) => run_session(&shared, session).await,
                    Some(Err(error)) => log_accept_error(&log_limiter, address, &error),
                    None => {}
                }
            });
        });
    }
}

fn log_accept_error(log_limiter: &Mutex<LogLimiter>, address: SocketAddr, error: &ConnectionError) {
    if !error.is_rejection() {
        return tracing::debug!(%address, %error, "handshake did not complete");
    }
    metrics::counter!(REJECTIONS_METRIC).increment(1);
    if log_limiter.lock().try_acquire() {
        tracing::warn!(%address, %error, "rejected a connection");
    }
}

/// A connection whose ClientHello has arrived. Its socket is not registered with any runtime.
struct ReceivedHello {
    accepted: Accepted,
    socket: std::net::TcpStream,
    /// Whether it offers only other versions of the endpoint's protocol.
    has_other_version: bool,
}

async fn read_client_hello(
    shared: &Shared,
    socket: TcpStream,
) -> Result<ReceivedHello, ConnectionError> {
    shared.wait_until_healed(None).await;
    socket.set_nodelay(true)?;
    let handshake = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
    Ok(ReceivedHello {
        accepted: handshake.accepted,
        socket: handshake.io.into_std()?,
        has_other_version: false,
    })
}

fn offers_protocol(shared: &Shared, accepted: &Accepted) -> bool {
    let hello = accepted.client_hello();
    let mut protocols = hello.alpn().into_iter().flatten();
    protocols.any(|protocol| protocol == shared.protocol.as_bytes())
}

/// Returns whether the client offers any version of the protocol, as a port scanner does not.
fn offers_protocol_family(shared: &Shared, accepted: &Accepted) -> bool {
    let family = shared
        .protocol
        .trim_end_matches(|character: char| character.is_ascii_digit());
    let hello = accepted.client_hello();
    let mut protocols = hello.alpn().into_iter().flatten();
    protocols.any(|protocol| protocol.starts_with(family.as_bytes()))
}

async fn accept_session(
    shared: &Shared,
    hello: ReceivedHello,
    address: SocketAddr,
    sequence: u64,
) -> Result<Session, ConnectionError> {
    let mut config = shared.server_config.clone();
    if hello.has_other_version {
        // Anybody can offer a version. Without ALPN, the handshake shows who does, and both sides then reject it.
        Arc::make_mut(&mut config).alpn_protocols.clear();
    }
    let mut stream = StartHandshake::from_parts(hello.accepted, TcpStream::from_std(hello.socket)?)
        .into_stream(config)
        .await?;
    let peer = read_node_id(get_peer_certificate(stream.get_ref().1)?)?;
    shared.wait_until_healed(Some(peer)).await;
    if hello.has_other_version {
        (shared.link_faults.lock()).record_wrong_protocol(peer, address.ip(), shared.protocol);
    }
    check_protocol(shared, stream.get_ref().1)?;
    let preamble = [
        &[FRAMING_VERSION][..],
        shared.cookies.get_received(peer).as_flattened(),
    ]
    .concat();
    stream.write_all(&preamble).await?;
    stream.flush().await?;
    check_returned_cookie(shared, peer, &mut stream).await?;
    let (socket, tls) = stream.into_inner();
    Ok(Session {
        sequence,
        socket,
        tls: tls.into(),
    })
}

/// Reads the cookies that `peer` returns, and ends the endpoint if one is from a forgotten part of this process.
async fn check_returned_cookie(
    shared: &Shared,
    peer: NodeId,
    stream: &mut (impl AsyncRead + Unpin),
) -> Result<(), ConnectionError> {
    let mut cookies = ReturnedCookies::default();
    stream.read_exact(cookies.as_flattened_mut()).await?;
    if (cookies.iter()).any(|cookie| shared.cookies.proves_rollback(peer, cookie)) {
        shared.shutdown();
        report_rollback(peer);
        return Err(ConnectionError::RolledBack);
    }
    Ok(())
}

/// Keeps a connection to `peer` until the sender of `cancellation` is dropped.
pub(crate) async fn dial_repeatedly(
    shared: Arc<Shared>,
    peer: NodeId,
    address: String,
    mut cancellation: watch::Receiver<()>,
) {
    shared.dial_errors.lock().remove(&peer);
    loop {
        let result = tokio::select! {
            biased;
            _ = cancellation.changed() => return,
            result = dial_session(&shared, peer, &address) => result,
        };
        let mut delay = Duration::from_millis(rand::random_range(REDIAL_DELAY_MS));
        match result {
            Ok(session) => {
                shared.dial_errors.lock().remove(&peer);
                let (sequence, connected_at) = (session.sequence, Instant::now());
                let mut running = std::pin::pin!(run_session(&shared, session));
                tokio::select! {
                    biased;
                    () = &mut running => {}
                    _ = cancellation.changed() => {
                        shared.close_link_if(peer, |link| link.sequence == sequence);
                        return running.await;
                    }
                }
                if connected_at.elapsed() < MAX_DISPLACEMENT_TIME {
                    (shared.link_faults.lock()).record_short_connection(shared.local, peer);
                }
            }
            Err(error) if error.is_rejection() => {
                if let ConnectionError::WrongProtocol(protocol) = error {
                    (shared.link_faults.lock()).record_wrong_protocol(peer, &address, protocol);
                }
                delay = REDIAL_DELAY_AFTER_REJECTION;
                if record_dial_error(&shared, peer, &error) {
                    tracing::warn!(%peer, %address, %error, "handshake failed; retrying");
                }
            }
            Err(error) => {
                if record_dial_error(&shared, peer, &error) {
                    tracing::info!(%peer, %address, %error, "cannot connect; retrying");
                }
            }
        }
        sleep(delay).await;
    }
}

/// Returns whether `error` differs from that of the previous attempt to dial `peer`.
fn record_dial_error(shared: &Shared, peer: NodeId, error: &ConnectionError) -> bool {
    let message = error.to_string();
    shared.dial_errors.lock().insert(peer, message.clone()) != Some(message)
}

async fn dial_session(
    shared: &Shared,
    peer: NodeId,
    address: &str,
) -> Result<Session, ConnectionError> {
    shared.wait_until_healed(Some(peer)).await;
    let socket = connect_socket(address).await?;
    socket.set_nodelay(true)?;
    let sequence = NEXT_SEQUENCE.fetch_add(1, Relaxed);
    let name = ServerName::try_from(format_node_name(peer)).expect("node names are DNS names");
    complete_handshake(shared, async {
        let mut stream = shared.connector.connect(name, socket).await?;
        check_protocol(shared, stream.get_ref().1)?;
        stream
            .write_all(shared.cookies.get_received(peer).as_flattened())
            .await?;
        stream.flush().await?;
        let version = stream.read_u8().await?;
        if version != FRAMING_VERSION {
            return Err(ConnectionError::WrongFramingVersion(version));
        }
        check_returned_cookie(shared, peer, &mut stream).await?;
        let (socket, tls) = stream.into_inner();
        Ok(Session {
            sequence,
            socket,
            tls: tls.into(),
        })
    })
    .await
}

/// Tries each resolved address of `address` in turn, each with its own timeout.
pub(crate) async fn connect_socket(address: &str) -> Result<TcpStream, ConnectionError> {
    let mut last_error = std::io::Error::other("the host name has no address").into();
    for resolved in tokio::net::lookup_host(address).await? {
        let connection = async { create_socket(resolved)?.connect(resolved).await };
        last_error = match timeout(CONNECT_TIMEOUT, connection).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(error)) => error.into(),
            Err(_) => ConnectionError::Timeout("the TCP handshake"),
        };
    }
    Err(last_error)
}

/// Runs `handshake` under the timeout, and translates ALPN failures of either side.
async fn complete_handshake<T>(
    shared: &Shared,
    handshake: impl Future<Output = Result<T, ConnectionError>>,
) -> Result<T, ConnectionError> {
    match timeout(HANDSHAKE_TIMEOUT, handshake).await {
        Ok(Err(ConnectionError::Tls(
            rustls::Error::NoApplicationProtocol
            | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol),
        ))) => Err(ConnectionError::WrongProtocol(shared.protocol)),
        Ok(result) => result,
        Err(_) => Err(ConnectionError::Timeout("the TLS handshake")),
    }
}

/// rustls completes a handshake with a peer that sends no ALPN extension at all.
fn check_protocol(shared: &Shared, tls: &rustls::CommonState) -> Result<(), ConnectionError> {
    let is_negotiated = tls.alpn_protocol() == Some(shared.protocol.as_bytes());
    (is_negotiated.then_some(())).ok_or(ConnectionError::WrongProtocol(shared.protocol))
}

fn get_peer_certificate(tls: &rustls::CommonState) -> Result<&CertificateDer<'static>, TrustError> {
    let certificate = tls.peer_certificates().and_then(<[_]>::first);
    certificate.ok_or(TrustError::Missing)
}

async fn run_session(shared: &Shared, session: Session) {
    let Session {
        sequence,
        socket,
        tls,
    } = session;
    let link = match register_link(shared, sequence, &tls).await {
        Ok(link) => link,
        Err(error) => return tracing::debug!(%error, "discarded a new connection"),
    };
    let peer = link.peer;
    let connections =
        metrics::gauge!("nilhaven_transport_connections", "protocol" => shared.protocol);
    connections.increment(1);
    tracing::debug!(%peer, "connected");
    let (end_sender, end) = oneshot::channel();
    // This reference keeps the socket open until the function returns.
    let connection = Arc::new(Mutex::new(Connection::new(link.clone(), socket, tls)));
    shared
        .wake_list
        .add_connection(Arc::clone(&connection), end_sender);
    let reason = end.await.unwrap_or(ConnectionError::ClosedLocally);
    if reason.is_rejection() {
        tracing::warn!(%peer, %reason, "disconnected");
    } else {
        tracing::info!(%peer, %reason, "disconnected");
    }
    link.close(reason);
    connections.decrement(1);
    shared.links.write().remove(&peer);
    link.wake_poller();
    let _ = link.finished.set(());
    // A partitioned node's FIN must not reach the peer.
    shared.wait_until_healed(Some(peer)).await;
}

/// Makes this connection the peer's only one, after its predecessor's `Disconnected` event.
async fn register_link(
    shared: &Shared,
    sequence: u64,
    tls: &rustls::Connection,
) -> Result<Arc<Link>, ConnectionError> {
    let certificate = get_peer_certificate(tls)?.clone();
    let peer = read_node_id(&certificate)?;
    let delay = shared
        .faults
        .as_ref()
        .map(|faults| faults.get_link_delays(peer));
    let link = Arc::new(Link::new(
        peer,
        sequence,
        certificate,
        delay.unwrap_or_default(),
        shared.wake_list.create_waker(peer),
    ));
    loop {
        let predecessor = {
            // Holding the lock until the link is listed keeps `set_trust` from missing it.
            let trust = shared.trust.read();
            trust.verify_certificate(&link.certificate)?;
            let mut links = shared.links.write();
            match links.get(&peer) {
                _ if shared.is_shut_down.load(Relaxed) => {
                    return Err(ConnectionError::ClosedLocally);
                }
                Some(other) if other.sequence > sequence => return Err(ConnectionError::Replaced),
                Some(other) => other.clone(),
                None => {
                    links.insert(peer, link.clone());
                    return Ok(link);
                }
            }
        };
        if predecessor.is_open() {
            shared.link_faults.lock().record_displacement(peer);
        }
        predecessor.close(ConnectionError::Replaced);
        predecessor.finished.wait().await;
    }
}
