//! Protects the TLS 1.3 records of an established connection in place (RFC 8446, section 5).
//!
//! rustls does the handshake and derives all keys, through its API for kernel TLS. Its own data path
//! allocates every record, and copies a received one three times (journal/transport.md).

use ring::aead::{self, Aad, LessSafeKey, NONCE_LEN, UnboundKey};
use rustls::client::ClientConnectionData;
use rustls::crypto::cipher::{Iv, Nonce};
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{
    AlertDescription, ConnectionTrafficSecrets, Error, ExtractedSecrets, InvalidMessage,
    SupportedCipherSuite,
};

use crate::error::ConnectionError;

const HEADER_BYTES: usize = 5;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
/// The longest record, with its header.
pub(crate) const MAX_RECORD_BYTES: usize = HEADER_BYTES + MAX_PLAINTEXT_BYTES + 256;

const ALERT: u8 = 21;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// The header of a protected record, before its length.
const HEADER_PREFIX: [u8; 3] = [APPLICATION_DATA, 3, 3];
/// The two `KeyUpdate` messages. The second asks the receiver to update its own key too.
const KEY_UPDATE: &[u8] = &[24, 0, 0, 1, 0];
const KEY_UPDATE_WITH_REQUEST: &[u8] = &[24, 0, 0, 1, 1];

/// Derives the keys that follow the current ones.
pub(crate) enum KeySchedule {
    Client(KernelConnection<ClientConnectionData>),
    Server(KernelConnection<ServerConnectionData>),
}

impl KeySchedule {
    fn derive_inbound_key(&mut self) -> Result<TrafficKey, Error> {
        TrafficKey::new(match self {
            Self::Client(connection) => connection.update_rx_secret(),
            Self::Server(connection) => connection.update_rx_secret(),
        }?)
    }

    fn derive_outbound_key(&mut self) -> Result<TrafficKey, Error> {
        TrafficKey::new(match self {
            Self::Client(connection) => connection.update_tx_secret(),
            Self::Server(connection) => connection.update_tx_secret(),
        }?)
    }

    fn get_cipher_suite(&self) -> SupportedCipherSuite {
        match self {
            Self::Client(connection) => connection.negotiated_cipher_suite(),
            Self::Server(connection) => connection.negotiated_cipher_suite(),
        }
    }
}

/// The key of one direction.
struct TrafficKey {
    key: LessSafeKey,
    iv: Iv,
    /// The number of the next record.
    sequence: u64,
}

impl TrafficKey {
    fn new((sequence, secrets): (u64, ConnectionTrafficSecrets)) -> Result<Self, Error> {
        let (algorithm, key, iv) = match secrets {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (&aead::AES_128_GCM, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => {
                (&aead::CHACHA20_POLY1305, key, iv)
            }
            _ => return Err(Error::General("unsupported cipher suite".into())),
        };
        let key = UnboundKey::new(algorithm, key.as_ref()).expect("the key is of this algorithm");
        Ok(Self {
            key: LessSafeKey::new(key),
            iv,
            sequence,
        })
    }

    /// Returns the nonce of the next record. No call repeats one.
    fn take_nonce(&mut self) -> aead::Nonce {
        let nonce: [u8; NONCE_LEN] = Nonce::new(&self.iv, self.sequence).0;
        self.sequence = (self.sequence.checked_add(1)).expect("2^64 records take centuries");
        aead::Nonce::assume_unique_for_key(nonce)
    }

    /// Encrypts the record at `output[start..]`, which is room for a header followed by the content.
    fn seal_record(&mut self, content_type: u8, output: &mut Vec<u8>, start: usize) {
        output.push(content_type);
        let (header, content) = output[start..].split_at_mut(HEADER_BYTES);
        let length = (content.len() + self.key.algorithm().tag_len()) as u16;
        header[..HEADER_PREFIX.len()].copy_from_slice(&HEADER_PREFIX);
        header[HEADER_PREFIX.len()..].copy_from_slice(&length.to_be_bytes());
        let nonce = self.take_nonce();
        let tag = (self.key).seal_in_place_separate_tag(nonce, Aad::from(header), content);
        output.extend_from_slice(tag.expect("a record is short enough").as_ref());
    }

    /// Decrypts the record at `buffer[start..]` to the start of `buffer`, and returns its content type
    /// and the length of its content.
    fn open_record(&mut self, buffer: &mut [u8], start: usize) -> Result<(u8, usize), Error> {
        let header: [u8; HEADER_BYTES] = *buffer[start..]
            .first_chunk()
            .expect("checked by the caller");
        let nonce = self.take_nonce();
        let plaintext = (self.key)
            .open_within(nonce, Aad::from(header), buffer, start + HEADER_BYTES..)
            .map_err(|_| Error::DecryptError)?;
        if plaintext.len() > MAX_PLAINTEXT_BYTES + 1 {
            return Err(Error::PeerSentOversizedRecord);
        }
        // The content type is the last byte before any padding.
        let length = plaintext.iter().rposition(|&byte| byte != 0);
        let length = length.ok_or(InvalidMessage::InvalidContentType)?;
        Ok((plaintext[length], length))
    }
}

pub(crate) struct RecordLayer {
    inbound: TrafficKey,
    outbound: TrafficKey,
    /// The most records under one outbound key, including its `KeyUpdate`.
    record_limit: u64,
    is_key_update_requested: bool,
    /// The received start of the next record.
    partial_record: Vec<u8>,
    /// Where the unencrypted record starts in the output of [`Self::append_plaintext`].
    open_record_start: Option<usize>,
    key_schedule: Box<KeySchedule>,
}

impl RecordLayer {
    pub(crate) fn new(secrets: ExtractedSecrets, key_schedule: KeySchedule) -> Result<Self, Error> {
        let suite = key_schedule.get_cipher_suite().tls13();
        let suite = suite.expect("only TLS 1.3 is enabled");
        Ok(Self {
            inbound: TrafficKey::new(secrets.rx)?,
            outbound: TrafficKey::new(secrets.tx)?,
            record_limit: suite.common.confidentiality_limit,
            is_key_update_requested: false,
            partial_record: Vec::new(),
            open_record_start: None,
            key_schedule: Box::new(key_schedule),
        })
    }

