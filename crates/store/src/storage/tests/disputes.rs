//! The rows of disputes, and what decisions do to reports.

use std::sync::Arc;

use nilhaven_api::Decision;
use nilhaven_api::limits::{MAX_DISPUTED_REPORTS, MAX_DISPUTES_PER_DAY};
use nilhaven_crypto::Token;
use nilhaven_crypto::sealing::SealingKey;
use nilhaven_crypto::sharing::Nonce;
use nilhaven_disputes::{Ballot, NoticeId, Offer};
use nilhaven_manifest::MemberId;
use nilhaven_scoring::ScorerSettings;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use super::open_storage;
use crate::state::applied::State;
use crate::state::disputes::decisions::{DisputedReports, MatchedDispute};
use crate::state::disputes::links::SearchProgress;
use crate::state::disputes::rows::DisputeOutcome::*;
use crate::state::disputes::rows::{DisputeChange, DisputeOutcome, OwnDispute, Receipt, Table};
use crate::state::expiry::report_age::MaxReportAge;
use crate::state::operations::{Operation, Outcome};
use crate::state::schema::Progress;
use crate::state::transaction::Transaction;
use crate::storage::Storage;
use crate::test_data::{create_entry, create_report};
use crate::types::config::StoreOptions;
use crate::types::report::{ReportRecord, ReportState};

pub(super) const NOW_MS: i64 = 1_800_000_000_000;
pub(super) const DAY_MS: i64 = 86_400_000;
const PERIOD_MS: i64 = 60_000;
pub(super) const TOKEN: Token = Token([1; 16]);
/// The expiry time of [`create_report`].
pub(super) const EXPIRY_MS: Option<i64> = Some(4_000_000_000_000);

pub(super) fn create_dispute(number: u32, opened_at_ms: i64) -> OwnDispute {
    let rng = &mut StdRng::seed_from_u64(number.into());
    let version = (1, &SealingKey::generate(rng));
    let (opened_at_s, period_s) = ((opened_at_ms / 1000) as u32, PERIOD_MS as u32 / 1000);
    OwnDispute {
        dispute_id: format!("complaint-{number}"),
        token: TOKEN,
        offer: Offer::new(MemberId(0), &TOKEN, version, opened_at_s, period_s, rng),
        count: None,
    }
}

/// Returns the receipt of a dispute that finds its token flagged.
pub(super) fn create_receipt(number: u32) -> Receipt {
    Receipt {
        notice: create_dispute(number, NOW_MS).offer.notice,
        received_at_ms: NOW_MS,
        is_flagged: true,
        may_vote: true,
        ballot: None,
    }
}

pub(super) fn create_amendment(report_id: &str, token_numbers: &[u8], revision: u64) -> Operation {
    let mut report = create_report(report_id, token_numbers);
    report.content.revision = revision;
    Operation::Amend(report)
}

pub(super) struct Machine {
    storage: Storage,
    progress: Progress,
    log_index: u64,
    _directory: TempDir,
}

