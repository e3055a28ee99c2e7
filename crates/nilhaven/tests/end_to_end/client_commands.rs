//! `query`, `report`, `import`, `export`, `backup` and `restore`.

use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{
    BackgroundProcess, TestCluster, TestDirectory, build_command, run_failing, wait_until,
};

const HISTORY: &str = include_str!("../../../import/tests/data/reports.csv");

/// Runs commands as one member, with the URLs and the token in the environment.
struct MemberCli<'a> {
    cluster: &'a TestCluster,
    member_index: usize,
    directory: &'a TestDirectory,
}

impl MemberCli<'_> {
    fn build_command(&self, arguments: &str) -> Command {
        let member = &self.cluster.file.members[self.member_index];
        let urls: Vec<&str> = member.nodes.iter().map(|node| &*node.url).collect();
        let mut command = build_command(&arguments.split(' ').collect::<Vec<_>>());
        command
            .env("NILHAVEN_URL", urls.join(","))
            .env("NILHAVEN_TOKEN", &member.api_token)
            .current_dir(&**self.directory);
        command
    }

    /// Returns the option with which another member restores this one's backups.
    fn format_keys_option(&self) -> String {
        let consortium = &self.cluster.processes.get_prepared().consortium;
        let name = &self.cluster.file.members[self.member_index].id;
        format!(
            "--keys {}",
            consortium.get_organization_path(name).display()
        )
    }

    fn run_for_text(&self, arguments: &str) -> String {
        let output = self.build_command(arguments).output().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn run_for_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_for_text(&format!("{arguments} --json"))).unwrap()
    }

    fn assert_failure(&self, arguments: &str, expected: &str) {
        let stderr = run_failing(&mut self.build_command(arguments));
        assert!(stderr.contains(expected), "{arguments}: {stderr}");
    }

    /// Waits for a verdict of all members with `score_sum`. A member's level is its report count.
    fn wait_for_score(&self, identifier: &str, score_sum: u32) -> Value {
        wait_until("the expected score_sum", || {
            let output = self
                .build_command(&format!("query --json {identifier}"))
                .output()
                .unwrap();
            let response: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            let is_expected =
                response["responders"] == 6 && response["identifiers"][0]["score_sum"] == score_sum;
            if is_expected {
                Ok(response)
            } else {
                Err(output)
            }
        })
    }
}

fn create_clis<'a>(cluster: &'a TestCluster, directory: &'a TestDirectory) -> [MemberCli<'a>; 3] {
    [0, 2, 4].map(|member_index| MemberCli {
        cluster,
        member_index,
        directory,
    })
}

#[test]
fn a_malformed_identifier_argument_exits_with_1_and_is_not_repeated() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    for command in ["query", "report --category other", "report search"] {
        for argument in ["mail:payee@example.com", "payee@example.com", "payee:1"] {
            let output = build_command(&Vec::from_iter(command.split(' ')))
                .args(["device:d-1", argument])
                .env("NILHAVEN_URL", &url)
                .env("NILHAVEN_TOKEN", "unused")
                .output()
                .unwrap();
            let stderr = String::from_utf8(output.stderr).unwrap();
            assert_eq!(output.status.code(), Some(1), "{stderr}");
            assert!(stderr.contains("identifier 2: "), "{stderr}");
            assert!(!stderr.contains("payee"), "{stderr}");
        }
    }
}

/// Asserts that `arguments` fail with `exit_code` and `cause`, and that the error omits "payee".
fn assert_rejected_arguments(arguments: &str, exit_code: i32, cause: &str) {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let output = build_command(&Vec::from_iter(arguments.split(' ')))
        .env("NILHAVEN_URL", url)
        .env("NILHAVEN_TOKEN", "unused")
        .output()
        .unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(stderr.contains(cause), "{arguments}: {stderr}");
    assert!(!stderr.contains("payee"), "{arguments}: {stderr}");
    assert_eq!(output.status.code(), Some(exit_code), "{arguments}");
}

