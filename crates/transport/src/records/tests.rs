//! Checks the record layer against rustls's own data path, which earlier releases use.

use std::sync::Arc;

use nilhaven_manifest::NodeId;
use parking_lot::RwLock;
use rustls::{CipherSuite, ClientConfig, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::*;
use crate::Trust;
use crate::certificates::{
    format_node_name, generate_ca, issue_node_certificate, parse_certificate_chain,
    parse_private_key,
};
use crate::handshake::{accept_tls, connect_tls, read_client_hello};

const NODE: NodeId = NodeId::Aggregator {
    aggregator: 0,
    committee: 0,
};

fn configure_sides(suite: CipherSuite) -> (Arc<ServerConfig>, Arc<ClientConfig>) {
    let ca = generate_ca("test").unwrap();
    let identity = issue_node_certificate(&ca, NODE).unwrap();
    let mut trust = Trust::default();
    let ca_chain = parse_certificate_chain(&ca.certificate_pem).unwrap();
    trust.add_ca(NODE.into(), &ca_chain[0]).unwrap();
    let mut provider = (*crate::get_crypto_provider()).clone();
    provider.cipher_suites.retain(|own| own.suite() == suite);
    crate::tls::configure_tls(
        provider.into(),
        parse_certificate_chain(&identity.certificate_pem).unwrap(),
        parse_private_key(&identity.private_key_pem).unwrap(),
        &["test/1"],
        Arc::new(RwLock::new(trust)),
    )
    .unwrap()
}

/// Returns a record layer and its rustls peer. The handshake's bytes arrive a few at a time.
async fn connect_pair(suite: CipherSuite, is_client: bool) -> (RecordLayer, rustls::Connection) {
    let (server_config, client_config) = configure_sides(suite);
    let name = format_node_name(NODE).try_into().unwrap();
    let (mut socket, relayed_socket) = duplex(7);
    let (peer_socket, mut relayed_peer_socket) = duplex(1 << 16);
    tokio::spawn(async move {
        tokio::io::copy_bidirectional(&mut { relayed_socket }, &mut relayed_peer_socket).await
    });
    let (session, peer) = if is_client {
        let accepting = TlsAcceptor::from(server_config).accept(peer_socket);
        let (session, peer) =
            tokio::join!(connect_tls(client_config, name, &mut socket), accepting);
        (session.unwrap(), peer.unwrap().into_inner().1.into())
    } else {
        let accepting = async {
            let (_, incoming) = read_client_hello(&mut socket).await?;
            let mut session = accept_tls(server_config, &mut socket, incoming).await?;
            assert_eq!(session.read_byte(&mut socket).await?, 8);
            session.write_byte(&mut socket, 9).await.map(|()| session)
        };
        let connecting = async {
            let connector = TlsConnector::from(client_config);
            let mut stream = connector.connect(name, peer_socket).await.unwrap();
            stream.write_u8(8).await.unwrap();
            assert_eq!(stream.read_u8().await.unwrap(), 9);
            stream.into_inner().1.into()
        };
        let (session, peer) = tokio::join!(accepting, connecting);
        (session.unwrap(), peer)
    };
    let mut peer: rustls::Connection = peer;
    peer.set_buffer_limit(None);
    (session.records, peer)
}

async fn connect_all_pairs() -> Vec<(RecordLayer, rustls::Connection)> {
    let mut pairs = Vec::new();
    for suite in &crate::get_crypto_provider().cipher_suites {
        for is_client in [false, true] {
            pairs.push(connect_pair(suite.suite(), is_client).await);
        }
    }
    pairs
}

fn create_plaintext(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

/// Returns the records that `peer` has to send after it has encrypted `plaintext`.
fn encrypt_at_peer(peer: &mut rustls::Connection, plaintext: &[u8]) -> Vec<u8> {
    std::io::Write::write_all(&mut peer.writer(), plaintext).unwrap();
    let mut ciphertext = Vec::new();
    while peer.wants_write() {
        peer.write_tls(&mut ciphertext).unwrap();
    }
    ciphertext
}

fn send_to_peer(records: &mut RecordLayer, peer: &mut rustls::Connection, plaintext: &[u8]) {
    let (mut ciphertext, mut received) = (Vec::new(), Vec::new());
    for part in plaintext.chunks(10_000) {
        records.append_plaintext(part, &mut ciphertext);
    }
    records.finish_record(&mut ciphertext);
    let mut unread = &ciphertext[..];
    while !unread.is_empty() {
        peer.read_tls(&mut unread).unwrap();
        peer.process_new_packets().unwrap();
        let result = std::io::Read::read_to_end(&mut peer.reader(), &mut received);
        assert_eq!(result.unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
    }
    assert_eq!(received, plaintext);
}

/// Returns the application data of `ciphertext`, which is read `chunk_bytes` at a time, and any error.
fn decrypt_chunks(
    records: &mut RecordLayer,
    ciphertext: &[u8],
    chunk_bytes: usize,
) -> (Vec<u8>, Option<String>) {
    let mut received = Vec::new();
    let result = ciphertext.chunks(chunk_bytes).try_for_each(|chunk| {
        let mut buffer = [&vec![0; records.get_read_offset()], chunk].concat();
        let (plaintext, result) = records.decrypt_records(&mut buffer);
        received.extend_from_slice(plaintext);
        result
    });
    (received, result.err().map(|error| error.to_string()))
}

#[tokio::test]
async fn data_of_any_length_and_chunking_passes_in_both_directions() {
    for (mut records, mut peer) in connect_all_pairs().await {
        for length in [1, 252, 16_383, 16_384, 16_385, 32_768, 70_000] {
            let plaintext = create_plaintext(length);
            send_to_peer(&mut records, &mut peer, &plaintext);
            for chunk_bytes in [3, 1_000, 16_406, usize::MAX] {
                let ciphertext = encrypt_at_peer(&mut peer, &plaintext);
                let result = decrypt_chunks(&mut records, &ciphertext, chunk_bytes);
                assert_eq!(result, (plaintext.clone(), None));
            }
        }
    }
}

#[tokio::test]
async fn key_update_of_the_peer_is_followed_and_answered() {
    for (mut records, mut peer) in connect_all_pairs().await {
        for _ in 0..3 {
            send_to_peer(&mut records, &mut peer, b"old key");
            let mut ciphertext = encrypt_at_peer(&mut peer, b"before, ");
            peer.refresh_traffic_keys().unwrap();
            ciphertext.extend(encrypt_at_peer(&mut peer, b"after"));
            let result = decrypt_chunks(&mut records, &ciphertext, usize::MAX);
            assert_eq!(result, (b"before, after".into(), None));
            send_to_peer(&mut records, &mut peer, b"new key");
            assert_eq!(records.outbound.sequence, 1);
        }
    }
}

#[tokio::test]
async fn outbound_key_is_replaced_at_the_confidentiality_limit() {
    let (mut records, mut peer) = connect_pair(CipherSuite::TLS13_AES_128_GCM_SHA256, true).await;
    assert_eq!(records.record_limit, 1 << 24);
    records.record_limit = 4;
    for expected_sequence in [1, 2, 3, 1, 2, 3, 1] {
        send_to_peer(&mut records, &mut peer, b"data");
        assert_eq!(records.outbound.sequence, expected_sequence);
    }
    send_to_peer(&mut records, &mut peer, &create_plaintext(200_000));
}

#[tokio::test]
async fn changed_replayed_or_skipped_record_is_rejected() {
    let suite = CipherSuite::TLS13_AES_128_GCM_SHA256;
    let (mut records, mut peer) = connect_pair(suite, true).await;
    let [first, second] = [b"1", b"2"].map(|text| encrypt_at_peer(&mut peer, text));
    let mut decrypt_from_start = |ciphertext: &[u8]| {
        records.inbound.sequence = 0;
        records.partial_record.clear();
        decrypt_chunks(&mut records, ciphertext, usize::MAX)
    };
    for bit in 0..8 * first.len() {
        // The filler completes a record whose length has grown.
        let mut changed = [&first[..], &[0; MAX_RECORD_BYTES]].concat();
        changed[bit / 8] ^= 1 << (bit % 8);
        let (plaintext, error) = decrypt_from_start(&changed);
        assert!(plaintext.is_empty() && error.is_some(), "bit {bit}");
    }
    let error = Some("TLS error: cannot decrypt peer's message".to_owned());
    assert_eq!(
        decrypt_from_start(&first.repeat(2)),
        (b"1".into(), error.clone())
    );
    assert_eq!(decrypt_from_start(&second), (Vec::new(), error));
    assert_eq!(
        decrypt_from_start(&[first, second].concat()),
        (b"12".into(), None)
    );
}

#[tokio::test]
async fn padding_is_removed_and_unexpected_content_is_rejected() {
    let suite = CipherSuite::TLS13_AES_128_GCM_SHA256;
    let long_content = [&[1; MAX_PLAINTEXT_BYTES][..], &[APPLICATION_DATA]].concat();
    // Each case ends with one more byte of padding.
    for (content, expected) in [
        (&[7, 0, APPLICATION_DATA, 0][..], Ok(&[7, 0][..])),
        (&[APPLICATION_DATA], Ok(&[])),
        (&[0, 0], Err("InvalidContentType")),
        (&long_content, Err("excess record size")),
        (&[1, 0, ALERT], Err("closed by the peer")),
        (&[2, 42, ALERT], Err("BadCertificate")),
        (&[24, 0, 0, 1, 2, HANDSHAKE], Err("UnexpectedMessage")),
        (&[1, 20], Err("UnexpectedMessage")),
    ] {
        let (mut records, peer) = connect_pair(suite, true).await;
        let mut peer_key = TrafficKey::new(peer.dangerous_extract_secrets().unwrap().tx).unwrap();
        let mut record = [&[0; HEADER_BYTES], content].concat();
        peer_key.seal_record(0, &mut record, 0);
        let (plaintext, error) = decrypt_chunks(&mut records, &record, usize::MAX);
        match expected {
            Ok(expected) => assert_eq!((&plaintext[..], error), (expected, None)),
            Err(cause) => assert!(error.as_ref().unwrap().contains(cause), "{error:?}"),
        }
    }
}
