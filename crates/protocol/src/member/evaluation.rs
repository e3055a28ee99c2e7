//! One OPRF request: asks the t nearest servers, and others if one is late.

use nilhaven_crypto::oprf::Element;
use smallvec::SmallVec;

use super::links::{AggregatorNode, Links};
use crate::message::{
    Allowance, Evaluate, MAX_MERGED_ELEMENTS, MemberMessage, NodeBits, Outbox, Rejection,
};
use crate::time::{MILLISECOND, Micros};

/// The partial evaluations of t servers.
pub type Partials = SmallVec<[(AggregatorNode, Vec<Element>); 4]>;

/// A generous bound on a server's time for one element.
const ELEMENT_TIME: Micros = 100;
/// How long an import's request may wait behind other work before it is hedged.
const IMPORT_QUEUE_TIME: Micros = 2_000 * MILLISECOND;
/// The least time past the round trip after which a request is hedged.
const MIN_HEDGE_MARGIN: Micros = 8 * MILLISECOND;
/// How many requests to unsuspected servers a gateway may hedge beyond its budget.
const HEDGE_BURST_COUNT: usize = 24;

struct Request {
    server: AggregatorNode,
    sent_at: Micros,
    /// Whether the server was suspect already, so that no better one was left.
    was_suspect: bool,
    /// When another server is asked; `None` once that has happened.
    hedge_at: Option<Micros>,
}

pub(super) struct Evaluation {
    /// Its `expires_at` is on the local clock.
    message: Evaluate,
    asked: NodeBits,
    requests: SmallVec<[Request; 5]>,
    partials: Partials,
    rejection: Rejection,
}

impl Evaluation {
    pub fn new(message: Evaluate) -> Self {
        Self {
            message,
            asked: 0,
            requests: SmallVec::new(),
            partials: Partials::new(),
            rejection: Rejection::Unavailable,
        }
    }

    pub fn get_timeout(&self) -> Micros {
        let hedge_times = self.requests.iter().filter_map(|request| request.hedge_at);
        hedge_times.fold(self.message.expires_at, Micros::min)
    }

    /// Takes a reply. Returns how long it took, if it is typical of a query's OPRF request.
    pub fn handle_reply(
        &mut self,
        server: AggregatorNode,
        result: Result<Vec<Element>, Rejection>,
        now: Micros,
    ) -> Option<Micros> {
        let index = self
            .requests
            .iter()
            .position(|request| request.server == server)?;
        let request = self.requests.swap_remove(index);
        match result {
            Ok(elements) => self.partials.push((server, elements)),
            Err(rejection) => self.rejection = rejection,
        }
        let is_typical = self.message.elements.len() <= MAX_MERGED_ELEMENTS
            && self.message.allowance == Allowance::Live;
        is_typical.then_some(now.saturating_sub(request.sent_at))
    }

    /// Asks as many servers as are needed. Returns the result once there is one.
    pub fn poll(
        &mut self,
        links: &mut Links,
        now: Micros,
        outbox: &mut Outbox,
    ) -> Option<Result<Partials, Rejection>> {
        let threshold = links.threshold;
        if self.partials.len() >= threshold {
            return Some(Ok(std::mem::take(&mut self.partials)));
        }
        self.requests
            .retain(|request| links.get(request.server).is_some());
        if self.asked == 0 {
            links.hedge_budget.add_requests(threshold);
        }
        let hedge_margin = links.oprf_margin.get().max(MIN_HEDGE_MARGIN);
        let (mut on_time_count, mut needed_count) = (self.partials.len(), threshold);
        for request in &mut self.requests {
            let Some(hedge_at) = request.hedge_at else {
                continue;
            };
            let has_failed = links.is_suspect(request.server, now) && !request.was_suspect;
            if has_failed || (now >= hedge_at && links.hedge_budget.try_spend(HEDGE_BURST_COUNT)) {
                request.hedge_at = None;
                // One more, since the next server may have failed together with this one.
                if !has_failed && links.hedge_budget.try_spend(HEDGE_BURST_COUNT) {
                    needed_count = threshold + 1;
                }
                if let Some(link) = links.get_mut(request.server) {
                    link.is_lagging = true;
                }
            } else {
                if now >= hedge_at {
                    request.hedge_at = Some(now + hedge_margin);
                }
                on_time_count += 1;
            }
        }
        while on_time_count < needed_count && now < self.message.expires_at {
            let Some(link) = links.select_oprf_server(self.asked, self.message.request_id, now)
            else {
                break;
            };
            let server = link.node;
            let work_time = match self.message.allowance {
                Allowance::Live => ELEMENT_TIME * self.message.elements.len() as Micros,
                Allowance::Import => IMPORT_QUEUE_TIME,
            };
            self.requests.push(Request {
                server,
                sent_at: now,
                was_suspect: link.is_suspect(now),
                hedge_at: Some(now + link.round_trip + work_time + hedge_margin),
            });
            self.asked |= 1 << server.aggregator;
            on_time_count += 1;
            let message = Evaluate {
                expires_at: link.convert_time(self.message.expires_at),
                ..self.message.clone()
            };
            outbox.send(server.into(), MemberMessage::Evaluate(message));
        }
        let is_possible = self.partials.len() + self.requests.len() >= threshold;
        (!is_possible || now >= self.message.expires_at).then_some(Err(self.rejection))
    }
}
