//! The hop trace's view of the messages that a node sends and receives.

use nilhaven_manifest::NodeId;

use super::{
    Event, Mark, count_message, hash_query_id, is_on, is_sampled, read_time, record_event,
};
use crate::message::{
    AcceptorMessage, AggregatorMessage, BatchReply, CoordinatorMessage, MemberMessage, Message,
    StandbyReply,
};

/// Returns the marks of the sampled queries, batch or request in `message`.
fn list_marks(message: &Message) -> Vec<Mark> {
    let sample =
        |id: u64, create_mark: &dyn Fn(u64) -> Mark| is_sampled(id).then(|| create_mark(id));
    Vec::from_iter(match message {
        Message::Member(MemberMessage::Evaluate(request)) => {
            sample(request.request_id, &Mark::Evaluate)
        }
        Message::Aggregator(AggregatorMessage::Evaluated { request_id, .. }) => {
            sample(*request_id, &Mark::Evaluated)
        }
        Message::Member(MemberMessage::Submit(submit)) => {
            sample(hash_query_id(submit.query_id), &Mark::Submit)
        }
        Message::Aggregator(AggregatorMessage::Batch(request)) => {
            sample(request.batch.batch_id, &Mark::Batch)
        }
        Message::Member(MemberMessage::BatchReply { batch_id, reply }) => {
            let owner = match reply {
                BatchReply::Standby(owner, _) => Some(*owner),
                _ => None,
            };
            sample(*batch_id, &|id| Mark::Reply(id, owner))
        }
        Message::Acceptor(AcceptorMessage::Accept(accept)) => {
            let entries = accept.proposal.entries.iter();
            let marks = entries
                .filter_map(|entry| sample(hash_query_id(entry.key.query_id), &Mark::Accept));
            return marks.collect();
        }
        Message::Aggregator(AggregatorMessage::Shares(shares)) => {
            sample(hash_query_id(shares.query_id), &Mark::Shares)
        }
        Message::Member(MemberMessage::Ping(ping)) => sample(ping.sent_at, &Mark::Clock),
        Message::Aggregator(AggregatorMessage::Status(status)) => {
            sample(status.now.monotonic, &Mark::Clock)
        }
        Message::Coordinator(CoordinatorMessage::Heartbeat(heartbeat)) => {
            sample(heartbeat.now.monotonic, &Mark::Clock)
        }
        _ => None,
    })
}

/// Records that `message` is queued, and returns the marks to record once its frame is complete.
pub(crate) fn mark_message(message: &Message) -> Vec<Mark> {
    if !is_on() {
        return Vec::new();
    }
    match message {
        Message::Acceptor(AcceptorMessage::Accept(accept)) => record_event(|| {
            let entries = accept.proposal.entries.iter();
            Event::Proposed(
                entries
                    .map(|entry| hash_query_id(entry.key.query_id))
                    .collect(),
            )
        }),
        Message::Aggregator(AggregatorMessage::Rejected {
            query_id,
            rejection,
        }) => record_event(|| Event::Rejected(hash_query_id(*query_id), *rejection)),
        _ => {}
    }
    list_marks(message)
}

/// Records and counts `message`, which has taken `byte_count` bytes.
pub(crate) fn record_received(
    [sender, receiver]: [NodeId; 2],
    message: &Message,
    byte_count: usize,
    starts_frame: bool,
) {
    if !is_on() {
        return;
    }
    if sender != receiver {
        count_message(get_kind(message), byte_count, starts_frame);
    }
    if let Message::Member(MemberMessage::Submit(submit)) = message
        && let Some(now) = read_time()
    {
        record_event(|| Event::Submitted {
            query: hash_query_id(submit.query_id),
            time_to_cut_off: submit.cut_off.wrapping_sub(now) as i64,
        });
    }
    for mark in list_marks(message) {
        record_event(|| Event::Received(sender, mark));
    }
}

fn get_kind(message: &Message) -> [&'static str; 2] {
    let name = match message {
        Message::Member(MemberMessage::BatchReply { reply, .. }) => match reply {
            BatchReply::Standby(_, StandbyReply::Words(_)) => "CoverWords",
            BatchReply::Standby(_, StandbyReply::Hash(_)) => "CoverHash",
            _ => reply.into(),
        },
        Message::Aggregator(AggregatorMessage::Batch(request)) if !request.needs_scores => {
            "BatchForCover"
        }
        Message::Member(message) => message.into(),
        Message::Aggregator(message) => message.into(),
        Message::Coordinator(message) => message.into(),
        Message::Acceptor(message) => message.into(),
        Message::Manifest(message) => message.into(),
        Message::Sibling(message) => message.into(),
    };
    [message.into(), name]
}