#[test]
fn an_option_without_its_value_does_not_consume_an_identifier() {
    let common_options = "country url token token-file ca-file dir member log-filter log-format";
    for (command, options) in [
        ("query", common_options),
        ("query", "query-id payment-id created-at deadline-ms"),
        ("--log-filter warn query --json", "country"),
        ("report", common_options),
        ("report", "category confirmed-at expires-at amount-minor"),
        ("report --category other", "id report-id"),
        ("report --category other --amount-minor 1", "currency"),
        ("report --json search", common_options),
    ] {
        for option in options.split(' ') {
            let arguments = format!("{command} --{option} email:payee@example.com device:d-1");
            assert_rejected_arguments(&arguments, 2, &format!("'--{option}' requires a value"));
        }
    }
    for arguments in [
        "query --country mail:payee device:d-1",
        "query --country payee@example.com device:d-1",
        "report --category other device:d-1 --id device=payee-1",
        "report --category other --id phone:02079460123 --country GB device:d-1",
    ] {
        assert_rejected_arguments(arguments, 2, "requires a value");
    }
}

#[test]
fn a_usage_error_does_not_repeat_an_identifier() {
    for arguments in [
        "report get case-1 email:payee@example.com",
        "report retract case-1 payee@example.com",
        "report purge --expired-before now email:payee@example.com",
        "report help email:payee@example.com",
        "report --category=email:payee@example.com device:d-1",
        "report --category payee@example.com device:d-1",
        "query --query-id=device:payee-1 device:d-1",
        "query --payment-id p-1 --created-at payee@example.com device:d-1",
        "query --json=email:payee@example.com device:d-1",
        "query --email:payee@example.com",
    ] {
        assert_rejected_arguments(arguments, 2, "'<redacted>'");
    }
    assert_rejected_arguments("query --contry GB device:d-1", 2, "'--contry'");
    assert_rejected_arguments("report --category mule device:d-1", 2, "'mule'");
    assert_rejected_arguments("query device:d-1 --country", 2, "a value is required");
}

#[test]
fn an_id_option_does_not_consume_an_invalid_identifier() {
    for value in [
        "iban:GB00WEST12345698765432",
        "card=4111111111111112",
        "email:payee",
        "ip:10.0.0.1",
        "device:null",
        "phone:",
    ] {
        let arguments = format!("report --category other --id {value}");
        assert_rejected_arguments(&arguments, 2, "'--id' requires a value");
        let arguments = format!("query --payment-id {value}");
        assert_rejected_arguments(&arguments, 2, "'--payment-id' requires a value");
    }
}

#[test]
fn an_error_does_not_repeat_an_identifier_without_a_type() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    for value in ["4111111111111111", "11111111@example.com"] {
        for option in [
            "--created-at",
            "--url",
            "--token-file",
            "--ca-file",
            "--dir",
        ] {
            for arguments in [format!("{option} {value}"), format!("{option}={value}")] {
                let output = build_command(&["query", "device:d-1"])
                    .args(arguments.split(' '))
                    .env("NILHAVEN_URL", &url)
                    .env("NILHAVEN_TOKEN", "unused")
                    .output()
                    .unwrap();
                let stderr = String::from_utf8(output.stderr).unwrap();
                assert!(!output.status.success(), "{arguments}");
                assert!(!stderr.contains("11111111"), "{arguments}: {stderr}");
            }
        }
    }
}

#[test]
fn a_device_argument_that_contains_another_identifier_is_rejected() {
    for command in ["query", "report --category other", "report search"] {
        for argument in [
            "device:d-1,email:payee@example.com",
            "device:d-1;Device:payee-2",
            "device:device:d-1",
            "device:email:payee@example.com",
            "device=IP=198.51.100.7",
            "device:Device:d-1",
            "device=d-1|email=payee@example.com",
        ] {
            let cause = "identifier 1: the value contains another identifier";
            assert_rejected_arguments(&format!("{command} {argument}"), 1, cause);
        }
    }
}

