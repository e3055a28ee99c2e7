//! A restore merges the reports of several histories.

use nilhaven_api::{LevelChange, PurgedRevision};

use super::disputes::{Machine, NOW_MS};
use crate::state::operations::{Operation, Outcome};
use crate::state::reports::restore::RestoredReport;
use crate::test_data::create_report;
use crate::types::report::{RetractOutcome, SaveOutcome, StoredReport};

const PAST_MS: i64 = NOW_MS - 1000;

/// `amount` stands for the content. The report has expired if that is 0.
fn create_revision(revision: u64, amount: u64) -> StoredReport {
    let mut report = create_report("a", &[1, 2]);
    (report.content.revision, report.content.amount_minor) = (revision, Some(amount));
    report.content.expires_at_ms = (amount == 0).then_some(PAST_MS);
    report
}

fn start_history(machine: &mut Machine, number: u64) {
    machine.apply_operations(vec![
        Operation::RaiseEpoch(number << 32),
        Operation::StartHistory,
    ]);
}

/// Starts the history with `number`, and writes each revision and amount of `writes`.
async fn create_member(number: u64, writes: &[(u64, u64)]) -> Machine {
    let mut machine = Machine::new().await;
    start_history(&mut machine, number);
    for &(revision, amount) in writes {
        let create_operation = if revision == 1 {
            Operation::Save
        } else {
            Operation::Amend
        };
        machine.apply_operation(create_operation(create_revision(revision, amount)));
    }
    machine
}

/// Returns the operation that restores the only record of `machine`.
fn back_up(machine: &Machine) -> Operation {
    let record = machine.list_records().remove(0);
    let provenance = record.provenance;
    let restore =
        (record.report).map(|report| Operation::Restore(RestoredReport { report, provenance }));
    restore
        .or(record.purge.map(Operation::RestorePurge))
        .unwrap()
}

fn purge_report(machine: &mut Machine, revision: u64) {
    let outcome = machine.apply_operation(Operation::Purge {
        report_id: "a".to_owned(),
        revision,
        expires_at_ms: PAST_MS,
    });
    assert_eq!(outcome, Outcome::Retract(RetractOutcome::Retracted));
}

#[tokio::test]
async fn restore_replaces_only_an_earlier_write_of_the_same_report() {
    use SaveOutcome::{Amended, Conflict, Duplicate};
    let mut source = create_member(1, &[(1, 10), (3, 11)]).await;
    for (history, writes, expected) in [
        (0, &[(1, 10)][..], Amended),
        (2, &[(1, 10)], Amended),
        (1, &[(1, 10), (2, 12)], Amended),
        (2, &[(1, 10), (4, 12)], Duplicate),
        // A rebuild from a source file has saved the amended content.
        (2, &[(1, 11)], Amended),
        // Another report has the ID.
        (2, &[(1, 20)], Conflict),
        (1, &[(1, 20), (2, 12)], Conflict),
        (2, &[(1, 20), (4, 12)], Conflict),
        // The later write has the lower revision.
        (2, &[(1, 10), (2, 12)], Conflict),
        (0, &[(1, 10), (4, 12)], Conflict),
    ] {
        let mut member = create_member(history, writes).await;
        let before = member.list_records();
        let outcome = member.apply_operation(back_up(&source));
        assert_eq!(outcome, Outcome::Save(expected), "{history} {writes:?}");
        let expected_records = if expected == Amended {
            source.list_records()
        } else {
            before
        };
        assert_eq!(
            member.list_records(),
            expected_records,
            "{history} {writes:?}"
        );
    }
    // A backup of a member with more losses must not keep this one's clients from amending the report.
    source.apply_operation(Operation::Amend(create_revision(4, 13)));
    let mut member = create_member(0, &[]).await;
    member.apply_operation(back_up(&source));
    member.apply_operation(Operation::Amend(create_revision(5, 14)));
    assert_eq!(
        member.apply_operation(back_up(&source)),
        Outcome::Save(Duplicate)
    );
}

