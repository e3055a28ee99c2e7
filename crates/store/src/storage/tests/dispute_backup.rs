//! Disputes in backups.

use nilhaven_api::Decision;
use nilhaven_api::Decision::*;
use nilhaven_scoring::ScorerSettings;

use super::disputes::{
    DAY_MS, Machine, NOW_MS, TOKEN, create_amendment, create_dispute, create_receipt,
};
use crate::state::disputes::backup::BackupPosition;
use crate::state::disputes::decisions::MatchedDispute;
use crate::state::disputes::rows::{DisputeChange, OwnDispute, Receipt, Table};
use crate::state::operations::{Operation, Outcome};
use crate::test_data::{create_report, hash_identifier};
use crate::types::codec::encode;
use crate::types::report::{ReportRecord, RetractOutcome};

impl Machine {
    pub(super) fn back_up_reports(&self) -> Vec<Operation> {
        let convert_record = |record: ReportRecord| match record.report {
            Some(report) => Operation::Save(report),
            None => Operation::Retract {
                report_id: record.report_id,
            },
        };
        self.list_records()
            .into_iter()
            .map(convert_record)
            .collect()
    }

    pub(super) fn back_up_disputes(&self) -> Vec<Operation> {
        self.read_dispute_pages(BackupPosition::default())
    }

    fn read_dispute_pages(&self, mut after: BackupPosition) -> Vec<Operation> {
        let mut operations = Vec::new();
        loop {
            let page;
            (page, after) = self.get_state().read_dispute_page(after).unwrap();
            if page.is_empty() {
                return operations;
            }
            operations.push(Operation::Dispute(Box::new(DisputeChange::Merge(page))));
        }
    }

    pub(super) fn restore_backup(&mut self, backup: &[Operation]) {
        self.apply_operations(backup.to_vec());
    }
}

#[tokio::test]
async fn restore_has_each_decision_that_followed_the_backup_of_the_reports() {
    for (last, are_disputes_first) in itertools::iproduct!([Uphold, Retract], [false, true]) {
        let decisions = [(0, Suspend), (1, Suspend), (0, Uphold), (1, last)];
        for (reports_step, disputes_step) in
            (0..=4).flat_map(|end| (0..=end).map(move |start| (start, end)))
        {
            let (mut source, mut restored) = (Machine::new().await, Machine::new().await);
            let ids = [0, 1].map(|number| source.receive_dispute(number));
            let decide = |machine: &mut Machine, decisions: &[(usize, Decision)]| {
                for &(index, decision) in decisions {
                    machine.decide_dispute(ids[index], decision, NOW_MS);
                }
            };
            decide(&mut source, &decisions[..reports_step]);
            let reports = source.back_up_reports();
            decide(&mut source, &decisions[reports_step..disputes_step]);
            let mut backup = [reports, source.back_up_disputes()];
            backup.rotate_left(are_disputes_first.into());
            // The last restore must not undo the later decisions.
            for later in [&[][..], &[], &decisions[disputes_step..], &[]] {
                restored.restore_backup(&backup.concat());
                decide(&mut source, later);
                decide(&mut restored, later);
                let describe = |machine: &Machine| {
                    let reports = ids.map(|id| machine.read_disputed_reports(id));
                    (machine.list_records(), machine.count_flags(), reports)
                };
                let context = (last, are_disputes_first, reports_step, disputes_step);
                assert_eq!(describe(&restored), describe(&source), "{context:?}");
            }
        }
    }
}

#[tokio::test]
async fn restore_spares_a_report_that_names_the_token_again_after_a_retraction() {
    let (mut source, restored) = (Machine::new().await, Machine::new().await);
    let id = source.receive_dispute(0);
    source.apply_operation(create_amendment("a", &[2], 2));
    source.decide_dispute(id, Retract, NOW_MS);
    source.apply_operation(create_amendment("a", &[1, 2], 3));
    let backup = [source.back_up_reports(), source.back_up_disputes()].concat();
    for mut machine in [source, restored] {
        machine.restore_backup(&backup);
        machine.finish_decision(id);
        assert_eq!(machine.count_flags(), [1, 1]);
    }
}

