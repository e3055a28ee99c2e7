//! Answers the requests of peers, and those that this node sends to itself.

use std::sync::Arc;

use serde::Serialize;
use tokio::sync::{Semaphore, mpsc};

use crate::replication::api_tokens::cache::get_known_tokens;
use crate::replication::link_report::LinkReport;
use crate::replication::network::links::IncomingRequest;
use crate::replication::network::messages::{AppendResponse, RaftMessage, Reply, Request};
use crate::replication::node::Node;
use crate::replication::recovery::control::Control;
use crate::replication::recovery::history::HistoryRequirement;
use crate::replication::recovery::{admission, coordinator};
use crate::replication::replica::Replica;
use crate::replication::scoring_service::call_instance;
use crate::replication::write_copies::{keep_copy, remove_copies};
use crate::replication::write_timeout::get_sync_duration;
use crate::tasks::handover::{Fitness, defer_election_if_unfit};
use crate::types::codec::encode;
use crate::types::error::Unavailability;
use crate::types::runtime::{spawn, spawn_blocking};

const MAX_CONCURRENT_REQUESTS: usize = 1024;

pub(crate) async fn serve_requests(node: Arc<Node>, mut requests: mpsc::Receiver<IncomingRequest>) {
    let permits = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
    while let Some(IncomingRequest {
        sender,
        call_id,
        request,
    }) = requests.recv().await
    {
        let Ok(permit) = permits.clone().try_acquire_owned() else {
            node.links
                .send_reply(sender, call_id, Err(Unavailability::Overloaded));
            continue;
        };
        let node = node.clone();
        spawn(async move {
            let reply = handle_request(&node, sender, request).await;
            node.links.send_reply(sender, call_id, reply);
            drop(permit);
        });
    }
}

async fn handle_request(node: &Node, sender: u8, request: Request) -> Reply {
    match request {
        Request::Raft { target, message } => {
            let replica = node.get_replica()?;
            if replica.raft_id != target {
                return Err(Unavailability::Recovering);
            }
            handle_raft_message(node, &replica, *message).await
        }
        Request::Write(operations) => {
            encode_reply(node.get_replica()?.write_as_leader(node, operations).await)
        }
        Request::ReadIndex { is_urgent } => {
            encode_reply(node.get_replica()?.confirm_read_index(is_urgent).await)
        }
        Request::Join { raft_id, .. } if raft_id.get_node() != sender => {
            Err(Unavailability::InvalidMessage)
        }
        Request::Join { raft_id, applied } => {
            encode_reply(admission::admit_node(node, &*node.get_replica()?, raft_id, applied).await)
        }
        Request::GetScorer => encode_reply(Ok(&node.scorer)),
        Request::AwaitGate {
            position,
            is_import,
        } => encode_reply(node.wait_for_gate(position, is_import).await),
        Request::Probe => {
            encode_reply(coordinator::create_node_report(node, &*node.get_replica()?).await)
        }
        Request::ApiTokens => encode_reply(Ok(get_known_tokens(node))),
        Request::QueryTraces(request) => {
            let host = node.host.get().cloned();
            let search = move || host.map(|host| host.find_traces(request));
            let traces = spawn_blocking(search).await;
            encode_reply(Ok(traces.ok().flatten()))
        }
        Request::Clock => encode_reply(Ok(node.host.get().map(|host| host.encode_clock()))),
        Request::Fitness => encode_reply(Ok(Fitness::measure_as_successor(
            node,
            &*node.get_replica()?,
        ))),
        Request::CallService(call) => encode_reply(Ok(call_instance(node, &call).await)),
        Request::LinkReport => encode_reply(Ok(LinkReport::measure(node).await)),
        Request::EquivalentsMarker => {
            let directory = node.directory.clone();
            let read = spawn_blocking(move || directory.has_equivalents_marker());
            encode_reply(Ok(read.await.unwrap_or(false)))
        }
        Request::ReadSnapshot {
            transfer_id,
            cursor,
        } => {
            let replica = node.get_replica()?;
            let read = (replica.open_snapshots).read_chunk(
                &replica.storage.disk,
                (sender, transfer_id),
                cursor,
            );
            encode_reply(read.await)
        }
        Request::ReplayCopies => encode_reply(
            remove_copies(node, &*node.get_replica()?, HistoryRequirement::Behind).await,
        ),
        Request::HasApplied(log_id) => {
            encode_reply(node.get_replica()?.has_applied_entry(log_id).await)
        }
        Request::SyncDuration => encode_reply(get_sync_duration(node)),
        Request::Freeze => encode_reply(node.send_control(Control::Freeze).await),
        Request::Reserve {
            raft_id,
            generation,
            log_ids,
        } => encode_reply(
            node.send_control(|done| Control::Reserve {
                raft_id,
                generation,
                log_ids,
                done,
            })
            .await,
        ),
        Request::Prepare { raft_id, prepared } => encode_reply(
            node.send_control(|done| Control::Prepare {
                raft_id,
                prepared,
                done,
            })
            .await,
        ),
        Request::Resume { raft_id, founder } => encode_reply(
            node.send_control(|done| Control::Resume {
                raft_id,
                founder,
                done,
            })
            .await,
        ),
    }
}

async fn handle_raft_message(node: &Node, replica: &Replica, message: RaftMessage) -> Reply {
    let raft = &replica.raft;
    match message {
        RaftMessage::Append(request) => {
            let response = raft.append_entries(request).await;
            replica.leader_messages.notify_waiters();
            encode_raft_reply(response.map(AppendResponse::from))
        }
        RaftMessage::Vote(request) => encode_raft_reply(raft.vote(request).await),
        // A grant would overtake the vote that is being synced, and make its candidate start over.
        RaftMessage::PreVote(_) if replica.storage.log.watch_vote_syncs().borrow().is_none() => {
            Err(Unavailability::Recovering)
        }
        RaftMessage::PreVote(request) => encode_raft_reply(raft.pre_vote(request).await),
        RaftMessage::TransferLeader(request) => {
            if *request.to_node_id() != replica.raft_id {
                defer_election_if_unfit(node, replica);
            }
            encode_raft_reply(raft.handle_transfer_leader(request).await)
        }
        RaftMessage::GetTransfer => encode_reply(replica.snapshots.get_status(node, replica).await),
        RaftMessage::FetchSnapshot { vote, offer } => encode_reply(
            replica
                .snapshots
                .fetch_snapshot((node, replica), vote, offer)
                .await,
        ),
        RaftMessage::KeepCopy(copy) => encode_reply(keep_copy(node, replica, copy).await),
    }
}

fn encode_reply(response: Result<impl Serialize, Unavailability>) -> Reply {
    response.map(|response| encode(&response).into())
}

/// Raft's handlers fail only once it has stopped.
fn encode_raft_reply<E>(response: Result<impl Serialize, E>) -> Reply {
    encode_reply(response.map_err(|_| Unavailability::Recovering))
}
