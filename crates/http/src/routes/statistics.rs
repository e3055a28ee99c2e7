//! The `/v1/outcomes`, `/v1/statistics` and `/v1/statistics-backup` routes.

use hyper::{Method, Uri};
use jiff::civil::Date;
use jiff::tz::Offset;
use jiff::{Timestamp, ToSpan};
use nilhaven_api::limits::{DEFAULT_STATISTICS_DAYS, MAX_BATCH_BODY_BYTES, MAX_BATCH_OUTCOMES};
use nilhaven_api::{
    AuditAction, FieldError, OutcomeBatchRequest, OutcomeBatchResponse, Scope, StatisticsRestore,
    StatisticsRow,
};

use super::authorization::{Access, Authorizer};
use super::{Request, parse_parameters, reject_method};
use crate::MemberBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

const FIRST_DATE: Date = Date::constant(1970, 1, 1);

pub(super) fn has_route(path: &str) -> bool {
    matches!(
        path,
        "/v1/outcomes" | "/v1/statistics" | "/v1/statistics-backup"
    )
}

pub(super) async fn answer_request<B: MemberBackend>(
    backend: &B,
    authorizer: &Authorizer<B>,
    request: Request,
) -> Result<Response, Rejection> {
    match (request.method(), request.uri().path()) {
        (&Method::POST, "/v1/outcomes") => save_rows(backend, authorizer, request, false).await,
        (_, "/v1/outcomes") => Ok(reject_method("POST")),
        (&Method::GET, "/v1/statistics") => {
            (authorizer.authorize(&request, Access::Read(Scope::Read))).await?;
            let now = Timestamp::from_millisecond(backend.get_unix_ms() as i64);
            let today = Offset::UTC
                .to_datetime(now.unwrap_or(Timestamp::MAX))
                .date();
            let (from, to) = parse_date_range(request.uri(), today)?;
            Ok(create_json_response(
                &backend.read_statistics(from, to).await?,
            ))
        }
        (_, "/v1/statistics") => Ok(reject_method("GET, HEAD")),
        (&Method::GET, _) => {
            (authorizer.authorize(&request, Access::UnverifiedRead(Scope::Admin))).await?;
            let [after] = parse_parameters(request.uri(), ["after"])?;
            let after = hex::decode(after.unwrap_or_default()).map_err(|_| {
                FieldError::new("after", "expected the next_after of the previous page")
            })?;
            Ok(create_json_response(
                &backend.read_statistics_page(after).await?,
            ))
        }
        (&Method::POST, _) => save_rows(backend, authorizer, request, true).await,
        _ => Ok(reject_method("GET, HEAD, POST")),
    }
}

async fn save_rows<B: MemberBackend>(
    backend: &B,
    authorizer: &Authorizer<B>,
    request: Request,
    is_restore: bool,
) -> Result<Response, Rejection> {
    let (scope, action) = match is_restore {
        true => (Scope::Admin, AuditAction::RestoreStatistics),
        false => (Scope::Submit, AuditAction::RecordOutcomes),
    };
    let (caller, body) = authorizer.guard_body(request, Access::Write(scope)).await?;
    let body = body.read_all(MAX_BATCH_BODY_BYTES).await?;
    let rows = if is_restore {
        caller.check_restore_access(backend).await?;
        validate_rows("rows", parse_json::<StatisticsRestore>(&body)?.rows)?
    } else {
        let outcomes = parse_json::<OutcomeBatchRequest>(&body)?.outcomes;
        validate_rows(
            "outcomes",
            outcomes.into_iter().map(StatisticsRow::Outcome).collect(),
        )?
    };
    let entry = caller.audit(action).with_detail(rows.len());
    entry.record(backend).await?;
    let results = backend.save_statistics_rows(rows, is_restore).await?;
    Ok(create_json_response(&OutcomeBatchResponse { results }))
}

fn validate_rows(field: &str, rows: Vec<StatisticsRow>) -> Result<Vec<StatisticsRow>, FieldError> {
    if !(1..=MAX_BATCH_OUTCOMES).contains(&rows.len()) {
        let cause = format!(
            "expected 1 to {MAX_BATCH_OUTCOMES} entries, found {}",
            rows.len()
        );
        return Err(FieldError::new(field, cause));
    }
    let validate_row = |(index, row): (_, StatisticsRow)| match row.get_outcome() {
        Some((record, history)) => (record.clone().validate())
            .map(|record| StatisticsRow::from_outcome(record, history))
            .map_err(|error| error.with_parent(&format!("{field}[{index}]"))),
        None => Ok(row),
    };
    rows.into_iter().enumerate().map(validate_row).collect()
}

fn parse_date_range(uri: &Uri, today: Date) -> Result<(Date, Date), FieldError> {
    let [from, to] = parse_parameters(uri, ["from", "to"])?;
    let parse_date = |name, text: String| {
        let date = Date::strptime("%Y-%m-%d", text).ok();
        (date.filter(|date| *date >= FIRST_DATE)).ok_or_else(|| {
            FieldError::new(name, "expected a date such as 2027-01-31, from 1970 on")
        })
    };
    let to = to.map_or(Ok(today), |text| parse_date("to", text))?;
    let default_from = to.saturating_sub((DEFAULT_STATISTICS_DAYS - 1).days());
    let from = from.map_or(Ok(default_from.max(FIRST_DATE)), |text| {
        parse_date("from", text)
    })?;
    if from > to {
        return Err(FieldError::new(
            "from",
            format!("{from} is after the last day, {to}"),
        ));
    }
    Ok((from, to))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn date_range_defaults_to_30_days_and_names_an_invalid_parameter() {
        for (query, expected) in [
            ("", "2027-02-01 2027-03-02"),
            ("from=2026-01-01", "2026-01-01 2027-03-02"),
            ("to=1970-01-02", "1970-01-01 1970-01-02"),
            ("from=2027-03-03", "from"),
            ("from=1969-12-31", "from"),
            ("to=2027-02-30", "to"),
            ("to=2027-02-01T23:00:00-05:00", "to"),
        ] {
            let uri = format!("/v1/statistics?{query}").parse().unwrap();
            let range = parse_date_range(&uri, Date::constant(2027, 3, 2));
            let text = range.map_or_else(|error| error.field, |(from, to)| format!("{from} {to}"));
            assert_eq!(text, expected, "{query}");
        }
    }
}