#[test]
fn ids_and_devices_that_resemble_identifier_arguments_stay_usable() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let [cli, ..] = create_clis(&cluster, &directory);
    for (option, report_id, device) in [
        ("--id=", "email:payee@example.com", "device=d-1,ip:d-2"),
        ("--id ", "card:2291", "device:os=ios;ip=d-3"),
        ("--id ", "case:2291", "device:urn:device:d-4"),
        ("--id ", "case:2292", "device=device:d-5"),
    ] {
        cli.run_for_text(&format!(
            "report --category other {option}{report_id} {device}"
        ));
        for action in [
            format!("search {device} --country="),
            format!("get {report_id}"),
            format!("retract {report_id}"),
        ] {
            let response = cli.run_for_json(&format!("report {action}"));
            assert_eq!(response["report_id"], report_id);
        }
    }
}

#[test]
fn a_statement_is_imported_only_after_a_choice_and_its_aliases_count_once() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let [reporter, querier, _] = create_clis(&cluster, &directory);
    let token = reporter.run_for_json("token create loader --scope submit");
    let import = "import statement.csv --category other --confirmed-at 2024-01-05 --json";
    for (email, outcome) in [
        ("payee@ya.ru", "created"),
        ("payee@yandex.com", "duplicates"),
    ] {
        let content = format!(
            "IBAN,Counterparty IBAN,Email\nDE89370400440532013000,NL91ABNA0417164300,{email}\n"
        );
        fs::write(directory.join("statement.csv"), content).unwrap();
        reporter.assert_failure(import, "need a decision: \"Counterparty IBAN\"");
        let output = (reporter.build_command(import))
            .args(["--column", "iban=Counterparty IBAN"])
            .env("NILHAVEN_TOKEN", token["token"].as_str().unwrap())
            .output()
            .unwrap();
        let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(summary[outcome], 1, "{output:?}");
    }
    querier.wait_for_score("iban:NL91ABNA0417164300", 1);
    querier.wait_for_score("iban:DE89370400440532013000", 0);
}

#[test]
fn a_draft_mapping_is_read_only_once_it_is_edited() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let [member, ..] = create_clis(&cluster, &directory);
    let content = "email,status\na@example.org,confirmed\nb@example.org,false positive\n";
    fs::write(directory.join("cases.csv"), content).unwrap();
    let import = "import cases.csv --category other --confirmed-at 2024-01-05";
    member.assert_failure(import, "--mapping cases.csv.mapping.toml");
    let import = format!("{import} --mapping cases.csv.mapping.toml");
    member.assert_failure(&import, "undecided: \"status\"");
    let path = directory.join("cases.csv.mapping.toml");
    let draft = fs::read_to_string(&path).unwrap();
    let write_filter = |value: &str| {
        let mapping = draft.replace("= \"?\"", &format!("= {{ keep = [{value:?}] }}"));
        fs::write(&path, mapping).unwrap();
    };
    // A token that cannot save stops the import after its first checkpoint.
    let created = member.run_for_json("token create reader --scope query");
    let token = created["token"].as_str().unwrap();
    let fingerprints = ["false positive", "confirmed", "confirmed"].map(|value| {
        write_filter(value);
        member.assert_failure(&format!("{import} --token {token}"), "resumes it");
        let checkpoint = fs::read(directory.join("cases.csv.checkpoint")).unwrap();
        serde_json::from_slice::<Value>(&checkpoint).unwrap()["fingerprint"].take()
    });
    assert_ne!(fingerprints[0], fingerprints[1]);
    assert_eq!(fingerprints[1], fingerprints[2]);
    let summary = member.run_for_json(&import);
    assert_eq!([&summary["created"], &summary["filtered_rows"]], [1, 1]);
}

