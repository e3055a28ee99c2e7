//! The importer reads the product's own files, and agrees with the node about what is valid.

use nilhaven_api::Role;
use proptest::{
    collection::vec, prelude::*, sample::select, strategy::ValueTree, test_runner::TestRunner,
};

use super::*;

/// Returns the same `count` values of `strategy` in every run.
fn generate_values<T>(strategy: impl Strategy<Value = T>, count: usize) -> Vec<T> {
    let mut runner = TestRunner::deterministic();
    Vec::from_iter((0..count).map(|_| strategy.new_tree(&mut runner).unwrap().current()))
}

pub fn create_report(
    report_id: &str,
    identifier_type: IdentifierType,
    value: &str,
) -> ReportRequest {
    ReportRequest {
        report_id: report_id.to_owned(),
        identifiers: vec![Identifier::new(identifier_type, value)],
        category: Category::Other,
        confirmed_at: "2024-01-05T00:00:00Z".parse().unwrap(),
        amount_minor: None,
        currency: None,
        expires_at: None,
        level: None,
        revision: 1,
    }
}

/// Returns the summary, and the file of rejected rows.
pub async fn import_text(client: &Client, content: impl AsRef<[u8]>) -> (ImportSummary, String) {
    let directory = TempDir::new().unwrap();
    let job = ImportJob::new(&directory.path().join("input"), "m00".to_owned());
    fs::write(&job.input_path, content).unwrap();
    let summary = run_job(client, &job).await.unwrap();
    (
        summary,
        fs::read_to_string(&job.rejected_path).unwrap_or_default(),
    )
}

async fn export_bytes(client: &Client, format: Format) -> Vec<u8> {
    let mut bytes = Vec::new();
    export_reports(client, format, &mut bytes, |_| {})
        .await
        .unwrap();
    bytes
}

#[tokio::test]
async fn importing_an_export_changes_nothing_and_reproduces_the_reports() {
    let special_ids = vec![
        "NULL",
        "-",
        "NA",
        "\\N",
        "4711.0",
        "2e+5",
        "Total",
        "report_id",
        "//a",
        "--a",
        "#a",
        " ",
        "a\u{fffd}",
        "=\"01\"",
        "'01",
        "7412345678901230000",
        "(2 rows)",
    ];
    let report_ids = prop_oneof![
        select(special_ids).prop_map(str::to_owned),
        "[ \u{a0}]?[a-z0-9#=+@'\",;|.-]{3,8} {0,2}",
    ];
    let identifiers = prop_oneof![
        "[A-Za-z0-9=+@'\",;|/ -]{6,12}".prop_map(|value| (IdentifierType::Device, value)),
        "88[0-9]{13}0000".prop_map(|value| (IdentifierType::Device, value)),
        "110000000[1-9]{6}0000".prop_map(|value| (IdentifierType::UsAccount, value)),
        "[a-zé+-]{1,6}@bank\\.org".prop_map(|value| (IdentifierType::Email, value)),
    ];
    let currencies = select(vec!["GBP", "JPY", "NIL", "NAN"]);
    let contents = (
        vec(
            (identifiers, select(vec![Role::Suspect, Role::Victim])),
            1..3,
        ),
        proptest::option::of((any::<u64>(), currencies)),
        proptest::option::of(1..=4u8),
    );
    let (client, member) = start_member().await;
    for (report_id, (identifiers, loss, level)) in generate_values((report_ids, contents), 600) {
        let request = ReportRequest {
            identifiers: identifiers
                .iter()
                .map(|((identifier_type, value), role)| {
                    Identifier::new(*identifier_type, value).with_role(*role)
                })
                .collect(),
            amount_minor: loss.map(|(amount, _)| amount),
            currency: loss.map(|(_, currency)| currency.to_owned()),
            level,
            ..create_report(&report_id, IdentifierType::Device, "")
        };
        if let Ok(report) = request.validate() {
            member.lock().reports.insert(report_id, Some(report.into()));
        }
    }
    let expected = member.lock().reports.clone();
    assert!(expected.len() > 250, "{}", expected.len());
    for format in [Format::Csv, Format::JsonLines] {
        let export = export_bytes(&client, format).await;
        let (summary, rejected) = import_text(&client, &export).await;
        assert_eq!(
            (summary.reports.duplicates, &*rejected),
            (expected.len() as u64, "")
        );
        let (other_client, other_member) = start_member().await;
        import_text(&other_client, &export).await;
        assert_eq!(other_member.lock().reports, expected);
    }
}

