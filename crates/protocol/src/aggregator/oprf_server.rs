//! Evaluates blinded identifiers with the key share. One step's requests from all links share jobs,
//! which fills the curve kernel's lanes.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use nilhaven_crypto::oprf::{Element, KeyShare};
use nilhaven_manifest::NodeId;

use super::node::AggregatorJobOutput;
use crate::consortium::GRACE_PERIOD;
use crate::message::{AggregatorMessage, Allowance, Evaluate, HealthReport, Outbox, Rejection};
use crate::node::{Job, JobKind};
use crate::time::Micros;
use crate::timing::MAX_MARGIN;

/// The most elements of one priority that wait for a thread: about a second of one core's work.
const MAX_QUEUED_ELEMENTS: usize = 65_536;
/// The number from which background queries are shed. A live query behind them is still in time.
const MAX_ELEMENTS_BEFORE_BACKGROUND: usize = MAX_QUEUED_ELEMENTS / 32;

struct QueuedRequest {
    gateway: NodeId,
    message: Evaluate,
}

impl QueuedRequest {
    fn send_reply(
        &self,
        result: Result<Vec<Element>, Rejection>,
        health: HealthReport,
        outbox: &mut Outbox,
    ) {
        let reply = AggregatorMessage::Evaluated {
            request_id: self.message.request_id,
            result,
            health,
        };
        outbox.send(self.gateway, reply);
    }
}

/// The replies of one job.
pub struct Evaluations {
    replies: Outbox,
    element_count: usize,
    is_bulk: bool,
    /// How long the job waited for a thread.
    wait: Micros,
}

#[derive(Default)]
struct Queue {
    requests: VecDeque<QueuedRequest>,
    /// The elements in `requests` and in unfinished jobs.
    element_count: usize,
}

pub(super) struct OprfServer {
    /// By roster.
    key_shares: BTreeMap<u32, Arc<KeyShare>>,
    /// When all shares but the newest are erased.
    erase_at: Micros,
    /// The requests for queries, and the bulk ones.
    queues: [Queue; 2],
    /// The smoothed wait of a query's job for a thread.
    pub mean_wait: Micros,
    /// The node's load, which every reply reports.
    pub health: HealthReport,
}

impl OprfServer {
    pub fn new(roster: u32, key_share: KeyShare) -> Self {
        Self {
            key_shares: BTreeMap::from([(roster, Arc::new(key_share))]),
            erase_at: 0,
            queues: Default::default(),
            mean_wait: 0,
            health: HealthReport::default(),
        }
    }

    pub fn add_key_share(&mut self, roster: u32, key_share: KeyShare, now: Micros) {
        self.key_shares.insert(roster, Arc::new(key_share));
        self.erase_at = now + GRACE_PERIOD;
    }

    /// Queues or refuses `message`. `is_granted` says whether its member's quota has paid for it.
    pub fn handle_request(
        &mut self,
        gateway: NodeId,
        message: Evaluate,
        is_granted: bool,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        while self.key_shares.len() > 1 && now >= self.erase_at {
            self.key_shares.pop_first();
        }
        let queue = &mut self.queues[usize::from(message.is_bulk)];
        let element_limit = match message.allowance {
            Allowance::Background => MAX_ELEMENTS_BEFORE_BACKGROUND,
            Allowance::Live | Allowance::Import => MAX_QUEUED_ELEMENTS,
        };
        let request = QueuedRequest { gateway, message };
        if !is_granted {
            request.send_reply(Err(Rejection::QuotaExceeded), self.health, outbox);
        } else if queue.element_count >= element_limit {
            request.send_reply(Err(Rejection::Overloaded), self.health, outbox);
        } else {
            queue.element_count += request.message.elements.len();
            queue.requests.push_back(request);
        }
    }

    /// Moves the queued requests into jobs that are small enough to run side by side. A job takes no further
    /// request once it has `job_size` elements.
    pub fn start_jobs<S>(
        &mut self,
        jobs: &mut VecDeque<Job<AggregatorJobOutput<S>>>,
        job_size: usize,
        queued_at: Micros,
    ) {
        for (queue, is_bulk) in self.queues.iter_mut().zip([false, true]) {
            while let Some(roster) = queue.requests.front().map(|request| request.message.roster) {
                let (mut requests, mut element_count) = (Vec::new(), 0);
                while let Some(request) = queue.requests.pop_front_if(|request| {
                    request.message.roster == roster && element_count < job_size
                }) {
                    element_count += request.message.elements.len();
                    requests.push(request);
                }
                let (key_share, health) = (self.key_shares.get(&roster).cloned(), self.health);
                jobs.push_back(Job {
                    kind: JobKind::Evaluate {
                        request_count: requests.len(),
                    },
                    item_count: element_count,
                    is_bulk,
                    run: Box::new(move |now| {
                        let replies =
                            evaluate_requests(key_share.as_deref(), requests, health, now);
                        AggregatorJobOutput::Evaluations(Evaluations {
                            replies,
                            element_count,
                            is_bulk,
                            wait: now.saturating_sub(queued_at),
                        })
                    }),
                });
            }
        }
    }

    pub fn handle_evaluations(&mut self, evaluations: Evaluations, outbox: &mut Outbox) {
        self.queues[usize::from(evaluations.is_bulk)].element_count -= evaluations.element_count;
        if !evaluations.is_bulk {
            self.mean_wait = (1023 * self.mean_wait + evaluations.wait.min(MAX_MARGIN)) / 1024;
        }
        outbox.append(evaluations.replies);
    }
}

fn evaluate_requests(
    key_share: Option<&KeyShare>,
    mut requests: Vec<QueuedRequest>,
    health: HealthReport,
    now: Micros,
) -> Outbox {
    let mut replies = Outbox::default();
    for request in requests.extract_if(.., |request| now >= request.message.expires_at) {
        request.send_reply(Err(Rejection::Overloaded), health, &mut replies);
    }
    let Some(key_share) = key_share else {
        for request in requests {
            request.send_reply(Err(Rejection::Unavailable), health, &mut replies);
        }
        return replies;
    };
    let elements = Vec::from_iter(requests.iter().map(|request| &request.message.elements[..]));
    for (request, result) in requests.iter().zip(key_share.evaluate_requests(&elements)) {
        request.send_reply(result.or(Err(Rejection::Unavailable)), health, &mut replies);
    }
    replies
}