impl Machine {
    pub(super) async fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let storage = open_storage(directory.path(), &StoreOptions::default()).await;
        let storage = storage.unwrap();
        Self {
            progress: storage.machine.get_current().progress,
            storage,
            log_index: 0,
            _directory: directory,
        }
    }

    pub(super) fn apply_operation(&mut self, operation: Operation) -> Outcome {
        self.apply_operations(vec![operation])[0]
    }

    /// Saves reports on [`TOKEN`] whose IDs are a number and `suffix`.
    pub(super) fn save_numbered_reports(&mut self, count: usize, suffix: &str) {
        let create_save =
            |number| Operation::Save(create_report(&format!("{number:04}{suffix}"), &[1]));
        self.apply_operations((0..count).map(create_save).collect());
    }

    pub(super) fn apply_operations(&mut self, operations: Vec<Operation>) -> Vec<Outcome> {
        let state = self.storage.machine.get_current().state;
        let mut transaction = Transaction::new(&state, self.progress.clone()).unwrap();
        let entry = create_entry(self.log_index, Some(NOW_MS), operations);
        let outcomes = transaction.apply_entry(&entry).unwrap();
        (self.progress, self.log_index) = (transaction.commit().unwrap(), self.log_index + 1);
        outcomes
    }

    pub(super) fn apply_change(&mut self, change: DisputeChange) -> DisputeOutcome {
        match self.apply_operation(Operation::Dispute(Box::new(change))) {
            Outcome::Dispute(outcome) => outcome,
            other => panic!("unexpected outcome {other:?}"),
        }
    }

    /// Saves the reports `a` and `b` on [`TOKEN`], and receives and resolves a dispute about it.
    pub(super) fn receive_dispute(&mut self, number: u32) -> NoticeId {
        self.apply_operation(Operation::Save(create_report("a", &[1, 2])));
        self.apply_operation(Operation::Save(create_report("b", &[1])));
        self.match_dispute(number, TOKEN)
    }

    /// Receives a dispute about `token`, and finishes its search.
    pub(super) fn match_dispute(&mut self, number: u32, token: Token) -> NoticeId {
        let receipt = create_receipt(number);
        let id = receipt.notice.compute_id();
        self.apply_change(DisputeChange::Receive(vec![(receipt, token)]));
        self.apply_change(DisputeChange::Match(vec![id]));
        let report_ids = self
            .list_records()
            .into_iter()
            .map(|record| record.report_id);
        self.apply_change(DisputeChange::Search {
            links: vec![(token, report_ids.collect())],
            advanced_tokens: vec![token],
            progress: SearchProgress::Finished,
        });
        id
    }

    pub(super) fn set_write_history(&mut self, history: u32) {
        self.progress.write_history = history;
    }

    pub(super) fn get_state(&self) -> Arc<State> {
        self.storage.machine.get_current().state
    }

    pub(super) fn list_records(&self) -> Vec<ReportRecord> {
        (self.get_state().read_reports(None, usize::MAX, usize::MAX)).unwrap()
    }

    pub(super) fn read_disputed_reports(&self, id: NoticeId) -> DisputedReports {
        let dispute = self.read_row(Table::Matched, &id.0);
        self.get_state().read_disputed_reports(&dispute).unwrap()
    }

    pub(super) fn read_first_step(
        &self,
        id: NoticeId,
        decision: Decision,
        unix_ms: i64,
    ) -> DisputeChange {
        let dispute: MatchedDispute = self.read_row(Table::Matched, &id.0);
        let step = self
            .get_state()
            .read_decision_step(dispute, (decision, unix_ms), String::new());
        DisputeChange::Decide(step.unwrap())
    }

    pub(super) fn finish_decision(&mut self, id: NoticeId) {
        while let Some(step) = self.get_state().read_next_step(id, "").unwrap() {
            self.apply_change(step);
        }
    }

    pub(super) fn decide_dispute(
        &mut self,
        id: NoticeId,
        decision: Decision,
        unix_ms: i64,
    ) -> DisputeOutcome {
        let outcome = self.apply_change(self.read_first_step(id, decision, unix_ms));
        self.finish_decision(id);
        outcome
    }

    pub(super) fn freeze_ballot(&mut self, id: NoticeId, nonce_byte: u8) -> Ballot {
        self.apply_change(DisputeChange::Freeze(vec![id], Nonce([nonce_byte; 8])));
        self.read_row::<Receipt>(Table::Receipt, &id.0)
            .ballot
            .unwrap()
    }

    pub(super) fn read_row<T: DeserializeOwned>(&self, table: Table, id: &[u8]) -> T {
        let state = self.storage.machine.get_current().state;
        state.read_value(&table.create_key(id)).unwrap().unwrap()
    }

    /// Returns the state and the expiry time of a report.
    pub(super) fn read_report(&self, report_id: &str) -> (ReportState, Option<i64>) {
        let state = self.storage.machine.get_current().state;
        let record = state.read_report(report_id.to_owned()).unwrap().unwrap();
        (
            record.state,
            record
                .report
                .and_then(|report| report.content.expires_at_ms),
        )
    }

    /// Returns the number of reports that count for the tokens 1 and 2.
    pub(super) fn count_flags(&self) -> [u8; 2] {
        let state = self.get_state();
        [1, 2].map(|number| {
            (state.index.get(&Token([number; 16]))).map_or(0, |entry| entry.report_count())
        })
    }

    fn list_outdated_tables(&self, unix_ms: i64) -> Vec<Table> {
        let rows = self
            .storage
            .machine
            .get_current()
            .state
            .list_outdated_rows(unix_ms);
        rows.unwrap().into_iter().map(|(table, _)| table).collect()
    }
}

