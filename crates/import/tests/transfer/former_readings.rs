//! Reruns of rows that release 0.4.0 saved, and that are invalid now.

use super::*;

/// Saves `saved_report`, the output of release 0.4.0 for `import --dry-run --skip-invalid` of
/// `content`, and imports `content` again. Returns the causes that omit that report's ID.
async fn list_causes_without_report_id(content: &str, saved_report: &str) -> Vec<String> {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let report: ReportRequest = serde_json::from_str(saved_report).unwrap();
    let options = ReadOptions {
        category: Some(report.category),
        confirmed_at: Some(report.confirmed_at),
        skip_invalid: true,
        ..ReadOptions::default()
    };
    let report_id = report.report_id.clone();
    (member.lock().reports).insert(report_id.clone(), Some(report));
    let job = ImportJob::new(&directory.path().join("input"), "m00".to_owned());
    fs::write(&job.input_path, content).unwrap();
    let reader = ReportReader::open(&job.input_path, options).unwrap();
    let summary = import_file(&client, reader, &job, |_, _, _| {}).await;
    assert_eq!(member.lock().reports.len(), 1);
    (summary.unwrap().first_rejections.into_iter())
        .map(|rejection| rejection.cause)
        .filter(|cause| !cause.contains(&report_id))
        .collect()
}

#[tokio::test]
async fn a_rerun_with_skip_invalid_accepts_a_saved_placeholder() {
    let content = "email,device\npayee@example.com,pending\n";
    let saved_report = r#"{"report_id":"import-733f8408f1957ca2da2c3adaf0a1aad0",
        "identifiers":[{"type":"email","value":"payee@example.com"},{"type":"device","value":"pending"}],
        "category":"other","confirmed_at":"2024-01-05T00:00:00Z"}"#;
    let causes = list_causes_without_report_id(content, saved_report).await;
    assert!(causes.is_empty(), "no report_id in {causes:?}");
}

#[tokio::test]
async fn the_rejection_of_an_ambiguous_amount_names_its_report() {
    let content = "email,amount,currency\npayee@example.com,\"12,346\",EUR\n";
    let saved_report = r#"{"report_id":"import-dc5b8d5ad9b1e4585f62bef4d126414a",
        "identifiers":[{"type":"email","value":"payee@example.com"}],
        "category":"other","confirmed_at":"2024-01-05T00:00:00Z","amount_minor":1234600,"currency":"EUR"}"#;
    let causes = list_causes_without_report_id(content, saved_report).await;
    assert!(causes.is_empty(), "no report_id in {causes:?}");
}