#[tokio::test]
async fn rows_that_differ_only_in_a_victim_get_different_derived_ids() {
    let content = "email,category,confirmed_at,identifier_role\n\
        pat@bank.org,other,2024-01-05,Victim\n\
        sam@bank.org,other,2024-01-05,victim\n\
        kim@bank.org,other,2024-01-05,payer\n";
    let (summary, rejected) = import_text(&start_member().await.0, content).await;
    assert_eq!((summary.reports.created, summary.rejected_rows), (2, 1));
    assert!(
        rejected.contains("expected suspect or victim"),
        "{rejected}"
    );
}

#[tokio::test]
async fn a_level_is_read_from_report_level_or_a_request_body() {
    for (name, expected) in [("level", None), ("report_level", Some(3))] {
        let csv = format!(
            "report_id,email,category,confirmed_at,{name}\nc-1,pat@bank.org,other,2024-01-05,3\n"
        );
        let json = serde_json::json!({
            "report_id": "c-1", "identifiers": [{"type": "email", "value": "pat@bank.org"}],
            "category": "other", "confirmed_at": "2024-01-05T00:00:00Z", name: 3,
        });
        for (content, expected) in [(csv, expected), (json.to_string(), Some(3))] {
            if expected.is_none() {
                let file = tempfile::NamedTempFile::new().unwrap();
                fs::write(&file, content).unwrap();
                let result = ReportReader::open(file.path(), ReadOptions::default());
                assert!(matches!(result, Err(ImportError::UndecidedColumns(_))));
                continue;
            }
            let (client, member) = start_member().await;
            import_text(&client, &content).await;
            let report = member.lock().reports["c-1"].clone().unwrap();
            assert_eq!(report.level, expected, "{content}");
        }
    }
}

#[tokio::test]
async fn an_exported_report_that_is_invalid_today_passes_only_where_it_is_saved() {
    let (client, member) = start_member().await;
    let future = ReportRequest {
        confirmed_at: "2999-01-01T00:00:00Z".parse().unwrap(),
        ..create_report("a", IdentifierType::Device, "d-1")
    };
    for report in [future, create_report("b", IdentifierType::Ip, "192.0.0.2")] {
        member
            .lock()
            .reports
            .insert(report.report_id.clone(), Some(report));
    }
    for format in [Format::Csv, Format::JsonLines] {
        let export = export_bytes(&client, format).await;
        let (summary, rejected) = import_text(&client, &export).await;
        assert_eq!((summary.reports.duplicates, &*rejected), (2, ""));
        let (summary, _) = import_text(&start_member().await.0, &export).await;
        assert_eq!((summary.reports.created, summary.rejected_rows), (0, 2));
    }
}

#[tokio::test]
async fn a_rebuild_takes_an_exported_report_that_is_invalid_today() {
    let (client, member) = start_member().await;
    let report = create_report("a", IdentifierType::Device, "352,099,001,761,481");
    member.lock().reports.insert("a".to_owned(), Some(report));
    for format in [Format::Csv, Format::JsonLines] {
        let directory = TempDir::new().unwrap();
        let job = ImportJob {
            is_rebuild: true,
            ..ImportJob::new(&directory.path().join("input"), "m00".to_owned())
        };
        fs::write(&job.input_path, export_bytes(&client, format).await).unwrap();
        let (other_client, other_member) = start_member().await;
        run_job(&other_client, &job).await.unwrap();
        let expected = create_report("a", IdentifierType::Device, "352099001761481");
        assert_eq!(
            other_member.lock().reports,
            [("a".to_owned(), Some(expected))].into()
        );
    }
}

#[tokio::test]
async fn a_rebuild_restores_suspensions_concurrently() {
    let (client, member) = start_member().await;
    member.lock().dispute_barrier = Some(Arc::new(tokio::sync::Barrier::new(8)));
    let directory = TempDir::new().unwrap();
    let job = ImportJob {
        is_rebuild: true,
        ..ImportJob::new(&directory.path().join("input.csv"), "m00".to_owned())
    };
    let header = "report_id,type,value,category,confirmed_at,report_suspensions\n";
    let rows = String::from_iter((0..8).map(|index| {
        format!("r{index},device,mule-{index},other,2026-01-01T00:00:00Z,key:page{index}\n")
    }));
    fs::write(&job.input_path, format!("{header}{rows}")).unwrap();
    tokio::time::timeout(std::time::Duration::from_secs(30), run_job(&client, &job))
        .await
        .expect("the import awaits each suspension before it sends the next")
        .unwrap();
    assert_eq!(member.lock().reports.len(), 8);
}

