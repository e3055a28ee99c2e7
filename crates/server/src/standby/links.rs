//! The standby thread and its connections.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use nilhaven_config::TlsIdentity;
use nilhaven_manifest::{Manifest, NodeId};
use nilhaven_protocol::hop_trace;
use nilhaven_publishing::{FrameError, RELAY_COMMITTEE, Topology, Transmit, WIRE_PROTOCOL};
use nilhaven_transport::{Endpoint, EndpointConfig, Event, Faults, Poller, Trust};

use super::authenticator::CertificateAuthenticator;
use crate::disputes::DisputeHandler;
use crate::manifest_approval::PublishingManifest;
use crate::network::{list_aggregator_addresses, may_connect};

/// A relay handles hundreds of frames a second, and a wake-up costs more than a frame.
const RELAY_WAKE_INTERVAL: Duration = Duration::from_millis(16);
/// The same while payloads wait. Each wake-up then sends a burst of the budget for this time.
const BUSY_RELAY_WAKE_INTERVAL: Duration = Duration::from_millis(8);

thread_local! {
    static WAKE_INTERVAL: Cell<Duration> = const { Cell::new(RELAY_WAKE_INTERVAL) };
}

/// Sets how long the calling relay thread sleeps before it next waits for events.
pub fn set_relay_wake_interval(has_queued_payloads: bool) {
    WAKE_INTERVAL.set(if has_queued_payloads {
        BUSY_RELAY_WAKE_INTERVAL
    } else {
        RELAY_WAKE_INTERVAL
    });
}

/// A member node dials every aggregator node, and an aggregator node every relay. Of two relays,
/// the later one dials.
fn should_dial(local: NodeId, peer: NodeId) -> bool {
    match (local, peer) {
        (NodeId::Aggregator { committee: own, .. }, NodeId::Aggregator { committee, .. }) => {
            committee == RELAY_COMMITTEE && (own != RELAY_COMMITTEE || peer < local)
        }
        _ => true,
    }
}

pub struct Links {
    local: NodeId,
    /// The nodes of this member that [`Self::apply_manifest`] dials.
    pub sibling_targets: Vec<(NodeId, String)>,
    /// Takes the frames about disputes, which [`Self::receive_event`] does not return.
    pub dispute_handler: Option<DisputeHandler>,
    pub endpoint: Endpoint,
    pub authenticator: Arc<CertificateAuthenticator>,
    poller: Poller,
    /// The rest of one turn of `poller`, which reads about 1 MiB from each link.
    events: VecDeque<Event>,
}

impl Links {
    /// Starts the standby thread, which runs `drive`. Returns the endpoint, which has no listener.
    pub fn spawn_thread<F: Future<Output = ()>>(
        local: NodeId,
        identity: TlsIdentity,
        faults: Option<Faults>,
        drive: impl FnOnce(Self) -> F + Send + 'static,
    ) -> anyhow::Result<Endpoint> {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        if matches!(local, NodeId::Aggregator { .. }) {
            builder.on_thread_park(|| std::thread::sleep(WAKE_INTERVAL.get()));
        }
        let runtime = builder.enable_all().thread_name("standby-disk").build();
        // It lives as long as the process. Dropping it in the caller's runtime would panic.
        let runtime = &*Box::leak(Box::new(
            runtime.context("cannot start the standby runtime")?,
        ));
        let config = EndpointConfig {
            local,
            certificate_chain: identity.certificate_chain,
            private_key: identity.private_key,
            listen: None,
            protocol: WIRE_PROTOCOL,
            secondary_protocol: None,
            trust: Trust::default(),
            faults,
        };
        let (endpoint, poller) = {
            let _context = runtime.enter();
            Endpoint::start_with_poller(config)?
        };
        let authenticator = Arc::new(CertificateAuthenticator::new(endpoint.create_signer()));
        let links = Self {
            local,
            sibling_targets: Vec::new(),
            dispute_handler: None,
            endpoint: endpoint.clone(),
            authenticator,
            poller,
            events: VecDeque::new(),
        };
        std::thread::Builder::new()
            .name("standby".to_owned())
            .spawn(move || runtime.block_on(drive(links)))
            .context("cannot start the standby thread")?;
        Ok(endpoint)
    }

    /// Returns the next event. It reads the sockets only when no event is left, so a slow caller holds its
    /// peers back through TCP. Cancelling it loses nothing.
    pub async fn receive_event(&mut self) -> Event {
        loop {
            while let Some(event) = self.events.pop_front() {
                if !self.divert_dispute_frame(&event) {
                    return event;
                }
            }
            std::future::poll_fn(|context| self.poller.poll_ready(context)).await;
            self.poller.transfer_frames(|event| {
                if let Event::Frame(peer, frame) = &event {
                    let name = nilhaven_publishing::get_message_name(*peer, self.local, frame);
                    hop_trace::count_message(
                        ["Tables", name.unwrap_or("Dispute")],
                        frame.len(),
                        true,
                    );
                }
                (self.events).push_back(event.map_payload(|frame| frame.into_owned().into()))
            });
            // A bulk transfer must not starve the thread's other tasks.
            tokio::task::coop::consume_budget().await;
        }
    }

    /// Returns whether `event` is a frame about disputes, which it then handles.
    fn divert_dispute_frame(&mut self, event: &Event) -> bool {
        let (Event::Frame(peer, frame), Some(handler)) = (event, &mut self.dispute_handler) else {
            return false;
        };
        let is_dispute = frame.first() == Some(&nilhaven_disputes::FRAME_TAG);
        if is_dispute {
            let result = handler(*peer, frame).map(|reply| {
                if let Some(reply) = reply {
                    self.endpoint.send(*peer, reply);
                }
            });
            self.check_frame_result(*peer, result);
        }
        is_dispute
    }

    /// Trusts the organizations of `manifest`, dials its aggregators, and returns its topology.
    pub fn apply_manifest(&mut self, manifest: &Manifest) -> Topology {
        let (local, trust) = (self.local, Trust::from_manifest(manifest));
        self.authenticator.set_trust(trust.clone());
        (self.endpoint).set_trust(trust.with_role_filter(move |peer| may_connect(local, peer)));
        let mut targets = list_aggregator_addresses(manifest);
        targets.retain(|&(peer, _)| should_dial(local, peer));
        targets.extend_from_slice(&self.sibling_targets);
        self.endpoint.set_dial_targets(targets);
        Topology::new(manifest)
    }

    /// Like [`Self::apply_manifest`], for a member node.
    pub fn apply_publishing_manifest(&mut self, publishing: &PublishingManifest) -> Arc<Topology> {
        let topology = self.apply_manifest(&publishing.manifest);
        Arc::new(topology.with_approved_hash(publishing.approved_hash))
    }

    pub fn send_frame(&self, transmit: Transmit) {
        self.endpoint.send(transmit.destination, transmit.frame);
    }

    /// Closes the connection to `peer` if handling its frame had the `result` of an error.
    pub fn check_frame_result(&self, peer: NodeId, result: Result<(), FrameError>) {
        if let Err(error) = result {
            tracing::warn!(%peer, %error, "closing the standby connection after an invalid frame");
            metrics::counter!("nilhaven_invalid_frames_total").increment(1);
            self.endpoint.disconnect(peer);
        }
    }
}
