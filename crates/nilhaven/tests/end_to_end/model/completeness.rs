//! Fails when the product gains a kind of write that the model test does not know.
//!
//! Add the write to `kinds.rs`; the compiler then asks for its arguments, its request and its rule.

use std::collections::BTreeSet;

use super::kinds::ProcedureKind::{
    AcceptOldDisks, BackUpDifferential, BackUpFull, ChangeMaxAge, Compact, RestoreFull,
    RestoreIntoCurrentStore,
};
use super::kinds::WriteKind::{
    Amend, ChangeLevel, ChangeLevels, CreateToken, GrantApproval, OpenDispute, PruneAudit, Purge,
    ReceiveDispute, RecordOutcome, Retract, RetractRevision, RevokeToken, Save, SaveBatch,
    StageBatch, Suspend, Uphold,
};
use super::kinds::{ProcedureKind, WriteKind};
use crate::harness::TestCluster;
use Source::{Exempt, Procedure, Write};

/// The step that causes a request or a log entry.
#[expect(dead_code, reason = "the fields make each row name a kind that exists")]
enum Source {
    Write(WriteKind),
    Procedure(ProcedureKind),
    /// The reason why no step does.
    Exempt(&'static str),
}

const READ: Source = Exempt("a read");
const NODE_STATE: Source = Exempt("the state of a node, not of the store");
const SCORING: Source = Exempt("needs another scorer, or a scoring service");
const UPGRADE: Source = Exempt("only data of an earlier release has it");
const BALLOT: Source = Exempt("follows the end of a review period");

/// The `operationId` of every route whose method is not GET.
const ROUTES: &[(&str, Source)] = &[
    ("acceptLoss", Procedure(AcceptOldDisks)),
    ("amendReport", Write(Amend)),
    ("approveManifest", NODE_STATE),
    ("attestDisk", NODE_STATE),
    ("changeLevel", Write(ChangeLevel)),
    ("changeLevels", Write(ChangeLevels)),
    ("checkBackup", Procedure(BackUpDifferential)),
    ("commitStagedBatches", Write(StageBatch)),
    ("confirmTime", NODE_STATE),
    ("createToken", Write(CreateToken)),
    ("decideDispute", Write(Suspend)),
    ("explainPayment", READ),
    ("finishRestore", Procedure(RestoreIntoCurrentStore)),
    ("getBackupKey", Procedure(BackUpFull)),
    ("getFlagDetails", READ),
    ("normalizeIdentifiers", READ),
    ("openDispute", Write(OpenDispute)),
    ("pruneAuditLog", Write(PruneAudit)),
    ("purgeReports", Write(Purge)),
    ("queryVerdict", READ),
    ("recordOutcomes", Write(RecordOutcome)),
    ("requestCompaction", Procedure(Compact)),
    ("requestRescoring", SCORING),
    ("restoreAuditEntries", Procedure(RestoreFull)),
    ("restoreDisputes", Procedure(RestoreFull)),
    ("restoreRetractions", Procedure(RestoreFull)),
    ("restoreServiceLevels", SCORING),
    ("restoreStatistics", Procedure(RestoreFull)),
    ("restoreTokens", Procedure(RestoreFull)),
    ("retractReport", Write(Retract)),
    ("revokeToken", Write(RevokeToken)),
    ("saveReport", Write(Save)),
    ("saveReportBatch", Write(SaveBatch)),
    ("searchReports", READ),
    ("setApproval", Write(GrantApproval)),
    ("setInjection", NODE_STATE),
    ("setVariant", NODE_STATE),
    ("stageBatch", Write(StageBatch)),
    ("startTrace", NODE_STATE),
    ("submitManifest", Procedure(ChangeMaxAge)),
];

/// Every variant in the store's table of write policies.
const OPERATIONS: &[(&str, Source)] = &[
    ("DisputeChange::Close", BALLOT),
    ("DisputeChange::Decide", Write(Suspend)),
    ("DisputeChange::DecideV4", UPGRADE),
    ("DisputeChange::Delete", BALLOT),
    ("DisputeChange::Flag", Procedure(AcceptOldDisks)),
    ("DisputeChange::Freeze", BALLOT),
    ("DisputeChange::Lift", Write(Uphold)),
    ("DisputeChange::Match", Write(ReceiveDispute)),
    ("DisputeChange::Merge", Procedure(RestoreFull)),
    ("DisputeChange::Open", Write(OpenDispute)),
    ("DisputeChange::Receive", Write(ReceiveDispute)),
    ("DisputeChange::ResolveV4", UPGRADE),
    ("DisputeChange::RestoreV4", UPGRADE),
    ("DisputeChange::Search", Write(ReceiveDispute)),
    ("Self::ActivateLevels", SCORING),
    ("Self::Amend", Write(Amend)),
    ("Self::ApplyReportAge", Procedure(ChangeMaxAge)),
    ("Self::ApplyServiceReply", SCORING),
    ("Self::Audit", UPGRADE),
    ("Self::AuditRequest", Write(Save)),
    ("Self::Barrier", Write(StageBatch)),
    ("Self::BeginShard", SCORING),
    ("Self::ChangeApiToken", Write(CreateToken)),
    ("Self::ChangeApproval", Write(GrantApproval)),
    ("Self::ChangeLevel", Write(ChangeLevel)),
    ("Self::CommitShard", SCORING),
    ("Self::CommitStaged", Write(StageBatch)),
    ("Self::Compact", Procedure(Compact)),
    ("Self::DiscardShards", SCORING),
    ("Self::Dispute", Write(OpenDispute)),
    ("Self::FinishRestores", Procedure(RestoreIntoCurrentStore)),
    ("Self::MergeStatistics", Write(RecordOutcome)),
    ("Self::PruneAudit", Write(PruneAudit)),
    ("Self::Purge", Write(Purge)),
    ("Self::RaiseEpoch", Procedure(AcceptOldDisks)),
    ("Self::RecordAnswers", SCORING),
    ("Self::RequestSweep", SCORING),
    ("Self::Restore", Procedure(RestoreFull)),
    ("Self::RestoreAuditEntry", Procedure(RestoreFull)),
    ("Self::RestorePart", Procedure(RestoreIntoCurrentStore)),
    ("Self::RestorePurge", Procedure(RestoreFull)),
    ("Self::RestoreServiceLevel", SCORING),
    ("Self::Retokenize", UPGRADE),
    ("Self::Retract", Write(Retract)),
    ("Self::RetractRevision", Write(RetractRevision)),
    ("Self::Save", Write(Save)),
    ("Self::SetApproval", UPGRADE),
    ("Self::SetNormalizationVersion", UPGRADE),
    ("Self::SetScorer", SCORING),
    ("Self::Stage", Write(StageBatch)),
    ("Self::StartHistory", Procedure(AcceptOldDisks)),
    ("Self::StartLookAhead", SCORING),
    ("Self::StartPeriodicSweep", SCORING),
];

#[track_caller]
fn assert_listed(table: &[(&str, Source)], names: &BTreeSet<&str>) {
    let listed = table.iter().map(|(name, _)| *name).collect();
    let differences: Vec<_> = names.symmetric_difference(&listed).collect();
    assert!(
        differences.is_empty(),
        "{differences:?} are new or gone: extend the model test, and update this table"
    );
}

#[test]
fn every_route_that_can_write_has_a_step() {
    let cluster = TestCluster::start_with(|spec| {
        (spec.members, spec.nodes_per_member, spec.min_responders) = (2, 1, 2);
    });
    let document = cluster.send("m00-0", "GET", "/openapi.json", "").json;
    let operation_ids = (document["paths"].as_object().unwrap().values())
        .flat_map(|path| ["post", "put", "patch", "delete"].map(|method| &path[method]))
        .filter_map(|operation| operation["operationId"].as_str());
    assert_listed(ROUTES, &operation_ids.collect());
}

/// The store's `Operation` is private, but the compiler keeps its policy table complete.
#[test]
fn every_operation_of_the_store_has_a_step() {
    let source = include_str!("../../../../store/src/state/write_policy.rs");
    let variants = source
        .split(|character: char| !character.is_alphanumeric() && character != ':')
        .filter(|word| {
            let variant = (word.strip_prefix("Self::")).or(word.strip_prefix("DisputeChange::"));
            variant.is_some_and(|name| name.starts_with(char::is_uppercase))
        });
    assert_listed(OPERATIONS, &variants.collect());
}