#[tokio::test]
async fn an_import_without_rebuild_rejects_a_suspended_report_that_the_member_lacks() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let saved = create_report("saved", IdentifierType::Device, "d-1");
    (member.lock().reports).insert("saved".to_owned(), Some(saved));
    let job = ImportJob::new(&directory.path().join("input.csv"), "m00".to_owned());
    let rows = "report_id,type,value,category,confirmed_at,report_suspensions\n\
        saved,device,d-1,other,2024-01-05T00:00:00Z,key:page\n\
        suspended,device,d-2,other,2024-01-05T00:00:00Z,key:page\n\
        live,device,d-3,other,2024-01-05T00:00:00Z,\n";
    fs::write(&job.input_path, rows).unwrap();
    let summary = run_job(&client, &job).await.unwrap();
    assert!(member.lock().reports.keys().eq(["live", "saved"]));
    assert_eq!((summary.reports.duplicates, summary.rejected_rows), (1, 1));
    let rejection = summary.first_rejections[0].to_string();
    assert!(
        rejection.starts_with("line 3: report_suspensions:") && rejection.contains("--rebuild"),
        "{rejection}"
    );
}

#[tokio::test]
async fn only_a_rebuild_saves_the_revisions_of_an_export() {
    let (client, member) = start_member().await;
    let report = ReportRequest {
        revision: 3,
        ..create_report("a", IdentifierType::Device, "d-1")
    };
    member.lock().reports.insert("a".to_owned(), Some(report));
    for format in [Format::Csv, Format::JsonLines] {
        for (is_rebuild, expected) in [(true, 3), (false, 1)] {
            let directory = TempDir::new().unwrap();
            let job = ImportJob {
                is_rebuild,
                ..ImportJob::new(&directory.path().join("input"), "m00".to_owned())
            };
            fs::write(&job.input_path, export_bytes(&client, format).await).unwrap();
            let (other_client, other) = start_member().await;
            run_job(&other_client, &job).await.unwrap();
            assert_eq!(
                other.lock().reports["a"].as_ref().unwrap().revision,
                expected
            );
        }
    }
}

#[tokio::test]
async fn a_rebuild_takes_such_a_report_from_an_export_of_release_0_4() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    // A spreadsheet has changed the second value, and the third is not canonical.
    let export = "report_id,type,value,category,confirmed_at,amount_minor,currency,expires_at
a,device,\"352,099,001,761,481\",other,2024-01-05T00:00:00Z,,,
b,device,3.52099E+14,other,2024-01-05T00:00:00Z,,,
c,ip,192.0.0.2:80,other,2024-01-05T00:00:00Z,,,
";
    let (summary, rejected) = import_text(&client, export).await;
    assert_eq!((summary.reports.created, summary.rejected_rows), (0, 3));
    let job = ImportJob {
        is_rebuild: true,
        ..ImportJob::new(&directory.path().join("input"), "m00".to_owned())
    };
    fs::write(&job.input_path, export).unwrap();
    run_job(&client, &job).await.unwrap();
    assert_eq!(Vec::from_iter(member.lock().reports.keys()), ["a"]);
    assert_eq!(rejected.matches("pass --rebuild").count(), 1, "{rejected}");
    let (summary, _) = import_text(&client, export).await;
    assert_eq!((summary.reports.duplicates, summary.rejected_rows), (1, 2));
}

#[tokio::test]
async fn a_row_with_a_java_address_loses_no_identifier_to_another_row() {
    let plain = "device,ip,category,confirmed_at\nd-1,,other,2024-01-05\n";
    let both = format!("{plain}d-1,/198.51.100.1,other,2024-01-05\n");
    let (client, member) = start_member().await;
    import_text(&client, plain).await;
    for expected in [1, 0] {
        let (summary, rejected) = import_text(&client, &both).await;
        assert_eq!((summary.reports.created, &*rejected), (expected, ""));
    }
    let reports = member.lock().reports.clone();
    let counts = reports
        .values()
        .flatten()
        .map(|report| report.identifiers.len());
    assert_eq!(counts.sum::<usize>(), 3);

    let (client, member) = start_member().await;
    import_text(&client, plain).await;
    let (summary, rejected) = import_text(&client, plain.replace(",,", ",/198.51.100.1,")).await;
    assert_eq!((summary.reports.created, summary.rejected_rows), (0, 1));
    assert!(rejected.contains("report the address alone"), "{rejected}");
    let plain_id = member.lock().reports.keys().next().unwrap().clone();
    client.retract_report(&plain_id).await.unwrap();
    let (summary, _) = import_text(&client, &both).await;
    assert_eq!((summary.reports.created, summary.rejected_rows), (0, 1));
}

