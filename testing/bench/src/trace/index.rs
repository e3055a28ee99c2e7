//! The events of all nodes, arranged by query and by message.

use std::collections::{BTreeSet, HashMap, HashSet};

use nilhaven_manifest::NodeId;
use nilhaven_protocol::hop_trace::{Closing, Event, FinishedQuery, Mark, is_in_sample};
use nilhaven_protocol::message::Rejection;
use rayon::prelude::*;

use super::{RunTrace, TracedNode};

/// A position in [`RunTrace::nodes`].
pub(super) type NodeIndex = usize;

/// A reading of the clock of one node's machine, in microseconds since its boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Stamp {
    pub node: NodeIndex,
    pub time_us: i64,
}

impl Stamp {
    pub fn add_time(self, time_us: i64) -> Self {
        Self {
            time_us: self.time_us + time_us,
            ..self
        }
    }
}

/// A sampled message that has arrived.
#[derive(Clone, Copy, Debug)]
pub(super) struct Transfer {
    pub mark: Mark,
    pub sender: NodeIndex,
    /// `None` if the sender has no matching event.
    pub sent_us: Option<i64>,
    pub received: Stamp,
}

impl Transfer {
    pub fn get_sending(&self) -> Option<Stamp> {
        Some(Stamp {
            node: self.sender,
            time_us: self.sent_us?,
        })
    }
}

/// What one coordinator did for a query the first time.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Attempt {
    pub node: NodeIndex,
    /// The arrival of the submission, and its cut-off. A successor may have got none.
    pub submission: Option<[Stamp; 2]>,
    pub rejection: Option<Rejection>,
    /// When it left its batch, and a position in the node's [`NodeEvents::closings`].
    pub closing: Option<(Stamp, usize)>,
    pub proposed: Option<Stamp>,
}

/// One node's events for the queries that are sampled or lost.
#[derive(Default)]
pub(super) struct NodeEvents {
    /// The first request of each query.
    pub finished: HashMap<u64, FinishedQuery>,
    pub shed: HashSet<u64>,
    /// For each ticket, the last sampled OPRF request that it joined.
    pub requests: HashMap<u64, u64>,
    pub attempts: HashMap<u64, Attempt>,
    /// Without their queries.
    pub closings: Vec<Closing>,
    /// The following are of the recording's interval, and of all queries.
    pub submission_count: u64,
    pub proposal_count: u64,
    pub batch_ids: HashSet<u64>,
    pub sync_times_us: Vec<u32>,
}

/// A message's mark, sender and receiver, whether this is its arrival, and the time.
type MessageEvent = (Mark, NodeIndex, NodeIndex, bool, i64);

pub(super) struct TraceIndex<'a> {
    pub nodes: &'a [TracedNode],
    pub events: Vec<NodeEvents>,
    /// By mark, then by arrival.
    pub transfers: Vec<Transfer>,
    /// The hosts' names, and each node's position in them.
    pub hosts: Vec<&'a str>,
    pub host_indexes: Vec<usize>,
    pub aggregators: Vec<NodeIndex>,
    node_indexes: HashMap<NodeId, NodeIndex>,
}

impl<'a> TraceIndex<'a> {
    pub fn new(trace: &'a RunTrace, sample_period: u32, lost_queries: &HashSet<u64>) -> Self {
        let nodes = &trace.nodes[..];
        let hosts = Vec::from_iter(BTreeSet::from_iter(
            nodes.iter().map(|node| node.host.as_str()),
        ));
        let mut index = Self {
            nodes,
            events: Vec::new(),
            transfers: Vec::new(),
            host_indexes: (nodes.iter())
                .map(|node| hosts.partition_point(|host| *host < node.host.as_str()))
                .collect(),
            hosts,
            aggregators: (0..nodes.len())
                .filter(|&node| matches!(nodes[node].node_id, NodeId::Aggregator { .. }))
                .collect(),
            node_indexes: nodes.iter().map(|node| node.node_id).zip(0..).collect(),
        };
        let is_kept = |query| is_in_sample(query, sample_period) || lost_queries.contains(&query);
        let (events, messages): (_, Vec<_>) = (0..nodes.len())
            .into_par_iter()
            .map(|node| index.read_events(node, &is_kept))
            .unzip();
        (index.events, index.transfers) = (events, pair_messages(messages.concat()));
        index
    }

