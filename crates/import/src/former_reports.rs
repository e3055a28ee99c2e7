//! Rows that release 0.3.0 may have saved under another derived ID, without a cell that was invalid then.

use futures::{StreamExt, TryStreamExt};
use nilhaven_api::{NormalizedIdentifier, ProblemCode, Rules, ValidReport};
use nilhaven_client::{Client, ClientError};

use crate::ParsedReport;

/// Lookups in flight per batch. The API has no batch route for them.
const LOOKUP_CONCURRENCY: usize = 8;

/// Removes from each row the identifiers that its former report has, so that none counts twice.
pub(crate) async fn subtract_former_reports(
    client: &Client,
    rows: impl Iterator<Item = &mut ParsedReport>,
) -> Result<(), ClientError> {
    let lookups = Vec::from_iter(rows.filter_map(|row| {
        let former_id = row.former_report_id.take()?;
        Some(subtract_former_report(client, &mut row.report, former_id))
    }));
    let lookups = futures::stream::iter(lookups).buffer_unordered(LOOKUP_CONCURRENCY);
    lookups.try_collect().await
}

async fn subtract_former_report(
    client: &Client,
    report: &mut ValidReport,
    former_id: String,
) -> Result<(), ClientError> {
    let former = read_identifiers(client, &former_id).await?;
    if former == Saved::Nothing {
        return Ok(());
    }
    // If the row is saved whole, another row has created the former ID since.
    let current = read_identifiers(client, &report.report_id).await?;
    if matches!(current, Saved::Identifiers(saved) if saved == report.identifiers) {
        return Ok(());
    }
    match former {
        Saved::Identifiers(saved) if report.identifiers.iter().any(|own| !saved.contains(own)) => {
            report.identifiers.retain(|own| !saved.contains(own));
        }
        // Under that ID, the row is a duplicate or stays retracted.
        _ => report.report_id = former_id,
    }
    Ok(())
}

#[derive(PartialEq)]
enum Saved {
    Nothing,
    Retraction,
    Identifiers(Vec<NormalizedIdentifier>),
}

async fn read_identifiers(client: &Client, report_id: &str) -> Result<Saved, ClientError> {
    match client.get_report(report_id).await {
        Ok(record) => {
            let saved = record.report.validate_under(Rules::Stored);
            Ok(Saved::Identifiers(
                saved.map(|saved| saved.identifiers).unwrap_or_default(),
            ))
        }
        Err(error) => match error.get_problem_code() {
            Some(ProblemCode::ReportNotFound) => Ok(Saved::Nothing),
            Some(ProblemCode::ReportRetracted) => Ok(Saved::Retraction),
            _ => Err(error),
        },
    }
}