#[tokio::test]
async fn daily_limit_spares_retries_and_ends_at_midnight() {
    let mut machine = Machine::new().await;
    let mut open = |dispute| machine.apply_change(DisputeChange::Open(dispute));
    for number in 0..MAX_DISPUTES_PER_DAY {
        assert_eq!(open(create_dispute(number, NOW_MS)), Applied);
    }
    assert_eq!(open(create_dispute(500, NOW_MS)), LimitReached);
    assert_eq!(open(create_dispute(0, NOW_MS + 1000)), Duplicate);
    let other = OwnDispute {
        token: Token([2; 16]),
        ..create_dispute(0, NOW_MS)
    };
    assert_eq!(open(other), Conflict);
    assert_eq!(open(create_dispute(500, NOW_MS + DAY_MS)), Applied);
}

#[tokio::test]
async fn suspension_changes_no_record_and_only_the_disputed_token() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    let mut expected = machine.list_records();
    for outcome in [Decided, Duplicate] {
        assert_eq!(
            machine.decide_dispute(id, Decision::Suspend, NOW_MS),
            outcome
        );
    }
    assert_eq!(machine.count_flags(), [0, 1]);
    (expected.iter_mut()).for_each(|record| record.suspended_tokens.push(TOKEN));
    assert_eq!(machine.list_records(), expected);
    let has_suspended_flag =
        |machine: &Machine| machine.get_state().has_suspended_flag(TOKEN).unwrap();
    assert!(has_suspended_flag(&machine));

    assert_eq!(
        machine.decide_dispute(id, Decision::Uphold, NOW_MS),
        Decided
    );
    assert_eq!(
        machine.decide_dispute(id, Decision::Suspend, NOW_MS),
        Conflict
    );
    assert_eq!(machine.count_flags(), [2, 1]);
    (expected.iter_mut()).for_each(|record| record.suspended_tokens.clear());
    assert_eq!(machine.list_records(), expected);
    assert!(!has_suspended_flag(&machine));
}

#[tokio::test]
async fn no_amendment_ends_a_suspension_or_outlasts_it() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    machine.decide_dispute(id, Decision::Suspend, NOW_MS);
    let mut expired = create_report("a", &[1, 2]);
    (expired.content.revision, expired.content.expires_at_ms) = (4, Some(NOW_MS - 5));
    for (amendment, expected) in [
        (create_amendment("a", &[1, 2], 2), [0, 1]),
        (create_amendment("a", &[2], 3), [0, 1]),
        (Operation::Amend(expired), [0, 0]),
        (create_amendment("a", &[2, 1, 1], 5), [0, 1]),
    ] {
        machine.apply_operation(amendment);
        assert_eq!(machine.count_flags(), expected);
    }
    machine.decide_dispute(id, Decision::Uphold, NOW_MS);
    assert_eq!(machine.count_flags(), [2, 1]);
}

#[tokio::test]
async fn higher_maximum_age_does_not_revive_a_suspended_token() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    let set_age = |machine: &mut Machine, manifest_version, days| {
        machine.apply_operation(Operation::ApplyReportAge(MaxReportAge {
            manifest_version,
            days,
        }));
        machine.count_flags()
    };
    assert_eq!(set_age(&mut machine, 1, Some(1)), [0, 0]);
    machine.decide_dispute(id, Decision::Suspend, NOW_MS);
    assert_eq!(set_age(&mut machine, 2, None), [0, 1]);
    machine.decide_dispute(id, Decision::Uphold, NOW_MS);
    assert_eq!(machine.count_flags(), [2, 1]);
}

