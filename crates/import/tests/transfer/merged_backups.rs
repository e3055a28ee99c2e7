//! The restore of a followed directory, whose files may be of several histories.

use serde_json::{Value, json};

use super::backup_contents::create_outcome;
use super::round_trips::create_report;
use super::*;

fn create_report_line(report_id: &str, device: &str, revision: u64) -> Value {
    let report = ReportRequest {
        revision,
        ..create_report(report_id, IdentifierType::Device, device)
    };
    json!({"report": report})
}

/// Adds the provenance that backup version 4 has. `original` is the line of the first revision.
fn add_provenance(mut line: Value, original: &Value, history: u32) -> Value {
    let original: ReportRequest = serde_json::from_value(original["report"].clone()).unwrap();
    let provenance = Provenance {
        original_checksum: Some(original.validate().unwrap().compute_checksum(true)),
        history,
        content_write: None,
    };
    line["report"]["token_proof"] = provenance.to_string().into();
    line
}

/// Writes one plaintext file for each history ID and its lines.
fn write_directory(version: u32, files: &[(&str, Vec<Value>)]) -> TempDir {
    let (directory, mut ids) = (TempDir::new().unwrap(), Vec::new());
    for (index, (history_id, lines)) in files.iter().enumerate() {
        let mut header = json!({
            "format": "nilhaven-backup", "version": version, "position": index.to_string(),
            "base_id": ids.first(), "has_tokens": lines[0].get("api_tokens").is_some(),
        });
        if version >= 4 {
            (header["previous_id"], header["history_id"]) = (json!(ids.last()), json!(history_id));
        }
        let mut text = format!("{header}\n");
        ids.push(blake3::hash(text.as_bytes()).to_string());
        text.extend(lines.iter().map(|line| format!("{line}\n")));
        text += &format!(
            "{}\n",
            json!({"blake3": blake3::hash(text.as_bytes()).to_string()})
        );
        let name = format!("{:08}.backup", index + 1);
        fs::write(directory.path().join(name), text).unwrap();
    }
    directory
}

#[tokio::test]
async fn every_history_contributes_and_no_replaced_or_retracted_content_is_ever_saved() {
    let create_outcome_line = |number, outcome, revision| json!({"statistics": {"rows": [{"outcome": create_outcome(number, outcome, revision)}]}});
    let create_dispute_line = |text| json!({"disputes": {"key_id": "", "ciphertext": text}});
    let create_token_line = |name: &str, digit: &str| {
        let token =
            json!({"name": name, "scopes": ["read"], "revoked": true, "hash": digit.repeat(64)});
        json!({"api_tokens": {"owner": "", "tokens": [token]}})
    };
    let first = ["amended-again", "amendment-lost", "retracted"];
    let mut files = [
        (
            "0",
            first.map(|id| create_report_line(id, "first", 1)).into(),
        ),
        (
            "0",
            vec![
                create_token_line("earlier", "1"),
                create_report_line("amended-again", "replaced", 2),
                create_report_line("amended-again", "abandoned", 3),
                create_report_line("amendment-lost", "kept", 2),
                create_report_line("save-lost", "kept", 1),
                json!({"retracted": "retracted"}),
                create_dispute_line("0a"),
                create_outcome_line(1, "fraud", 1),
                create_outcome_line(2, "fraud", 3),
            ],
        ),
        (
            "1",
            vec![
                create_token_line("later", "2"),
                create_report_line("amended-again", "kept", 2),
                create_report_line("amendment-lost", "first", 1),
                create_dispute_line("0b"),
                create_outcome_line(2, "legitimate", 2),
            ],
        ),
    ];
    for version in [3, 4] {
        if version == 4 {
            let (original, lines) = (files[0].1[0].clone(), &mut files[2].1);
            lines[1] = add_provenance(lines[1].take(), &original, 1);
            let row = StatisticsRow::from_outcome(create_outcome(2, "legitimate", 2), 1);
            lines[4] = json!({"statistics": {"rows": [row]}});
        }
        let (directory, (client, member)) =
            (write_directory(version, &files), start_member().await);
        let summary = restore_backup(&client, directory.path(), None, 2, |_, _| {}).await;
        assert_eq!(summary.unwrap().reports.conflicts, 0);
        let member = member.lock();
        let devices = (member.saved_versions.iter()).map(|report| &report.identifiers[0].value);
        assert_eq!(Vec::from_iter(devices), ["kept"; 3]);
        assert_eq!(member.reports["retracted"], None);
        assert!(member.contents.disputes.keys().eq(["0a", "0b"]));
        let expected = [
            create_outcome(1, "fraud", 1),
            create_outcome(2, "legitimate", 2),
        ];
        assert!(member.contents.outcomes.values().eq(&expected));
        assert_eq!(member.token_restores[0].0, ["later", "earlier"]);
    }
}