#[tokio::test]
async fn an_id_that_an_earlier_import_trimmed_counts_once() {
    let (client, member) = start_member().await;
    let format_rows = |ids: &[&str]| {
        String::from_iter(ids.iter().map(|id| {
            let report = create_report(id, IdentifierType::Device, "d-1");
            serde_json::to_string(&report).unwrap() + "\n"
        }))
    };
    import_text(&client, format_rows(&["kept", "retracted"])).await;
    client.retract_report("retracted").await.unwrap();
    import_text(&client, format_rows(&["kept  ", "retracted  ", "new  "])).await;
    let reports = member.lock().reports.clone();
    assert_eq!(
        Vec::from_iter(reports.keys()),
        ["kept", "new  ", "retracted"]
    );
    assert_eq!(reports["retracted"], None);
}

#[tokio::test]
async fn a_padded_id_counts_once_with_and_without_quotes() {
    let (client, member) = start_member().await;
    for report_id in ["\"a  \"", "a  "] {
        let header = "report_id,device,category,confirmed_at";
        import_text(
            &client,
            format!("{header}\n{report_id},d-1,other,2024-01-05\n"),
        )
        .await;
    }
    assert!(member.lock().reports.keys().eq(["a"]));
}

#[tokio::test]
async fn a_misread_row_is_rejected_whether_its_report_is_live_or_retracted() {
    let format_file = |time: &str| format!("device,category,confirmed_at\nd-1,other,{time}\n");
    let content = format_file("2024-01-25 10:30 (UTC+09:00)");
    let (summary, _) = import_text(&start_member().await.0, &content).await;
    assert_eq!(summary.reports.created, 1);

    let (client, member) = start_member().await;
    import_text(&client, format_file("2024-01-25T10:30:00Z")).await;
    let misread_id = member.lock().reports.keys().next().unwrap().clone();
    for _ in 0..2 {
        let (summary, rejected) = import_text(&client, &content).await;
        assert_eq!((summary.reports.created, summary.rejected_rows), (0, 1));
        assert!(rejected.contains(&misread_id), "{rejected}");
        client.retract_report(&misread_id).await.unwrap();
    }
}

#[tokio::test]
async fn an_uncorrected_rejected_row_is_rejected_again() {
    let rows = select(vec![
        "c@,other,2024-01-05,d-@,,\n",
        "c@,other,01/02/2024,d-@,,\n",
        "#c@,other,2024-01-05,d-@,cleared,\n",
        "c@,other,2024-01-05,d-@,\"urgent,\nx@,other,2024-01-05,e-@,55\",\n",
        "c@,other,2024-01-05,Lind,d-@,,\n",
        "c@,other,2024-01-05,d-@,one\ntwo,2030-01-01\n",
        ",other,2024-01-05,d-@,,\n",
        "c@,other,2024-01-05,8812345678901230000,,\n",
        ",,,No filters applied,,\n",
        "Total,other,2024-01-05,@,,\n",
    ]);
    for (rows, delimiter) in generate_values((vec(rows, 1..6), select(vec![",", ";", "\t"])), 40) {
        let rows =
            (rows.iter().enumerate()).map(|(index, row)| row.replace('@', &index.to_string()));
        let content = format!(
            "report_id,category,confirmed_at,device,notes,expires_at\n{}z,other,2024-01-05,d-tr",
            String::from_iter(rows)
        );
        let (client, _member) = start_member().await;
        let (first, mut rejected) = import_text(&client, content.replace(',', delimiter)).await;
        for _ in 0..2 {
            let (summary, next) = import_text(&client, &rejected).await;
            assert_eq!(
                (summary.identifiers, summary.rejected_rows),
                (0, first.rejected_rows),
                "{rejected}"
            );
            rejected = next;
        }
    }
}

