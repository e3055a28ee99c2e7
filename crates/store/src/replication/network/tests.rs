//! Pins the wire format, and checks its parser on malformed input.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use nilhaven_crypto::Token;
use nilhaven_scoring::{ScorerConfig, ScorerSettings};
use openraft::raft::{AppendEntriesRequest, VoteRequest, VoteResponse};
use proptest::prelude::*;

use super::messages::{AppendResponse, Frame, RaftMessage, Request};
use crate::replication::recovery::admission::JoinOutcome;
use crate::state::audit::log::{AuditRecord, AuditRequest};
use crate::state::operations::{
    Membership, Operation, Outcome, SnapshotMeta, StoredMembership, Types,
};
use crate::state::scoring::service_levels::ServiceReply;
use crate::storage::snapshot::{Cursor, SnapshotOffer};
use crate::storage::write_copies::WriteCopy;
use crate::test_data::{create_entry, create_report, mutate_bytes};
use crate::types::codec::{decode, encode};
use crate::types::error::Unavailability;
use crate::types::generation_record::{GenerationRecord, PreparedGeneration};
use crate::types::log_ids::{LogPosition, RaftId, Vote, create_log_id};
use crate::types::recovery_rules::{Attestation, FrozenReport, LogReport, NodeReport};
use crate::types::report::{RetractOutcome, SaveOutcome};

fn encode_sample_frames() -> Vec<Vec<u8>> {
    let raft_id = RaftId::new(7, 2);
    let (vote, log_id) = (
        Vote::new_committed(3 << 32, raft_id),
        create_log_id(3 << 32, raft_id, 9),
    );
    let operations = vec![
        Operation::Save(create_report("case-1", &[1])),
        Operation::Retract {
            report_id: "case-2".to_owned(),
        },
        Operation::SetScorer(ScorerSettings::Service),
        Operation::RaiseEpoch(5),
        Operation::BeginShard {
            id: [7; 8],
            buckets: 1..300,
        },
        Operation::CommitShard {
            id: [7; 8],
            label: vec![9],
        },
        Operation::DiscardShards,
        Operation::RequestSweep,
        Operation::ApplyServiceReply(ServiceReply {
            read_index: 2,
            levels: vec![(3, vec![(Token([2; 16]), 4)])],
            swept_hash: Some(6),
        }),
        Operation::Retokenize(create_report("case-1", &[2])),
        Operation::SetNormalizationVersion(2),
        Operation::Compact,
        Operation::Purge {
            report_id: "case-3".to_owned(),
            revision: 2,
            expires_at_ms: 7,
        },
        Operation::Barrier,
        Operation::AuditRequest(Box::new(AuditRequest {
            request_id: 5,
            precedes_write: true,
            unix_time_ms: Some(6),
            record: AuditRecord {
                node: 1,
                caller: "a".to_owned(),
                action: "save".to_owned(),
                detail: None,
                reason: None,
                report_count: 1,
                report_tags: vec![[2; 8]],
            },
        })),
        Operation::StartHistory,
        Operation::RetractRevision {
            report_id: "case-4".to_owned(),
            revision: 3,
        },
    ];
    let membership = Membership::new_with_defaults(vec![[raft_id].into()], []);
    let meta = SnapshotMeta {
        last_log_id: Some(log_id),
        last_membership: StoredMembership::new(Some(log_id), membership),
    };
    let entries = vec![create_entry(10, Some(5), operations.clone())];
    let raft_messages = [
        RaftMessage::Append(AppendEntriesRequest {
            vote,
            prev_log_id: Some(log_id),
            entries,
            leader_commit: Some(log_id),
        }),
        RaftMessage::Vote(VoteRequest::new(vote, Some(log_id))),
        RaftMessage::PreVote(VoteRequest::new(vote, None)),
        RaftMessage::GetTransfer,
        RaftMessage::FetchSnapshot {
            vote,
            offer: SnapshotOffer {
                source: 1,
                transfer_id: 4,
                meta,
                key_check: 5,
            },
        },
        RaftMessage::KeepCopy(WriteCopy {
            log_id,
            operations: Arc::new(vec![Operation::Compact]),
        }),
    ];
    let prepared = PreparedGeneration {
        generation: 4,
        voters: [raft_id].into(),
    };
    let requests = raft_messages
        .into_iter()
        .map(|message| Request::Raft {
            target: raft_id,
            message: Box::new(message),
        })
        .chain([
            Request::Write(Arc::new(operations)),
            Request::ReadIndex { is_urgent: true },
            Request::Join {
                raft_id,
                applied: Some(log_id),
            },
            Request::GetScorer,
            Request::ReadSnapshot {
                transfer_id: 4,
                cursor: Cursor::Records {
                    after: Bytes::from_static(b"r"),
                },
            },
            Request::AwaitGate {
                position: LogPosition::new(5, log_id),
                is_import: true,
            },
            Request::ApiTokens,
            Request::Probe,
            Request::Freeze,
            Request::Prepare {
                raft_id,
                prepared: prepared.clone(),
            },
            Request::Resume {
                raft_id,
                founder: raft_id,
            },
            Request::ReplayCopies,
            Request::HasApplied(log_id),
            Request::Reserve {
                raft_id,
                generation: 4,
                log_ids: vec![log_id],
            },
            Request::SyncDuration,
        ]);
    let log = LogReport {
        node: 2,
        generation: 3,
        record: GenerationRecord {
            reserved_generation: 4,
            prepared: vec![prepared],
        },
        last_log_id: Some(log_id),
        voter_sets: vec![[raft_id].into()],
        attestation: Some(Attestation::Marker {
            runs: vec![raft_id],
        }),
    };
    let node_report = NodeReport {
        raft_id,
        group: BTreeSet::from([0, 1, 2]),
        log: log.clone(),
        is_leader: true,
        leaderless_ms: 20,
        is_damaged: false,
        is_empty: false,
    };
    let responses = [
        encode(&AppendResponse::Conflict {
            log_id,
            hint: Some(vec![log_id]),
        }),
        encode(&VoteResponse::<Types>::new(vote, Some(log_id), true)),
        encode(&(
            LogPosition::new(5, log_id),
            vec![
                Outcome::Save(SaveOutcome::Conflict),
                Outcome::Retract(RetractOutcome::Unknown),
                Outcome::RequestSweep { log_index: 9 },
                Outcome::Applied(true),
                Outcome::Compact { log_index: 9 },
            ],
        )),
        encode(&log_id),
        encode(&JoinOutcome::Diverged),
        encode(
            &[0, 1, 2, 3]
                .map(|index| ScorerSettings::new(&ScorerConfig::create_for_member(index)).unwrap()),
        ),
        encode(&node_report),
        encode(&FrozenReport { raft_id, log }),
    ];
    let replies = responses
        .into_iter()
        .map(|response| Ok(response.into()))
        .chain([Err(Unavailability::TooFewCopies { required: 3 })]);
    let frames = requests
        .map(|request| Frame::Request {
            call_id: 1,
            request,
        })
        .chain(replies.map(|reply| Frame::Response { call_id: 1, reply }));
    frames
        .chain([
            Frame::Ping {
                sent_at_ms: 9,
                round_trips_ms: [(2, 5)].into(),
            },
            Frame::Pong { sent_at_ms: 9 },
            Frame::Forward {
                target: 2,
                frame: Bytes::from_static(&[7]),
            },
            Frame::Forwarded {
                origin: 1,
                frame: Bytes::from_static(&[7]),
            },
        ])
        .map(|frame| encode(&frame))
        .collect()
}

