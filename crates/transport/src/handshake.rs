//! Runs TLS handshakes through rustls's unbuffered API, the only one that yields a [`RecordLayer`].

use std::sync::Arc;

use rustls::client::{ClientConnectionData, UnbufferedClientConnection};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::{Accepted, Acceptor, ServerConnectionData, UnbufferedServerConnection};
use rustls::unbuffered::{
    ConnectionState, EncodeError, EncodeTlsData, UnbufferedConnectionCommon, UnbufferedStatus,
};
use rustls::{ClientConfig, InvalidMessage, ServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::error::{ConnectionError, TrustError};
use crate::records::{KeySchedule, MAX_RECORD_BYTES, RecordLayer};

/// The most unprocessed bytes of a handshake: rustls's longest message, and one more record.
const MAX_BUFFERED_BYTES: usize = (64 << 10) + MAX_RECORD_BYTES;
const READ_BYTES: usize = 4096;

/// The result of a handshake.
pub(crate) struct TlsSession {
    pub(crate) records: RecordLayer,
    pub(crate) certificate: CertificateDer<'static>,
    pub(crate) alpn_protocol: Option<Vec<u8>>,
    /// The application data that has been received so far.
    pub(crate) plaintext: Vec<u8>,
}

impl TlsSession {
    /// Removes the first byte of application data, and waits for it if necessary.
    pub(crate) async fn read_byte(
        &mut self,
        socket: &mut (impl AsyncRead + Unpin),
    ) -> Result<u8, ConnectionError> {
        while self.plaintext.is_empty() {
            let mut buffer = vec![0; self.records.get_read_offset()];
            read_more(socket, &mut buffer).await?;
            self.decrypt_records(&mut buffer)?;
        }
        Ok(self.plaintext.remove(0))
    }

    pub(crate) async fn write_byte(
        &mut self,
        socket: &mut (impl AsyncWrite + Unpin),
        byte: u8,
    ) -> Result<(), ConnectionError> {
        let mut record = Vec::new();
        self.records.append_plaintext(&[byte], &mut record);
        self.records.finish_record(&mut record);
        Ok(socket.write_all(&record).await?)
    }

    fn decrypt_records(&mut self, buffer: &mut [u8]) -> Result<(), ConnectionError> {
        let (plaintext, result) = self.records.decrypt_records(buffer);
        self.plaintext.extend_from_slice(plaintext);
        result
    }
}

/// Returns the ClientHello, and the bytes that have been read, for [`accept_tls`].
pub(crate) async fn read_client_hello(
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<(Accepted, Vec<u8>), ConnectionError> {
    let (mut acceptor, mut incoming, mut offset) = (Acceptor::default(), Vec::new(), 0);
    loop {
        if offset == incoming.len() {
            read_more(socket, &mut incoming).await?;
        }
        offset += acceptor.read_tls(&mut &incoming[offset..])?;
        match acceptor.accept() {
            Ok(None) => {}
            Ok(Some(accepted)) => return Ok((accepted, incoming)),
            Err((error, mut alert)) => {
                let mut outgoing = Vec::new();
                alert.write_all(&mut outgoing)?;
                drop(socket.write_all(&outgoing).await);
                return Err(error.into());
            }
        }
    }
}

/// Runs a server's handshake, of which the bytes `incoming` have already been read.
pub(crate) async fn accept_tls(
    config: Arc<ServerConfig>,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    incoming: Vec<u8>,
) -> Result<TlsSession, ConnectionError> {
    run_handshake(UnbufferedServerConnection::new(config)?, socket, incoming).await
}

/// Runs a client's handshake. The server may still reject the client's certificate afterwards.
pub(crate) async fn connect_tls(
    config: Arc<ClientConfig>,
    name: ServerName<'static>,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
) -> Result<TlsSession, ConnectionError> {
    let connection = UnbufferedClientConnection::new(config, name)?;
    run_handshake(connection, socket, Vec::new()).await
}

/// The methods that rustls declares separately for clients and servers.
trait Side: std::ops::Deref<Target = UnbufferedConnectionCommon<Self::Data>> {
    type Data;

    fn process_records<'c, 'i>(
        &'c mut self,
        incoming: &'i mut [u8],
    ) -> UnbufferedStatus<'c, 'i, Self::Data>;

    fn into_record_layer(self) -> Result<RecordLayer, rustls::Error>;
}

macro_rules! implement_side {
    ($connection:ty, $data:ty, $key_schedule:path) => {
        impl Side for $connection {
            type Data = $data;

            fn process_records<'c, 'i>(
                &'c mut self,
                incoming: &'i mut [u8],
            ) -> UnbufferedStatus<'c, 'i, $data> {
                self.process_tls_records(incoming)
            }

            fn into_record_layer(self) -> Result<RecordLayer, rustls::Error> {
                let (secrets, connection) = self.dangerous_into_kernel_connection()?;
                RecordLayer::new(secrets, $key_schedule(connection))
            }
        }
    };
}

implement_side!(
    UnbufferedClientConnection,
    ClientConnectionData,
    KeySchedule::Client
);
implement_side!(
    UnbufferedServerConnection,
    ServerConnectionData,
    KeySchedule::Server
);

async fn run_handshake(
    mut connection: impl Side,
    socket: &mut (impl AsyncRead + AsyncWrite + Unpin),
    mut incoming: Vec<u8>,
) -> Result<TlsSession, ConnectionError> {
    let (mut outgoing, mut plaintext) = (Vec::new(), Vec::new());
    loop {
        let result = process_records(
            &mut connection,
            &mut incoming,
            &mut outgoing,
            &mut plaintext,
        );
        // After an error, this is the alert that tells the peer the cause.
        while connection.wants_write()
            && let Ok(ConnectionState::EncodeTlsData(mut state)) =
                connection.process_records(&mut []).state
        {
            encode_record(&mut state, &mut outgoing);
        }
        let write_result = socket.write_all(&outgoing).await;
        result?;
        write_result?;
        if !connection.is_handshaking() {
            break;
        }
        outgoing.clear();
        read_more(socket, &mut incoming).await?;
    }
    let certificate = connection.peer_certificates().and_then(<[_]>::first);
    let mut session = TlsSession {
        certificate: certificate.ok_or(TrustError::Missing)?.clone(),
        alpn_protocol: connection.alpn_protocol().map(Vec::from),
        plaintext,
        records: connection.into_record_layer()?,
    };
    session.decrypt_records(&mut incoming)?;
    Ok(session)
}

/// Consumes the complete records of `incoming`, and appends to `outgoing` and `plaintext`.
fn process_records(
    connection: &mut impl Side,
    incoming: &mut Vec<u8>,
    outgoing: &mut Vec<u8>,
    plaintext: &mut Vec<u8>,
) -> Result<(), ConnectionError> {
    let mut needs_input = false;
    while !needs_input {
        let UnbufferedStatus { mut discard, state } = connection.process_records(incoming);
        match state? {
            ConnectionState::EncodeTlsData(mut state) => encode_record(&mut state, outgoing),
            ConnectionState::TransmitTlsData(state) => state.done(),
            ConnectionState::ReadTraffic(mut state) => {
                while let Some(record) = state.next_record().transpose()? {
                    discard += record.discard;
                    plaintext.extend_from_slice(record.payload);
                }
            }
            ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => {
                needs_input = true
            }
            _ => return Err(ConnectionError::ClosedByPeer),
        }
        incoming.drain(..discard);
    }
    Ok(())
}

fn encode_record<Data>(state: &mut EncodeTlsData<'_, Data>, outgoing: &mut Vec<u8>) {
    let start = outgoing.len();
    while let Err(EncodeError::InsufficientSize(error)) = state.encode(&mut outgoing[start..]) {
        outgoing.resize(start + error.required_size, 0);
    }
}

async fn read_more(
    socket: &mut (impl AsyncRead + Unpin),
    incoming: &mut Vec<u8>,
) -> Result<(), ConnectionError> {
    if incoming.len() >= MAX_BUFFERED_BYTES {
        return Err(rustls::Error::from(InvalidMessage::HandshakePayloadTooLarge).into());
    }
    incoming.reserve_exact(READ_BYTES);
    match socket.read_buf(incoming).await? {
        0 => Err(ConnectionError::ClosedByPeer),
        _ => Ok(()),
    }
}
