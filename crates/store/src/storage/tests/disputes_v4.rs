//! The disputes of release 0.6.0, in its log entries, rows and backups, and their migration.

use nilhaven_api::Decision::*;
use nilhaven_api::{Decision, DisputeCount};
use nilhaven_crypto::Token;
use nilhaven_disputes::NoticeId;

use super::disputes::{EXPIRY_MS, Machine, NOW_MS, TOKEN, create_amendment, create_receipt};
use crate::state::disputes::backup::SavedDispute;
use crate::state::disputes::rows::{DisputeChange, OwnDispute, Receipt, Table};
use crate::state::disputes::version_4::MatchedDisputeV4;
use crate::state::operations::{Operation, Outcome};
use crate::test_data::create_report;
use crate::types::codec::{decode, encode};
use crate::types::report::{ReportState, SaveOutcome};

const LIVE: (ReportState, Option<i64>) = (ReportState::Live, EXPIRY_MS);

impl Machine {
    /// Saves the reports `a` and `b`, and resolves a dispute about `token` to both.
    fn receive_dispute_v4(&mut self, number: u32, token: Token) -> NoticeId {
        self.apply_operation(Operation::Save(create_report("a", &[1, 2])));
        self.apply_operation(Operation::Save(create_report("b", &[1])));
        let id = create_receipt(number).notice.compute_id();
        self.apply_change(DisputeChange::Receive(vec![(
            create_receipt(number),
            token,
        )]));
        self.apply_change(DisputeChange::ResolveV4(id, vec!["a".into(), "b".into()]));
        id
    }

    fn decide_dispute_v4(&mut self, id: NoticeId, decision: Decision, unix_ms: i64) {
        self.apply_change(DisputeChange::DecideV4 {
            id,
            decision,
            unix_ms,
        });
    }

    /// Lists the records without their provenance, which a backup of release 0.6.0 lacks.
    fn list_contents(&self) -> Vec<crate::types::report::ReportRecord> {
        let mut records = self.list_records();
        (records.iter_mut()).for_each(|record| record.provenance = Default::default());
        records
    }

    /// Migrates `source`, and returns it with a store that has restored its earlier backup, twice.
    async fn migrate_and_restore(mut source: Self) -> [Self; 2] {
        let (reports, disputes) = (source.back_up_reports(), source.back_up_disputes());
        source.restore_backup(&disputes);
        let mut restored = Self::new().await;
        for _ in 0..2 {
            restored.restore_backup(&[&disputes[..], &reports, &disputes].concat());
        }
        assert_eq!(restored.list_contents(), source.list_contents());
        [source, restored]
    }
}

#[tokio::test]
async fn migration_gives_a_suspended_report_its_expiry_and_its_other_tokens_back() {
    let mut source = Machine::new().await;
    let id = source.receive_dispute_v4(0, TOKEN);
    source.decide_dispute_v4(id, Suspend, NOW_MS + 1);
    assert_eq!(source.count_flags(), [0, 0]);
    // A client has written the suspension's expiry back in whole seconds.
    let mut copy = create_report("b", &[1]);
    (copy.content.revision, copy.content.expires_at_ms) = (3, Some(NOW_MS - 60_000));
    source.apply_operation(Operation::Amend(copy));
    for mut machine in Machine::migrate_and_restore(source).await {
        assert_eq!(
            ["a", "b"].map(|report_id| machine.read_report(report_id)),
            [LIVE; 2]
        );
        assert_eq!(machine.count_flags(), [0, 1]);
        assert!(machine.freeze_ballot(id, 1).is_reviewed);
        machine.decide_dispute(id, Uphold, NOW_MS);
        assert_eq!(machine.count_flags(), [2, 1]);
    }
}

#[tokio::test]
async fn migration_keeps_two_suspensions_of_one_report_apart() {
    let mut source = Machine::new().await;
    let first = source.receive_dispute_v4(0, TOKEN);
    source.decide_dispute_v4(first, Suspend, NOW_MS - 5000);
    source.apply_operation(create_amendment("a", &[2], 3));
    let second = source.receive_dispute_v4(1, Token([2; 16]));
    source.decide_dispute_v4(second, Suspend, NOW_MS);
    for mut machine in Machine::migrate_and_restore(source).await {
        assert_eq!(machine.read_report("a"), LIVE);
        for (id, expected) in [(second, [0, 1]), (first, [1, 1])] {
            machine.decide_dispute(id, Uphold, NOW_MS);
            assert_eq!(machine.count_flags(), expected);
        }
    }
}

#[tokio::test]
async fn migration_keeps_the_flags_of_a_report_whose_suspension_an_amendment_has_ended() {
    let mut machine = Machine::new().await;
    // Both disputes share the suspension of each report.
    let ids = [0, 1].map(|number| machine.receive_dispute_v4(number, TOKEN));
    for id in ids {
        machine.decide_dispute_v4(id, Suspend, NOW_MS);
    }
    machine.apply_operation(create_amendment("a", &[1, 2], 3));
    assert_eq!(machine.count_flags(), [1, 1]);
    let disputes = machine.back_up_disputes();
    // Several nodes can propose the migration.
    for _ in 0..2 {
        machine.restore_backup(&disputes);
        assert_eq!(machine.count_flags(), [1, 1]);
    }
    for id in ids {
        assert_eq!(machine.read_disputed_reports(id).suspended_count, 1);
    }
    for (id, expected) in ids.into_iter().zip([[1, 1], [2, 1]]) {
        machine.decide_dispute(id, Uphold, NOW_MS);
        assert_eq!(machine.count_flags(), expected);
    }
}

