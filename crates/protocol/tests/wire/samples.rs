//! One message of each kind, with every optional field and nested variant in use.

use std::sync::Arc;

use nilhaven_crypto::Label;
use nilhaven_crypto::sealing::SealedToken;
use nilhaven_crypto::sharing::{Contribution, FieldElement, Nonce};
use nilhaven_manifest::{MemberId, Verdict};
use nilhaven_protocol::decision_store::{BucketDigest, LogMetadata};
use nilhaven_protocol::fence::{FenceReply, FenceRequest};
use nilhaven_protocol::log_history::RestartAge;
use nilhaven_protocol::log_history::{LogPosition, Restart, RestartId, RestartSource, RunPosition};
use nilhaven_protocol::member::{Outcome, Query};
use nilhaven_protocol::message::*;
use nilhaven_protocol::query::{Fingerprint, QueryId, QueryKey};
use nilhaven_protocol::suspect_ids::{Lookup, SuspectIds};
use nilhaven_protocol::tally::Tally;
use nilhaven_protocol::time::Now;
use nilhaven_protocol::value::{
    Accepted, Ballot, Basis, Cover, Entry, MemberCounts, Proposal, Scoring, SumFormat,
};
use nilhaven_standby::VersionId;
use smallvec::smallvec;

const QUERY_ID: QueryId = QueryId([0x11; 16]);
const FINGERPRINT: Fingerprint = Fingerprint([0x22; 16]);
const KEY: QueryKey = QueryKey {
    query_id: QUERY_ID,
    member: MemberId(300),
};
const BALLOT: Ballot = Ballot {
    epoch: 2,
    round: 1_000,
    incarnation: u64::MAX,
};
const COUNTS: MemberCounts = MemberCounts {
    live: 34,
    counted: 40,
};
const HEALTH: HealthReport = HealthReport {
    suspected: 0b100,
    queue_time: 500,
};
const NOW: Now = Now {
    monotonic: 5_000_000,
    unix_ms: 1_800_000_000_000,
};

fn create_contribution(value: u32) -> Contribution {
    Contribution {
        tally: FieldElement::new(value),
        flag: FieldElement::new(value + 1),
    }
}

pub fn create_submit() -> Submit {
    Submit {
        batch_at: Some(90_000),
        query_id: QUERY_ID,
        fingerprint: FINGERPRINT,
        manifest_version: 3,
        sealed_tokens: smallvec![SealedToken([0x33; 16])],
        cut_off: 150_000,
        expires_at: 194_000,
        failed_coordinators: 0b1000,
        successors: smallvec![4, 1],
        share_slacks: [25, 0, 3, 25, 0, 0, 0, 0, 0],
        is_retry_only: true,
        lookup_epoch: Some(3),
        requires_complete: true,
        is_background: true,
    }
}

pub fn create_evaluate() -> Evaluate {
    Evaluate {
        request_id: 7,
        allowance: Allowance::Import,
        is_bulk: true,
        expires_at: 194_000,
        roster: 1,
        elements: vec![[[0x44; 32]; 3]],
    }
}

pub fn create_batch() -> Batch {
    Batch {
        batch_id: 9,
        manifest_version: 3,
        unix_ms: NOW.unix_ms,
        labels: vec![Label([0x55; 16]), Label([0x56; 16])],
        sealed_tokens: vec![SealedToken([0x33; 16]), SealedToken([0x34; 16])],
        lagging_unix_ms: Some(1_799_999_000_000),
        flag_key_versions: vec![(MemberId(4), 2)],
    }
}

pub fn wrap_batch(batch: Batch) -> AggregatorMessage {
    let create_request = |(owner, part)| StandbyRequest {
        owner: MemberId(owner),
        version_id: VersionId([0x99; 16]),
        part,
    };
    AggregatorMessage::Batch(BatchRequest {
        health: HEALTH,
        needs_scores: true,
        standby_requests: [(4, Part::Hash), (300, Part::Words)]
            .map(create_request)
            .into(),
        batch: batch.into(),
    })
}

pub fn create_handoff() -> Handoff {
    Handoff {
        sent_at: 1_000,
        queries: vec![MemberQuery {
            member: MemberId(300),
            node: 2,
            submit: create_submit(),
        }],
    }
}