#[test]
fn a_checkpoint_holds_under_another_token() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let [member, ..] = create_clis(&cluster, &directory);
    fs::write(directory.join("history.csv"), HISTORY).unwrap();
    // A token that cannot save stops the import after its first checkpoint.
    let fingerprints = ["first", "second"].map(|name| {
        let created = member.run_for_json(&format!("token create {name} --scope query"));
        let token = created["token"].as_str().unwrap();
        member.assert_failure(&format!("import history.csv --token {token}"), "resumes it");
        let checkpoint = fs::read(directory.join("history.csv.checkpoint")).unwrap();
        let checkpoint: Value = serde_json::from_slice(&checkpoint).unwrap();
        checkpoint["fingerprint"].as_str().unwrap().to_owned()
    });
    assert_eq!(fingerprints[0], fingerprints[1]);
}

#[test]
fn reports_pass_through_pipes() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let [source, importer, restorer] = create_clis(&cluster, &directory);
    fs::write(directory.join("history.csv"), HISTORY).unwrap();
    source.run_for_text("import history.csv");
    let restore = format!("restore - {}", source.format_keys_option());
    for (write, destination, read, outcome) in [
        ("export -", &importer, "import -", "created"),
        (
            "export --format csv",
            &importer,
            "import /dev/stdin",
            "duplicates",
        ),
        ("backup -", &restorer, &restore, "created"),
    ] {
        let mut writer = source
            .build_command(write)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let output = (destination.build_command(read).arg("--json"))
            .stdin(writer.stdout.take().unwrap())
            .output()
            .unwrap();
        assert!(writer.wait().unwrap().success(), "{write}");
        assert!(output.status.success(), "{read}: {output:?}");
        let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(summary[outcome], 5, "{read}");
    }
    assert!(!directory.join("-").exists());
}

#[test]
fn a_report_is_saved_queried_and_retracted() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let [reporter, querier, _] = create_clis(&cluster, &directory);
    cluster.processes.kill_node("m02-0").unwrap();

    let report = "report --id case/1 --category mule_account --country GB phone:020-7946-0123";
    reporter.run_for_text(report);
    assert_eq!(
        reporter.run_for_json(report),
        json!({"report_id": "case/1", "outcome": "duplicate"})
    );
    reporter.assert_failure(&format!("{report} device:d-1"), "report_id_conflict");
    assert_eq!(
        reporter.run_for_json("report get case/1")["identifiers"][0]["value"],
        "+442079460123"
    );
    let flagged = querier.wait_for_score("phone:+442079460123", 1);

    reporter.run_for_text("report retract case/1");
    querier.wait_for_score("phone:+442079460123", 0);
    let retry = format!(
        "query phone:+442079460123 --query-id {}",
        flagged["query_id"].as_str().unwrap()
    );
    wait_until("the first answer", || match querier.run_for_text(&retry) {
        text if text.contains("flagged_by 1  score_sum 1") => Ok(()),
        text => Err(text),
    });

    querier.assert_failure("query iban:GB00", "invalid_identifier");
    querier.assert_failure("query device:d-1 --token wrong", "unauthorized");
    let cluster_directory = cluster.file.members[0].nodes[0]
        .log
        .ancestors()
        .nth(2)
        .unwrap();
    // --dir overrides the URLs and the token in the querier's environment.
    let mut by_directory = querier.build_command("report get case/1 --member m00 --dir");
    assert!(run_failing(by_directory.arg(cluster_directory)).contains("report_retracted"));
}