#[test]
fn frames_match_the_version_7_fixture() {
    let lines: Vec<_> = encode_sample_frames().iter().map(hex::encode).collect();
    if std::env::var_os("UPDATE_FIXTURES").is_some() {
        return std::fs::write("tests/fixtures/wire-v7.hex", lines.join("\n") + "\n").unwrap();
    }
    assert_eq!(
        lines.join("\n"),
        include_str!("../../../tests/fixtures/wire-v7.hex").trim_end()
    );
    for frame in encode_sample_frames() {
        assert_eq!(encode(&decode::<Frame>(&frame).unwrap()), frame);
    }
}

#[test]
fn requests_outside_the_fixture_keep_their_bytes() {
    let fitness = crate::tasks::handover::Fitness {
        has_working_disk: true,
        can_publish: false,
        knows_time: true,
        can_sweep: true,
        ..Default::default()
    };
    assert_eq!(encode(&(Request::Fitness, fitness)), [13, 1, 0, 1, 1]);
    let links = crate::replication::link_report::LinkReport {
        quorum_round_trip_ms: 5,
    };
    assert_eq!(encode(&(Request::LinkReport, links)), [15, 5]);
    let request = nilhaven_scoring::messages::ScoreBatchRequest {
        items: vec![Default::default()],
        unix_ms: 9,
    };
    let call = crate::replication::scoring_service::ServiceCall {
        request,
        forms: Vec::new(),
    };
    assert_eq!(
        encode(&Request::CallService(Box::new(call))),
        [14, 1, 0, 0, 0, 0, 0, 9, 0]
    );
    assert_eq!(encode(&Request::EquivalentsMarker), [16]);
}

#[test]
fn frame_that_declares_a_huge_batch_is_refused() {
    let mut frame = encode(&Frame::Request {
        call_id: 1,
        request: Request::Write(Arc::default()),
    });
    frame.pop();
    frame.extend(encode(&(u64::MAX >> 8)));
    assert!(decode::<Frame>(&frame).is_err());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn mutated_frame_is_refused_or_round_trips(bytes in prop::sample::select(encode_sample_frames()).prop_flat_map(mutate_bytes)) {
        crate::fuzzing::check_frame(&bytes);
    }
}