#[tokio::test]
async fn a_corrected_rejected_row_is_saved() {
    let (client, member) = start_member().await;
    let json_row =
        r#"{"report_id":"a ","device":"=d,1","category":"other","confirmed_at":"2024-02-31"}"#;
    let csv_row = "report_id;device;category;confirmed_at\n\"b \";d-2;other;2024-02-31\n";
    for content in [json_row, csv_row] {
        let (_, rejected) = import_text(&client, content).await;
        import_text(&client, rejected.replace("02-31", "02-29")).await;
    }
    let damaged = "line,cause,report_id,device,category,confirmed_at\n7,,c,d-3,other,2024-01-05\n";
    import_text(&client, damaged).await;
    assert!(member.lock().reports.keys().eq(["a ", "b", "c"]));
}

#[test]
fn the_node_accepts_every_report_that_the_importer_reads() {
    let cells = "(JAN\\.PLÁŠŤ|KSIĘŻĄ|[A-Za-zÁŠŤĘŻĄÃÂ©¼’\u{200e}0-9.-]{1,8})";
    let rows = generate_values(cells, 3000).into_iter().map(|text| {
        format!("email,{text}@firma.cz,other,2024-01-05\ndevice,{text}-PC-12,other,2024-01-05\n")
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(
        &file,
        format!(
            "type,value,category,confirmed_at\n{}",
            String::from_iter(rows)
        ),
    )
    .unwrap();
    let reader = ReportReader::open(file.path(), ReadOptions::default()).unwrap();
    let reports = Vec::from_iter(reader.filter_map(|result| result.unwrap().ok()));
    assert!(reports.len() > 1000, "{}", reports.len());
    for ParsedReport { report, .. } in reports {
        assert_eq!(ReportRequest::from(report.clone()).validate(), Ok(report));
    }
}

#[tokio::test]
async fn a_row_that_the_node_refuses_does_not_stop_the_import() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    member.lock().invalid_ids = vec!["r1500", "r1502"];
    let summary = run_job(&client, &create_job(&directory)).await.unwrap();
    let lines = summary
        .first_rejections
        .iter()
        .map(|rejection| rejection.line);
    assert_eq!(Vec::from_iter(lines), [2, 1502, 1504, 2402]);
    assert_eq!(member.lock().reports.len(), 2496);
}

#[tokio::test]
async fn aliases_in_two_files_without_ids_count_once() {
    let (client, member) = start_member().await;
    for email in ["payee@ya.ru", "payee@yandex.ru"] {
        let content = format!("email,category,confirmed_at\n{email},other,2024-01-05\n");
        import_text(&client, content).await;
    }
    assert_eq!(member.lock().reports.len(), 1, "one case counts twice");
}

#[tokio::test]
async fn skip_invalid_does_not_take_a_row_with_a_java_address_for_a_similar_one() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let plain = "device,ip,category,confirmed_at\nd-1,,other,2024-01-05\n";
    import_text(&client, plain).await;
    let plain_id = member.lock().reports.keys().next().unwrap().clone();
    client.retract_report(&plain_id).await.unwrap();
    let job = ImportJob::new(&directory.path().join("input"), "m00".to_owned());
    fs::write(&job.input_path, plain.replace(",,", ",/198.51.100.1,")).unwrap();
    let options = ReadOptions {
        skip_invalid: true,
        ..ReadOptions::default()
    };
    let reader = ReportReader::open(&job.input_path, options).unwrap();
    let summary = import_file(&client, reader, &job, |_, _, _| {})
        .await
        .unwrap();
    assert_eq!(
        summary.reports.created + summary.rejected_rows,
        1,
        "the row is neither saved nor rejected"
    );
}

#[tokio::test]
async fn a_total_that_an_earlier_release_saved_counts_once_and_can_be_retracted() {
    let (client, member) = start_member().await;
    let content = "report_id,device\nc1,d-1\nGesamt,12\n";
    let directory = TempDir::new().unwrap();
    let job = ImportJob::new(&directory.path().join("input"), "m00".to_owned());
    // With quotes, the row is read as release 0.4.0 read it without them.
    for (content, expected) in [
        (&*content.replace("12", "\"12\""), (2, 0)),
        (content, (0, 1)),
    ] {
        fs::write(&job.input_path, content).unwrap();
        let options = ReadOptions {
            category: Some(nilhaven_api::Category::Other),
            confirmed_at: Some("2024-01-05T00:00:00Z".parse().unwrap()),
            ..ReadOptions::default()
        };
        let reader = ReportReader::open(&job.input_path, options).unwrap();
        let summary = import_file(&client, reader, &job, |_, _, _| {})
            .await
            .unwrap();
        assert_eq!((summary.reports.created, summary.rejected_rows), expected);
    }
    client.retract_report("Gesamt").await.unwrap();
    assert_eq!(member.lock().reports.values().flatten().count(), 1);
}