#[tokio::test]
async fn amendment_that_a_later_level_change_has_not_seen_is_sent() {
    let original = create_report_line("a", "first", 1);
    // The lost amendment has revision 3.
    for (level_revision, expected_conflicts) in [(4, &["a"][..]), (2, &[])] {
        let amendment = add_provenance(create_report_line("a", "lost", 3), &original, 0);
        let line = create_report_line("a", "first", level_revision);
        let mut level_change = add_provenance(line, &original, 1);
        let proof = &mut level_change["report"]["token_proof"];
        *proof = format!("{}.0.1", proof.as_str().unwrap()).into();
        let files = [
            ("0", vec![original.clone()]),
            ("0", vec![amendment]),
            ("1", vec![level_change]),
        ];
        let (directory, (client, member)) = (write_directory(4, &files), start_member().await);
        let summary = restore_backup(&client, directory.path(), None, 1, |_, _| {}).await;
        // The member decides whether the two merge. The mock only compares their revisions.
        assert_eq!(summary.unwrap().first_conflicts, expected_conflicts);
        assert_eq!(member.lock().sent_devices, ["first", "lost"]);
    }
}

#[tokio::test]
async fn the_later_history_keeps_an_id_that_both_have_used() {
    let files = [
        ("0", vec![create_report_line("a", "other", 1)]),
        ("0", vec![create_report_line("b", "abandoned", 1)]),
        ("1", vec![create_report_line("b", "kept", 1)]),
    ];
    let (directory, (client, member)) = (write_directory(4, &files), start_member().await);
    let summary = restore_backup(&client, directory.path(), None, 2, |_, _| {}).await;
    assert_eq!(summary.unwrap().first_conflicts, ["b"]);
    assert_eq!(
        member.lock().reports["b"].as_ref().unwrap().identifiers[0].value,
        "kept"
    );
}

#[tokio::test]
async fn a_later_history_keeps_the_id_of_a_report_whose_first_revision_no_file_has() {
    let original = create_report_line("a", "original", 1);
    let amended = add_provenance(create_report_line("a", "abandoned", 2), &original, 0);
    let files = [
        ("0", vec![create_report_line("b", "other", 1)]),
        ("0", vec![amended]),
        ("1", vec![create_report_line("a", "kept", 1)]),
    ];
    // The member decides on an amendment in the first file, and the restore on a later one.
    for files in [&files[1..], &files] {
        let (directory, (client, member)) = (write_directory(4, files), start_member().await);
        let summary = restore_backup(&client, directory.path(), None, 2, |_, _| {}).await;
        assert_eq!(summary.unwrap().first_conflicts, ["a"]);
        assert_eq!(
            member.lock().reports["a"].as_ref().unwrap().identifiers[0].value,
            "kept"
        );
    }
}