#[tokio::test]
async fn renewal_under_a_lower_revision_outlasts_a_restored_purge_in_either_order() {
    let mut purged = create_member(0, &[(1, 10), (3, 0)]).await;
    let expired = back_up(&purged);
    purge_report(&mut purged, 3);
    for writes in [&[(1, 10), (2, 12)][..], &[(1, 20)]] {
        let mut renewed = create_member(1, writes).await;
        let (records, renewal) = (renewed.list_records(), back_up(&renewed));
        assert_eq!(
            renewed.apply_operation(back_up(&purged)),
            Outcome::Applied(false)
        );

        let mut member = create_member(2, &[]).await;
        member.apply_operation(back_up(&purged));
        for late_write in [expired.clone(), Operation::Save(create_revision(1, 10))] {
            assert_eq!(
                member.apply_operation(late_write),
                Outcome::Save(SaveOutcome::Retracted)
            );
        }
        member.apply_operation(renewal);
        for machine in [&renewed, &member] {
            assert_eq!(machine.list_records(), records);
            assert_eq!(machine.count_flags(), [1, 1]);
        }
    }
}

#[tokio::test]
async fn tombstone_covers_the_purges_of_two_histories() {
    let (mut purges, mut reports) = (Vec::new(), Vec::new());
    for (history, revision) in [(0, 5), (1, 2)] {
        let mut machine = create_member(history, &[(1, 10), (revision, 0)]).await;
        reports.push(back_up(&machine));
        purge_report(&mut machine, revision);
        purges.push(back_up(&machine));
    }
    for _ in 0..2 {
        let mut member = create_member(2, &[]).await;
        member.apply_operations([purges.clone(), reports.clone()].concat());
        let expected = PurgedRevision {
            report_id: "a".to_owned(),
            revision: 2,
            expires_at_ms: PAST_MS,
            history: 1,
            content_history: 1,
        };
        assert_eq!(member.list_records()[0].purge, Some(expected));
        purges.reverse();
    }
}

#[tokio::test]
async fn retraction_of_a_purged_report_is_permanent_and_reaches_a_following_backup() {
    let mut member = create_member(0, &[(1, 0)]).await;
    purge_report(&mut member, 1);
    let report_id = "a".to_owned();
    // The list of changes omits `AlreadyRetracted`.
    let outcome = member.apply_operation(Operation::Retract { report_id });
    assert_eq!(outcome, Outcome::Retract(RetractOutcome::Retracted));
    let renewal = back_up(&create_member(1, &[(1, 0), (2, 12)]).await);
    assert_eq!(
        member.apply_operation(renewal),
        Outcome::Save(SaveOutcome::Retracted)
    );
}

#[tokio::test]
async fn report_from_a_backup_without_provenance_conflicts_with_no_later_backup() {
    let source = create_member(0, &[(1, 10), (2, 11), (3, 12)]).await;
    let mut member = create_member(1, &[]).await;
    member.apply_operation(Operation::Restore(create_revision(2, 11).into()));
    member.apply_operation(Operation::Amend(create_revision(4, 13)));
    for operation in [back_up(&source), Operation::Save(create_revision(1, 10))] {
        assert_eq!(
            member.apply_operation(operation),
            Outcome::Save(SaveOutcome::Duplicate)
        );
    }
}

#[tokio::test]
async fn restore_keeps_a_level_that_was_changed_after_the_loss() {
    let create_changed_member = async |history, revision, level| {
        let mut machine = create_member(history, &[(1, 10)]).await;
        let mut report = create_revision(revision, 10);
        report.content.level = Some(level);
        machine.apply_operation(Operation::Amend(report));
        machine
    };
    let source = create_changed_member(0, 3, 1).await;
    for (history, level, expected_outcome, expected_level) in [
        (1, 4, SaveOutcome::Conflict, 4),
        (1, 1, SaveOutcome::Amended, 1),
        (0, 4, SaveOutcome::Amended, 1),
    ] {
        let mut member = create_changed_member(history, 2, level).await;
        let outcome = member.apply_operation(back_up(&source));
        assert_eq!(outcome, Outcome::Save(expected_outcome));
        let report = member.list_records().remove(0).report.unwrap();
        assert_eq!(report.content.level, Some(expected_level));
    }
}

fn create_flagging_revision(revision: u64, identifiers: &[u8]) -> StoredReport {
    let mut report = create_report("a", identifiers);
    report.content.revision = revision;
    report
}

