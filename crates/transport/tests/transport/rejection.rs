//! Each invalid peer causes a logged error, and the endpoint keeps serving valid ones.

use std::sync::Arc;

use nilhaven_manifest::NodeId;
use nilhaven_transport::certificates::{format_node_name, parse_certificate_chain};
use nilhaven_transport::{Endpoint, EndpointConfig, Event, MAX_FRAME_BYTES, StartError, Trust};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::support::{
    AGGREGATOR, Authorities, LogCapture, MEMBER, OTHER_MEMBER, PROTOCOL, TestNode,
};

struct Fixture {
    logs: LogCapture,
    authorities: Authorities,
    server: TestNode,
}

impl Fixture {
    fn start() -> Self {
        let logs = LogCapture::start();
        let authorities = Authorities::generate();
        let server = TestNode::start(authorities.build_config(AGGREGATOR));
        Self {
            logs,
            authorities,
            server,
        }
    }

    /// Asserts that `expected_log` appears, and that the server's next event is a valid peer's.
    async fn expect_rejection(mut self, expected_log: &str) {
        self.logs.wait_for_text(expected_log).await;
        let mut client = TestNode::start(self.authorities.build_config(OTHER_MEMBER));
        client.connect(&mut self.server).await;
        client.send_text(AGGREGATOR, "valid");
        self.server.expect_text(OTHER_MEMBER, "valid").await;
    }

    async fn expect_rejected_client(self, config: EndpointConfig, expected_log: &str) {
        let mut client = TestNode::start(config);
        client.dial(&self.server);
        self.expect_rejection(expected_log).await;
        client.expect_no_event().await;
    }

    /// Connects as `MEMBER` with a stock rustls client, which can write arbitrary bytes.
    async fn connect_stock_client(&self, protocols: Vec<Vec<u8>>) -> TlsStream<TcpStream> {
        let mut roots = RootCertStore::empty();
        let ca_pem = self.authorities.get_ca_pem(AGGREGATOR.into());
        roots.add_parsable_certificates(parse_certificate_chain(ca_pem).unwrap());
        let identity = self.authorities.build_config(MEMBER);
        let mut config =
            ClientConfig::builder_with_provider(nilhaven_transport::get_crypto_provider())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(roots)
                .with_client_auth_cert(identity.certificate_chain, identity.private_key)
                .unwrap();
        config.alpn_protocols = protocols;
        let socket = TcpStream::connect(self.server.get_address()).await.unwrap();
        let name = format_node_name(AGGREGATOR).try_into().unwrap();
        TlsConnector::from(Arc::new(config))
            .connect(name, socket)
            .await
            .unwrap()
    }

    async fn connect_raw_member(&mut self) -> TlsStream<TcpStream> {
        let mut stream = self.connect_stock_client(vec![PROTOCOL.into()]).await;
        stream.write_all(&[0; 128]).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), 3);
        stream.read_exact(&mut [0; 128]).await.unwrap();
        self.server.expect_event(Event::Connected(MEMBER)).await;
        stream
    }
}

#[tokio::test]
async fn unknown_client_certificate() {
    let fixture = Fixture::start();
    let mut config = Authorities::generate().build_config(MEMBER);
    config.trust = fixture.authorities.build_trust();
    fixture
        .expect_rejected_client(config, "unknown certificate: it names member-0-node-0")
        .await;
}

#[tokio::test]
async fn unknown_server_certificate() {
    let fixture = Fixture::start();
    let mut config = fixture.authorities.build_config(MEMBER);
    config.trust = Trust::default();
    fixture
        .expect_rejected_client(config, "whose organization is not in the manifest")
        .await;
}

#[tokio::test]
async fn certificate_naming_another_organizations_node() {
    let fixture = Fixture::start();
    let config = fixture
        .authorities
        .build_config_issued_by(MEMBER, OTHER_MEMBER.into());
    fixture
        .expect_rejected_client(config, "but no CA of member 0 issued it")
        .await;
}

#[tokio::test]
async fn wrong_role() {
    let fixture = Fixture::start();
    let is_member = |node| matches!(node, NodeId::Member { .. });
    fixture.server.endpoint.set_trust(
        fixture
            .authorities
            .build_trust()
            .with_role_filter(is_member),
    );
    let config = fixture.authorities.build_config(NodeId::Aggregator {
        aggregator: 0,
        committee: 1,
    });
    fixture
        .expect_rejected_client(config, "wrong role: aggregator-0-committee-1")
        .await;
}

