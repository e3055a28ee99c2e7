//! A file without `report_id` that is imported again with other identifier columns.

use super::*;

const PAYER: &str = "GB82WEST12345698765432";
const PAYEE: &str = "DE89370400440532013000";

async fn import_with_column(client: &Client, content: &str, column: &str) -> ImportSummary {
    let directory = TempDir::new().unwrap();
    let job = ImportJob::new(&directory.path().join("input"), "m00".to_owned());
    fs::write(&job.input_path, content).unwrap();
    let options = ReadOptions {
        columns: column
            .split(' ')
            .map(|text| text.parse().unwrap())
            .collect(),
        category: Some(Category::Other),
        confirmed_at: Some("2024-01-05T00:00:00Z".parse().unwrap()),
        ..ReadOptions::default()
    };
    let reader = ReportReader::open(&job.input_path, options).unwrap();
    let summary = import_file(client, reader, &job, |_, _, _| {}).await;
    summary.unwrap()
}

#[tokio::test]
async fn other_columns_neither_double_nor_revive_a_report() {
    let csv = format!("IBAN,Payee\n{PAYER},{PAYEE}\n");
    let json = format!(r#"{{"IBAN":"{PAYER}","Payee":"{PAYEE}"}}"#);
    // The first mapping gives the reading of release 0.5.0 without any option.
    for (content, former_column, column) in [
        (&*csv, "iban=IBAN ignore=Payee", "iban=Payee"),
        (&*json, "iban=IBAN ignore=Payee", "iban=Payee"),
        (
            "device,ip\nPuhelin,198.51.100.1\n",
            "device=device",
            "ignore=device",
        ),
    ] {
        let (client, member) = start_member().await;
        member.lock().forbids_reads = true;
        import_with_column(&client, content, former_column).await;
        let former_id = member.lock().reports.keys().next().unwrap().clone();
        // The second iteration finds the report retracted.
        for _ in 0..2 {
            let summary = import_with_column(&client, content, column).await;
            assert_eq!(member.lock().reports.len(), 1, "{content}");
            assert!(summary.first_rejections[0].cause.contains(&former_id));
            client.retract_report(&former_id).await.unwrap();
        }
    }
}

#[tokio::test]
async fn the_same_columns_give_a_duplicate() {
    let (client, _member) = start_member().await;
    let content = format!("IBAN,Payee\n{PAYER},{PAYEE}\n");
    for (column, expected) in [
        ("iban=Payee", (1, 0)),
        ("iban=IBAN ignore=Payee", (1, 0)),
        ("iban=Payee", (0, 1)),
    ] {
        let counts = import_with_column(&client, &content, column).await.reports;
        assert_eq!((counts.created, counts.duplicates), expected, "{column}");
    }
}
