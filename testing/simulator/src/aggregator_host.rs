//! A simulated aggregator node: its disk, and the wiring of its state machines.

use std::io;

use nilhaven_manifest::{AggregatorSecrets, NodeId};
use nilhaven_protocol::aggregator::{Acceptor, Coordinator, Position, Proposer};
use nilhaven_protocol::consortium::Versions;
use nilhaven_protocol::decision_store::{DecisionStore as _, Sequence};
use nilhaven_protocol::member::AggregatorAddress;
use nilhaven_protocol::message::{
    AcceptorMessage, AggregatorMessage, CoordinatorMessage, MemberMessage, Message, Outbox,
};
use nilhaven_protocol::query::QueryKey;
use nilhaven_protocol::time::{MILLISECOND, Micros, Now};
use nilhaven_protocol::tuning::Tuning;
use nilhaven_protocol::value::Ballot;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::disk::{Disk, SimulatedStore};
use crate::{DiskFault, Frame, Mode, SimulationRng};

/// The tick interval without a coordinator.
const PROPOSER_TICK_INTERVAL: Micros = 40 * MILLISECOND;

/// What proposes on a node, by [`Mode`].
pub(crate) enum Front {
    Proposer(Box<Proposer>),
    Coordinator(Box<Coordinator>),
}

/// A running aggregator node.
pub(crate) struct Process {
    pub front: Front,
    pub acceptor: Acceptor<SimulatedStore>,
    /// The last write for which a sync has been scheduled.
    pub requested_sequence: Sequence,
    pub synced_sequence: Sequence,
    pub has_voted: bool,
    /// Whether a proposer's timers fire late, so that it still counts very old promises.
    pub is_timer_stalled: bool,
}

pub(crate) struct AggregatorHost {
    pub position: Position,
    disk: Disk,
    /// Whether the disk has lost synced writes, and no recovery has completed since.
    pub has_bad_disk: bool,
    pub is_disk_stalled: bool,
    pub process: Option<Process>,
}

impl AggregatorHost {
    pub fn new(position: Position) -> Self {
        Self {
            position,
            disk: Disk::default(),
            has_bad_disk: false,
            is_disk_stalled: false,
            process: None,
        }
    }

    pub fn create_front(
        &self,
        mode: Mode,
        tuning: Tuning,
        versions: &Versions<AggregatorSecrets>,
        rng: &mut SimulationRng,
    ) -> Front {
        let seed = rng.random();
        if mode == Mode::Registers {
            return Front::Proposer(Box::new(Proposer::new(
                self.position,
                StdRng::from_seed(seed),
            )));
        }
        Front::Coordinator(Box::new(Coordinator::new(
            self.position,
            tuning,
            versions.clone(),
            seed,
            0,
        )))
    }

    /// Opens the store and starts an acceptor beside `front`.
    pub fn start_acceptor(
        &mut self,
        front: Front,
        versions: &Versions<AggregatorSecrets>,
        now: Micros,
        rng: &mut SimulationRng,
    ) -> io::Result<()> {
        let store = self.disk.open_store()?;
        self.process = Some(Process {
            front,
            acceptor: Acceptor::new(self.position, versions.clone(), store, rng.random(), now),
            requested_sequence: 0,
            synced_sequence: 0,
            has_voted: false,
            is_timer_stalled: false,
        });
        Ok(())
    }

    /// Returns whether the node could promise `key` with no knowledge of a vote in `ballot` or later.
    pub fn is_unaware(&self, key: &QueryKey, ballot: Ballot) -> bool {
        let Some(process) = self.process.as_ref().filter(|_| !self.has_bad_disk) else {
            return false;
        };
        let store = process.acceptor.get_store();
        key.query_id.get_timestamp_ms() >= store.get_marks().watermark_ms
            && !matches!(store.get(key), Ok(Some(value)) if value.ballot >= ballot)
    }

    /// Ends the acceptor, and returns the front, which survives a mere disk error.
    pub fn stop_acceptor(&mut self, fault: DiskFault, rng: &mut SimulationRng) -> Option<Front> {
        let process = self.process.take()?;
        self.disk.apply_crash(
            process.acceptor.get_store(),
            process.synced_sequence,
            fault,
            rng,
        );
        self.has_bad_disk |= fault.is_bad_disk();
        Some(process.front)
    }
}