#[tokio::test]
async fn amendment_without_provenance_does_not_replace_a_report_that_reused_its_id() {
    for (identifiers, expected) in [(&[3], SaveOutcome::Conflict), (&[1], SaveOutcome::Amended)] {
        let mut member = create_member(1, &[]).await;
        member.apply_operation(Operation::Save(create_flagging_revision(1, identifiers)));
        let restore = Operation::Restore(create_flagging_revision(2, &[1, 2]).into());
        assert_eq!(member.apply_operation(restore), Outcome::Save(expected));
    }
}

/// Revision 2 may precede or follow the source file, which the store cannot tell.
#[tokio::test]
async fn amendment_does_not_replace_a_row_with_other_content_from_a_source_file() {
    let mut source = create_member(0, &[]).await;
    source.apply_operation(Operation::Save(create_flagging_revision(1, &[1])));
    source.apply_operation(Operation::Amend(create_flagging_revision(2, &[1, 2, 3])));
    for (identifiers, expected) in [
        (&[1, 2, 3][..], SaveOutcome::Amended),
        (&[1, 2], SaveOutcome::Conflict),
        (&[1, 4], SaveOutcome::Conflict),
    ] {
        let mut member = create_member(1, &[]).await;
        let row = create_flagging_revision(1, identifiers);
        member.apply_operation(Operation::Restore(row.into()));
        let outcome = member.apply_operation(back_up(&source));
        assert_eq!(outcome, Outcome::Save(expected));
    }
}

#[tokio::test]
async fn restored_level_replaces_that_of_the_original_but_not_another_from_a_source_file() {
    let create_save = |level| {
        let mut report = create_revision(1, 10);
        report.content.level = level;
        Operation::Save(report)
    };
    let mut source = create_member(0, &[]).await;
    source.apply_operation(create_save(Some(2)));
    change_level(&mut source, 2, 1);
    for (level, expected) in [
        (Some(2), SaveOutcome::Amended),
        (None, SaveOutcome::Amended),
        (Some(4), SaveOutcome::Conflict),
    ] {
        let mut member = create_member(0, &[]).await;
        member.apply_operation(create_save(level));
        let outcome = member.apply_operation(back_up(&source));
        assert_eq!(outcome, Outcome::Save(expected), "{level:?}");
    }
}

fn change_level(machine: &mut Machine, revision: u64, level: u8) {
    let outcome = machine.apply_operation(Operation::ChangeLevel(LevelChange {
        report_id: "a".to_owned(),
        revision,
        level: Some(level),
    }));
    assert_eq!(outcome, Outcome::Save(SaveOutcome::Amended));
}

/// Returns the revision, the amount and the level of the only report.
fn summarize_report(machine: &Machine) -> (u64, Option<u64>, Option<u8>) {
    let content = machine.list_records().remove(0).report.unwrap().content;
    (content.revision, content.amount_minor, content.level)
}

#[tokio::test]
async fn level_change_after_a_loss_is_merged_with_the_lost_amendments_in_any_order() {
    let mut member = create_member(0, &[(1, 10)]).await;
    start_history(&mut member, 1);
    change_level(&mut member, 7, 2);
    change_level(&mut member, 8, 4);
    let lines = [
        back_up(&create_member(0, &[(1, 10), (3, 11)]).await),
        back_up(&create_member(0, &[(1, 10), (5, 12)]).await),
        back_up(&member),
    ];
    member.apply_operations(lines.to_vec());
    assert_eq!(summarize_report(&member), (8, Some(12), Some(4)));
    let merged = back_up(&member);
    let mut lossless = create_member(0, &[(1, 10), (5, 12)]).await;
    change_level(&mut lossless, 8, 4);
    let read_entry = |machine: &Machine| {
        machine
            .get_state()
            .index
            .get(&nilhaven_crypto::Token([1; 16]))
    };
    let expected_entry = Some(read_entry(&lossless).unwrap());
    for order in itertools::Itertools::permutations(lines.iter().chain([&merged]), 3) {
        let mut other = create_member(2, &[]).await;
        for line in order {
            let outcome = other.apply_operation(line.clone());
            assert_ne!(outcome, Outcome::Save(SaveOutcome::Conflict));
        }
        other.apply_operations(lines.to_vec());
        assert_eq!(other.list_records(), member.list_records());
        assert_eq!(read_entry(&other), expected_entry);
    }
}