#[tokio::test]
async fn suspended_token_leaves_and_enters_the_schedule_of_a_coming_expiry() {
    let mut machine = Machine::new().await;
    machine.apply_operation(Operation::StartLookAhead);
    let mut report = create_report("a", &[1, 2]);
    // A future confirmation does not prevent the suspension.
    (report.content.confirmed_at_ms, report.content.expires_at_ms) =
        (NOW_MS + 1, Some(NOW_MS + DAY_MS));
    machine.apply_operation(Operation::Save(report));
    let id = machine.match_dispute(0, TOKEN);
    for (decision, expected) in [
        (Decision::Suspend, [false, true]),
        (Decision::Uphold, [true, true]),
    ] {
        machine.decide_dispute(id, decision, NOW_MS);
        let state = machine.get_state();
        let has_timeline = |number| {
            !state
                .timelines
                .get(Token([number; 16]).to_hash())
                .is_empty()
        };
        assert_eq!([1, 2].map(has_timeline), expected);
        assert_eq!(machine.count_flags(), expected.map(u8::from));
    }
}

#[tokio::test]
async fn upheld_token_has_the_last_level_of_the_scoring_service() {
    let mut machine = Machine::new().await;
    machine.apply_operation(Operation::SetScorer(ScorerSettings::ServiceWithFloor));
    let id = machine.receive_dispute(0);
    let hash = crate::test_data::hash_identifier(&create_report("b", &[1]).content.identifiers[0]);
    machine.apply_operation(Operation::RestoreServiceLevel {
        report_id: "b".into(),
        hash,
        level: 4,
    });
    machine.decide_dispute(id, Decision::Suspend, NOW_MS);
    assert!(
        machine
            .get_state()
            .read_scoring_batch(&[hash], true)
            .unwrap()
            .items
            .is_empty()
    );
    machine.decide_dispute(id, Decision::Uphold, NOW_MS);
    let level = machine
        .get_state()
        .index
        .get(&TOKEN)
        .unwrap()
        .service_level();
    assert_eq!(ScorerSettings::get_last_answer(level), Some(4));
}

#[tokio::test]
async fn token_stays_suspended_until_its_last_dispute_is_upheld() {
    for order in [[0, 1], [1, 0]] {
        let mut machine = Machine::new().await;
        let ids = [1, 2].map(|number| machine.receive_dispute(number));
        for id in ids {
            machine.decide_dispute(id, Decision::Suspend, NOW_MS);
        }
        for (index, expected) in order.into_iter().zip([[0, 1], [2, 1]]) {
            machine.decide_dispute(ids[index], Decision::Uphold, NOW_MS);
            assert_eq!(machine.count_flags(), expected);
        }
    }
}

#[tokio::test]
async fn retraction_spares_a_report_that_no_longer_names_the_token() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    machine.decide_dispute(id, Decision::Suspend, NOW_MS);
    let step = machine.read_first_step(id, Decision::Retract, NOW_MS);
    machine.apply_operation(create_amendment("a", &[2], 2));
    assert_eq!(machine.apply_change(step.clone()), Decided);
    assert_eq!(machine.read_report("b"), (ReportState::Retracted, None));

    // Neither the suspension nor a late retry affects the report when it names the token again.
    machine.apply_operation(create_amendment("a", &[1, 2], 3));
    assert_eq!(machine.apply_change(step), Duplicate);
    assert_eq!(
        machine.decide_dispute(id, Decision::Retract, NOW_MS),
        Duplicate
    );
    assert_eq!(machine.count_flags(), [1, 1]);
    let reports = machine.read_disputed_reports(id);
    assert_eq!(
        [reports.report_ids, reports.later_report_ids],
        [["b"], ["a"]]
    );
}

#[tokio::test]
async fn decision_applies_to_reports_before_it_and_names_those_after_it() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    machine.apply_operation(Operation::Save(create_report("c", &[1])));
    machine.decide_dispute(id, Decision::Suspend, NOW_MS);
    assert_eq!(machine.count_flags(), [0, 1]);
    machine.apply_operation(Operation::Save(create_report("d", &[1])));
    machine.decide_dispute(id, Decision::Suspend, NOW_MS);
    assert_eq!(machine.count_flags(), [1, 1]);
    let reports = machine.read_disputed_reports(id);
    assert_eq!(reports.report_ids, ["a", "b", "c"]);
    assert_eq!(reports.later_report_ids, ["d"]);
}