    /// Appends `plaintext` to `output`, and encrypts each record that it fills. `output` may be used
    /// otherwise only after [`Self::finish_record`].
    pub(crate) fn append_plaintext(&mut self, mut plaintext: &[u8], output: &mut Vec<u8>) {
        while !plaintext.is_empty() {
            let start = match self.open_record_start {
                Some(start) => start,
                None => self.start_record(output),
            };
            let room = start + HEADER_BYTES + MAX_PLAINTEXT_BYTES - output.len();
            let part;
            (part, plaintext) = plaintext.split_at(room.min(plaintext.len()));
            output.extend_from_slice(part);
            if part.len() == room {
                self.finish_record(output);
            }
        }
    }

    /// Encrypts the rest of the appended plaintext.
    pub(crate) fn finish_record(&mut self, output: &mut Vec<u8>) {
        if let Some(start) = self.open_record_start.take() {
            self.outbound.seal_record(APPLICATION_DATA, output, start);
        }
    }

    fn start_record(&mut self, output: &mut Vec<u8>) -> usize {
        if self.is_key_update_requested || self.outbound.sequence + 1 >= self.record_limit {
            self.update_outbound_key(output);
        }
        let start = *self.open_record_start.insert(output.len());
        output.extend_from_slice(&[0; HEADER_BYTES]);
        start
    }

    #[cold]
    fn update_outbound_key(&mut self, output: &mut Vec<u8>) {
        let start = output.len();
        output.extend([0; HEADER_BYTES].iter().chain(KEY_UPDATE));
        self.outbound.seal_record(HANDSHAKE, output, start);
        let next_key = self.key_schedule.derive_outbound_key();
        self.outbound = next_key.expect("the cipher suite has given a key before");
        self.is_key_update_requested = false;
    }

    /// Returns the offset at which [`Self::decrypt_records`] expects newly received bytes. It is less
    /// than [`MAX_RECORD_BYTES`].
    pub(crate) fn get_read_offset(&self) -> usize {
        self.partial_record.len()
    }

    /// Decrypts the bytes of `buffer` from [`Self::get_read_offset`], and returns their application data.
    /// That precedes any error, which ends the connection.
    pub(crate) fn decrypt_records<'a>(
        &mut self,
        buffer: &'a mut [u8],
    ) -> (&'a [u8], Result<(), ConnectionError>) {
        buffer[..self.partial_record.len()].copy_from_slice(&self.partial_record);
        self.partial_record.clear();
        let mut plaintext_bytes = 0;
        let result = self.gather_plaintext(buffer, &mut plaintext_bytes);
        (&buffer[..plaintext_bytes], result)
    }

    fn gather_plaintext(
        &mut self,
        buffer: &mut [u8],
        plaintext_bytes: &mut usize,
    ) -> Result<(), ConnectionError> {
        let mut start = 0;
        while let Some(end) = find_record_length(&buffer[start..])?.map(|length| start + length) {
            let record = &mut buffer[*plaintext_bytes..end];
            match self.inbound.open_record(record, start - *plaintext_bytes)? {
                (APPLICATION_DATA, length) => *plaintext_bytes += length,
                (content_type, length) => self.handle_message(content_type, &record[..length])?,
            }
            start = end;
        }
        self.partial_record.extend_from_slice(&buffer[start..]);
        Ok(())
    }

    /// Nodes issue no session tickets and never split a `KeyUpdate`, so any other message is an error.
    #[cold]
    fn handle_message(&mut self, content_type: u8, content: &[u8]) -> Result<(), ConnectionError> {
        match (content_type, content) {
            (HANDSHAKE, KEY_UPDATE | KEY_UPDATE_WITH_REQUEST) => {
                self.is_key_update_requested |= content == KEY_UPDATE_WITH_REQUEST;
                self.inbound = self.key_schedule.derive_inbound_key()?;
                Ok(())
            }
            (ALERT, &[_level, description]) => Err(match description.into() {
                AlertDescription::CloseNotify => ConnectionError::ClosedByPeer,
                description => Error::AlertReceived(description).into(),
            }),
            _ => Err(Error::from(InvalidMessage::UnexpectedMessage("after the handshake")).into()),
        }
    }
}

/// Returns the length of the first record of `bytes` with its header, or `None` if it is incomplete.
fn find_record_length(bytes: &[u8]) -> Result<Option<usize>, Error> {
    let Some(&[content_type, _, _, high, low]) = bytes.first_chunk::<HEADER_BYTES>() else {
        return Ok(None);
    };
    let length = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
    if content_type != APPLICATION_DATA {
        return Err(InvalidMessage::InvalidContentType.into());
    }
    if length > MAX_RECORD_BYTES {
        return Err(Error::PeerSentOversizedRecord);
    }
    Ok(Some(length).filter(|&length| length <= bytes.len()))
}

#[cfg(test)]
mod tests;
