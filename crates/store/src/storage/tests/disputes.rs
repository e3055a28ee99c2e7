//! The rows of disputes, and what decisions do to reports.

use nilhaven_api::limits::MAX_DISPUTES_PER_DAY;
use nilhaven_api::{Decision, DisputeCount};
use nilhaven_crypto::Token;
use nilhaven_crypto::sealing::SealingKey;
use nilhaven_crypto::sharing::Nonce;
use nilhaven_disputes::{Ballot, NoticeId, Offer};
use nilhaven_manifest::MemberId;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use super::open_storage;
use crate::codec::{decode, encode};
use crate::config::StoreOptions;
use crate::raft_types::{Operation, Outcome};
use crate::report::ReportState;
use crate::storage::Storage;
use crate::storage::disputes::DisputeOutcome::{self, *};
use crate::storage::disputes::{DisputeChange, MatchedDispute, OwnDispute, Receipt, Table};
use crate::storage::schema::Progress;
use crate::storage::transaction::Transaction;
use crate::test_data::{create_entry, create_report};

pub(super) const NOW_MS: i64 = 1_800_000_000_000;
const DAY_MS: i64 = 86_400_000;
const PERIOD_MS: i64 = 60_000;
const TOKEN: Token = Token([1; 16]);
/// The expiry time of [`create_report`].
const EXPIRY_MS: Option<i64> = Some(4_000_000_000_000);

fn create_dispute(number: u32, opened_at_ms: i64) -> OwnDispute {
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
        let state = self.storage.machine.get_current().state;
        let mut transaction = Transaction::new(&state, self.progress.clone()).unwrap();
        let entry = create_entry(self.log_index, Some(NOW_MS), vec![operation]);
        let outcomes = transaction.apply_entry(&entry).unwrap();
        (self.progress, self.log_index) = (transaction.commit().unwrap(), self.log_index + 1);
        outcomes[0]
    }

    fn apply_change(&mut self, change: DisputeChange) -> DisputeOutcome {
        match self.apply_operation(Operation::Dispute(Box::new(change))) {
            Outcome::Dispute(outcome) => outcome,
            other => panic!("unexpected outcome {other:?}"),
        }
    }

    /// Saves the reports `a` and `b` on [`TOKEN`], and receives and resolves a dispute about it.
    pub(super) fn receive_dispute(&mut self, number: u32) -> NoticeId {
        self.apply_operation(Operation::Save(create_report("a", &[1, 2])));
        self.apply_operation(Operation::Save(create_report("b", &[1])));
        let receipt = Receipt {
            notice: create_dispute(number, NOW_MS).offer.notice,
            received_at_ms: NOW_MS,
            is_flagged: true,
            may_vote: true,
            ballot: None,
        };
        let id = receipt.notice.compute_id();
        self.apply_change(DisputeChange::Receive(vec![(receipt, TOKEN)]));
        self.apply_change(DisputeChange::Resolve(id, vec!["a".into(), "b".into()]));
        id
    }

    pub(super) fn decide_dispute(
        &mut self,
        id: NoticeId,
        decision: Decision,
        unix_ms: i64,
    ) -> DisputeOutcome {
        self.apply_change(DisputeChange::Decide {
            id,
            decision,
            unix_ms,
        })
    }

    fn freeze_ballot(&mut self, id: NoticeId, nonce_byte: u8) -> Ballot {
        self.apply_change(DisputeChange::Freeze(vec![id], Nonce([nonce_byte; 8])));
        self.read_row::<Receipt>(Table::Receipt, &id.0)
            .ballot
            .unwrap()
    }

    fn read_row<T: DeserializeOwned>(&self, table: Table, id: &[u8]) -> T {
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

    fn is_flagged(&self) -> bool {
        self.storage
            .machine
            .get_current()
            .state
            .index
            .get(&TOKEN)
            .is_some()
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
async fn upholding_ends_a_suspension_but_keeps_an_expiry_that_was_amended_since() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    assert_eq!(
        machine.decide_dispute(id, Decision::Suspend, NOW_MS),
        Decided
    );
    assert_eq!(
        machine.decide_dispute(id, Decision::Suspend, NOW_MS),
        Duplicate
    );
    assert!(!machine.is_flagged());
    let mut amended = create_report("b", &[1]);
    (amended.content.revision, amended.content.expires_at_ms) = (3, Some(NOW_MS - 5));
    machine.apply_operation(Operation::Amend(amended));

    assert_eq!(
        machine.decide_dispute(id, Decision::Uphold, NOW_MS),
        Decided
    );
    assert_eq!(
        machine.decide_dispute(id, Decision::Suspend, NOW_MS),
        Conflict
    );
    assert!(machine.is_flagged());
    assert_eq!(machine.read_report("a"), (ReportState::Live, EXPIRY_MS));
    assert_eq!(
        machine.read_report("b"),
        (ReportState::Expired, Some(NOW_MS - 5))
    );
}

#[tokio::test]
async fn retraction_ends_the_suspension_of_a_report_that_it_spares() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    machine.decide_dispute(id, Decision::Suspend, NOW_MS);
    let mut amended = create_report("a", &[2]);
    (amended.content.revision, amended.content.expires_at_ms) = (3, machine.read_report("a").1);
    machine.apply_operation(Operation::Amend(amended));

    machine.decide_dispute(id, Decision::Retract, NOW_MS);
    assert_eq!(machine.read_report("a"), (ReportState::Live, EXPIRY_MS));
    assert_eq!(machine.read_report("b"), (ReportState::Retracted, None));
}

