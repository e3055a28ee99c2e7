//! Pins data directory version 3: the scorers with a floor, outdated levels and former tokens.

use nilhaven_crypto::Token;
use nilhaven_identifier::{IdentifierType, Rules};
use nilhaven_scoring::{ScorerConfig, ScorerSettings};
use openraft::RaftLogReader;
use tempfile::TempDir;

use super::formats::unpack_fixture;
use super::{apply_entries, open_storage};
use crate::state::applied::State;
use crate::state::operations::{Entry, Operation};
use crate::state::schema::create_former_tokens_key;
use crate::state::scoring::items::ScoringBatch;
use crate::state::scoring::queue::{Answer, AnswerBatch, AnswerOutcome};
use crate::state::scoring::service_levels::ServiceReply;
use crate::test_data::{convert_to_legacy, create_entry, create_report, hash_identifier};
use crate::types::codec::encode;
use crate::types::config::StoreOptions;

/// A data directory that has logged and applied [`create_fixture_entries`].
const FIXTURE: &[u8] = include_bytes!("../../../tests/fixtures/data-directory-v3.postcard");
const FORMER_TOKEN: Token = Token([9; 16]);

fn create_reply(read_index: u64, levels: &[(u8, u8)], swept_hash: Option<u64>) -> Operation {
    let convert_level = |&(number, level): &(u8, u8)| {
        let report = create_report("probe", &[number]);
        (
            hash_identifier(&report.content.identifiers[0]),
            vec![(report.tokens[0], level)],
        )
    };
    Operation::ApplyServiceReply(ServiceReply {
        read_index,
        levels: levels.iter().map(convert_level).collect(),
        swept_hash,
    })
}

/// Stops in the first sweep after a switch from a scorer that gives level 4 to everything.
fn create_fixture_entries() -> Vec<Entry> {
    let mut outdated = create_report("case-1", &[1]);
    let identifier = Rules::Version1.normalize(IdentifierType::Device, "'device-1", None);
    outdated.content.identifiers = vec![identifier.unwrap()];
    outdated.tokens = vec![FORMER_TOKEN];
    let previous = ScorerConfig::ReportCount {
        thresholds: [1.0; 3],
    };
    let save = |report_id, number| Operation::Save(create_report(report_id, &[number]));
    let commands = [
        Vec::new(),
        vec![
            Operation::SetScorer(ScorerSettings::new(&previous).unwrap()),
            Operation::Save(outdated),
            save("case-2", 2),
        ],
        vec![
            Operation::SetScorer(ScorerSettings::ServiceWithFloor),
            Operation::Retokenize(create_report("case-1", &[1])),
        ],
        // The stored entry has 5, a position in the order of the unkeyed hashes.
        vec![create_reply(2, &[(1, 3), (2, 2)], None)],
        vec![save("case-3", 2), save("case-4", 2)],
    ];
    (0..)
        .zip(commands)
        .map(|(index, operations)| create_entry(index, Some(7), operations))
        .collect()
}

fn read_all_items(state: &State) -> ScoringBatch {
    let (jobs, _) = state.read_sweep_jobs(0, 10).unwrap();
    let hashes = Vec::from_iter(jobs.iter().map(|job| job.hash));
    state.read_scoring_batch(&hashes, true).unwrap()
}

pub(super) fn look_up_levels(state: &State) -> [u8; 2] {
    let (mut levels, tokens) = ([0; 2], [1, 2].map(|number| Token([number; 16])));
    let rules = state.rules.load_full().unwrap();
    rules.look_up_levels(state, 0, &tokens, &mut levels);
    levels
}

#[tokio::test]
async fn version_3_data_directory_opens() {
    let directory = TempDir::new().unwrap();
    unpack_fixture(FIXTURE, directory.path());
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let entries = storage.log.try_get_log_entries(..).await.unwrap();
    assert_eq!(
        encode(&entries),
        encode(&convert_to_legacy(create_fixture_entries()))
    );
    let state = storage.machine.get_current().state;
    assert_eq!(look_up_levels(&state), [4, 4]);
    let batch = read_all_items(&state);
    let forms = batch.forms.into_iter().flatten();
    let former_tokens = Vec::from_iter(forms.flat_map(|form| form.former_tokens));
    assert_eq!(former_tokens, [FORMER_TOKEN]);
    assert_eq!(state.read_retokenization_time().unwrap(), Some(7));

    let finish_sweep = create_entry(5, Some(8), vec![create_reply(4, &[], Some(u64::MAX))]);
    apply_entries(&mut storage.machine, vec![finish_sweep])
        .await
        .unwrap();
    assert_eq!(look_up_levels(&state), [3, 3]);

    let report_id = "case-1".to_owned();
    let key = create_former_tokens_key(&report_id);
    let retract = create_entry(6, Some(9), vec![Operation::Retract { report_id }]);
    apply_entries(&mut storage.machine, vec![retract])
        .await
        .unwrap();
    assert_eq!(state.read_value::<Vec<(Token, Token)>>(&key).unwrap(), None);
}