#[tokio::test]
async fn uphold_also_ends_a_suspension_that_follows_its_read() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    let step = machine.read_first_step(id, Decision::Uphold, NOW_MS);
    machine.decide_dispute(id, Decision::Suspend, NOW_MS);
    machine.apply_change(step);
    machine.finish_decision(id);
    assert_eq!(machine.count_flags(), [2, 1]);
}

#[tokio::test]
async fn decision_on_many_reports_takes_several_steps() {
    const REPORT_COUNT: usize = 2 * MAX_DISPUTED_REPORTS + 1;
    let mut machine = Machine::new().await;
    let id = machine.match_dispute(0, TOKEN);
    machine.save_numbered_reports(REPORT_COUNT, "");
    for decision in Decision::ALL {
        let step = machine.read_first_step(id, decision, NOW_MS);
        assert_eq!(machine.apply_change(step.clone()), Decided);
        assert_eq!(machine.apply_change(step), Duplicate);
        assert!(
            machine
                .read_row::<MatchedDispute>(Table::Matched, &id.0)
                .is_unfinished()
        );
        machine.finish_decision(id);
        assert_eq!(machine.count_flags()[0] > 0, decision == Decision::Uphold);
        let reports = machine.read_disputed_reports(id);
        assert_eq!(reports.report_ids.len(), MAX_DISPUTED_REPORTS);
        assert_eq!(reports.report_count, REPORT_COUNT as u64);
    }
    assert_eq!(machine.progress.live_report_count, 0);
}

#[tokio::test]
async fn step_of_a_write_copy_has_its_effect_without_the_dispute() {
    let (mut source, mut restored) = (Machine::new().await, Machine::new().await);
    let id = source.receive_dispute(0);
    restored.apply_operation(Operation::Save(create_report("b", &[1])));
    assert_eq!(
        restored.apply_change(source.read_first_step(id, Decision::Retract, NOW_MS)),
        Decided
    );
    assert_eq!(restored.read_report("b"), (ReportState::Retracted, None));
}

#[tokio::test]
async fn ballot_counts_only_a_timely_decision_and_never_changes() {
    let mut machine = Machine::new().await;
    let [timely, late, frozen] = [0, 1, 2].map(|number| machine.receive_dispute(number));
    let frozen_ballot = machine.freeze_ballot(frozen, 1);
    for (id, delay_ms) in [(timely, PERIOD_MS), (late, PERIOD_MS + 1), (frozen, 0)] {
        machine.decide_dispute(id, Decision::Uphold, NOW_MS + delay_ms);
    }
    // A notice that another relay delivers later changes nothing.
    machine.receive_dispute(0);
    machine.receive_dispute(2);
    assert!(machine.freeze_ballot(timely, 2).is_reviewed);
    assert!(!machine.freeze_ballot(late, 2).is_reviewed);
    assert_eq!(machine.freeze_ballot(frozen, 2), frozen_ballot);
}

#[tokio::test]
async fn rows_become_outdated_except_for_a_pending_dispute() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    machine.apply_change(DisputeChange::Open(create_dispute(0, NOW_MS)));
    assert_eq!(machine.list_outdated_tables(NOW_MS + 91 * DAY_MS), []);
    assert_eq!(
        machine.list_outdated_tables(NOW_MS + 92 * DAY_MS),
        [Table::Receipt]
    );
    let late_ms = NOW_MS + 456 * DAY_MS;
    assert_eq!(
        machine.list_outdated_tables(late_ms),
        [Table::Receipt, Table::Own]
    );
    machine.decide_dispute(id, Decision::Uphold, NOW_MS);
    let rows = machine
        .storage
        .machine
        .get_current()
        .state
        .list_outdated_rows(late_ms)
        .unwrap();
    assert_eq!(rows.len(), 3);
    machine.apply_change(DisputeChange::Delete(rows));
    for expected in [&[Table::Link; 2][..], &[Table::Token]] {
        assert_eq!(machine.list_outdated_tables(late_ms), expected);
        let rows = machine.get_state().list_outdated_rows(late_ms).unwrap();
        machine.apply_change(DisputeChange::Delete(rows));
    }
    assert_eq!(machine.count_flags(), [2, 1]);
    assert_eq!(machine.list_outdated_tables(late_ms), []);
}
