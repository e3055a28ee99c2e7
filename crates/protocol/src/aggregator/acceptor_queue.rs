//! Lends the acceptor to one job at a time, and queues its messages meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use nilhaven_attestation::{AttestationError, RecoveryWait};
use nilhaven_manifest::{AggregatorSecrets, MemberId};

use super::acceptor::{Acceptor, AcceptorState};
use super::node::{AggregatorEvent, AggregatorJobOutput, AggregatorStage};
use super::recovery_source::PendingPage;
use super::run_log::SyncedLog;
use crate::consortium::Versions;
use crate::decision_store::{DecisionStore, Sequence};
use crate::fence::FenceRequest;
use crate::member::AggregatorAddress;
use crate::message::{AcceptorMessage, Outbox};
use crate::node::{DroppedWork, Job, JobKind};
use crate::time::{MedianClocks, Micros};
use crate::timing::{MAX_SLACK, QUERY_LIFETIME, REFRESH_INTERVAL};

/// Several seconds of messages at peak. Further ones are dropped, like frames on a full link.
const MAX_QUEUED_MESSAGES: usize = 8_192;
/// Each recovering node waits for one page at a time. Further ones are dropped and requested again.
const MAX_UNREAD_PAGES: usize = 64;

/// The result of one of the acceptor's jobs.
pub struct AcceptorOutput<S> {
    /// `None` if the job has read a page.
    acceptor: Option<Box<Acceptor<S>>>,
    outbox: Outbox,
    pages: io::Result<Vec<PendingPage>>,
}

struct QueuedMessage {
    sender: AggregatorAddress,
    message: AcceptorMessage,
    queued_at: Micros,
}

impl QueuedMessage {
    fn has_expired(&self, now: Micros) -> bool {
        matches!(
            self.message,
            AcceptorMessage::Prepare(_) | AcceptorMessage::Accept(_)
        ) && now >= self.queued_at + QUERY_LIFETIME
    }
}

pub(super) struct AcceptorQueue<S> {
    /// `None` while a job has it, or there is no store.
    acceptor: Option<Box<Acceptor<S>>>,
    is_attached: bool,
    has_new_attestation: bool,
    messages: Vec<QueuedMessage>,
    /// The last request of each member node.
    pub fence_requests: BTreeMap<(MemberId, u8), FenceRequest>,
    /// As of the last [`Self::release_votes`].
    pub synced_log: Option<SyncedLog>,
    /// The last median of the members' observed times, and the local time of that reading.
    pub members_time: Option<(u64, Micros)>,
    new_versions: Option<Versions<AggregatorSecrets>>,
    synced_sequence: Sequence,
    error: Option<io::Error>,
    state: AcceptorState,
    unread_page_count: usize,
    next_job_at: Micros,
    /// When the oldest message of the running job arrived, if the job votes.
    job_queued_at: Option<Micros>,
    /// The same for each finished job whose last write is not yet synced, with that write.
    unsynced_jobs: VecDeque<(Sequence, Micros)>,
}

impl<S> Default for AcceptorQueue<S> {
    fn default() -> Self {
        Self {
            acceptor: None,
            is_attached: false,
            has_new_attestation: false,
            messages: Vec::new(),
            fence_requests: BTreeMap::new(),
            synced_log: None,
            members_time: None,
            new_versions: None,
            synced_sequence: 0,
            error: None,
            state: AcceptorState::default(),
            unread_page_count: 0,
            next_job_at: 0,
            job_queued_at: None,
            unsynced_jobs: VecDeque::new(),
        }
    }
}

