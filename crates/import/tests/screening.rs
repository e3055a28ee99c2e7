//! A screening against an in-memory node.

use std::{fs, path::PathBuf, sync::Arc, time::Duration};

use axum::{
    Json, Router,
    extract::State,
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::post,
};
use nilhaven_api::*;
use nilhaven_client::{Client, ClientConfig};
use nilhaven_import::*;
use parking_lot::Mutex;
use tempfile::TempDir;

#[derive(Default)]
struct Node {
    /// Each value with the number of members that flag it.
    flags: Vec<(&'static str, u32)>,
    /// The values of the queries that have got a complete verdict, in order.
    answered_values: Vec<String>,
    request_count: usize,
    /// Whether every other request fails, in a different way each time.
    is_unreliable: bool,
    /// A query with this value gets a permanent error.
    forbidden_value: Option<String>,
    /// Whether every verdict would omit a member.
    lacks_member: bool,
    may_include_expired: bool,
    may_use_former_report_age: bool,
}

async fn answer_query(
    State(node): State<Arc<Mutex<Node>>>,
    Json(query): Json<QueryRequest>,
) -> Response {
    assert_eq!(
        (query.priority, query.require_complete),
        (Some(Priority::Background), Some(true))
    );
    let (mut node, query_id) = (node.lock(), query.query_id.unwrap());
    node.request_count += 1;
    let values = Vec::from_iter(
        query
            .identifiers
            .into_iter()
            .map(|identifier| identifier.value),
    );
    let refuse = |cause, is_final| {
        let refusal = RefusalResponse {
            query_id,
            is_final,
            cause,
            min_responders: 2,
        };
        Json(QueryResponse::NotEnoughMembers(refusal)).into_response()
    };
    let reject = |code: ProblemCode| {
        (
            StatusCode::from_u16(code.get_status()).unwrap(),
            Json(Problem::new(code, "")),
        )
            .into_response()
    };
    let failure = (node.is_unreliable).then_some(node.request_count % 8);
    match failure {
        _ if values
            .iter()
            .any(|value| Some(value) == node.forbidden_value.as_ref()) =>
        {
            return reject(ProblemCode::Forbidden);
        }
        _ if node.lacks_member => return refuse(RefusalCause::TooFewResponders, false),
        Some(1) => return refuse(RefusalCause::Overloaded, false),
        Some(3) => return refuse(RefusalCause::TooFewResponders, true),
        Some(5) => return reject(ProblemCode::QuotaExceeded),
        _ => {}
    }
    let is_complete = failure != Some(7);
    let create_entry = |value: &String| {
        let flag = node
            .flags
            .iter()
            .find(|flag| flag.0 == value && is_complete);
        let flagged_by = flag.map_or(0, |flag| flag.1);
        IdentifierEntry::Queried(IdentifierResult {
            verdict: [Verdict::Clear, Verdict::Suspicious, Verdict::KnownFraud]
                [flagged_by.min(2) as usize],
            score_sum: 2 * flagged_by,
            flagged_by,
            is_tampered: false,
        })
    };
    let verdict = VerdictResponse {
        query_id,
        is_final: true,
        verdict: Verdict::Clear,
        responders: 3,
        min_responders: 2,
        members_counted: 3 + u16::from(is_complete),
        member_count: 4,
        is_complete,
        may_include_expired: node.may_include_expired,
        may_use_former_report_age: node.may_use_former_report_age,
        identifiers: values.iter().map(create_entry).collect(),
    };
    node.answered_values
        .extend(values.into_iter().filter(|_| is_complete));
    Json(QueryResponse::Verdict(verdict)).into_response()
}

struct Fixture {
    node: Arc<Mutex<Node>>,
    client: Client,
    job: ScreenJob,
    options: ReadOptions,
    directory: TempDir,
}

impl Fixture {
    async fn start(input: &str, flags: &[(&'static str, u32)]) -> Self {
        let node = Arc::new(Mutex::new(Node {
            flags: flags.to_vec(),
            ..Node::default()
        }));
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut config = ClientConfig::new(
            [format!("http://{}", listener.local_addr().unwrap())],
            "token",
        );
        // A hedge would repeat a query that the node has counted.
        config.query_policy = nilhaven_client::RetryPolicy {
            timeout: Duration::from_secs(60),
            hedge_delay: Duration::from_secs(60),
        };
        let router = Router::new()
            .route("/v1/verdicts", post(answer_query))
            .with_state(node.clone());
        tokio::spawn(axum::serve(listener, router).into_future());
        let directory = tempfile::tempdir().unwrap();
        let job = ScreenJob {
            input_path: directory.path().join("input"),
            output_path: directory.path().join("result.csv"),
            comparison_paths: None,
            destination: String::new(),
            skip_invalid: false,
            concurrency: 16,
            stall_timeout: Duration::from_secs(60),
        };
        fs::write(&job.input_path, input).unwrap();
        Self {
            node,
            client: Client::new(config).unwrap(),
            job,
            options: ReadOptions::default(),
            directory,
        }
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    async fn screen(&self) -> Result<ScreenSummary, ImportError> {
        let reader = IdentifierReader::open(&self.job.input_path, self.options.clone())?;
        screen_file(&self.client, reader, &self.job, |_| {}).await
    }

    /// Returns the lines of the file `name`, with `KEY` in place of each key.
    fn read_lines(&self, name: &str) -> Vec<String> {
        let text = fs::read_to_string(self.get_path(name)).unwrap();
        let key_pattern = regex::Regex::new("k[0-9a-f]{24}").unwrap();
        key_pattern
            .replace_all(&text, "KEY")
            .lines()
            .map(str::to_owned)
            .collect()
    }
}

fn create_email_list(row_count: usize) -> String {
    let rows = (0..row_count).map(|index| format!("user{index}@bank.example\n"));
    "email\n".to_owned() + &String::from_iter(rows)
}

#[tokio::test]
async fn every_row_gets_the_worst_verdict_of_its_identifiers() {
    let input = "Verdict;Email;IP\n\
        =1+1;ann@bank.example;8.8.8.8\n\
        a, b;MULE@bank.example;9.9.9.9\n\
        c;mule@bank.example;not an address\n\
        d;ann@bank.example;1.2.3\n\
        e;;\n";
    let mut fixture = Fixture::start(input, &[("mule@bank.example", 1), ("9.9.9.9", 3)]).await;
    let summary = fixture.screen().await.unwrap();
    assert_eq!(
        [
            summary.clear,
            summary.suspicious,
            summary.known_fraud,
            summary.invalid
        ],
        [1, 1, 1, 2]
    );
    let lines = fixture.read_lines("result.csv");
    assert_eq!(
        lines[..3],
        [
            "line,input_Verdict,Email,IP,verdict,flagged_by,score_sum,flagged_types,error,key,caveats",
            "2,'=1+1,ann@bank.example,8.8.8.8,clear,0,0,,,KEY,",
            "3,\"a, b\",MULE@bank.example,9.9.9.9,known_fraud,3,6,email ip,,KEY,",
        ]
    );
    assert!(
        lines[3].contains(",suspicious,1,2,email,") && lines[3].contains("ip: "),
        "{lines:?}"
    );
    assert!(
        lines[4].contains(",invalid,,,,") && lines[4].contains("ip: "),
        "{lines:?}"
    );
    assert_eq!(
        lines[5..],
        ["6,e,,,invalid,,,,the row has no identifier,KEY,"]
    );
    assert_eq!(fixture.node.lock().answered_values.len(), 4);
    assert_eq!(fs::read_dir(&fixture.directory).unwrap().count(), 2);

    fixture.job.skip_invalid = true;
    let summary = fixture.screen().await.unwrap();
    assert_eq!((summary.clear, summary.invalid), (2, 1));
}

#[tokio::test]
async fn json_lines_and_a_file_without_rows_are_screened() {
    let input = r#"{"identifiers": [{"type": "email", "value": "mule@bank.example"}]}"#;
    let fixture = Fixture::start(input, &[("mule@bank.example", 2)]).await;
    assert_eq!(fixture.screen().await.unwrap().known_fraud, 1);
    fs::write(&fixture.job.input_path, "email\n").unwrap();
    assert_eq!(fixture.screen().await.unwrap().rows, 0);
    assert_eq!(fixture.read_lines("result.csv").len(), 1);
}

#[tokio::test]
async fn refusals_and_incomplete_verdicts_are_repeated_and_the_order_is_not_the_files() {
    let flags = [("user7@bank.example", 1), ("user150@bank.example", 1)];
    let fixture = Fixture::start(&create_email_list(200), &flags).await;
    fixture.node.lock().is_unreliable = true;
    let summary = fixture.screen().await.unwrap();
    assert_eq!((summary.clear, summary.suspicious), (198, 2));
    let values = &fixture.node.lock().answered_values;
    assert_eq!(values.len(), 200);
    let parse_index = |value: &String| {
        value
            .trim_matches(|c: char| !c.is_numeric())
            .parse::<u32>()
            .unwrap()
    };
    assert!(!values.chunks(8).all(|query| query.is_sorted()));
    assert!(
        !values
            .chunks(8)
            .all(|query| query.is_sorted_by_key(parse_index))
    );
}

#[tokio::test]
async fn a_screening_that_fails_before_its_first_row_leaves_no_partial_file() {
    let fixture = Fixture::start(&create_email_list(2), &[]).await;
    fixture.node.lock().forbidden_value = Some("user1@bank.example".to_owned());
    assert!(matches!(
        fixture.screen().await,
        Err(ImportError::Client(_))
    ));
    assert!(!fixture.get_path("result.csv.partial").exists());
}

#[tokio::test]
async fn a_stopped_screening_resumes_unless_its_input_has_changed() {
    const ROW_COUNT: usize = 9_000;
    for has_changed in [false, true] {
        let fixture =
            Fixture::start(&create_email_list(ROW_COUNT), &[("user3@bank.example", 1)]).await;
        fs::write(&fixture.job.output_path, "earlier").unwrap();
        fixture.node.lock().forbidden_value = Some("user8999@bank.example".to_owned());
        assert!(matches!(
            fixture.screen().await,
            Err(ImportError::Client(_))
        ));
        assert_eq!(fixture.read_lines("result.csv"), ["earlier"]);
        // A killed process can leave a part of the next block.
        let partial_path = fixture.get_path("result.csv.partial");
        fs::write(
            &partial_path,
            fs::read_to_string(&partial_path).unwrap() + "8194,us",
        )
        .unwrap();

        fixture.node.lock().forbidden_value = None;
        let row_count = ROW_COUNT + usize::from(has_changed);
        fs::write(&fixture.job.input_path, create_email_list(row_count)).unwrap();
        let summary = fixture.screen().await.unwrap();
        assert_eq!(summary.resumed_after_line, (!has_changed).then_some(8_193));
        assert_eq!((summary.rows, summary.suspicious), (row_count as u64, 1));
        let lines = fixture.read_lines("result.csv");
        assert_eq!(lines.len(), row_count + 1);
        for (index, line) in lines[1..].iter().enumerate() {
            assert!(
                line.starts_with(&format!("{},user{index}@", index + 2)),
                "{line}"
            );
        }
        let node = fixture.node.lock();
        let first_row_count = node
            .answered_values
            .iter()
            .filter(|value| value.starts_with("user0@"))
            .count();
        assert_eq!(first_row_count, 1 + usize::from(has_changed));
    }
}

#[tokio::test]
async fn changes_are_found_by_identifier_whatever_its_line_and_spelling() {
    let flags = [
        ("a@bank.example", 1),
        ("b@bank.example", 1),
        ("c@bank.example", 2),
    ];
    let input = "email\na@bank.example\nb@bank.example\nc@bank.example\nd@bank.example\n";
    let mut fixture = Fixture::start(input, &flags).await;
    fixture.screen().await.unwrap();

    fixture.node.lock().flags = vec![
        ("a@bank.example", 1),
        ("c@bank.example", 3),
        ("d@bank.example", 1),
    ];
    let input =
        "email\nnew@bank.example\nd@bank.example\nc@bank.example\nb@bank.example\nA@BANK.example\n";
    fs::write(&fixture.job.input_path, input).unwrap();
    fixture.job.comparison_paths = Some((
        fixture.get_path("result.csv"),
        fixture.get_path("changes.csv"),
    ));
    assert_eq!(fixture.screen().await.unwrap().changed, Some(3));
    assert_eq!(
        fixture.read_lines("changes.csv"),
        [
            "line,email,verdict,flagged_by,score_sum,flagged_types,error,key,caveats,previous_verdict,previous_flagged_by",
            "3,d@bank.example,suspicious,1,2,email,,KEY,,,",
            "4,c@bank.example,known_fraud,3,6,email,,KEY,,known_fraud,2",
            "5,b@bank.example,clear,0,0,,,KEY,,suspicious,1",
        ]
    );
    assert_eq!(fixture.screen().await.unwrap().changed, Some(0));

    for name in ["changes.csv", "input"] {
        fixture.job.comparison_paths =
            Some((fixture.get_path(name), fixture.get_path("other.csv")));
        assert!(matches!(
            fixture.screen().await,
            Err(ImportError::NotScreeningResult { .. })
        ));
    }
}

#[tokio::test]
async fn an_output_never_replaces_the_input_or_the_earlier_result() {
    let mut fixture = Fixture::start(&create_email_list(1), &[]).await;
    let earlier_path = fixture.get_path("earlier.csv");
    fixture.job.comparison_paths = Some((earlier_path.clone(), earlier_path));
    assert!(matches!(
        fixture.screen().await,
        Err(ImportError::ScreenPathReused(_))
    ));
    fixture.job.comparison_paths = None;
    fixture.job.output_path = fixture.get_path("./input");
    assert!(matches!(
        fixture.screen().await,
        Err(ImportError::ScreenPathReused(_))
    ));
    assert_eq!(fixture.node.lock().request_count, 0);
}

#[tokio::test]
async fn a_screening_without_progress_ends_with_its_cause() {
    let mut fixture = Fixture::start(&create_email_list(1), &[]).await;
    fixture.node.lock().lacks_member = true;
    fixture.job.stall_timeout = Duration::ZERO;
    let error = fixture.screen().await.unwrap_err().to_string();
    assert!(
        error.contains("a member is neither answering nor covered"),
        "{error}"
    );
    assert!(!fixture.job.output_path.exists());
}

/// Screens both inputs, and returns the first input cell of each changed row.
async fn list_changed_customers(
    earlier_rows: &str,
    later_rows: &str,
    row_key: &[&str],
) -> Vec<String> {
    let format_input = |rows: &str| {
        let rows = rows.replace(' ', "\n").replace("MULE", "mule@bank.example");
        format!("customer,email,balance\n{rows}\n")
    };
    let mut fixture =
        Fixture::start(&format_input(earlier_rows), &[("mule@bank.example", 1)]).await;
    fixture
        .options
        .apply_mapping(&format!("row_key = {row_key:?}"))
        .unwrap();
    fixture.screen().await.unwrap();
    fs::write(&fixture.job.input_path, format_input(later_rows)).unwrap();
    fixture.job.comparison_paths = Some((
        fixture.get_path("result.csv"),
        fixture.get_path("changes.csv"),
    ));
    fixture.screen().await.unwrap();
    let lines = fixture.read_lines("changes.csv");
    Vec::from_iter(
        lines[1..]
            .iter()
            .map(|line| line.split(',').nth(1).unwrap().to_owned()),
    )
}

#[tokio::test]
async fn rows_with_one_key_are_told_apart_by_the_row_key() {
    for (earlier_rows, later_rows, expected) in [
        ("C-1,MULE,5", "C-2,MULE,5 C-1,MULE,5", &["C-2"][..]),
        ("C-1,MULE,5", "C-2,MULE,5", &["C-2"]),
        ("C-1,MULE,5", "C-1,MULE,5 C-1,MULE,5", &["C-1", "C-1"]),
        ("C-1,,5 C-2,MULE,5", "C-1,,5 C-2,mule@,5", &["C-2"]),
        ("C-1,MULE,5 C-2,MULE,5", "C-2,MULE,5", &[]),
        (
            "C-1,MULE,5 C-2,b@bank.example,5 C-3,c@bank.example,5",
            "C-1,MULE,6 C-2,b@bank.example,6 C-3,c@bank.example,6 C-4,MULE,5",
            &["C-4"],
        ),
    ] {
        assert_eq!(
            list_changed_customers(earlier_rows, later_rows, &["Customer"]).await,
            expected,
            "{later_rows}"
        );
    }
}

#[tokio::test]
async fn a_result_keeps_the_byte_order_mark_and_may_be_saved_by_a_spreadsheet() {
    let input = "\u{feff}name,email\nJoão,mule@bank.example\n";
    let mut fixture = Fixture::start(input, &[("mule@bank.example", 1)]).await;
    fixture.screen().await.unwrap();
    let result = fs::read_to_string(&fixture.job.output_path).unwrap();
    assert!(result.starts_with("\u{feff}line,"));
    fs::write(fixture.get_path("earlier.csv"), result.replace(',', ";")).unwrap();
    fixture.job.comparison_paths = Some((
        fixture.get_path("earlier.csv"),
        fixture.get_path("changes.csv"),
    ));
    assert_eq!(fixture.screen().await.unwrap().changed, Some(0));
    assert!(fixture.read_lines("changes.csv")[0].starts_with("\u{feff}line,"));
}

#[tokio::test]
async fn an_input_that_changes_after_its_check_stops_the_screening() {
    let fixture = Fixture::start(&create_email_list(20), &[]).await;
    let reader = IdentifierReader::open(&fixture.job.input_path, ReadOptions::default()).unwrap();
    fs::write(&fixture.job.input_path, create_email_list(10)).unwrap();
    let result = screen_file(&fixture.client, reader, &fixture.job, |_| {}).await;
    assert!(matches!(result, Err(ImportError::Read(_))));
    assert!(!fixture.job.output_path.exists());
}

/// Returns the changes after the flagged one of 201 rows has changed from `earlier_row` to `later_row`.
/// `format_cell` gives the last cell of each other row.
async fn list_changes_among_many_rows(
    format_cell: fn(usize) -> String,
    earlier_row: &str,
    later_row: &str,
    row_key: &[&str],
) -> Vec<String> {
    let other_rows = String::from_iter(
        (0..200).map(|index| format!("C-{index},u{index}@bank.example,{} ", format_cell(index))),
    );
    let [earlier_rows, later_rows] = [earlier_row, later_row].map(|row| other_rows.clone() + row);
    list_changed_customers(&earlier_rows, &later_rows, row_key).await
}

type CellFormatter = fn(usize) -> String;

/// Columns of dates, amounts and states, each with an earlier and a later cell of the flagged row.
const NON_NAME_COLUMNS: [(CellFormatter, &str, &str); 3] = [
    (
        |index| format!("{}-01-01", 1800 + index),
        "1970-01-01",
        "1985-02-01",
    ),
    (|index| format!("{index}.50"), "5.00", "6.00"),
    (|_| "north".to_owned(), "north", "south"),
];

#[tokio::test]
async fn a_customer_who_differs_only_in_a_date_an_amount_or_a_state_is_new() {
    for (format_cell, earlier, later) in NON_NAME_COLUMNS {
        let earlier_row = format!("Lee,MULE,{earlier}");
        for (later_row, expected) in [
            (earlier_row.clone(), &[][..]),
            (format!("Lee,MULE,{later}"), &["Lee"]),
            (format!("Roy,MULE,{earlier}"), &["Roy"]),
        ] {
            let changes = list_changes_among_many_rows(format_cell, &earlier_row, &later_row, &[]);
            assert_eq!(changes.await, expected, "{later_row}");
        }
    }
}

/// Formats `row_count` rows, of which the first is flagged. `format_cells` gives the customer and the last cell.
fn format_rows(row_count: usize, format_cells: impl Fn(usize) -> [String; 2]) -> String {
    let rows = (0..row_count).map(|index| match (index, format_cells(index)) {
        (0, [customer, cell]) => format!("{customer},MULE,{cell}"),
        (_, [customer, cell]) => format!("{customer},u{index}@bank.example,{cell}"),
    });
    Vec::from_iter(rows).join(" ")
}

#[tokio::test]
async fn a_customer_is_new_although_other_customers_were_replaced_too() {
    for (row_count, replaced_count) in [(2, 2), (10, 2), (19, 19), (200, 100)] {
        let [earlier_rows, later_rows] = [0, replaced_count].map(|count| {
            format_rows(row_count, |index| {
                let customer = index + if index < count { 5_000 } else { 1_000 };
                [customer.to_string(), String::new()]
            })
        });
        let changes = list_changed_customers(&earlier_rows, &later_rows, &[]).await;
        assert_eq!(changes, ["5000"], "{replaced_count} of {row_count}");
    }
}

#[tokio::test]
async fn an_export_date_a_balance_or_a_row_number_outside_the_row_key_makes_no_row_new() {
    type DailyCellFormatter = fn(usize, usize) -> String;
    let columns: [(usize, DailyCellFormatter); 5] = [
        (2, |day, _| format!("2026-01-1{day}")),
        (2, |day, _| format!("1{day}-Jan-26")),
        (2, |day, index| format!("2026-01-1{day}T08:00:0{index}Z")),
        (200, |day, index| {
            format!("{}.50", index + day * usize::from(index < 5))
        }),
        (20, |day, index| (index + day).to_string()),
    ];
    for (row_count, format_cell) in columns {
        let [earlier_rows, later_rows] = [0, 1].map(|day| {
            format_rows(row_count, |index| {
                [format!("C-{index}"), format_cell(day, index)]
            })
        });
        let changes = list_changed_customers(&earlier_rows, &later_rows, &["customer"]).await;
        assert!(changes.is_empty(), "{later_rows}");
    }
}

#[tokio::test]
async fn the_last_of_many_columns_tells_customers_apart() {
    let names = String::from_iter((0..30).map(|index| format!(",note{index}")));
    let format_input = |customer| {
        let cells = ",x".repeat(30);
        format!("email{names},customer\nmule@bank.example{cells},{customer}\n")
    };
    let mut fixture = Fixture::start(&format_input("C-1"), &[("mule@bank.example", 1)]).await;
    fixture.screen().await.unwrap();
    fs::write(&fixture.job.input_path, format_input("C-2")).unwrap();
    fixture.job.comparison_paths = Some((
        fixture.get_path("result.csv"),
        fixture.get_path("changes.csv"),
    ));
    assert_eq!(fixture.screen().await.unwrap().changed, Some(1));
}

#[tokio::test]
async fn a_customer_is_new_although_most_customers_were_replaced() {
    let [earlier_rows, later_rows] = ["C", "D"]
        .map(|prefix| format_rows(20, |index| [format!("{prefix}-{index}"), String::new()]));
    let changes = list_changed_customers(&earlier_rows, &later_rows, &[]).await;
    assert!(changes == ["D-0"], "the new customer is omitted");
}

#[tokio::test]
async fn a_changed_date_amount_or_state_outside_the_row_key_makes_no_row_new() {
    for (format_cell, earlier, later) in NON_NAME_COLUMNS {
        let [earlier_row, later_row] = [earlier, later].map(|cell| format!("M-1,MULE,{cell}"));
        let changes =
            list_changes_among_many_rows(format_cell, &earlier_row, &later_row, &["customer"])
                .await;
        assert!(changes.is_empty(), "the row is listed as new");
    }
}

#[tokio::test]
async fn a_flagged_row_that_moves_to_another_of_a_few_customers_is_new() {
    let format_cell = |index| format!("corp-{}", index % 8);
    let changes =
        list_changes_among_many_rows(format_cell, "M-1,MULE,corp-1", "M-1,MULE,corp-2", &[]);
    assert_eq!(changes.await, ["M-1"]);
}

#[tokio::test]
async fn a_changed_text_outside_the_row_key_makes_no_row_new() {
    let format_cell = |index| format!("note-{index}");
    let changes =
        list_changes_among_many_rows(format_cell, "M-1,MULE,a", "M-1,MULE,b", &["customer"]).await;
    assert!(changes.is_empty(), "the row is listed as new");
}

#[tokio::test]
async fn the_caveats_of_a_verdict_are_in_its_rows_and_in_the_totals() {
    let fixture = Fixture::start(&create_email_list(2), &[]).await;
    fixture.node.lock().may_include_expired = true;
    for (may_use_former_report_age, expected, former_age_count) in [
        (false, "may_include_expired", 0),
        (true, "may_include_expired may_use_former_report_age", 2),
    ] {
        fixture.node.lock().may_use_former_report_age = may_use_former_report_age;
        let summary = fixture.screen().await.unwrap();
        assert_eq!(summary.may_include_expired, 2);
        assert_eq!(summary.may_use_former_report_age, former_age_count);
        assert_eq!(
            fixture.read_lines("result.csv")[1],
            format!("2,user0@bank.example,clear,0,0,,,KEY,{expected}")
        );
    }
}

#[tokio::test]
async fn the_row_key_of_json_rows_is_a_path() {
    let format_row = |id, balance| {
        format!(r#"{{"customer":{{"id":"{id}"}},"email":"mule@bank.example","balance":{balance}}}"#)
    };
    let mut fixture = Fixture::start(&format_row("C-1", 5), &[("mule@bank.example", 1)]).await;
    fixture
        .options
        .apply_mapping(r#"row_key = ["customer.id"]"#)
        .unwrap();
    fixture.screen().await.unwrap();
    fixture.job.comparison_paths = Some((
        fixture.get_path("result.csv"),
        fixture.get_path("changes.csv"),
    ));
    for (id, balance, expected_count) in [("C-1", 6, 0), ("C-2", 6, 1)] {
        fs::write(&fixture.job.input_path, format_row(id, balance)).unwrap();
        assert_eq!(
            fixture.screen().await.unwrap().changed,
            Some(expected_count)
        );
    }
}

#[tokio::test]
async fn a_result_can_be_screened_with_the_options_of_its_input() {
    for (input, mapping) in [
        ("customer;email\nC-1;mule@bank.example\nC-2;\n", ""),
        ("{\"email\":\"mule@bank.example\"}\n{}\n", ""),
        (
            "mule@bank.example;7\nx;8\n",
            "has_header = false\ncolumns = { '#1' = 'email', '#2' = 'ignore' }",
        ),
    ] {
        let mut fixture = Fixture::start(input, &[("mule@bank.example", 1)]).await;
        fixture.options.apply_mapping(mapping).unwrap();
        for _ in 0..2 {
            let summary = fixture.screen().await.expect(input);
            assert_eq!((summary.suspicious, summary.invalid), (1, 1), "{input}");
            fs::copy(&fixture.job.output_path, &fixture.job.input_path).unwrap();
        }
    }
}

#[tokio::test]
async fn a_calling_code_and_a_roll_number_are_part_of_what_is_screened() {
    let input = "dial_code,phone,uk_account,roll\n+91,7400120602,,\n,,409917 21390048,A4-7\n,,409917 21390048,B5-1\n,,204577 48120937,C6\n";
    let flags = [
        ("+917400120602", 1),
        ("409917 21390048 roll A47", 1),
        ("204577 48120937", 1),
    ];
    let mut fixture = Fixture::start(input, &flags).await;
    fixture.options.country = Some("GB".to_owned());
    (fixture
        .options
        .apply_mapping("columns = { dial_code = 'calling_code', roll = 'roll_number' }"))
    .unwrap();
    fixture.screen().await.unwrap();
    let lines = fixture.read_lines("result.csv");
    let is_flagged = Vec::from_iter(lines[1..].iter().map(|line| line.contains(",suspicious,")));
    assert_eq!(is_flagged, [true, true, false, true]);
}

#[tokio::test]
async fn a_screening_with_another_mapping_starts_over() {
    let mut fixture = Fixture::start(&create_email_list(9_000), &[]).await;
    fixture.node.lock().forbidden_value = Some("user8999@bank.example".to_owned());
    fixture.screen().await.unwrap_err();
    assert!(fixture.job.get_checkpoint_path().exists());
    fixture.node.lock().forbidden_value = None;
    let mapping = "columns.email = { field = 'email', keep = ['user1@bank.example'] }";
    fixture.options.apply_mapping(mapping).unwrap();
    let summary = fixture.screen().await.unwrap();
    assert_eq!((summary.resumed_after_line, summary.rows), (None, 1));
}

/// A write through `mmap`, or at another NFS client, can leave the metadata as it was.
#[tokio::test]
async fn a_change_that_keeps_the_length_and_the_modification_time_stops_the_screening() {
    let fixture = Fixture::start(&create_email_list(20), &[]).await;
    let path = &fixture.job.input_path;
    let modified_at = path.metadata().unwrap().modified().unwrap();
    let reader = IdentifierReader::open(path, ReadOptions::default()).unwrap();
    fs::write(path, create_email_list(20).replace("user7", "mule7")).unwrap();
    let file = fs::File::options().write(true).open(path).unwrap();
    file.set_modified(modified_at).unwrap();
    let result = screen_file(&fixture.client, reader, &fixture.job, |_| {}).await;
    assert!(matches!(result, Err(ImportError::Read(_))));
}