pub fn create_accept() -> Accept {
    let scoring = Scoring {
        digest: [0x66; 32],
        answered: [0, 9].into_iter().collect(),
        nonces: vec![Nonce([0x77; 8]), Nonce([0x78; 8])],
        covers: vec![Cover {
            owner_index: 4,
            key_holder_index: 9,
            nonce: Nonce([0x79; 8]),
        }],
        format: SumFormat::WithFlags,
        is_time_lagging: false,
    };
    let entry = Entry {
        key: KEY,
        fingerprint: FINGERPRINT,
        masked_sums: smallvec![FieldElement::new(0x0102_0304), FieldElement::new(5)],
    };
    Accept {
        proposal: Proposal {
            ballot: BALLOT,
            basis: Arc::new(Basis {
                manifest_version: 3,
                scoring: Some(scoring),
            }),
            entries: vec![entry],
        },
        gateways: vec![0b101],
        share_slacks: vec![create_submit().share_slacks],
        roster: 1,
        zero_seed: [0x88; 32],
        proposed_at_ms: 700,
    }
}

pub fn create_promise() -> Promise {
    let refusal = Accepted {
        ballot: BALLOT,
        basis: Arc::new(Basis {
            manifest_version: 3,
            scoring: None,
        }),
        entry: Entry {
            key: KEY,
            fingerprint: FINGERPRINT,
            masked_sums: smallvec![],
        },
    };
    Promise {
        ballot: BALLOT,
        exceptions: vec![
            (0, PromiseException::Accepted(refusal)),
            (2, PromiseException::Blocked(BALLOT)),
            (5, PromiseException::Expired),
        ],
    }
}

pub fn wrap_request(request: RecoveryRequest) -> AcceptorMessage {
    AcceptorMessage::RecoveryRequest {
        request_id: 7,
        roster: 1,
        request,
    }
}

pub fn wrap_reply(reply: RecoveryReply) -> AcceptorMessage {
    AcceptorMessage::RecoveryReply {
        request_id: 7,
        incarnation: 8,
        reply,
    }
}

fn list_member_messages() -> Vec<MemberMessage> {
    let masked_values = MaskedValues {
        is_time_lagging: true,
        nonce: Nonce([0x77; 8]),
        values: [1, 3].map(create_contribution).into(),
    };
    let words = Words {
        bytes: vec![0xaa; 3],
        negated_blinds: Some(masked_values.clone()),
    };
    let replies = [
        BatchReply::Scores(masked_values),
        BatchReply::Standby(MemberId(4), StandbyReply::Hash([0xbb; 32])),
        BatchReply::Standby(MemberId(4), StandbyReply::Words(words)),
        BatchReply::Standby(MemberId(4), StandbyReply::UnknownVersion),
        BatchReply::Decline,
    ];
    let mut messages = vec![
        MemberMessage::Ping(Ping {
            min_round_trip: 24_000,
            sent_at: 1_000,
            round_trip: Some(25_000),
            manifest_version: 3,
            is_responder_ready: true,
            is_uplink: true,
            known_run_id: Some(7),
            suspect_ids: create_suspect_ids(),
        }),
        MemberMessage::Evaluate(create_evaluate()),
        MemberMessage::Submit(create_submit()),
        MemberMessage::InvalidSum,
    ];
    messages.extend(replies.map(|reply| MemberMessage::BatchReply { batch_id: 9, reply }));
    messages
}

const RESTART_AGE: RestartAge = RestartAge {
    id: RestartId {
        epoch: 2,
        run_id: 7,
    },
    age: 3_000_000,
    has_markers: true,
};

fn create_suspect_ids() -> SuspectIds {
    vec![
        (Lookup::VotedBefore(3), vec![0..5, 9..12].into()),
        (Lookup::AnyValue, (7..20).into()),
    ]
    .into()
}

const SYNCED: RunPosition = RunPosition {
    run_id: 7,
    position: LogPosition {
        recovery_epoch: 2,
        watermark_ms: NOW.unix_ms,
        vote_count: 300,
    },
};

fn create_metadata() -> LogMetadata {
    let mut metadata = LogMetadata::default();
    metadata.history.insert_restart(&Restart {
        id: RestartId {
            epoch: 2,
            run_id: 7,
        },
        sources: vec![RestartSource {
            aggregator: 1,
            run_id: 6,
            position: Some(SYNCED.position),
        }],
        is_complete: true,
    });
    metadata
}