#[tokio::test]
async fn lost_amendment_does_not_replace_content_from_after_the_loss() {
    let lost = back_up(&create_member(0, &[(1, 10), (5, 12)]).await);
    for (amended_revision, is_level_first) in [(2, false), (6, false), (9, true)] {
        let mut member = create_member(1, &[(1, 10)]).await;
        if is_level_first {
            change_level(&mut member, 8, 4);
        }
        member.apply_operation(Operation::Amend(create_revision(amended_revision, 13)));
        change_level(&mut member, 10, 4);
        member.apply_operation(lost.clone());
        assert_eq!(summarize_report(&member), (10, Some(13), Some(4)));
    }
}

/// See journal/bugs/checksum-of-erased-identifier.md.
#[tokio::test]
#[should_panic(expected = "a save tells the erased identifier from another")]
async fn known_issue_save_confirms_a_guess_of_an_identifier_that_an_amendment_erased() {
    let mut member = create_member(0, &[]).await;
    member.apply_operation(Operation::Save(create_flagging_revision(1, &[1, 2])));
    member.apply_operation(Operation::Amend(create_flagging_revision(2, &[1])));
    let [erased, other] = [2, 3].map(|guess| {
        member.apply_operation(Operation::Save(create_flagging_revision(1, &[1, guess])))
    });
    assert_eq!(
        erased, other,
        "a save tells the erased identifier from another"
    );
}

/// Returns the operation that restores a line of a backup of release 0.6.0 at a current store.
fn create_legacy_restore(revision: u64, identifiers: &[u8]) -> Operation {
    let mut restored = RestoredReport::from(create_flagging_revision(revision, identifiers));
    restored.mark_for_current_store();
    Operation::Restore(restored)
}

#[tokio::test]
async fn backup_of_release_0_6_0_supersedes_old_disks_and_an_earlier_backup() {
    for is_behind in [true, false] {
        let mut member = create_member(0, &[]).await;
        member.apply_operation(create_legacy_restore(2, &[1, 2]));
        let amendment = match is_behind {
            true => Operation::Restore(create_flagging_revision(3, &[3]).into()),
            false => {
                start_history(&mut member, 1);
                create_legacy_restore(3, &[3])
            }
        };
        let retraction = Operation::RestorePurge(PurgedRevision {
            history: is_behind.into(),
            ..PurgedRevision::create_unmarked("a".to_owned())
        });
        let expected = [
            Outcome::Save(SaveOutcome::Amended),
            Outcome::Retract(RetractOutcome::Retracted),
        ];
        assert_eq!(
            member.apply_operations(vec![amendment, retraction]),
            expected
        );
    }
}

#[tokio::test]
async fn amendment_of_release_0_6_0_replaces_no_other_content_without_a_later_loss() {
    use SaveOutcome::{Amended, Conflict, Duplicate};
    for (saved_revision, saved_identifiers, expected) in [
        (1, &[1, 2][..], Amended),
        (2, &[1, 2], Amended),
        (4, &[1, 2], Duplicate),
        // A rebuild has saved a later state from a source file.
        (1, &[1], Conflict),
        // Another report has reused the ID after a loss under that release.
        (1, &[3], Conflict),
        (2, &[3], Conflict),
        // The restored revision may be a change of the level, after the loss of this amendment.
        (2, &[1], Conflict),
        // The saved revision may be one, after the loss of the restored amendment.
        (4, &[1], Conflict),
    ] {
        let mut member = create_member(0, &[]).await;
        member.apply_operation(create_legacy_restore(saved_revision, saved_identifiers));
        let before = member.list_records();
        let outcome = member.apply_operation(create_legacy_restore(3, &[1, 2]));
        let case = format!("{saved_revision} {saved_identifiers:?}");
        assert_eq!(outcome, Outcome::Save(expected), "{case}");
        assert_eq!(
            member.list_records() == before,
            expected != Amended,
            "{case}"
        );
    }
}

/// Release 0.6.0 has changed the level, and so has left no checksum of the first revision.
#[tokio::test]
async fn later_amendment_of_a_revision_of_release_0_6_0_replaces_it() {
    let mut source = create_member(0, &[]).await;
    source.apply_operation(create_legacy_restore(2, &[1, 2]));
    source.apply_operation(Operation::Amend(create_flagging_revision(3, &[3])));
    let mut member = create_member(0, &[]).await;
    for (operation, expected) in [
        (create_legacy_restore(2, &[1, 2]), SaveOutcome::Created),
        (back_up(&source), SaveOutcome::Amended),
        (create_legacy_restore(2, &[1, 2]), SaveOutcome::Duplicate),
    ] {
        assert_eq!(member.apply_operation(operation), Outcome::Save(expected));
    }
    assert_eq!(member.list_records(), source.list_records());
}