#[tokio::test]
async fn another_form_of_a_device_is_also_scored_under_the_reported_token() {
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let mut report = create_report("case-1", &[1, 2]);
    let reported = Rules::Current.normalize(IdentifierType::Device, "1a2b-3c4d", None);
    report.content.identifiers = vec![reported.unwrap()];
    let added = Rules::Version1.normalize(IdentifierType::Device, "1A2B-3C4D", None);
    report.content.identifiers.push(added.unwrap());
    let entry = create_entry(0, Some(7), vec![Operation::Save(report)]);
    apply_entries(&mut storage.machine, vec![entry])
        .await
        .unwrap();
    let state = storage.machine.get_current().state;
    let batch = read_all_items(&state);
    let values = batch.items.iter().map(|item| &*item.identifier_value);
    let tokens =
        (batch.forms.iter()).map(|forms| Vec::from_iter(forms.iter().map(|form| form.token)));
    let mut entries = Vec::from_iter(values.zip(tokens));
    entries.sort_unstable();
    let expected = ["1A2B-3C4D", "1a2b-3c4d"].map(|value| (value, vec![Token([1; 16])]));
    assert_eq!(entries, expected);
}

#[tokio::test]
async fn amendment_erases_the_former_tokens_of_removed_identifiers_only() {
    let directory = TempDir::new().unwrap();
    unpack_fixture(FIXTURE, directory.path());
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let current = storage.machine.get_current();
    let record = current.state.read_report("case-1".to_owned()).unwrap();
    let saved = record.unwrap().report.unwrap();
    let cases = [(saved, true), (create_report("case-1", &[7]), false)];
    for (index, (mut report, expected)) in (current.progress.get_position().index + 1..).zip(cases)
    {
        report.content.revision = index + 1;
        let entry = create_entry(index, Some(7), vec![Operation::Amend(report)]);
        apply_entries(&mut storage.machine, vec![entry])
            .await
            .unwrap();
        let key = create_former_tokens_key("case-1");
        let row = current.state.read_value::<Vec<(Token, Token)>>(&key);
        assert_eq!(row.unwrap().is_some(), expected);
    }
}

#[tokio::test]
async fn sweeps_follow_a_new_history_but_not_another_epoch() {
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    for (index, epoch, expected) in [(0, 1, false), (1, u64::MAX, true)] {
        let operations = vec![Operation::RaiseEpoch(epoch), Operation::RequestSweep];
        let entry = create_entry(index, Some(7), operations);
        apply_entries(&mut storage.machine, vec![entry])
            .await
            .unwrap();
        let progress = storage.machine.get_current().progress;
        assert_eq!(progress.queue.restored_at_ms.is_some(), expected);
    }
}

#[tokio::test]
async fn first_periodic_sweep_dates_a_retokenization_without_a_time() {
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let mut entries = create_fixture_entries();
    entries.truncate(3);
    for entry in &mut entries {
        if let openraft::EntryPayload::Normal(command) = &mut entry.payload {
            command.unix_time_ms = None;
        }
    }
    entries.extend([3, 4].map(|index| {
        create_entry(
            index,
            Some(index as i64 * 1000),
            vec![Operation::StartPeriodicSweep],
        )
    }));
    let mut times_ms = Vec::new();
    for entry in entries {
        apply_entries(&mut storage.machine, vec![entry])
            .await
            .unwrap();
        let state = storage.machine.get_current().state;
        times_ms.extend(state.read_retokenization_time().unwrap());
    }
    assert_eq!(times_ms, [0, 3000, 3000]);
}

#[tokio::test]
async fn level_that_is_pending_since_an_earlier_term_is_overdue() {
    let directory = TempDir::new().unwrap();
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    let report = create_report("case-1", &[1]);
    let answer = Answer {
        hash: hash_identifier(&report.content.identifiers[0]),
        read_index: 1,
        node: 0,
        outcome: AnswerOutcome::Scored(vec![(report.tokens[0], 4)]),
    };
    let record_answers = |answers, sweep_position| {
        Operation::RecordAnswers(AnswerBatch {
            answers,
            sweep_position,
        })
    };
    let commands = [
        vec![Operation::SetScorer(ScorerSettings::ServiceWithFloor)],
        vec![Operation::Save(report)],
        vec![Operation::RequestSweep],
        vec![record_answers(Vec::new(), Some((0, u64::MAX)))],
        vec![record_answers(Vec::new(), Some((2, u64::MAX)))],
        vec![record_answers(vec![answer], None)],
        Vec::new(),
    ];
    let create_entry = |(index, operations)| create_entry(index, Some(7), operations);
    let mut entries = Vec::from_iter((0..).zip(commands).map(create_entry));
    entries.last_mut().unwrap().log_id.leader_id.term += 1;
    apply_entries(&mut storage.machine, entries).await.unwrap();
    let current = storage.machine.get_current();
    assert_eq!(current.progress.queue.pending_count, 1);
    assert!(current.state.is_activation_overdue());
}