impl Process {
    pub fn set_versions(&mut self, versions: &Versions<AggregatorSecrets>) {
        self.acceptor.set_versions(versions.clone());
        if let Front::Coordinator(coordinator) = &mut self.front {
            coordinator.set_versions(versions.clone());
        }
    }

    /// Passes the acceptor's state to the front.
    pub fn publish_state(&mut self) {
        let state = self.acceptor.get_state();
        match &mut self.front {
            Front::Proposer(proposer) => proposer.observe_epoch(state.usable_epoch),
            Front::Coordinator(coordinator) => coordinator.set_acceptor_state(state),
        }
    }

    pub fn handle_frame(&mut self, frame: Frame, now: Now, outbox: &mut Outbox) -> io::Result<()> {
        let time = now.monotonic;
        match (frame.message, frame.sender, &mut self.front) {
            (
                Message::Acceptor(message),
                NodeId::Aggregator {
                    aggregator,
                    committee,
                },
                front,
            ) => {
                match (front, &message) {
                    (Front::Coordinator(coordinator), _) => {
                        coordinator.observe_acceptor_message(aggregator, &message, time);
                    }
                    (Front::Proposer(proposer), AcceptorMessage::Prepare(prepare)) => {
                        proposer.observe_ballot(prepare.ballot);
                    }
                    (Front::Proposer(_), _) => {}
                }
                let sender = AggregatorAddress {
                    committee,
                    aggregator,
                };
                let acceptor = &mut self.acceptor;
                if let Some(page) = acceptor.handle_message(sender, message, time, outbox)? {
                    page.read_and_send(outbox)?;
                }
            }
            (
                Message::Coordinator(message),
                NodeId::Aggregator { aggregator, .. },
                Front::Coordinator(coordinator),
            ) => {
                coordinator.handle_peer_message(aggregator, message, time, outbox);
            }
            (
                Message::Coordinator(CoordinatorMessage::Promise(promise)),
                NodeId::Aggregator { aggregator, .. },
                Front::Proposer(proposer),
            ) => proposer.handle_promise(aggregator, promise, time, outbox),
            (Message::Member(MemberMessage::Evaluate(request)), gateway, _) => {
                // Tokens are synthetic, so only the timing of an evaluation matters.
                let reply = AggregatorMessage::Evaluated {
                    request_id: request.request_id,
                    result: Ok(request.elements),
                    queue_time: 0,
                };
                outbox.send(gateway, reply);
            }
            (
                Message::Member(message),
                NodeId::Member { member, node },
                Front::Coordinator(coordinator),
            ) => {
                coordinator.handle_member_message(member, node, message, now, outbox);
            }
            (message, ..) => unreachable!("no simulated node sends {message:?} to an aggregator"),
        }
        Ok(())
    }

    pub fn handle_tick(&mut self, now: Now, outbox: &mut Outbox) -> io::Result<()> {
        let committee_unix_ms = match &mut self.front {
            Front::Proposer(proposer) => {
                if !self.is_timer_stalled && proposer.handle_tick(0, now.monotonic) {
                    proposer.send_prepares(now.monotonic, outbox);
                }
                // The node's own clock, with no median, is the worst case for safety.
                Some(now.unix_ms)
            }
            Front::Coordinator(coordinator) => {
                coordinator.handle_tick(now, outbox);
                coordinator.get_committee_unix_ms(now)
            }
        };
        self.acceptor
            .handle_tick(now.monotonic, committee_unix_ms, outbox)
    }

    /// Returns the time until the next tick, when the monotonic clock shows `now`.
    pub fn get_tick_delay(&self, now: Micros) -> Micros {
        match &self.front {
            Front::Proposer(_) => PROPOSER_TICK_INTERVAL,
            Front::Coordinator(coordinator) => coordinator
                .get_next_tick()
                .saturating_sub(now)
                .max(MILLISECOND),
        }
    }
}