fn list_sibling_messages() -> Vec<SiblingMessage> {
    let query = Query {
        query_id: QUERY_ID,
        identifiers: smallvec![b"ab"[..].into()],
        timeout: Some(100_000),
        is_retry_only: true,
        requires_complete: true,
        is_background: true,
        needs_former_format: true,
        lookup: Some(Lookup::VotedBefore(3)),
    };
    let verdict = Outcome::Verdict {
        identifiers: smallvec![(
            Tally {
                score_sum: 2,
                flagged_by: 1
            },
            Verdict::Clear
        )],
        counts: COUNTS,
        may_include_expired: true,
        may_use_former_report_age: false,
        member_count: 40,
        min_responders: 20,
    };
    let outcomes = [
        verdict,
        Outcome::TooFewResponders { min_responders: 20 },
        Outcome::Conflict,
        Outcome::FutureId,
        Outcome::InvalidValue,
        Outcome::Rejected(Rejection::Overloaded),
    ];
    let mut messages = vec![
        SiblingMessage::Ping { has_quorums: true },
        SiblingMessage::Query(7, query.into(), 190_000),
        SiblingMessage::Status(SiblingStatus {
            sent_at: 1_000,
            clock_difference: Some(-300),
            quorum_round_trip: Some(25_000),
            input_wait: 900,
            is_saturated: true,
        }),
        SiblingMessage::Logs(vec![SiblingLog {
            committee: 1,
            retired_run_ids: vec![6],
            loss_restarts: vec![RESTART_AGE.id],
            served_restarts: vec![RESTART_AGE.id],
            checked_restarts: vec![RESTART_AGE.id],
            idle_runs: [(1, SYNCED)].into(),
            suspects: create_suspect_ids(),
            clock_dated_end_ms: 9,
            unused_timestamps: [(2, 10..13)].into(),
        }]),
        SiblingMessage::Lead(2_000),
    ];
    messages.extend(outcomes.map(|outcome| SiblingMessage::Outcome(7, outcome)));
    messages
}

fn list_aggregator_messages() -> Vec<AggregatorMessage> {
    let status = Status {
        tick_interval: 4_000,
        schedule: Some(nilhaven_protocol::timing::Schedule {
            slot_count: 3,
            slot_length: 8_000,
            phase: 500,
        }),
        echo: Some(1_000),
        now: NOW,
        manifest_version: 3,
        is_voting: true,
        is_coordinating: false,
        suspected: 0b100,
        peer_round_trips: vec![Some(0), Some(20_000), None],
        quorum_scoring_time: 30_000,
        queue_time: 500,
        budget_use: Some(Default::default()),
        reaches_fewer_members: true,
        member_round_trip: 38_000,
        log: Some(LogStatus {
            synced: SYNCED,
            run_age: 2_000_000,
            has_all_reports: true,
            has_min_reports: true,
            restart_ages: vec![RESTART_AGE],
            history: Some(create_metadata().history.into()),
        }),
        suspect_ids: create_suspect_ids(),
    };
    let shares = QueryShares {
        query_id: QUERY_ID,
        ballot: BALLOT,
        fingerprint: FINGERPRINT,
        manifest_version: 3,
        counts: Some(COUNTS),
        proposed_at_ms: 700,
        shares: smallvec![create_contribution(5)],
        has_flags: true,
        is_time_lagging: false,
        synced: SYNCED,
    };
    let mut messages = vec![
        AggregatorMessage::Status(status),
        wrap_batch(create_batch()),
        AggregatorMessage::Shares(shares),
        AggregatorMessage::NoVote(QUERY_ID),
    ];
    let results = [Ok(vec![[[0x44; 32]; 3]]), Err(Rejection::QuotaExceeded)];
    messages.extend(results.map(|result| AggregatorMessage::Evaluated {
        request_id: 7,
        result,
        health: HEALTH,
    }));
    let rejections = [
        Rejection::Unavailable,
        Rejection::Overloaded,
        Rejection::Expired,
        Rejection::TooFewResponders,
        Rejection::NotDecided,
    ];
    messages.extend(rejections.map(|rejection| AggregatorMessage::Rejected {
        query_id: QUERY_ID,
        rejection,
    }));
    messages
}

fn list_coordinator_messages() -> Vec<CoordinatorMessage> {
    let heartbeat = Heartbeat {
        stalled_members: vec![MemberId(3), MemberId(300)],
        overdue_nodes: vec![(MemberId(4), 2)],
        decision_time: Some(60_000),
        schedule: None,
        now: NOW,
        echo: Some(1_000),
        manifest_version: 3,
        is_voting: true,
        is_isolated: false,
        is_idle: true,
        usable_epoch: 2,
        reach: Reach {
            linked_count: 38,
            responsive_count: 37,
            countable_count: 40,
        },
    };
    vec![
        CoordinatorMessage::Heartbeat(heartbeat),
        CoordinatorMessage::Promise(create_promise()),
        CoordinatorMessage::Handoff(create_handoff()),
        CoordinatorMessage::Transfer(create_handoff()),
        CoordinatorMessage::AuditRequest(create_audit_request()),
        CoordinatorMessage::AuditShares(AuditShares {
            batch_id: 9,
            mask_shares: vec![create_contribution(7); 2],
        }),
    ]
}