#[test]
fn a_repeated_report_command_has_the_content_of_the_first() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let [reporter, ..] = create_clis(&cluster, &directory);
    let created = reporter.run_for_json("token create cases --scope submit --scope read");
    let token = created["token"].as_str().unwrap();
    let report = format!("report --token {token} --id a --category other device:d-1");
    for outcome in ["created", "duplicate"] {
        assert_eq!(reporter.run_for_json(&report)["outcome"], outcome);
    }
    reporter.assert_failure(&format!("{report} device:d-2"), "report_id_conflict");
    let created = reporter.run_for_json("token create feed --scope submit");
    let guess = report.replace(token, created["token"].as_str().unwrap());
    reporter.assert_failure(
        &format!("{guess} --confirmed-at 2025-01-01"),
        "needs the scope read",
    );

    // Release 0.4.0 saved the second report with this expiry.
    let report = "report --category other device:d-1 --expires-at";
    reporter.run_for_text(&format!("{report} 9999-12-31 --id b"));
    reporter.run_for_text(&format!("{report} 9999-12-30T22:00:00.999Z --id c"));
    assert_eq!(
        reporter.run_for_json("report get b")["expires_at"],
        Value::Null
    );
    let repeated = reporter.run_for_json(&format!("{report} 9999-12-31 --id c"));
    assert_eq!(repeated["outcome"], "duplicate");
}

#[test]
fn a_default_time_with_two_readings_is_refused() {
    let directory = TestDirectory::create();
    let path = directory.join("devices.csv");
    fs::write(&path, "device,category\nd-1,other\n").unwrap();
    let build_import = |options: &[&str]| {
        let mut command = build_command(&["import", "--dry-run", path.to_str().unwrap()]);
        command.args(options);
        command
    };
    let mut zoned = build_import(&["--confirmed-at", "2024-01-05", "--time-zone", "Asia/Tokyo"]);
    assert!(run_failing(&mut zoned).contains("2024-01-04T15:00:00Z"));
    let mut ordered = build_import(&["--confirmed-at", "01/02/2024", "--date-order", "dmy"]);
    let stdout = String::from_utf8(ordered.output().unwrap().stdout).unwrap();
    assert!(stdout.contains("2024-02-01T00:00:00Z"), "{stdout}");
}

#[test]
fn a_killed_import_resumes_and_counts_each_row_once() {
    const ROW_COUNT: usize = 6000;
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let [importer, querier, _] = create_clis(&cluster, &directory);
    let rows: String = (0..ROW_COUNT)
        .map(|index| format!("d-{index};Other;25.01.2024\r\n"))
        .collect();
    let content = format!(
        "\u{feff}Fraud history\r\nDevice;Category;Confirmed At\r\n{rows}4.9E+14;Other;25.01.2024"
    );
    fs::write(directory.join("history.csv"), content).unwrap();

    let mut first_run =
        BackgroundProcess::spawn(&mut importer.build_command("import history.csv --concurrency 1"));
    wait_until("the first batch", || {
        let page = cluster.send("m00-0", "GET", "/v1/reports?limit=1", "");
        page.json["reports"].get(0).map(drop).ok_or(page)
    });
    first_run.stop(Signal::KILL);

    let output = importer
        .build_command("import history.csv --json")
        .output()
        .unwrap();
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert_eq!(
        (&summary["identifiers"], &summary["rejected_rows"]),
        (&json!(ROW_COUNT), &json!(1))
    );
    let rejected = fs::read_to_string(directory.join("history.csv.rejected.csv")).unwrap();
    assert!(
        rejected.contains("\n6003,\"device: the value is formatted as a floating-point"),
        "{rejected}"
    );
    assert_eq!(importer.run_for_text("export").lines().count(), ROW_COUNT);
    querier.wait_for_score("device:d-0", 1);
    querier.wait_for_score("device:d-5999", 1);
}

