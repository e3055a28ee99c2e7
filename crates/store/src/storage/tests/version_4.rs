//! Pins data directory version 4: own levels, revisions, victims, timelines, the scoring queue and pending levels.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::Path;

use nilhaven_api::LevelChange;
use nilhaven_scoring::ScorerSettings;
use openraft::RaftLogReader;
use tempfile::TempDir;

use super::formats::unpack_fixture;
use super::service_floor::look_up_levels;
use super::{apply_entries, open_storage};
use crate::state::operations::{Entry, Operation};
use crate::state::scoring::queue::{Answer, AnswerBatch, AnswerOutcome};
use crate::state::scoring::queue_row::LANE_COUNT;
use crate::test_data::{convert_to_legacy, create_entry, create_report, hash_identifier};
use crate::types::codec::encode;
use crate::types::config::StoreOptions;
use crate::types::report::StoredReport;

/// A data directory that has logged and applied [`create_fixture_entries`].
const FIXTURE_PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/fixtures/data-directory-v4.postcard"
);

fn create_amended_report(revision: u64, level: u8) -> StoredReport {
    let mut report = create_report("case-1", &[1]);
    report.content.victims = create_report("victim", &[9]).content.identifiers;
    (report.content.revision, report.content.level) = (revision, Some(level));
    report
}

/// Returns the answer of node 2 for one token. Without `level`, the call has failed.
fn create_answer(read_index: u64, token_number: u8, level: Option<u8>) -> Operation {
    let StoredReport { content, tokens } = create_report("case-2", &[token_number]);
    let outcome = match level {
        Some(level) => AnswerOutcome::ScoredV4(vec![(tokens[0], level)]),
        None => AnswerOutcome::FailedV4 {
            is_costly: true,
            report_id: content.report_id,
        },
    };
    let hash = hash_identifier(&content.identifiers[0]);
    Operation::RecordAnswers(AnswerBatch {
        answers: vec![Answer {
            hash,
            read_index,
            node: 2,
            outcome,
        }],
        sweep_position: Some((1, u64::MAX)),
    })
}

/// Stops while the level of token 2 is changing from 2 to 4.
fn create_fixture_entries() -> Vec<Entry> {
    let mut expiring = create_report("case-2", &[2, 3]);
    expiring.content.expires_at_ms = Some(86_400_000);
    let operations = [
        Operation::Save(create_report("case-1", &[4])),
        Operation::SetScorer(ScorerSettings::ServiceWithFloor),
        Operation::Amend(create_amended_report(2, 1)),
        Operation::ChangeLevel(LevelChange {
            report_id: "case-1".to_owned(),
            revision: 5,
            level: Some(3),
        }),
        Operation::Save(expiring),
        create_answer(4, 2, Some(2)),
        create_answer(5, 3, None),
        create_answer(6, 2, Some(4)),
    ];
    let create_one = |(index, operation)| {
        create_entry(index, Some(7), vec![Operation::StartLookAhead, operation])
    };
    (0..).zip(operations).map(create_one).collect()
}

pub(super) fn pack_directory(
    root: &Path,
    path: &Path,
    files: &mut BTreeMap<String, Option<Vec<u8>>>,
) {
    for entry in fs::read_dir(path).unwrap() {
        let path = entry.unwrap().path();
        let name = path.strip_prefix(root).unwrap().display().to_string();
        files.insert(name, path.is_file().then(|| fs::read(&path).unwrap()));
        if path.is_dir() {
            pack_directory(root, &path, files);
        }
    }
}

#[tokio::test]
async fn version_4_data_directory_opens() {
    let directory = TempDir::new().unwrap();
    unpack_fixture(&fs::read(FIXTURE_PATH).unwrap(), directory.path());
    let mut storage = open_storage(directory.path(), &StoreOptions::default())
        .await
        .unwrap();
    // Release 0.6.0 must refuse the directory from now on, since it cannot read the new rows.
    let format = fs::read_to_string(directory.path().join("FORMAT")).unwrap();
    assert_eq!(format, "nilhaven-store 6\n");
    let entries = storage.log.try_get_log_entries(..).await.unwrap();
    assert_eq!(
        encode(&entries),
        encode(&convert_to_legacy(create_fixture_entries()))
    );
    let state = storage.machine.get_current().state;
    let record = state.read_report("case-1".to_owned()).unwrap().unwrap();
    assert_eq!(record.report, Some(create_amended_report(5, 3)));
    let lanes = Vec::from_iter(1..LANE_COUNT as u8);
    let jobs = state
        .read_due_jobs(&lanes, 60_000, &HashSet::new(), 9)
        .unwrap();
    let jobs = Vec::from_iter(
        jobs.iter()
            .map(|job| (job.preferred_node, job.is_failing())),
    );
    assert_eq!(jobs, [(Some(2), false), (None, true)]);
    assert_eq!(look_up_levels(&state), [3, 2]);

    // An activation shows the level of its own log index, and not a later one.
    let activate = |log_index| Operation::ActivateLevels {
        log_index,
        rescored_index: 1,
    };
    let steps = [
        (create_answer(7, 2, Some(1)), 2),
        (activate(7), 4),
        (activate(9), 1),
    ];
    for (index, (operation, expected)) in (8..).zip(steps) {
        apply_entries(
            &mut storage.machine,
            vec![create_entry(index, Some(7), vec![operation])],
        )
        .await
        .unwrap();
        assert_eq!(look_up_levels(&state), [3, expected]);
    }
}
