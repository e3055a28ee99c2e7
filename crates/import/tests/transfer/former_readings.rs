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

#[tokio::test]
async fn a_time_within_an_offset_change_is_rejected_unless_its_row_is_saved() {
    let (client, member) = start_member().await;
    let import_row = async |device: &str, times: &str| {
        let content = format!("device,category,confirmed_at,expires_at\n{device},other,{times}\n");
        let directory = TempDir::new().unwrap();
        let job = ImportJob::new(&directory.path().join("input"), "m00".to_owned());
        fs::write(&job.input_path, content).unwrap();
        let options = ReadOptions {
            time_zone: jiff::tz::TimeZone::get("Europe/Berlin").ok(),
            ..ReadOptions::default()
        };
        let reader = ReportReader::open(&job.input_path, options).unwrap();
        let summary = import_file(&client, reader, &job, |_, _, _| {}).await;
        let rejection = summary.unwrap().first_rejections.pop();
        rejection.map(|rejection| rejection.cause)
    };
    let repeated = "the time occurs twice, because the zone's clocks were set back; append its offset: +02:00, which earlier releases assumed, or +01:00";
    let skipped = "the time does not exist, because the zone's clocks were set forward; append its offset: +01:00, which earlier releases assumed, or +02:00";
    for (index, (times, offset, expected)) in [
        (
            "2024-10-27 02:30:00{},",
            "+02:00",
            format!("confirmed_at: {repeated}"),
        ),
        (
            "31.03.2024 02:30{},",
            "+01:00",
            format!("confirmed_at: {skipped}"),
        ),
        (
            "2024-01-05,2024-10-27 02:00{}",
            "+02:00",
            format!("expires_at: {repeated}"),
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let (device, local_times) = (format!("d-{index}"), times.replace("{}", ""));
        assert_eq!(import_row(&device, &local_times).await, Some(expected));
        assert_eq!(member.lock().reports.len(), index);
        // This saves what an earlier release read from the row.
        assert_eq!(
            import_row(&device, &times.replace("{}", offset)).await,
            None
        );
        for forbids_reads in [true, false] {
            member.lock().forbids_reads = forbids_reads;
            assert_eq!(import_row(&device, &local_times).await, None);
        }
        assert_eq!(member.lock().reports.len(), index + 1);
    }
}

#[tokio::test]
async fn an_amount_in_pence_is_rejected_unless_its_row_is_saved() {
    let (client, member) = start_member().await;
    let import_row = async |columns: &str, row: &str| {
        let content = format!("category,confirmed_at,device,{columns}\nother,2024-01-05,{row}\n");
        let directory = TempDir::new().unwrap();
        let job = ImportJob::new(&directory.path().join("input"), "m00".to_owned());
        fs::write(&job.input_path, content).unwrap();
        let options = ReadOptions {
            currency: Some("USd".to_owned()),
            ..ReadOptions::default()
        };
        let reader = ReportReader::open(&job.input_path, options).unwrap();
        let summary = import_file(&client, reader, &job, |_, _, _| {}).await;
        let rejection = summary.unwrap().first_rejections.pop();
        rejection.map(|rejection| rejection.cause)
    };
    for (columns, row, expected) in [
        ("amount,currency", "d-1,1250,GBp", "currency: GBp may name"),
        ("amount", "d-1,1250", "currency: USd may name"),
    ] {
        let cause = import_row(columns, row).await.expect(row);
        assert!(cause.starts_with(expected), "{cause}");
    }
    assert_eq!(member.lock().reports.len(), 0);
    for (columns, row, report_count) in [
        // This saves what an earlier release read from the next row.
        ("amount,currency", "d-1,1250,GBP", 1),
        ("amount,currency", "d-1,1250,GBp", 1),
        ("amount,currency", "d-2,1250,gbp", 2),
        ("amount,currency", "d-3,1250,Gbp", 3),
        ("amount_minor,currency", "d-4,1250,GBp", 4),
        ("amount,currency", "d-5,,GBp", 5),
    ] {
        assert_eq!(import_row(columns, row).await, None, "{row}");
        assert_eq!(member.lock().reports.len(), report_count, "{row}");
    }
}
