//! Stored files of each format version still open.

use std::fs;
use std::path::{Path, PathBuf};

use nilhaven_bench::{HistoryParameters, RunHistory};
use serde_json::Value;

fn get_fixtures_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// A real cluster produced the answers in this file, so the test also fails if the generators change their output.
#[test]
fn history_of_version_1_checks_without_violations() {
    let mut history = RunHistory::read_file(&get_fixtures_directory().join("v1.history")).unwrap();
    let summary = history.summarize_run().unwrap();
    assert_eq!(
        (summary.violations, summary.checked_answers, summary.recall),
        (0, 27, 1.0)
    );
    assert_eq!(
        (
            summary.measurements.all.queries,
            summary.measurements.reports_acknowledged
        ),
        (21, 7)
    );

    history.context.workload.seed += 1;
    history.load.reports.clear();
    history
        .load
        .queries
        .retain(|record| record.arrival.stream == 0);
    assert!(
        history.summarize_run().unwrap().violations > 0,
        "the answers belong to another seed"
    );
}

#[test]
fn history_of_version_2_checks_without_violations() {
    let mut history = RunHistory::read_file(&get_fixtures_directory().join("v2.history")).unwrap();
    let summary = history.summarize_run().unwrap();
    assert_eq!((summary.violations, summary.checked_answers), (0, 25));
    let line = summary.to_string();
    for expected in [
        "complete=0.8947",
        "stolen=9.21",
        "lost.late_verdict=1 lost.quorum_unreachable=2",
        "violations=0 (and 1 late, which breaks P1)",
    ] {
        assert!(line.contains(expected), "{line}");
    }
}

#[test]
fn history_of_version_3_keeps_its_copies() {
    let mut expected = RunHistory::read_file(&get_fixtures_directory().join("v2.history")).unwrap();
    let mut copy = expected.proposals[0].clone();
    copy.is_copy = true;
    expected.proposals.push(copy);
    let path = get_fixtures_directory().join("v3.history");
    assert!(RunHistory::read_file(&path).unwrap() == expected);
}

/// Asserts that `actual` has every key of `expected`, at any depth, with an equal value.
fn assert_contains(actual: &Value, expected: &Value, path: &str) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            for (key, value) in fields {
                let path = format!("{path}.{key}");
                assert_contains(actual.get(key).expect(&path), value, &path);
            }
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            for (index, value) in expected.iter().enumerate() {
                assert_contains(&actual[index], value, &format!("{path}[{index}]"));
            }
        }
        _ => assert_eq!(actual, expected, "{path}"),
    }
}

/// A summary may gain keys within a version.
#[test]
fn summary_keeps_every_key_and_value_of_version_1() {
    let mut history = RunHistory::read_file(&get_fixtures_directory().join("v1.history")).unwrap();
    let text = serde_json::to_string(&history.summarize_run().unwrap()).unwrap();
    assert_contains(
        &serde_json::from_str(&text).unwrap(),
        &serde_json::from_str(include_str!("fixtures/v1-summary.json")).unwrap(),
        "summary",
    );
}

#[test]
fn damaged_history_is_rejected() {
    let original = fs::read(get_fixtures_directory().join("v1.history")).unwrap();
    let mut corrupt = original.clone();
    corrupt[original.len() / 2] ^= 1;
    let file = tempfile::NamedTempFile::new().unwrap();
    for bytes in [
        &corrupt[..],
        &original[..original.len() - 1],
        &original[..20],
    ] {
        fs::write(&file, bytes).unwrap();
        let message = RunHistory::read_file(file.path()).unwrap_err().to_string();
        assert!(message.contains("truncated or corrupt"), "{message}");
    }
}

#[test]
fn history_parameters_of_version_1_open_and_reject_another_seed() {
    let directory = get_fixtures_directory();
    let saved = HistoryParameters::load(&directory).unwrap().unwrap();
    assert_eq!(
        (
            saved.seed,
            saved.reference_unix_day,
            saved.history.identifiers
        ),
        (1, 20_825, 20_000)
    );
    assert_eq!(
        HistoryParameters::load_or_create(&directory, 1, &saved.history).unwrap(),
        saved
    );
    let message = HistoryParameters::load_or_create(&directory, 2, &saved.history)
        .unwrap_err()
        .to_string();
    assert!(message.contains("not seed 2"), "{message}");
}