#[tokio::test]
async fn retraction_spares_a_report_that_no_longer_names_the_token() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    let mut amended = create_report("a", &[2]);
    amended.content.revision = 2;
    machine.apply_operation(Operation::Amend(amended));
    assert_eq!(
        machine.decide_dispute(id, Decision::Retract, NOW_MS),
        Decided
    );
    assert_eq!(machine.read_report("a"), (ReportState::Live, EXPIRY_MS));
    assert_eq!(machine.read_report("b"), (ReportState::Retracted, None));
}

#[tokio::test]
async fn suspension_changes_nothing_if_a_confirmation_is_in_the_future() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    let mut amended = create_report("b", &[1]);
    (amended.content.revision, amended.content.confirmed_at_ms) = (2, NOW_MS + 1000);
    machine.apply_operation(Operation::Amend(amended));
    assert_eq!(
        machine.decide_dispute(id, Decision::Suspend, NOW_MS),
        FutureConfirmation
    );
    assert_eq!(machine.read_report("a"), (ReportState::Live, EXPIRY_MS));
    assert_eq!(
        machine
            .read_row::<MatchedDispute>(Table::Matched, &id.0)
            .decision,
        None
    );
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
    assert_eq!(machine.list_outdated_tables(late_ms), []);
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
    let matched: MatchedDispute = machine.read_row(Table::Matched, &id.0);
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

#[tokio::test]
async fn report_stays_suspended_until_its_last_dispute_is_upheld() {
    for order in [[0, 1], [1, 0]] {
        let mut machine = Machine::new().await;
        let ids = [1, 2].map(|number| machine.receive_dispute(number));
        for id in ids {
            machine.decide_dispute(id, Decision::Suspend, NOW_MS);
        }
        machine.decide_dispute(ids[order[0]], Decision::Uphold, NOW_MS);
        assert!(
            machine
                .read_report("a")
                .1
                .is_some_and(|expiry_ms| expiry_ms < NOW_MS)
        );
        machine.decide_dispute(ids[order[1]], Decision::Uphold, NOW_MS);
        assert_eq!(machine.read_report("a").1, EXPIRY_MS);
    }
}

impl Machine {
    fn back_up_reports(&self) -> Vec<Operation> {
        let state = self.storage.machine.get_current().state;
        let records = state.read_reports(None, 10, usize::MAX).unwrap();
        let convert_record = |record: crate::report::ReportRecord| match record.report {
            Some(report) => Operation::Save(report),
            None => Operation::Retract {
                report_id: record.report_id,
            },
        };
        records.into_iter().map(convert_record).collect()
    }

    fn back_up_disputes(&self) -> Vec<Operation> {
        let state = self.storage.machine.get_current().state;
        let (mut operations, mut after) = (Vec::new(), Vec::new());
        loop {
            let page;
            (page, after) = state.read_dispute_page(&after).unwrap();
            if page.is_empty() {
                return operations;
            }
            operations.push(Operation::Dispute(Box::new(DisputeChange::Restore(page))));
        }
    }

    fn restore_backup(&mut self, backup: &[Operation]) {
        for operation in backup {
            self.apply_operation(operation.clone());
        }
    }
}

#[tokio::test]
async fn restore_repeats_each_decision_that_followed_the_backup_of_the_reports() {
    use Decision::*;
    for last in [Uphold, Retract] {
        let decisions = [(0, Suspend), (1, Suspend), (0, Uphold), (1, last)];
        for (reports_step, disputes_step) in
            (0..=4).flat_map(|end| (0..=end).map(move |start| (start, end)))
        {
            let (mut source, mut restored) = (Machine::new().await, Machine::new().await);
            let ids = [0, 1].map(|number| source.receive_dispute(number));
            let decide = |machine: &mut Machine, decisions: &[(usize, Decision)]| {
                for &(index, decision) in decisions {
                    assert_eq!(
                        machine.decide_dispute(ids[index], decision, NOW_MS),
                        Decided
                    );
                }
            };
            decide(&mut source, &decisions[..reports_step]);
            let mut backup = source.back_up_reports();
            decide(&mut source, &decisions[reports_step..disputes_step]);
            backup.extend(source.back_up_disputes());
            // The last restore must not undo the later decisions.
            for later in [&[][..], &[], &decisions[disputes_step..], &[]] {
                restored.restore_backup(&backup);
                decide(&mut source, later);
                decide(&mut restored, later);
                let context = format!("{last:?} {reports_step} {disputes_step}");
                assert_eq!(
                    restored.read_report("a"),
                    source.read_report("a"),
                    "{context}"
                );
                assert_eq!(restored.is_flagged(), source.is_flagged(), "{context}");
            }
        }
    }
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

/// A page of a backup is a list of the variant's number, the dispute's row, and its optional receipt.
#[test]
fn dispute_page_matches_the_version_3_backup() {
    let lines = include_str!("../../../tests/fixtures/disputes-v4.hex").lines();
    let [_, own, receipt, matched] = Vec::from_iter(lines).try_into().unwrap();
    let page = hex::decode(format!("0201{matched}01{receipt}00{own}")).unwrap();
    let disputes: Vec<crate::storage::dispute_backup::SavedDispute> = decode(&page).unwrap();
    assert_eq!(encode(&disputes), page);
}