fn list_acceptor_messages() -> Vec<AcceptorMessage> {
    let requests = [
        RecoveryRequest::ReadEpoch,
        RecoveryRequest::SyncEpoch(
            EpochClaim {
                epoch: 2,
                marker_epoch: Some(1),
            },
            create_metadata().history.list_restarts().first().cloned(),
        ),
        RecoveryRequest::Confirm(2),
        RecoveryRequest::Fence(2),
        RecoveryRequest::ReadValues {
            buckets: vec![1_800_000_000],
            from: Some(KEY),
        },
        RecoveryRequest::ReadWatermark,
        RecoveryRequest::ListBuckets,
        RecoveryRequest::ListBucketsFrom(1_800_000_001),
        RecoveryRequest::RevokeMarker([2; _]),
        RecoveryRequest::AnnounceEpoch(2),
    ];
    let replies = [
        RecoveryReply::Epoch(SourceState {
            epoch: 2,
            is_voting: false,
            has_recovered: true,
            attestation: Some(Attestation::Marker),
            confirmed_epoch: 1,
            recovery_epochs: [1, 2, 0, 0, 0, 0, 0, 0, 0],
            manifest_version: 3,
            position: Some(SYNCED.position),
        }),
        RecoveryReply::Synced,
        RecoveryReply::Confirmed,
        RecoveryReply::Buckets(vec![BucketDigest {
            bucket: 1_800_000_000,
            digest: 99,
        }]),
        RecoveryReply::PartialBuckets(vec![BucketDigest {
            bucket: 1_800_000_000,
            digest: 99,
        }]),
        RecoveryReply::Values {
            proposals: vec![create_accept().proposal],
            resume_from: Some(KEY),
        },
        RecoveryReply::Watermark(NOW.unix_ms, create_metadata(), vec![RESTART_AGE]),
    ];
    let kinds = [
        PrepareKind::Ordinary,
        PrepareKind::Preempting,
        PrepareKind::RetryOnly,
        PrepareKind::Takeover(0b100),
    ];
    let mut messages = Vec::from(kinds.map(|kind| {
        AcceptorMessage::Prepare(Prepare {
            ballot: BALLOT,
            roster: 1,
            kind,
            keys: vec![KEY],
            background_count: 0,
        })
    }));
    messages.push(AcceptorMessage::Accept(create_accept().into()));
    messages.push(AcceptorMessage::Lookup(VoteLookup {
        roster: 1,
        key: KEY,
        node: 2,
        end_epoch: 3,
        seed: [0x5e; 32],
        sent_at_ms: 700,
    }));
    messages.push(AcceptorMessage::Release(BALLOT, vec![KEY]));
    messages.extend(requests.map(wrap_request));
    messages.extend(replies.map(wrap_reply));
    messages
}

pub fn create_audit_request() -> AuditRequest {
    let seed = AuditSeed([0xdd; 32]);
    let (label, sealed_token) = seed.derive_token();
    AuditRequest {
        seed,
        batch: Arc::new(Batch {
            labels: vec![label],
            sealed_tokens: vec![sealed_token],
            ..create_batch()
        }),
        responses: vec![(1, Nonce([1; 8])), (300, Nonce([2; 8]))],
    }
}

pub fn list_messages() -> Vec<Message> {
    let manifest_messages = [
        ManifestMessage::Fetch { version: 4 },
        ManifestMessage::Signed("{}".into()),
        ManifestMessage::Hash(ManifestHash {
            version: 3,
            hash: [0xcc; 32],
        }),
    ];
    let mut messages = Vec::from_iter(list_member_messages().into_iter().map(Message::from));
    messages.extend(list_aggregator_messages().into_iter().map(Message::from));
    messages.extend(list_coordinator_messages().into_iter().map(Message::from));
    messages.extend(list_acceptor_messages().into_iter().map(Message::from));
    messages.extend(list_sibling_messages().into_iter().map(Message::from));
    let request = FenceRequest {
        request_id: 7,
        known_digest: Some(8),
        new_tags: vec![[0xf1; 8]],
    };
    let reply = FenceReply {
        request_id: 7,
        manifest_version: 3,
        confirmed_epoch: 4,
        recovery_epochs: [2; _],
        digest: 9,
        tags: Some(vec![[0xf1; 8]]),
    };
    messages.extend([
        MemberMessage::Fence(request).into(),
        AggregatorMessage::Fence(reply).into(),
        MemberMessage::ObservedTime(Some(1_800_000_000_000)).into(),
        AggregatorMessage::MembersTime(Some(1_800_000_000_001)).into(),
        MemberMessage::ProvisionalTime(1_800_000_000_003).into(),
        AggregatorMessage::Transferred {
            query_id: QueryId([7; 16]),
            coordinator: 2,
        }
        .into(),
        AggregatorMessage::MajorityTime(1_800_000_000_002).into(),
        MemberMessage::OpeningMargin(Some(18_000)).into(),
        AggregatorMessage::OpeningMargin(Some(17_000)).into(),
    ]);
    messages.extend(manifest_messages.map(Message::from));
    messages
}