impl<S: DecisionStore + Send + 'static> AcceptorQueue<S> {
    pub fn attach(&mut self, acceptor: Acceptor<S>) {
        assert!(!self.is_attached, "the previous store has not failed");
        self.acceptor = Some(Box::new(acceptor));
        (self.is_attached, self.synced_sequence, self.next_job_at) = (true, 0, 0);
    }

    pub fn get_store(&self) -> Option<&S> {
        Some(self.acceptor.as_ref()?.get_store())
    }

    pub fn set_versions(&mut self, versions: Versions<AggregatorSecrets>) {
        self.new_versions = Some(versions);
    }

    pub fn attest_disk(&mut self, incarnation: u64) -> Result<(), AttestationError> {
        RecoveryWait::check_attestation(self.state.wait, incarnation)?;
        self.has_new_attestation = true;
        Ok(())
    }

    pub fn push_message(
        &mut self,
        sender: AggregatorAddress,
        message: AcceptorMessage,
        events: &mut VecDeque<AggregatorEvent>,
        now: Micros,
    ) {
        if self.messages.len() >= MAX_QUEUED_MESSAGES {
            events.push_back(AggregatorEvent::WorkDropped(
                DroppedWork::ExcessAcceptorMessage,
            ));
        } else if self.is_attached {
            self.messages.push(QueuedMessage {
                sender,
                message,
                queued_at: now,
            });
        }
    }

    pub fn handle_sync_result(&mut self, result: io::Result<Sequence>) {
        match result {
            Ok(sequence) => self.synced_sequence = sequence,
            Err(error) if self.is_attached => drop(self.error.get_or_insert(error)),
            Err(_) => {}
        }
    }

    pub fn handle_output(
        &mut self,
        output: AcceptorOutput<S>,
        outbox: &mut Outbox,
        jobs: &mut VecDeque<Job<AggregatorJobOutput<S>>>,
    ) {
        match output.acceptor {
            Some(acceptor) => {
                let sequence = acceptor.get_last_sequence();
                self.unsynced_jobs
                    .extend(self.job_queued_at.take().map(|time| (sequence, time)));
                self.acceptor = Some(acceptor);
            }
            None => self.unread_page_count -= 1,
        }
        let pages = match output.pages {
            Ok(pages) => pages,
            Err(error) => return self.handle_sync_result(Err(error)),
        };
        outbox.append(output.outbox);
        for page in pages
            .into_iter()
            .take(MAX_UNREAD_PAGES - self.unread_page_count)
        {
            self.unread_page_count += 1;
            jobs.push_back(Job {
                kind: JobKind::ReadPage,
                item_count: 1,
                is_bulk: false,
                run: Box::new(move |_| {
                    let mut outbox = Outbox::default();
                    let pages = page.read_and_send(&mut outbox).map(|()| Vec::new());
                    AggregatorJobOutput::Acceptor(AcceptorOutput {
                        acceptor: None,
                        outbox,
                        pages,
                    })
                }),
            });
        }
    }

    /// Sends the votes that have been synced, or drops the acceptor after an error. Returns its state.
    pub fn release_votes(
        &mut self,
        outbox: &mut Outbox,
        events: &mut VecDeque<AggregatorEvent>,
        now: Micros,
    ) -> AcceptorState {
        let Some(acceptor) = &mut self.acceptor else {
            return self.state;
        };
        let previous = self.state;
        if let Some(error) = self.error.take() {
            *self = Self {
                unread_page_count: self.unread_page_count,
                members_time: self.members_time,
                ..Self::default()
            };
            events.push_back(AggregatorEvent::StoreFailed(error));
        } else {
            acceptor.handle_synced(self.synced_sequence, now, outbox);
            self.state = acceptor.get_state();
            self.synced_log = acceptor.get_synced_log().cloned();
            while let Some((_, queued_at)) = self
                .unsynced_jobs
                .pop_front_if(|job| job.0 <= self.synced_sequence)
            {
                let time = now.saturating_sub(queued_at);
                events.push_back(AggregatorEvent::StageTimed(AggregatorStage::Vote, time));
            }
        }
        let get_key = |state: AcceptorState| {
            (
                state.is_voting,
                state.is_in_handover,
                state.future_watermark_ms,
                state.is_superseded,
                state.is_disk_full,
                state.is_disk_stalled,
                state.was_disk_attested,
                state.usable_epoch > 0,
            )
        };
        if get_key(previous) != get_key(self.state) {
            events.push_back(AggregatorEvent::AcceptorChanged(self.state));
        }
        self.state
    }

    /// Returns a job for the queued messages and the acceptor's timers, if one is due.
    pub fn start_job(
        &mut self,
        committee_unix_ms: Option<MedianClocks>,
        events: &mut VecDeque<AggregatorEvent>,
        now: Micros,
    ) -> Option<Job<AggregatorJobOutput<S>>> {
        // A request that only renews a lease waits for the next job.
        let is_urgent =
            |request: &FenceRequest| request.known_digest.is_none() || !request.new_tags.is_empty();
        let mut acceptor = self.acceptor.take_if(|acceptor| {
            !self.messages.is_empty()
                || now >= self.next_job_at
                || acceptor.can_answer_fence_requests()
                || self.fence_requests.values().any(is_urgent)
        })?;
        acceptor.fence_requests.append(&mut self.fence_requests);
        self.next_job_at = now
            + if self.state.is_voting {
                REFRESH_INTERVAL
            } else {
                MAX_SLACK
            };
        if let Some(versions) = self.new_versions.take() {
            acceptor.set_versions(versions);
        }
        if let Some((unix_ms, read_at)) = self.members_time {
            acceptor.set_members_time(unix_ms, read_at);
        }
        if std::mem::take(&mut self.has_new_attestation) {
            acceptor.attest_disk();
        }

        let mut messages = std::mem::take(&mut self.messages);
        let expired = messages.extract_if(.., |queued| queued.has_expired(now));
        events.extend(
            expired.map(|_| AggregatorEvent::WorkDropped(DroppedWork::ExpiredAcceptorMessage)),
        );
        let count_registers = |queued: &QueuedMessage| match &queued.message {
            AcceptorMessage::Accept(accept) => accept.proposal.entries.len(),
            _ => 0,
        };
        let item_count = messages.iter().map(count_registers).sum();
        self.job_queued_at =
            (item_count > 0 && self.state.is_voting).then(|| messages[0].queued_at);
        Some(Job {
            kind: JobKind::Vote,
            item_count,
            is_bulk: false,
            run: Box::new(move |now| {
                let mut outbox = Outbox::default();
                let run_acceptor = || {
                    let mut pages = Vec::new();
                    for QueuedMessage {
                        sender, message, ..
                    } in messages
                    {
                        pages.extend(acceptor.handle_message(sender, message, now, &mut outbox)?);
                    }
                    acceptor.handle_tick(now, committee_unix_ms, &mut outbox)?;
                    acceptor.answer_fence_requests(&mut outbox)?;
                    Ok(pages)
                };
                let pages = run_acceptor();
                AggregatorJobOutput::Acceptor(AcceptorOutput {
                    acceptor: Some(acceptor),
                    outbox,
                    pages,
                })
            }),
        })
    }

    pub fn get_timeout(&self) -> Micros {
        self.acceptor
            .as_ref()
            .map_or(Micros::MAX, |_| self.next_job_at)
    }
}