#[tokio::test]
async fn address_of_another_node() {
    let fixture = Fixture::start();
    let client = TestNode::start(fixture.authorities.build_config(MEMBER));
    client.endpoint.set_dial_targets(vec![(
        OTHER_MEMBER,
        fixture.server.get_address().to_string(),
    )]);
    fixture
        .expect_rejection("wrong peer: the certificate names aggregator-0-committee-0")
        .await;
}

#[tokio::test]
async fn wrong_protocol_version() {
    let fixture = Fixture::start();
    let mut config = fixture.authorities.build_config(MEMBER);
    config.protocol = "test/2";
    fixture
        .expect_rejected_client(
            config,
            "wrong protocol version: the peer does not support test/1",
        )
        .await;
}

#[tokio::test]
async fn only_an_authenticated_peer_raises_the_fault_of_a_wrong_version() {
    let fixture = Fixture::start();
    let mut config = fixture
        .authorities
        .build_config_issued_by(MEMBER, OTHER_MEMBER.into());
    config.protocol = "test/2";
    let stranger = TestNode::start(config);
    stranger.dial(&fixture.server);
    fixture.logs.wait_for_text("rejected a connection").await;
    assert_eq!(
        fixture.server.endpoint.take_link_faults().wrong_protocol,
        None
    );

    let mut config = fixture.authorities.build_config(MEMBER);
    config.protocol = "test/2";
    let peer = TestNode::start(config);
    peer.dial(&fixture.server);
    for protocol in ["test/1", "test/2"] {
        fixture
            .logs
            .wait_for_text(&format!("does not support {protocol}"))
            .await;
    }
    let detail = fixture.server.endpoint.take_link_faults().wrong_protocol;
    let detail = detail.unwrap();
    assert!(detail.contains(&MEMBER.to_string()), "{detail}");
    assert!(detail.contains("a node at 127."), "{detail}");
}

#[tokio::test]
async fn missing_protocol_version() {
    let fixture = Fixture::start();
    let _stream = fixture.connect_stock_client(Vec::new()).await;
    fixture.expect_rejection("wrong protocol version").await;
}

#[tokio::test]
async fn garbage_instead_of_handshake() {
    let fixture = Fixture::start();
    let mut socket = TcpStream::connect(fixture.server.get_address())
        .await
        .unwrap();
    socket.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    fixture
        .expect_rejection("TLS error: received corrupt message")
        .await;
}

#[tokio::test]
async fn garbage_after_handshake() {
    let mut fixture = Fixture::start();
    let mut stream = fixture.connect_raw_member().await;
    stream.get_mut().0.write_all(&[0xab; 100]).await.unwrap();
    fixture
        .server
        .expect_event(Event::Disconnected(MEMBER))
        .await;
    fixture
        .expect_rejection("TLS error: received corrupt message")
        .await;
}

#[tokio::test]
async fn oversized_frame() {
    let mut fixture = Fixture::start();
    let mut stream = fixture.connect_raw_member().await;
    stream.write_u32(MAX_FRAME_BYTES as u32 + 1).await.unwrap();
    fixture
        .server
        .expect_event(Event::Disconnected(MEMBER))
        .await;
    fixture
        .expect_rejection("oversized frame: 16777217 bytes")
        .await;
}

#[tokio::test]
async fn peer_that_loses_trust_is_disconnected() {
    let mut fixture = Fixture::start();
    let mut client = TestNode::start(fixture.authorities.build_config(MEMBER));
    client.connect(&mut fixture.server).await;
    let trust = fixture
        .authorities
        .build_trust()
        .with_role_filter(|node| node != MEMBER);
    fixture.server.endpoint.set_trust(trust);
    fixture
        .server
        .expect_event(Event::Disconnected(MEMBER))
        .await;
    fixture.expect_rejection("rejected a connection").await;
}

#[tokio::test]
async fn start_fails_with_another_nodes_certificate_or_key() {
    let authorities = Authorities::generate();
    let start_endpoint = |config| Endpoint::start(config, Arc::new(|_| {}));

    let mut config = authorities.build_config(MEMBER);
    config.local = OTHER_MEMBER;
    assert!(matches!(
        start_endpoint(config),
        Err(StartError::WrongCertificate { named: MEMBER, .. })
    ));

    let mut config = authorities.build_config(MEMBER);
    config.private_key = authorities.build_config(MEMBER).private_key;
    assert!(matches!(start_endpoint(config), Err(StartError::Tls(_))));
}
