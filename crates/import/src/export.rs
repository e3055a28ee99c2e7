//! Export of a member's reports in the formats that import reads.

use std::{io::Write, pin::pin};

use futures::{Stream, TryStreamExt};
use nilhaven_api::{
    FIRST_REVISION, RebuildDetails, ReportPage, ReportRecord, ReportRequest, ReportState, Role,
    limits::MAX_PAGE_REPORTS,
};
use nilhaven_client::Client;
use serde::{Deserialize, Serialize};

use crate::{
    Format, ImportError,
    output::write_json_line,
    rebuild_details::{format_provenance, format_suspensions},
    spreadsheet::format_cell,
    upload::create_bulk_client,
};

const CSV_HEADER: [&str; 13] = [
    "report_id",
    "type",
    "value",
    "category",
    "confirmed_at",
    "amount_minor",
    "currency",
    "expires_at",
    "report_level",
    "identifier_role",
    "report_revision",
    "report_provenance",
    "report_suspensions",
];
/// Exports of releases up to 0.5.0, and of 0.6.0, have only so many columns of [`CSV_HEADER`].
const FORMER_COLUMN_COUNTS: [usize; 2] = [8, 10];

/// One line of JSON Lines: a request to save the report, with the level and the revision under the names that import reads.
#[derive(Serialize, Deserialize)]
struct ExportedLine {
    #[serde(flatten)]
    report: ReportRequest,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    report_level: Option<u8>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    report_revision: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    report_provenance: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    report_suspensions: Option<String>,
}

impl ExportedLine {
    fn new(mut report: ReportRequest, details: Option<RebuildDetails>) -> Self {
        let revision = std::mem::replace(&mut report.revision, FIRST_REVISION);
        Self {
            report_revision: (revision != FIRST_REVISION).then_some(revision),
            report_level: report.level.take(),
            report_provenance: (details.as_ref())
                .and_then(|known| format_provenance(known.provenance)),
            report_suspensions: details
                .and_then(|known| Some(format_suspensions(&known.suspensions?))),
            report,
        }
    }
}

/// Returns whether `export` of any release writes the header `names`.
pub(crate) fn is_exported_header(names: &[String]) -> bool {
    *names == CSV_HEADER
        || (FORMER_COLUMN_COUNTS.iter()).any(|&count| *names == CSV_HEADER[..count])
}

/// Returns whether `text` has the bytes that `export` writes. Other files have `identifiers` too.
pub(crate) fn is_exported_line(text: &str) -> bool {
    serde_json::from_str::<ExportedLine>(text)
        .is_ok_and(|report| serde_json::to_string(&report).is_ok_and(|line| line == text))
}

/// Fails if a node names another history than `expected`, which is set if it is unknown.
pub(crate) async fn compare_history(
    client: &Client,
    expected: &mut Option<String>,
) -> Result<(), ImportError> {
    let store = client.get_status().await?.node.store;
    match store.and_then(|store| store.history_id) {
        Some(id) if *expected.get_or_insert_with(|| id.clone()) != id => {
            Err(ImportError::StoreReplaced)
        }
        _ => Ok(()),
    }
}

/// Returns all pages, in the order of report IDs. It fails if they may be of different histories.
pub(crate) async fn stream_pages(
    client: &Client,
    has_token_proofs: bool,
) -> Result<impl Stream<Item = Result<ReportPage, ImportError>> + use<>, ImportError> {
    let (client, status) = create_bulk_client(client).await?;
    let history_id = status.node.store.and_then(|store| store.history_id);
    let status_client = client.clone();
    let request_page = move |after: Option<String>| {
        let client = client.clone();
        tokio::spawn(async move {
            match has_token_proofs {
                true => {
                    client
                        .list_proven_reports(after.as_deref(), MAX_PAGE_REPORTS)
                        .await
                }
                false => {
                    client
                        .list_reports_for_rebuild(after.as_deref(), MAX_PAGE_REPORTS)
                        .await
                }
            }
        })
    };
    // The next page is requested before the current one is written.
    Ok(futures::stream::try_unfold(
        (Some(request_page(None)), history_id, true),
        move |(request, mut history_id, is_first)| {
            let (request_page, client) = (request_page.clone(), status_client.clone());
            async move {
                let Some(request) = request else {
                    return Ok(None);
                };
                let page = request.await.expect("the request task panicked")?;
                let next_request = page
                    .next_after
                    .clone()
                    .map(|after| request_page(Some(after)));
                // A node that was unverified at the start knows its history by the first page.
                if is_first || next_request.is_none() {
                    compare_history(&client, &mut history_id).await?;
                }
                Ok(Some((page, (next_request, history_id, false))))
            }
        },
    ))
}

/// What an export has written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExportSummary {
    /// The number of reports.
    pub report_count: u64,
    /// How many of those have a suspended identifier, which only `import --rebuild` keeps.
    pub suspended_count: u64,
}

/// Writes every report that is not retracted. CSV has one row per
/// identifier. `on_progress` gets the number so far.
pub async fn export_reports(
    client: &Client,
    format: Format,
    output: &mut impl Write,
    mut on_progress: impl FnMut(u64),
) -> Result<ExportSummary, ImportError> {
    let mut pages = pin!(stream_pages(client, false).await?);
    if format == Format::Csv {
        writeln!(output, "{}", CSV_HEADER.join(",")).map_err(ImportError::Write)?;
    }
    let mut summary = ExportSummary::default();
    while let Some(page) = pages.try_next().await? {
        let is_suspended = |record: &&ReportRecord| !record.suspended_identifiers.is_empty();
        summary.suspended_count += page.reports.iter().filter(is_suspended).count() as u64;
        let records = page
            .reports
            .into_iter()
            .filter(|record| record.state != ReportState::Retracted);
        let mut details = page.rebuild_details.into_iter().peekable();
        let reports = Vec::from_iter(records.map(|record| {
            let details = details.next_if(|details| details.report_id == record.report.report_id);
            ExportedLine::new(record.report, details)
        }));
        match format {
            Format::Csv => write_csv_rows(output, &reports).map_err(ImportError::Write)?,
            Format::JsonLines => {
                (reports.iter()).try_for_each(|line| write_json_line(output, line))?
            }
        }
        summary.report_count += reports.len() as u64;
        on_progress(summary.report_count);
    }
    output.flush().map_err(ImportError::Write)?;
    Ok(summary)
}

fn write_csv_rows(output: &mut impl Write, lines: &[ExportedLine]) -> std::io::Result<()> {
    for line in lines {
        let report = &line.report;
        for identifier in &report.identifiers {
            let cells: [&str; CSV_HEADER.len()] = [
                // Import takes a row with a quoted ID literally.
                &format_cell(&report.report_id, true),
                identifier.identifier_type.as_str(),
                &format_cell(&identifier.value, false),
                report.category.as_str(),
                &report.confirmed_at.to_string(),
                &report
                    .amount_minor
                    .map(|amount| amount.to_string())
                    .unwrap_or_default(),
                report.currency.as_deref().unwrap_or_default(),
                &report
                    .expires_at
                    .map(|time| time.to_string())
                    .unwrap_or_default(),
                &line
                    .report_level
                    .map(|level| level.to_string())
                    .unwrap_or_default(),
                if identifier.role == Role::Victim {
                    "victim"
                } else {
                    ""
                },
                &(line.report_revision.map(|revision| revision.to_string())).unwrap_or_default(),
                line.report_provenance.as_deref().unwrap_or_default(),
                line.report_suspensions.as_deref().unwrap_or_default(),
            ];
            writeln!(output, "{}", cells.join(","))?;
        }
    }
    Ok(())
}
