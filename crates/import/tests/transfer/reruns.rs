//! A row counts once, even if an earlier import read it differently or in another spelling.

use super::{round_trips::import_text, *};

const FORMER_FILE: &str = include_str!("../data/accepted-by-0.4.0.csv");
/// The output of release 0.4.0 for `import --dry-run` of [`FORMER_FILE`].
const FORMER_REPORTS: &str = include_str!("../data/accepted-by-0.4.0.jsonl");

fn insert_reports(member: &SharedMember, json_lines: &str) -> Vec<ReportRequest> {
    let parse_report = |line| serde_json::from_str::<ReportRequest>(line).unwrap();
    let reports = Vec::from_iter(json_lines.lines().map(parse_report));
    for report in &reports {
        (member.lock().reports).insert(report.report_id.clone(), Some(report.clone()));
    }
    reports
}

fn count_live_reports(member: &SharedMember) -> usize {
    member.lock().reports.values().flatten().count()
}

#[tokio::test]
async fn the_rejection_of_a_row_that_release_0_4_saved_names_its_report() {
    let (client, member) = start_member().await;
    let mut reports = insert_reports(&member, FORMER_REPORTS);
    // `Acc-12345678` is valid again, and its row keeps its ID.
    let valid_id = reports.remove(5).report_id;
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
    assert!(member.lock().reports.contains_key(&valid_id));
    assert_eq!(count_live_reports(&member), reports.len() + 1);

    for report in &reports {
        client.retract_report(&report.report_id).await.unwrap();
    }
    let mut corrected = FORMER_FILE.to_owned();
    for (text, replacement) in [
        ("+07:00 CH", "PM +07:00"),
        ("+05 30", "+05:30"),
        ("(PST)", "-08:00"),
        ("MSK+03", "+03"),
        ("Lind,", "Lind "),
        ("O'Neil,", "O'Neil "),
        ("pending", ""),
        ("tbc", ""),
    ] {
        corrected = corrected.replace(text, replacement);
    }
    for _ in 0..2 {
        assert_eq!(import_text(&client, &corrected).await.1, "");
        assert_eq!(count_live_reports(&member), reports.len() + 1);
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
async fn the_retraction_advice_exempts_the_report_of_another_row() {
    let (client, member) = start_member().await;
    let row = "c1,a@example.com,other,2024-01-05";
    let content = format!("note,email,category,confirmed_at\n{row}\n# duplicate of {row}\n");
    let (_, rejected) = import_text(&client, content).await;
    let report_id = member.lock().reports.keys().next().unwrap().clone();
    assert!(rejected.contains(&report_id), "{rejected}");
    for condition in [
        "only if it exists",
        "no other row has",
        "nothing for a deleted row",
    ] {
        assert!(rejected.contains(condition), "{rejected}");
    }
}

#[tokio::test]
async fn a_corrected_marker_is_accepted_in_the_file_of_rejected_rows() {
    let (client, member) = start_member().await;
    let content = "device,category,confirmed_at\nd-1,other,2024-01-05\n<NA>,other,2024-01-05\n";
    let (_, rejected) = import_text(&client, content).await;
    let corrected = rejected.replace("<NA>", "d-2");
    assert_eq!(import_text(&client, corrected).await.1, "");
    assert_eq!(count_live_reports(&member), 2);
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

#[tokio::test]
async fn a_header_or_total_that_release_0_4_saved_counts_once_and_can_be_retracted() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let reports = insert_reports(&member, include_str!("../data/labels-saved-by-0.4.0.jsonl"));
    let job = ImportJob::new(&directory.path().join("input"), "m00".to_owned());
    let content = "Device\nfingerprint_v2\nd-1\n12\n";
    fs::write(&job.input_path, content).unwrap();
    let options = ReadOptions {
        category: Some(Category::Other),
        confirmed_at: Some(reports[0].confirmed_at),
        ..ReadOptions::default()
    };
    let reader = ReportReader::open(&job.input_path, options).unwrap();
    let summary = import_file(&client, reader, &job, |_, _, _| {}).await;
    let rejections = summary.unwrap().first_rejections;
    assert_eq!((count_live_reports(&member), rejections.len()), (3, 2));
    for Rejection { line, cause } in rejections {
        let report_id = &reports[line as usize - 2].report_id;
        assert!(cause.contains(report_id), "{cause}");
        client.retract_report(report_id).await.unwrap();
    }
    assert_eq!(count_live_reports(&member), 1);
}

/// A column, a preferred value, and an alias of it whose derived ID differs.
const ALIASES: [(&str, &str, &str); 6] = [
    ("device", "", "<NA>"),
    ("device", "356938035643809", "35693803564380"),
    ("email", "payee@yandex.ru", "payee@ya.ru"),
    ("phone", "+55 11 98765-4321", "+55 11 8765-4321"),
    ("phone", "(11) 98765-4321", "(11) 8765-4321"),
    ("ip", "198.51.100.1", "2002:c633:6401::1"),
];

fn format_file(column: &str, values: &[&str]) -> String {
    let format_row = |value| format!("{value},a@example.com,BR,other,2024-01-05\n");
    let rows = String::from_iter(values.iter().map(format_row));
    format!("{column},email,country,category,confirmed_at\n{rows}")
}

/// Imports a file with each of `files` in `column`, and returns the number of live reports.
async fn count_imported_reports(column: &str, files: &[&[&str]]) -> usize {
    let (client, member) = start_member().await;
    for values in files {
        assert_eq!(
            import_text(&client, format_file(column, values)).await.1,
            ""
        );
    }
    count_live_reports(&member)
}

#[tokio::test]
async fn an_alias_and_the_preferred_value_count_once() {
    for (column, preferred, alias) in ALIASES {
        let sequences: [&[&[&str]]; 3] = [
            &[&[preferred, alias], &[alias, preferred]],
            &[&[preferred], &[alias]],
            &[&[preferred], &[preferred, alias]],
        ];
        for files in sequences {
            assert_eq!(
                count_imported_reports(column, files).await,
                1,
                "an alias counts twice in {files:?}"
            );
        }
    }
}

#[tokio::test]
async fn reordered_aliases_count_once() {
    let (first, second) = ("payee@ya.ru", "payee@yandex.com");
    let files: [&[&str]; 2] = [&[first, second], &[second, first]];
    assert_eq!(
        count_imported_reports("email", &files).await,
        1,
        "an alias counts twice"
    );
}

#[tokio::test]
async fn an_alias_does_not_revive_a_retracted_report() {
    for (column, preferred, alias) in ALIASES {
        let (client, member) = start_member().await;
        import_text(&client, format_file(column, &[preferred])).await;
        let report_id = member.lock().reports.keys().next().unwrap().clone();
        client.retract_report(&report_id).await.unwrap();
        let (summary, _) = import_text(&client, format_file(column, &[alias])).await;
        assert_eq!(summary.reports.retracted, 1, "{alias} revives the report");
    }
}

#[tokio::test]
async fn an_alias_keeps_the_id_of_release_0_4_with_any_token() {
    for forbids_reads in [false, true] {
        let (client, member) = start_member().await;
        // The output of release 0.4.0 for `import --dry-run` of the same files.
        let reports = insert_reports(
            &member,
            include_str!("../data/aliases-saved-by-0.4.0.jsonl"),
        );
        for report in reports.iter().skip(forbids_reads.into()).step_by(2) {
            client.retract_report(&report.report_id).await.unwrap();
        }
        let expected = member.lock().reports.clone();
        for forbids_reads in [forbids_reads, !forbids_reads] {
            member.lock().forbids_reads = forbids_reads;
            for (column, _, alias) in ALIASES {
                assert_eq!(
                    import_text(&client, format_file(column, &[alias])).await.1,
                    ""
                );
            }
            assert_eq!(member.lock().reports, expected);
        }
    }
}

#[tokio::test]
async fn a_file_with_aliases_that_an_earlier_release_imported_changes_nothing() {
    // The outputs of those releases for `import --dry-run --skip-invalid` of the file.
    for saved in [
        include_str!("../data/spellings-saved-by-0.4.0.jsonl"),
        include_str!("../data/spellings-saved-by-0.5.0.jsonl"),
    ] {
        let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
        let job = ImportJob::new(&directory.path().join("input"), "m00".to_owned());
        fs::write(&job.input_path, include_str!("../data/spellings.csv")).unwrap();
        insert_reports(&member, saved);
        // The second iteration finds every report retracted.
        for _ in 0..2 {
            let expected = member.lock().reports.clone();
            let options = ReadOptions {
                skip_invalid: true,
                ..ReadOptions::default()
            };
            let reader = ReportReader::open(&job.input_path, options).unwrap();
            let summary = import_file(&client, reader, &job, |_, _, _| {})
                .await
                .unwrap();
            assert_eq!(summary.first_rejections, []);
            assert_eq!(member.lock().reports, expected);
            (member.lock().reports.values_mut()).for_each(|report| *report = None);
        }
    }
}

/// Imports the canonical spellings of `aliases` at a member that release 0.4.0 has filled from the others.
async fn assert_canonical_rows_are_known(aliases: &[(&str, &str, &str)]) {
    for is_retracted in [false, true] {
        let (client, member) = start_member().await;
        let saved = include_str!("../data/aliases-saved-by-0.4.0.jsonl");
        for report in insert_reports(&member, saved)
            .iter()
            .filter(|_| is_retracted)
        {
            client.retract_report(&report.report_id).await.unwrap();
        }
        let expected = member.lock().reports.clone();
        for (column, canonical, alias) in aliases {
            assert_eq!(
                import_text(&client, format_file(column, &[canonical]))
                    .await
                    .1,
                ""
            );
            assert!(
                member.lock().reports == expected,
                "the row counts twice: {alias}"
            );
        }
    }
}

#[tokio::test]
async fn a_row_keeps_the_id_of_an_alias_that_only_an_earlier_file_had() {
    assert_canonical_rows_are_known(&ALIASES[1..5]).await;
}

#[tokio::test]
#[should_panic(expected = "the row counts twice")]
async fn known_issue_an_alias_with_arbitrary_text_that_only_an_earlier_file_had_counts_twice() {
    assert_canonical_rows_are_known(&ALIASES[5..]).await;
}

#[tokio::test]
#[should_panic(expected = "the row counts twice")]
async fn known_issue_an_alias_counts_twice_if_its_file_precedes_an_earlier_releases_export() {
    let (client, member) = start_member().await;
    let export = include_str!("../data/aliases-saved-by-0.4.0.jsonl");
    import_text(&client, format_file("email", &["payee@ya.ru"])).await;
    assert_eq!(import_text(&client, export).await.1, "");
    let report_ids = export.lines().map(|line| {
        serde_json::from_str::<ReportRequest>(line)
            .unwrap()
            .report_id
    });
    let expected_count = std::collections::BTreeSet::from_iter(report_ids).len();
    assert_eq!(
        count_live_reports(&member),
        expected_count,
        "the row counts twice"
    );
}

#[tokio::test]
async fn another_role_is_a_conflict_in_any_spelling() {
    let format_row = |identifier, role| {
        format!(
            "type,value,identifier_role,category,confirmed_at\n{identifier},{role},other,2024-01-05\n"
        )
    };
    for identifier in [
        "email,ann@icloud.com",
        "email,ann@me.com",
        "device,1A2B-3C4D-5E",
    ] {
        for [first_role, second_role] in [["suspect", "victim"], ["victim", "suspect"]] {
            let client = start_member().await.0;
            import_text(&client, format_row(identifier, first_role)).await;
            let (summary, _) = import_text(&client, format_row(identifier, second_role)).await;
            assert_eq!(
                summary.reports.conflicts, 1,
                "{identifier} as {second_role}"
            );
        }
    }
}

#[tokio::test]
async fn rejected_rows_are_imported_with_the_header_line_of_their_file() {
    let (directory, (client, _)) = (TempDir::new().unwrap(), start_member().await);
    let job = ImportJob::new(&directory.path().join("input"), "m00".to_owned());
    let mut content =
        "Cases\nemail,category,confirmed_at\na(at)example.org,other,2024-01-05\n".to_owned();
    for expected_count in [0, 1] {
        fs::write(&job.input_path, &content).unwrap();
        let options = ReadOptions {
            header_line: Some(2),
            ..ReadOptions::default()
        };
        let reader = ReportReader::open(&job.input_path, options).unwrap();
        let summary = import_file(&client, reader, &job, |_, _, _| {}).await;
        assert_eq!(summary.unwrap().reports.created, expected_count);
        content = (fs::read_to_string(&job.rejected_path).unwrap_or_default()).replace("(at)", "@");
    }
}

#[tokio::test]
async fn an_input_that_changes_after_its_check_stops_the_import() {
    let rows = (0..20_000).map(|index| format!("user{index}@example.org,other,2024-01-05\n"));
    let content = "email,category,confirmed_at\n".to_owned() + &String::from_iter(rows);
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let job = ImportJob::new(&directory.path().join("input"), "m00".to_owned());
    let open_and_truncate = || {
        fs::write(&job.input_path, &content).unwrap();
        let reader = ReportReader::open(&job.input_path, ReadOptions::default()).unwrap();
        fs::write(&job.input_path, &content[..content.len() * 9 / 10]).unwrap();
        reader
    };
    let error = open_and_truncate().find_map(Result::err).unwrap();
    assert!(format!("{error:?}").contains("has changed"), "{error:?}");
    let result = import_file(&client, open_and_truncate(), &job, |_, _, _| {}).await;
    assert!(matches!(result, Err(ImportError::Read(_))));
    assert_eq!(count_live_reports(&member), 0);
}

/// Imports `rows`, which have an email address and the column `column`, with `skip_invalid`.
async fn import_leniently(client: &Client, column: &str, rows: &[&str]) -> ImportSummary {
    let directory = TempDir::new().unwrap();
    let job = ImportJob::new(&directory.path().join("rows.csv"), "m00".to_owned());
    let rows = String::from_iter(rows.iter().map(|row| format!("{row},other,2024-01-05\n")));
    let header = format!("email,{column},category,confirmed_at");
    fs::write(&job.input_path, format!("{header}\n{rows}")).unwrap();
    let options = ReadOptions {
        skip_invalid: true,
        columns: vec![format!("{column}={column}").parse().unwrap()],
        ..ReadOptions::default()
    };
    let reader = ReportReader::open(&job.input_path, options).unwrap();
    (import_file(client, reader, &job, |_, _, _| {}).await).unwrap()
}

#[tokio::test]
async fn a_row_that_release_0_6_saved_without_a_cell_counts_once_and_stays_retracted() {
    for (column, value) in [
        ("cpf", "00031840296704"),
        ("cnpj", "011222333000181"),
        ("au_account", "062-000 1234-56789"),
        ("br_account", "92702067 0100 35.048211.0-7"),
    ] {
        for email in ["payee@example.org", "payee@ya.ru"] {
            let (former_row, row) = (format!("{email},"), format!("{email},{value}"));
            let (client, member) = start_member().await;
            import_leniently(&client, column, &[&former_row]).await;
            let former_id = member.lock().reports.keys().next().unwrap().clone();
            for live_count in [1, 0] {
                let summary = import_leniently(&client, column, &[&row]).await;
                assert_eq!(count_live_reports(&member), live_count, "{row}");
                let cause = &summary.first_rejections[0].cause;
                assert!(cause.contains("clear that cell"), "{cause}");
                client.retract_report(&former_id).await.unwrap();
            }

            // The saved report is that of another row of the file.
            let (client, member) = start_member().await;
            import_leniently(&client, column, &[&former_row]).await;
            let summary = import_leniently(&client, column, &[&former_row, &row]).await;
            assert_eq!((count_live_reports(&member), summary.rejected_rows), (2, 0));
        }
    }
}

#[tokio::test]
async fn a_device_that_may_be_a_model_or_a_list_needs_a_pattern() {
    let (client, _member) = start_member().await;
    for device in ["other", "TA-1234", "21A329", "R58M123ABCD ZY-2F4"] {
        let content =
            format!("type,value,category,confirmed_at\ndevice,{device},other,2024-01-05\n");
        let (summary, rejected) = import_text(&client, content).await;
        assert_eq!(summary.reports.created, 0, "{device}");
        assert!(rejected.contains("--device-pattern"), "{rejected}");
    }
}