#[test]
fn exports_and_backups_reproduce_the_reports_and_retractions() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let [source, restored, copied] = create_clis(&cluster, &directory);
    fs::write(directory.join("history.csv"), HISTORY).unwrap();
    source.run_for_text("import history.csv");
    source.run_for_text("report --id =expired --category other --confirmed-at 2020-01-01 --expires-at 2021-01-01 device:-d");
    source.run_for_text("backup before.backup");
    source.run_for_text("report retract case-1003");
    source.assert_failure("report retract never-saved", "report_not_found");
    assert_eq!(
        source.run_for_json("backup after.backup"),
        json!({"reports": 5, "retractions": 2})
    );
    let expected = source.run_for_text("export");
    assert_eq!(expected.lines().count(), 5);

    restored.assert_failure("restore after.backup", "pass --keys");
    let keys = source.format_keys_option();

    // Neither an older backup nor the original file brings a retracted report back.
    assert_eq!(
        restored.run_for_json(&format!("restore after.backup {keys}"))["retractions"],
        2
    );
    assert_eq!(
        restored.run_for_json(&format!("restore before.backup {keys}"))["retracted"],
        1
    );
    assert_eq!(restored.run_for_json("import history.csv")["retracted"], 1);
    restored.assert_failure(
        "report --id never-saved --category other device:d-1",
        "\"never-saved\" is retracted",
    );
    assert_eq!(restored.run_for_text("export"), expected);

    source.run_for_text("export copy.csv");
    copied.run_for_text("import copy.csv");
    assert_eq!(copied.run_for_text("export"), expected);
    source.wait_for_score("iban:GB82WEST12345698765432", 3);
    source.wait_for_score("card:5555555555554444", 0);
}

#[test]
fn an_import_larger_than_the_burst_completes_under_a_low_quota() {
    let cluster = TestCluster::start_with(|spec| spec.quotas.import_per_s = 200);
    let directory = TestDirectory::create();
    let [importer, ..] = create_clis(&cluster, &directory);
    let rows: String = (0..800).map(|index| format!("d-{index}\n")).collect();
    fs::write(directory.join("devices.csv"), format!("device\n{rows}")).unwrap();
    importer.run_for_text("import devices.csv --category other --confirmed-at 2024-01-25");
    assert_eq!(importer.run_for_text("export").lines().count(), 800);
}

#[test]
fn options_override_variables_and_output_files_are_protected() {
    let (cluster, directory) = (TestCluster::start(), TestDirectory::create());
    let [member, ..] = create_clis(&cluster, &directory);
    let token = &cluster.file.members[0].api_token;
    fs::write(directory.join("token"), format!("\u{feff}{token}\r\n")).unwrap();
    fs::write(
        directory.join("token.json"),
        format!("{{\n  \"content\": \"{token}\"\n}}"),
    )
    .unwrap();
    member.run_for_text("report --token-file token --category other device:d-1");
    member.assert_failure("export --token-file token.json", "only the API token");
    let mut wrong_token = member.build_command("export --token wrong");
    assert!(run_failing(wrong_token.env("NILHAVEN_TOKEN_FILE", "token")).contains("unauthorized"));
    member.assert_failure("export --dir . --member m00", "requires a running");

    fs::write(directory.join("history.csv"), HISTORY).unwrap();
    member.assert_failure("export history.csv", "--overwrite");
    member.assert_failure("backup history.csv", "is not a Nilhaven backup");
    member.assert_failure("export reports.xlsx", "--format");
    assert_eq!(
        fs::read_to_string(directory.join("history.csv")).unwrap(),
        HISTORY
    );
    assert_eq!(
        member.run_for_json("export history.csv --overwrite")["reports"],
        1
    );
    for _ in 0..2 {
        assert_eq!(member.run_for_json("backup reports.backup")["reports"], 1);
    }
}

#[test]
fn an_argument_that_a_subcommand_would_ignore_is_a_usage_error() {
    // Without a URL, a command whose arguments are valid exits with 1.
    for (arguments, expected_code) in [
        ("report --category=card_fraud purge --expired-before=now", 2),
        ("report device:d-17 --json purge --expired-before=now", 2),
        ("report --id=case-1 retract case-2", 2),
        ("report --country=GB search phone:02079460123", 2),
        ("token --token=secret list --token-file=missing", 2),
        ("report --json --token=secret purge --expired-before=now", 1),
        ("token --token=secret list --json", 1),
    ] {
        let mut command = build_command(&Vec::from_iter(arguments.split(' ')));
        let output = command.env_remove("NILHAVEN_URL").output().unwrap();
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "{arguments}: {output:?}"
        );
    }
}
