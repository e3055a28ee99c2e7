//! Test organizations, endpoints that record their events, and log capture.

use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_transport::certificates::{self, CertifiedKey};
use nilhaven_transport::{Endpoint, EndpointConfig, Event, Organization, Trust};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

pub const PROTOCOL: &str = "test/1";
pub const TIMEOUT: Duration = Duration::from_secs(20);
pub const AGGREGATOR: NodeId = NodeId::Aggregator {
    aggregator: 0,
    committee: 0,
};
pub const MEMBER: NodeId = NodeId::Member {
    member: MemberId(0),
    node: 0,
};
pub const OTHER_MEMBER: NodeId = NodeId::Member {
    member: MemberId(1),
    node: 0,
};

/// The CAs of the three test organizations.
pub struct Authorities(BTreeMap<Organization, CertifiedKey>);

impl Authorities {
    pub fn generate() -> Self {
        let generate_entry =
            |node: NodeId| (node.into(), certificates::generate_ca("test").unwrap());
        Self(
            [AGGREGATOR, MEMBER, OTHER_MEMBER]
                .map(generate_entry)
                .into(),
        )
    }

    pub fn get_ca_pem(&self, organization: Organization) -> &str {
        &self.0[&organization].certificate_pem
    }

    pub fn build_trust(&self) -> Trust {
        let mut trust = Trust::default();
        for (&organization, ca) in &self.0 {
            let chain = certificates::parse_certificate_chain(&ca.certificate_pem).unwrap();
            trust.add_ca(organization, &chain[0]).unwrap();
        }
        trust
    }

    pub fn build_config(&self, local: NodeId) -> EndpointConfig {
        self.build_config_issued_by(local, local.into())
    }

    pub fn build_config_issued_by(&self, local: NodeId, issuer: Organization) -> EndpointConfig {
        let identity = certificates::issue_node_certificate(&self.0[&issuer], local).unwrap();
        EndpointConfig {
            local,
            certificate_chain: certificates::parse_certificate_chain(&identity.certificate_pem)
                .unwrap(),
            private_key: certificates::parse_private_key(&identity.private_key_pem).unwrap(),
            listen: Some(([127, 0, 0, 1], 0).into()),
            protocol: PROTOCOL,
            secondary_protocol: None,
            trust: self.build_trust(),
            faults: None,
        }
    }
}

pub struct TestNode {
    pub id: NodeId,
    pub endpoint: Endpoint,
    events: mpsc::UnboundedReceiver<Event>,
}

impl TestNode {
    pub fn start(config: EndpointConfig) -> Self {
        let (sender, events) = mpsc::unbounded_channel();
        let id = config.local;
        let handler = Arc::new(move |event| drop(sender.send(event)));
        let endpoint = Endpoint::start(config, handler).unwrap();
        Self {
            id,
            endpoint,
            events,
        }
    }

    pub fn get_address(&self) -> SocketAddr {
        self.endpoint.local_address().unwrap()
    }

    pub fn dial(&self, server: &TestNode) {
        self.endpoint
            .set_dial_targets(vec![(server.id, server.get_address().to_string())]);
    }

    /// Dials `server` and consumes both `Connected` events.
    pub async fn connect(&mut self, server: &mut TestNode) {
        self.dial(server);
        self.expect_event(Event::Connected(server.id)).await;
        server.expect_event(Event::Connected(self.id)).await;
    }

    pub fn send_text(&self, peer: NodeId, text: &'static str) {
        assert!(self.endpoint.send(peer, Bytes::from(text)));
    }

    pub async fn expect_text(&mut self, peer: NodeId, text: &'static str) {
        self.expect_event(Event::Frame(peer, text.into())).await;
    }

    pub async fn expect_event(&mut self, expected: Event) {
        let event = timeout(TIMEOUT, self.events.recv()).await;
        assert_eq!(event, Ok(Some(expected)));
    }

    pub async fn expect_shutdown(&mut self) {
        assert_eq!(timeout(TIMEOUT, self.events.recv()).await, Ok(None));
    }

    pub async fn expect_no_event(&mut self) {
        let event = timeout(Duration::from_millis(400), self.events.recv()).await;
        assert!(event.is_err(), "unexpected event: {event:?}");
    }
}

/// Collects the logs of the current thread, on which `#[tokio::test]` runs all tasks.
pub struct LogCapture {
    buffer: LogBuffer,
    _guard: tracing::subscriber::DefaultGuard,
}

#[derive(Clone, Default)]
struct LogBuffer(Arc<Mutex<Vec<u8>>>);

impl io::Write for LogBuffer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().unwrap().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl LogCapture {
    pub fn start() -> Self {
        // With a single scoped subscriber, tracing caches "disabled" for call sites that another
        // test's thread reaches first. A global subscriber prevents that.
        let _ = tracing_subscriber::fmt().with_writer(io::sink).try_init();
        let buffer = LogBuffer::default();
        let writer = buffer.clone();
        let subscriber = tracing_subscriber::fmt()
            .with_ansi(false)
            .with_writer(move || writer.clone());
        Self {
            buffer,
            _guard: tracing::subscriber::set_default(subscriber.finish()),
        }
    }

    pub async fn wait_for_text(&self, expected: &str) {
        let read_logs = || String::from_utf8(self.buffer.0.lock().unwrap().clone()).unwrap();
        let search = async {
            while !read_logs().contains(expected) {
                sleep(Duration::from_millis(10)).await;
            }
        };
        assert!(
            timeout(TIMEOUT, search).await.is_ok(),
            "{expected:?} is not in:\n{}",
            read_logs()
        );
    }
}