#[tokio::test]
async fn retraction_of_release_0_6_0_spares_and_names_a_report_that_may_be_renewed() {
    for (history, writes, is_spared) in [
        (0, &[][..], false),
        (0, &[(1, 10)], false),
        (0, &[(1, 10), (2, 0)], false),
        (0, &[(1, 0), (2, 10)], true),
        (1, &[(1, 0), (2, 10)], true),
        (1, &[(1, 10)], true),
    ] {
        let mut member = create_member(history, writes).await;
        let before = member.list_records();
        let restore = Operation::RestorePurge(PurgedRevision::create_unmarked("a".to_owned()));
        let outcome = member.apply_operation(restore);
        if is_spared {
            assert_eq!(outcome, Outcome::Save(SaveOutcome::Conflict), "{writes:?}");
            assert_eq!(member.list_records(), before);
            continue;
        }
        assert_eq!(outcome, Outcome::Retract(RetractOutcome::Retracted));
        // The tombstone is that of a retraction.
        let renewal = back_up(&create_member(2, &[(1, 0), (3, 12)]).await);
        let outcome = member.apply_operation(renewal);
        assert_eq!(outcome, Outcome::Save(SaveOutcome::Retracted));
    }
}

/// See journal/bugs/rebuild-from-source-file-gives-false-conflict.md. The row has the content of revision 2.
#[tokio::test]
#[should_panic(expected = "the restore keeps the older row")]
async fn known_issue_restore_conflicts_with_an_older_row_from_a_source_file() {
    let source = create_member(0, &[(1, 10), (2, 11), (3, 12)]).await;
    let mut member = create_member(1, &[]).await;
    member.apply_operation(Operation::Restore(create_revision(1, 11).into()));
    let outcome = member.apply_operation(back_up(&source));
    let expected = Outcome::Save(SaveOutcome::Amended);
    assert_eq!(outcome, expected, "the restore keeps the older row");
}

/// See journal/bugs/restore-guesses-order-of-old-backups.md. No loss separates the two backups.
#[tokio::test]
#[should_panic(expected = "the restore keeps the older revision")]
async fn known_issue_amendment_of_release_0_6_0_conflicts_with_an_older_one() {
    let mut member = create_member(0, &[]).await;
    member.apply_operation(create_legacy_restore(2, &[1, 2]));
    let outcome = member.apply_operation(create_legacy_restore(3, &[1]));
    let expected = Outcome::Save(SaveOutcome::Amended);
    assert_eq!(outcome, expected, "the restore keeps the older revision");
}

/// See journal/bugs/restore-guesses-order-of-old-backups.md. A loss under release 0.6.0 has undone revision 3.
/// That release wrote a change of the level like this amendment with unchanged content.
#[tokio::test]
#[should_panic(expected = "the restore omits the lost amendment without a conflict")]
async fn known_issue_level_change_of_release_0_6_0_hides_a_lost_second_amendment() {
    let mut member = create_member(0, &[(1, 10), (2, 11)]).await;
    let mut level_change = create_revision(4, 11);
    level_change.content.level = Some(4);
    member.apply_operation(Operation::Amend(level_change));
    let mut lost = RestoredReport::from(create_revision(3, 12));
    lost.mark_for_current_store();
    assert_ne!(
        member.apply_operation(Operation::Restore(lost)),
        Outcome::Save(SaveOutcome::Duplicate),
        "the restore omits the lost amendment without a conflict"
    );
}

/// See journal/bugs/restore-guesses-order-of-old-backups.md. The first line has reused the ID after a loss under release 0.6.0.
#[tokio::test]
#[should_panic(expected = "the restore has overwritten the later report")]
async fn known_issue_backups_of_release_0_6_0_from_around_a_loss_overwrite_after_another() {
    let mut member = create_member(1, &[]).await;
    member.apply_operation(create_legacy_restore(1, &[3]));
    assert_eq!(
        member.apply_operation(create_legacy_restore(2, &[1, 2])),
        Outcome::Save(SaveOutcome::Conflict),
        "the restore has overwritten the later report"
    );
}