#[tokio::test]
async fn migration_repeats_no_retraction() {
    let mut source = Machine::new().await;
    let id = source.receive_dispute_v4(0, TOKEN);
    source.apply_operation(create_amendment("a", &[2], 2));
    source.decide_dispute_v4(id, Retract, NOW_MS);
    source.apply_operation(create_amendment("a", &[1, 2], 3));
    for machine in Machine::migrate_and_restore(source).await {
        assert_eq!(machine.count_flags(), [1, 1]);
        assert_eq!(machine.read_disputed_reports(id).later_report_ids, ["a"]);
    }
}

#[tokio::test]
async fn restore_ends_a_suspension_that_was_upheld_during_the_backup() {
    let (mut source, mut restored) = (Machine::new().await, Machine::new().await);
    let id = source.receive_dispute_v4(0, TOKEN);
    source.decide_dispute_v4(id, Suspend, NOW_MS);
    let reports = source.back_up_reports();
    source.decide_dispute_v4(id, Uphold, NOW_MS);
    restored.restore_backup(&[reports, source.back_up_disputes()].concat());
    assert_eq!(restored.list_contents(), source.list_contents());
}

#[tokio::test]
async fn purge_spares_a_suspended_report_until_its_restore_ends() {
    let (mut source, mut restored) = (Machine::new().await, Machine::new().await);
    let id = source.receive_dispute_v4(0, TOKEN);
    source.decide_dispute_v4(id, Suspend, NOW_MS);
    let purge = Operation::Purge {
        report_id: "a".into(),
        revision: 2,
        expires_at_ms: source.read_report("a").1.unwrap(),
    };
    restored.restore_backup(&[source.back_up_disputes(), source.back_up_reports()].concat());
    restored.apply_operation(purge);
    restored.restore_backup(&source.back_up_disputes());
    assert_eq!(restored.read_report("a"), LIVE);
}

/// The fixture has a line with operations, and then one for each kind of row that they leave.
#[tokio::test]
async fn dispute_operations_and_rows_match_the_version_4_fixture() {
    let lines = include_str!("../../../tests/fixtures/disputes-v4.hex").lines();
    let lines = Vec::from_iter(lines.map(|line| hex::decode(line).unwrap()));
    let changes: Vec<DisputeChange> = decode(&lines[0]).unwrap();
    assert_eq!(encode(&changes), lines[0]);
    let mut machine = Machine::new().await;
    machine.apply_operation(Operation::Save(create_report("a", &[1])));
    for change in changes {
        machine.apply_change(change);
    }
    let own: OwnDispute = machine.read_row(Table::Own, b"complaint-0");
    let id = own.offer.notice.compute_id();
    let receipt: Receipt = machine.read_row(Table::Receipt, &id.0);
    let matched: MatchedDisputeV4 = machine.read_row(Table::MatchedV4, &id.0);
    assert_eq!(
        [encode(&own), encode(&receipt), encode(&matched)],
        lines[1..]
    );
    let expected_count = DisputeCount {
        flagged_by: 3,
        reviewed_by: 2,
    };
    assert_eq!(own.count, Some(expected_count));
    assert!(receipt.ballot.unwrap().is_reviewed);
    assert_eq!(matched.decision, Some(Decision::Suspend));
}

/// A page of a backup is a list of the variant's number, the dispute's row, and its optional receipt.
#[test]
fn dispute_page_matches_the_version_3_backup() {
    let lines = include_str!("../../../tests/fixtures/disputes-v4.hex").lines();
    let [_, own, receipt, matched] = Vec::from_iter(lines).try_into().unwrap();
    let page = hex::decode(format!("0201{matched}01{receipt}00{own}")).unwrap();
    let disputes: Vec<SavedDispute> = decode(&page).unwrap();
    assert_eq!(encode(&disputes), page);
}

#[tokio::test]
async fn restored_amendment_replaces_the_migrated_revision_of_the_same_number() {
    let mut source = Machine::new().await;
    let id = source.receive_dispute_v4(0, TOKEN);
    source.decide_dispute_v4(id, Suspend, NOW_MS);
    let save_third_revision = |machine: &mut Machine, token_number| {
        let mut report = create_report("a", &[token_number]);
        report.content.revision = 3;
        machine.apply_operation(Operation::Save(report))
    };
    for mut machine in Machine::migrate_and_restore(source).await {
        assert_eq!(machine.count_flags(), [0, 1]);
        let outcomes = [3, 3, 2].map(|number| save_third_revision(&mut machine, number));
        let expected = [
            SaveOutcome::Amended,
            SaveOutcome::Duplicate,
            SaveOutcome::Conflict,
        ];
        assert_eq!(outcomes, expected.map(Outcome::Save));
        assert_eq!(machine.count_flags(), [0, 0]);
    }
}

/// See journal/bugs/upgrade-suspends-reinstated-report.md.
#[tokio::test]
#[should_panic(expected = "the restore has suspended the report again")]
async fn known_issue_restored_backup_suspends_a_reinstated_report() {
    let (mut source, mut restored) = (Machine::new().await, Machine::new().await);
    let id = source.receive_dispute_v4(0, TOKEN);
    source.decide_dispute_v4(id, Suspend, NOW_MS);
    source.apply_operation(create_amendment("a", &[1, 2], 3));
    let (reports, disputes) = (source.back_up_reports(), source.back_up_disputes());
    restored.restore_backup(&[&disputes[..], &reports, &disputes].concat());
    assert_eq!(
        restored.count_flags(),
        source.count_flags(),
        "the restore has suspended the report again"
    );
}