    fn read_events(
        &self,
        node: NodeIndex,
        is_kept: &impl Fn(u64) -> bool,
    ) -> (NodeEvents, Vec<MessageEvent>) {
        let (mut events, mut messages) = (NodeEvents::default(), Vec::new());
        let Some(recording) = &self.nodes[node].recording else {
            return (events, messages);
        };
        for (time, event) in recording.events.iter_events() {
            let stamp = self.create_stamp(node, time);
            let is_counted =
                (recording.started_at..recording.started_at + recording.duration).contains(&time);
            let mut update_attempt = |query: u64, update: &dyn Fn(&mut Attempt)| {
                if is_kept(query) {
                    update(events.attempts.entry(query).or_insert(Attempt {
                        node,
                        ..Attempt::default()
                    }));
                }
            };
            match event {
                Event::Sent(peer, mark) => messages.extend(
                    self.find_node(peer)
                        .map(|peer| (mark, node, peer, false, stamp.time_us)),
                ),
                Event::Received(peer, mark) => messages.extend(
                    self.find_node(peer)
                        .map(|peer| (mark, peer, node, true, stamp.time_us)),
                ),
                Event::JoinedRequest(ticket, request_id) => {
                    events.requests.insert(ticket, request_id);
                }
                Event::Finished(query) => drop(events.finished.entry(query.query).or_insert(query)),
                Event::Shed(query) => drop(events.shed.insert(query)),
                Event::Submitted {
                    query,
                    time_to_cut_off,
                } => {
                    let times = [
                        stamp,
                        stamp.add_time(time_to_cut_off.clamp(-MAX_CUT_OFF_US, MAX_CUT_OFF_US)),
                    ];
                    update_attempt(query, &|attempt| {
                        attempt.submission = attempt.submission.or(Some(times))
                    });
                    events.submission_count += u64::from(is_counted);
                }
                Event::Rejected(query, rejection) => update_attempt(query, &|attempt| {
                    attempt.rejection = attempt.rejection.or(Some(rejection))
                }),
                Event::Closed(mut closing) => {
                    let entry = (stamp, events.closings.len());
                    for query in std::mem::take(&mut closing.queries) {
                        update_attempt(query, &|attempt| {
                            attempt.closing = attempt.closing.or(Some(entry))
                        });
                    }
                    events
                        .batch_ids
                        .extend(is_counted.then_some(closing.batch_id));
                    events.closings.push(closing);
                }
                Event::Proposed(queries) => {
                    for query in queries {
                        update_attempt(query, &|attempt| {
                            attempt.proposed = attempt.proposed.or(Some(stamp))
                        });
                    }
                    events.proposal_count += u64::from(is_counted);
                }
                Event::Synced(time_us) => events
                    .sync_times_us
                    .extend(is_counted.then_some(time_us as u32)),
            }
        }
        (events, messages)
    }

    pub fn find_node(&self, node_id: NodeId) -> Option<NodeIndex> {
        self.node_indexes.get(&node_id).copied()
    }

    /// Converts a reading of the monotonic clock of `node`.
    pub fn create_stamp(&self, node: NodeIndex, time: u64) -> Stamp {
        let origin =
            (self.nodes[node].recording.as_ref()).map_or(0, |recording| recording.clock_origin);
        Stamp {
            node,
            time_us: (origin + time) as i64,
        }
    }

    /// Returns the time since the start of the node's recording, on which nodes agree to within their links' delays.
    pub fn get_run_time_us(&self, stamp: Stamp) -> i64 {
        let started_at =
            (self.nodes[stamp.node].recording.as_ref()).map_or(0, |recording| recording.started_at);
        stamp.time_us - self.create_stamp(stamp.node, started_at).time_us
    }

    /// Returns the arrivals of `mark` at `receiver`, in order.
    pub fn list_arrivals(&self, mark: Mark, receiver: NodeIndex) -> &[Transfer] {
        let get_key = |transfer: &Transfer| (transfer.mark, transfer.received.node);
        let start = self
            .transfers
            .partition_point(|transfer| get_key(transfer) < (mark, receiver));
        let length = self.transfers[start..]
            .partition_point(|transfer| get_key(transfer) == (mark, receiver));
        &self.transfers[start..start + length]
    }

    /// Returns what each coordinator did for `query`.
    pub fn iter_attempts(&self, query: u64) -> impl Iterator<Item = &Attempt> {
        (self.aggregators.iter()).filter_map(move |&node| self.events[node].attempts.get(&query))
    }

    /// Returns when the query of `attempt` left its batch, and the batch's state then.
    pub fn get_closing(&self, attempt: &Attempt) -> Option<(Stamp, &Closing)> {
        let (stamp, position) = attempt.closing?;
        Some((stamp, &self.events[attempt.node].closings[position]))
    }

    /// Returns the name under which `node` is compared with others: its machine's, unless there is only one.
    pub fn get_machine_name(&self, node: NodeIndex) -> &'a str {
        let node = &self.nodes[node];
        if self.hosts.len() > 1 {
            &node.host
        } else {
            &node.name
        }
    }
}

/// A gateway may send any cut-off.
const MAX_CUT_OFF_US: i64 = 60_000_000;

/// Pairs the n-th sending of a mark on a link with its n-th arrival, unless their numbers differ.
fn pair_messages(mut messages: Vec<MessageEvent>) -> Vec<Transfer> {
    messages.par_sort_unstable();
    let mut transfers = Vec::with_capacity(messages.len() / 2);
    for link in
        messages.chunk_by(|left, right| (left.0, left.1, left.2) == (right.0, right.1, right.2))
    {
        let (sendings, arrivals) = link.split_at(link.partition_point(|message| !message.3));
        for (position, &(mark, sender, node, _, time_us)) in arrivals.iter().enumerate() {
            transfers.push(Transfer {
                mark,
                sender,
                sent_us: (sendings.len() == arrivals.len()).then(|| sendings[position].4),
                received: Stamp { node, time_us },
            });
        }
    }
    transfers.par_sort_unstable_by_key(|transfer| (transfer.mark, transfer.received));
    transfers
}
