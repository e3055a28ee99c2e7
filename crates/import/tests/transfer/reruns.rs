//! A row counts once, even if an earlier import read it differently or in another spelling.

use super::{round_trips::import_text, *};

const FORMER_FILE: &str = include_str!("../data/accepted-by-0.4.0.csv");
/// The output of release 0.4.0 for `import --dry-run` of [`FORMER_FILE`].
const FORMER_REPORTS: &str = include_str!("../data/accepted-by-0.4.0.jsonl");

fn count_live_reports(member: &SharedMember) -> usize {
    member.lock().reports.values().flatten().count()
}

#[tokio::test]
async fn the_rejection_of_a_row_that_release_0_4_saved_names_its_report() {
    let (client, member) = start_member().await;
    let parse_report = |line| serde_json::from_str::<ReportRequest>(line).unwrap();
    let reports = Vec::from_iter(FORMER_REPORTS.lines().map(parse_report));
    for report in &reports {
        (member.lock().reports).insert(report.report_id.clone(), Some(report.clone()));
    }
    let mut content = FORMER_FILE.to_owned();
    // The second iteration imports the file of rejected rows.
    for _ in 0..2 {
        content = import_text(&client, content).await.1;
        assert_eq!(content.lines().skip(1).count(), reports.len(), "{content}");
        for (line, report) in content.lines().skip(1).zip(&reports) {
            let advice = format!("{}; retract that report", report.report_id);
            assert_eq!(line.matches(&advice).count(), 1, "{line}");
        }
    }
    assert_eq!(count_live_reports(&member), reports.len());

    for report in &reports {
        client.retract_report(&report.report_id).await.unwrap();
    }
    let mut corrected = FORMER_FILE.to_owned();
    for (text, replacement) in [
        ("+07:00 CH", "PM +07:00"),
        ("+05 30", "+05:30"),
        ("(PST)", "-08:00"),
        ("MSK+03", "+03"),
        ("Acc-", "ACC-"),
        ("Lind,", "Lind "),
    ] {
        corrected = corrected.replace(text, replacement);
    }
    for _ in 0..2 {
        assert_eq!(import_text(&client, &corrected).await.1, "");
        assert_eq!(count_live_reports(&member), reports.len());
    }
}

#[tokio::test]
async fn the_rejection_of_a_row_without_a_former_derived_id_names_no_report() {
    for content in [
        "email,device,category,confirmed_at\ninvalid,d-1,other,2024-01-05\n",
        "device,category,confirmed_at\nd-1,other,2024-01-05 9:30 CST\n",
        "report_id,device,category,confirmed_at\nc1,d-1,other,2024-01-05 9:30 +07 CH\n",
    ] {
        let (summary, rejected) = import_text(&start_member().await.0, content).await;
        assert_eq!(summary.rejected_rows, 1, "{content}");
        assert!(!rejected.contains("retract"), "{rejected}");
    }
}

#[tokio::test]
async fn a_submit_token_is_not_advised_to_add_an_id_to_a_row_that_may_be_saved() {
    let (client, member) = start_member().await;
    member.lock().forbids_reads = true;
    let content = r#"{"device":"d-1","category":"other","confirmed_at":"2024-01-05"}
{"report_id":"c2","device":"d-2","category":"other","confirmed_at":"2024-01-05"}"#;
    let (summary, rejected) = import_text(&client, content).await;
    assert_eq!((summary.reports.created, summary.rejected_rows), (1, 1));
    assert!(rejected.contains("a token that can read"), "{rejected}");
}

#[tokio::test]
async fn the_advice_for_a_java_address_keeps_the_other_identifiers_in_the_file() {
    let (client, member) = start_member().await;
    let plain = "device,ip,category,confirmed_at\nd-1,,other,2024-01-05\n";
    import_text(&client, plain).await;
    let (_, rejected) = import_text(&client, plain.replace(",,", ",/198.51.100.1,")).await;
    assert!(rejected.contains("clear the address's cell"), "{rejected}");
    let corrected = format!("{plain},/198.51.100.1,other,2024-01-05\n");
    let (summary, _) = import_text(&client, &corrected).await;
    assert_eq!(
        (summary.reports.created, summary.reports.duplicates),
        (1, 1)
    );
    let (rebuilt_client, rebuilt_member) = start_member().await;
    import_text(&rebuilt_client, &corrected).await;
    assert_eq!(rebuilt_member.lock().reports, member.lock().reports);
}