#[tokio::test]
async fn an_older_backup_that_the_follower_has_recorded_replaces_no_revision() {
    let create_lines = |device, revision| {
        let row = StatisticsRow::Outcome(create_outcome(1, "fraud", revision));
        vec![
            create_report_line("a", device, revision),
            json!({"statistics": {"rows": [row]}}),
        ]
    };
    let files = [
        ("0", create_lines("kept", 3)),
        ("1", create_lines("older", 2)),
    ];
    let (directory, (client, member)) = (write_directory(4, &files), start_member().await);
    let summary = restore_backup(&client, directory.path(), None, 2, |_, _| {})
        .await
        .unwrap();
    assert_eq!(
        (summary.reports.conflicts, summary.outcome_conflicts),
        (0, 0)
    );
    let member = member.lock();
    assert_eq!(member.reports["a"].as_ref().unwrap().revision, 3);
    assert!(
        member
            .contents
            .outcomes
            .values()
            .eq([&create_outcome(1, "fraud", 3)])
    );
}

#[tokio::test]
async fn an_earlier_version_of_a_segment_restores_nothing() {
    let files = ["a", "b", "c"].map(|id| ("0", vec![create_report_line(id, "d-1", 1)]));
    let (directory, (client, member)) = (write_directory(4, &files), start_member().await);
    let path = directory.path().join("00000002.backup");
    let text = fs::read_to_string(&path).unwrap();
    let header = text
        .lines()
        .next()
        .unwrap()
        .replace(r#""position":"1""#, r#""position":"0""#)
        + "\n";
    let checksum = json!({"blake3": blake3::hash(header.as_bytes()).to_string()});
    fs::write(&path, format!("{header}{checksum}\n")).unwrap();
    let result = restore_backup(&client, directory.path(), None, 2, |_, _| {}).await;
    assert!(
        matches!(&result, Err(ImportError::OutdatedFollowedBackup(outdated)) if *outdated == path),
        "{result:?}"
    );
    assert!(member.lock().reports.is_empty());
}

#[tokio::test]
async fn a_current_member_counts_only_after_the_last_report() {
    let files = ["a", "b"].map(|id| ("0", vec![create_report_line(id, "d-1", 1)]));
    let (directory, (client, member)) = (write_directory(4, &files), start_member().await);
    for failing_id in [Some("b".to_owned()), None] {
        member.lock().failing_id = failing_id.clone();
        let result = restore_backup(&client, directory.path(), None, 1, |_, _| {}).await;
        assert_eq!(result.is_err(), failing_id.is_some());
        assert_eq!(member.lock().is_restore_unfinished, failing_id.is_some());
    }
}

#[tokio::test]
async fn files_of_release_0_6_0_name_a_later_report_whose_id_an_amended_one_has() {
    let files = [
        ("0", vec![create_report_line("b", "other", 1)]),
        ("0", vec![create_report_line("a", "amended", 2)]),
        ("1", vec![create_report_line("a", "reused", 1)]),
    ];
    let (directory, (client, _member)) = (write_directory(3, &files), start_member().await);
    let summary = restore_backup(&client, directory.path(), None, 2, |_, _| {}).await;
    assert_eq!(summary.unwrap().first_conflicts, ["a"]);
}

#[tokio::test]
async fn retraction_of_release_0_6_0_spares_only_a_new_amendment_in_a_later_file() {
    let retraction = json!({"retracted": "a"});
    let [expired, renewal] =
        ["expired", "renewed"].map(|device| create_report_line("a", device, 2));
    for (version, later_lines, is_renewed) in [
        (3, vec![&renewal], true),
        (3, vec![&expired], false),
        (3, vec![&renewal, &retraction], false),
        (4, vec![&renewal], false),
    ] {
        let lines = [&expired, &retraction].into_iter().chain(later_lines);
        let files = Vec::from_iter(lines.map(|line| ("0", vec![line.clone()])));
        let (directory, (client, member)) =
            (write_directory(version, &files), start_member().await);
        let summary = restore_backup(&client, directory.path(), None, 2, |_, _| {}).await;
        let conflicts = summary.unwrap().first_conflicts;
        assert_eq!(conflicts, Vec::from_iter(is_renewed.then_some("a")));
        let device = (member.lock().reports["a"].clone())
            .map(|mut report| report.identifiers.remove(0).value);
        assert_eq!(device.as_deref(), is_renewed.then_some("renewed"));
    }
}