#[tokio::test]
async fn restored_uphold_ends_the_suspensions_that_only_the_store_has() {
    let (mut source, mut store) = (Machine::new().await, Machine::new().await);
    let id = source.receive_dispute(0);
    source.decide_dispute(id, Uphold, NOW_MS);
    store.save_numbered_reports(1, "");
    store.receive_dispute(0);
    store.decide_dispute(id, Suspend, NOW_MS);
    store.restore_backup(&source.back_up_disputes());
    store.finish_decision(id);
    assert_eq!(store.count_flags(), [3, 1]);
}

#[tokio::test]
async fn large_dispute_spans_small_pages_and_has_a_decision_between_them() {
    let (mut source, mut restored) = (Machine::new().await, Machine::new().await);
    let id = source.match_dispute(0, TOKEN);
    source.save_numbered_reports(1100, &"\u{1f600}".repeat(196));
    let reports = source.back_up_reports();
    let (page, after) = (source
        .get_state()
        .read_dispute_page(BackupPosition::default()))
    .unwrap();
    source.decide_dispute(id, Suspend, NOW_MS);
    let mut pages = vec![Operation::Dispute(Box::new(DisputeChange::Merge(page)))];
    pages.extend(source.read_dispute_pages(after));
    assert!(pages.iter().all(|page| encode(page).len() < 132 << 10));
    pages.reverse();
    restored.restore_backup(&[reports, pages].concat());
    assert_eq!(restored.count_flags(), [0, 0]);
    assert_eq!(restored.read_disputed_reports(id).report_count, 1100);
}

#[tokio::test]
async fn restore_keeps_ballots_and_own_disputes_of_several_pages() {
    let (mut source, mut restored) = (Machine::new().await, Machine::new().await);
    let id = source.receive_dispute(0);
    let ballot = source.freeze_ballot(id, 1);
    let disputes =
        Vec::from_iter((0..1000).map(|day| create_dispute(day, NOW_MS + i64::from(day) * DAY_MS)));
    for dispute in &disputes {
        source.apply_change(DisputeChange::Open(dispute.clone()));
    }
    let backup = source.back_up_disputes();
    assert!(backup.len() > 1);
    restored.restore_backup(&backup);
    assert_eq!(restored.freeze_ballot(id, 2), ballot);
    for dispute in disputes {
        assert_eq!(
            restored.read_row::<OwnDispute>(Table::Own, dispute.dispute_id.as_bytes()),
            dispute
        );
    }
}

#[tokio::test]
async fn report_that_a_restored_decision_retracts_is_not_an_unknown_id() {
    let (mut source, mut restored) = (Machine::new().await, Machine::new().await);
    let id = source.receive_dispute(0);
    source.decide_dispute(id, Retract, NOW_MS);
    restored.restore_backup(&source.back_up_disputes());
    for mut machine in [source, restored] {
        let report_id = "a".to_owned();
        let outcome = machine.apply_operation(Operation::Retract { report_id });
        assert_eq!(outcome, Outcome::Retract(RetractOutcome::AlreadyRetracted));
    }
}