#[tokio::test]
async fn a_java_address_that_release_0_4_saved_alone_counts_once() {
    let (client, member) = start_member().await;
    let plain = "device,ip,category,confirmed_at\nd-1,,other,2024-01-05\n";
    let content = plain.replace(",,", ",/198.51.100.1,");
    // Release 0.4.0 saved only the address under the row's ID, beside the report of 0.3.0.
    import_text(&client, &content).await;
    for report in member.lock().reports.values_mut().flatten() {
        (report.identifiers).retain(|identifier| identifier.value != "d-1");
    }
    import_text(&client, plain).await;
    let reports = member.lock().reports.clone();
    let (summary, _) = import_text(&client, &content).await;
    assert_eq!((summary.reports.duplicates, summary.rejected_rows), (1, 0));
    assert_eq!(member.lock().reports, reports);
    let has_device = |id: &&String| reports[*id].as_ref().unwrap().identifiers[0].value == "d-1";
    let former_id = reports.keys().find(has_device).unwrap();
    client.retract_report(former_id).await.unwrap();
    let (summary, _) = import_text(&client, &content).await;
    assert_eq!((summary.reports.created, summary.reports.retracted), (0, 1));
}

#[tokio::test]
async fn a_json_row_that_omits_the_id_of_the_other_rows_is_rejected_unless_it_is_saved() {
    let (client, member) = start_member().await;
    let row = r#"{"device":"d-1","category":"other","confirmed_at":"2024-01-05"}"#;
    let content = format!(
        "{row}\n{}\n",
        row.replace("d-1\"", r#"d-2","report_id":"c2""#)
    );
    let (summary, rejected) = import_text(&client, &content).await;
    assert_eq!((summary.reports.created, summary.rejected_rows), (1, 1));
    let (summary, _) = import_text(&client, &rejected).await;
    assert_eq!((summary.reports.created, summary.rejected_rows), (0, 1));
    // Release 0.4.0 saved the row under its derived ID.
    import_text(&client, row).await;
    let (summary, _) = import_text(&client, &content).await;
    assert_eq!((summary.reports.duplicates, summary.rejected_rows), (2, 0));
    assert_eq!(member.lock().reports.len(), 2);
}

#[tokio::test]
async fn rows_that_differ_only_in_a_marker_of_a_missing_device_count_once() {
    let rows =
        ["", "<NA>", "(blank)"].map(|cell| format!("a@example.com,{cell},other,2024-01-05\n"));
    let content = format!("email,device,category,confirmed_at\n{}", rows.concat());
    let (summary, _) = import_text(&start_member().await.0, content).await;
    assert_eq!(
        (summary.reports.created, summary.reports.duplicates),
        (1, 2)
    );
}

#[tokio::test]
async fn markers_of_a_missing_device_in_two_files_count_once() {
    let (client, member) = start_member().await;
    for cell in ["", "<NA>"] {
        let row = format!("a@example.com,{cell},other,2024-01-05");
        import_text(
            &client,
            format!("email,device,category,confirmed_at\n{row}\n"),
        )
        .await;
    }
    assert_ne!(member.lock().reports.len(), 2, "the row counts twice");
}

#[tokio::test]
async fn a_rebuild_keeps_a_marker_as_an_exported_id_but_rejects_an_omitted_id() {
    let export = "report_id,type,value,category,confirmed_at,amount_minor,currency,expires_at
<NA>,device,d-1,other,2024-01-05T00:00:00Z,,,
";
    let json_lines = r#"{"device":"d-1","category":"other","confirmed_at":"2024-01-05"}
{"report_id":"c2","device":"d-2","category":"other","confirmed_at":"2024-01-05"}"#;
    for (content, expected_id) in [(json_lines, "c2"), (export, "<NA>")] {
        let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
        let job = ImportJob {
            is_rebuild: true,
            ..ImportJob::new(&directory.path().join("input"), "m00".to_owned())
        };
        fs::write(&job.input_path, content).unwrap();
        run_job(&client, &job).await.unwrap();
        assert_eq!(Vec::from_iter(member.lock().reports.keys()), [expected_id]);
    }
    let (_, rejected) = import_text(&start_member().await.0, export.replace("type", "Type")).await;
    assert!(rejected.contains("retract a report"), "{rejected}");
}