#[tokio::test]
async fn restore_keeps_the_service_level_of_a_suspended_token() {
    let create_machine = async || {
        let mut machine = Machine::new().await;
        machine.apply_operation(Operation::SetScorer(ScorerSettings::ServiceWithFloor));
        machine
    };
    let mut source = create_machine().await;
    let id = source.receive_dispute(0);
    source.apply_operation(Operation::RestoreServiceLevel {
        report_id: "b".into(),
        hash: hash_identifier(&create_report("b", &[1]).content.identifiers[0]),
        level: 4,
    });
    let step = source.read_first_step(id, Suspend, NOW_MS);
    source.apply_change(step.clone());
    let changes = source.get_state().read_changed_disputes(&step).unwrap();
    let changes = vec![Operation::Dispute(Box::new(DisputeChange::Merge(changes)))];
    for (disputes, are_disputes_first) in
        itertools::iproduct!([source.back_up_disputes(), changes], [false, true])
    {
        let (mut restored, mut backup) =
            (create_machine().await, [source.back_up_reports(), disputes]);
        backup.rotate_left(are_disputes_first.into());
        restored.restore_backup(&backup.concat());
        restored.decide_dispute(id, Uphold, NOW_MS);
        let level = (restored.get_state().index.get(&TOKEN).unwrap()).service_level();
        assert_eq!(ScorerSettings::get_last_answer(level), Some(4));
    }
}

#[tokio::test]
async fn only_an_unflagged_notice_from_before_a_loss_is_evaluated_again() {
    let mut machine = Machine::new().await;
    // The history starts at `NOW_MS`.
    let receipts = [
        (-2, -1, false),
        (-2, 0, true),
        (-2, 0, false),
        (1, 1, false),
    ];
    let receipts = Vec::from_iter((0..).zip(receipts).map(
        |(number, (opened_day, received_day, is_flagged))| Receipt {
            notice: (create_dispute(number, NOW_MS + opened_day * DAY_MS).offer).notice,
            received_at_ms: NOW_MS + received_day * DAY_MS,
            is_flagged,
            ..create_receipt(number)
        },
    ));
    let notice = receipts[2].notice;
    let receipts = receipts.into_iter().map(|receipt| (receipt, TOKEN));
    machine.apply_change(DisputeChange::Receive(receipts.collect()));
    let read_notices =
        |machine: &Machine| machine.get_state().read_redelivered_notices(None).unwrap();
    assert_eq!(read_notices(&machine), (Vec::new(), None));
    machine.apply_operation(Operation::RaiseEpoch(1 << 63));
    assert_eq!(read_notices(&machine), (vec![notice], None));

    let id = notice.compute_id();
    machine.apply_change(DisputeChange::Flag(vec![(id, TOKEN)]));
    machine.apply_change(DisputeChange::Match(vec![id]));
    assert_eq!(read_notices(&machine), (Vec::new(), None));
    assert!((machine.read_row::<MatchedDispute>(Table::Matched, &id.0)).is_pending());
    assert!(machine.freeze_ballot(id, 1).is_flagged);
}

/// Returns the flags on [`TOKEN`] after the restore of a backup from between the steps of `decision`, and a retry of that.
async fn count_flags_after_partial_decision(decision: Decision) -> u8 {
    let (mut source, mut restored) = (Machine::new().await, Machine::new().await);
    source.save_numbered_reports(nilhaven_api::limits::MAX_DISPUTED_REPORTS, "");
    let id = source.receive_dispute(0);
    source.apply_change(source.read_first_step(id, decision, NOW_MS));
    assert_eq!(source.count_flags()[0], 2);
    restored.restore_backup(&[source.back_up_disputes(), source.back_up_reports()].concat());
    for machine in [&mut source, &mut restored] {
        machine.decide_dispute(id, decision, NOW_MS);
    }
    assert_eq!(source.count_flags()[0], 0);
    restored.count_flags()[0]
}

#[tokio::test]
async fn backup_between_the_steps_of_a_suspension_restores_all_of_it() {
    assert_eq!(count_flags_after_partial_decision(Suspend).await, 0);
}

/// See journal/bugs/backup-splits-large-decision.md.
#[tokio::test]
#[should_panic(expected = "the restored decision lacks its remaining steps")]
async fn known_issue_backup_between_the_steps_of_a_retraction_restores_a_part_of_it() {
    let flag_count = count_flags_after_partial_decision(Retract).await;
    assert_eq!(
        flag_count, 0,
        "the restored decision lacks its remaining steps"
    );
}
