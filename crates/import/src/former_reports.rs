//! Rows whose reading depends on what the member has saved, because an earlier release read them
//! differently or accepted more.

use futures::{StreamExt, TryStreamExt};
use nilhaven_api::{
    DERIVED_ID_PREFIX, NormalizedIdentifier, ProblemCode, ReportRecord, Role, Rules, ValidReport,
};
use nilhaven_client::ClientError;

use crate::{
    ParsedReport, Rejection,
    read::{FormerReport, OMITTED_ID_CAUSE, RowGroup},
    upload::Uploader,
};

/// Lookups in flight per batch. The API has no batch route for them.
const LOOKUP_CONCURRENCY: usize = 8;
const FORBIDDEN_CAUSE: &str = "report_id: an earlier release may have saved the row under another ID; import it with a token that can read reports";
const MISREAD_CAUSE: &str =
    "report_id: an earlier release saved the row with a misread category or time zone";
const REMAPPED_CAUSE: &str = "report_id: an earlier import saved the row from other columns";
const CORRECTION_ADVICE: &str =
    "retract that report, and if the case still counts, import the row with a report_id";

const SIMILAR_REPORT_CAUSE: &str = "ip: a report with the rest of this row was saved before; if release 0.3.0 saved it from this row, clear the address's cell and report the address alone, in a row of its own, if the case still counts, and otherwise remove the address's text up to the slash";
const DROPPED_CELL_CAUSE: &str = "report_id: a report of this row without its padded tax ID or its account with irregular groups was saved before; if an earlier release saved it from this row, clear that cell and report its value alone, in a row of its own, if the case still counts, and otherwise write the value without padding or groups";

/// Adjusts or rejects the `conversions` of `groups`, so that no identifier counts twice.
pub(crate) async fn reconcile_reports(
    uploader: &Uploader,
    groups: &[RowGroup],
    conversions: &mut [Result<ParsedReport, Vec<Rejection>>],
) -> Result<(), ClientError> {
    if uploader.is_restore {
        // A member that is rebuilt from its export gets back whatever it had saved.
        for parsed in conversions.iter_mut().flatten() {
            take_export_cause(parsed);
        }
    }
    let needs_lookup = |parsed: &ParsedReport| {
        !parsed.former_reports.is_empty()
            || !parsed.spelling_ids.is_empty()
            || !parsed.alias_ids.is_empty()
            || !parsed.misread_report_ids.is_empty()
            || !parsed.unmapped_report_ids.is_empty()
            || parsed.cause_if_new.is_some()
            || get_trimmed_id(&parsed.report).is_some()
    };
    let lookups = (groups.iter().zip(conversions))
        .filter(|(_, conversion)| conversion.as_ref().is_ok_and(needs_lookup))
        .map(|(group, conversion)| async move {
            if let Ok(parsed) = conversion
                && let Some(cause) = reconcile_report(uploader, parsed).await?
            {
                *conversion = Err(group.reject_rows(&cause));
            }
            Ok(())
        });
    let lookups = futures::stream::iter(Vec::from_iter(lookups));
    (lookups.buffer_unordered(LOOKUP_CONCURRENCY).try_collect()).await
}

/// Removes and returns why a report that an earlier release accepted is invalid today.
fn take_export_cause(parsed: &mut ParsedReport) -> Option<String> {
    parsed
        .cause_if_new
        .take_if(|cause| cause != OMITTED_ID_CAUSE)
}

/// Returns the cause if the report is rejected.
async fn reconcile_report(
    uploader: &Uploader,
    parsed: &mut ParsedReport,
) -> Result<Option<String>, ClientError> {
    let report = &mut parsed.report;
    let lookup = async {
        let other_alias_ids = (parsed.alias_ids.iter())
            .filter(|id| **id != report.report_id && !parsed.spelling_ids.contains(id));
        for spelling_id in Vec::from_iter(parsed.spelling_ids.iter().chain(other_alias_ids)) {
            if has_report_id(uploader, spelling_id).await? {
                parsed.has_spelling_id = true;
                report.report_id.clone_from(spelling_id);
                break;
            }
        }
        if parsed.has_former_device_form && !parsed.has_spelling_id {
            parsed.has_spelling_id = may_predate_roles(uploader, &report.report_id).await?;
        }
        for unmapped_id in &parsed.unmapped_report_ids {
            if has_report_id(uploader, unmapped_id).await?
                && !has_report_id(uploader, &report.report_id).await?
            {
                return Ok(Some(format!(
                    "{REMAPPED_CAUSE}, as {unmapped_id}; {CORRECTION_ADVICE}"
                )));
            }
        }
        for misread_id in &parsed.misread_report_ids {
            // A retraction does not show whether the case was cleared or the misreading removed.
            if read_identifiers(uploader, misread_id).await? != Saved::Nothing
                && read_identifiers(uploader, &report.report_id).await? == Saved::Nothing
            {
                return Ok(Some(format!(
                    "{MISREAD_CAUSE}, as {misread_id}; {CORRECTION_ADVICE}"
                )));
            }
        }
        for former in std::mem::take(&mut parsed.former_reports) {
            if let Some(cause) = subtract_former_report(uploader, report, former).await? {
                return Ok(Some(cause.to_owned()));
            }
        }
        if let Some(trimmed_id) = get_trimmed_id(report) {
            adopt_trimmed_id(uploader, report, trimmed_id.to_owned()).await?;
        }
        // A token that cannot read reports may ask only about a derived ID.
        let is_derived = report.report_id.starts_with(DERIVED_ID_PREFIX);
        let is_invalid = parsed.cause_if_new.is_some()
            && !(is_derived && has_report_id(uploader, &report.report_id).await?)
            && read_identifiers(uploader, &report.report_id).await? == Saved::Nothing;
        Ok::<_, ClientError>(parsed.cause_if_new.take().filter(|_| is_invalid))
    };
    match lookup.await {
        Ok(cause) => Ok(cause),
        Err(error) if error.get_problem_code() == Some(ProblemCode::Forbidden) => Ok(Some(
            take_export_cause(parsed).unwrap_or_else(|| FORBIDDEN_CAUSE.to_owned()),
        )),
        Err(error) => Err(error),
    }
}

/// Returns whether `report_id` is saved or retracted. A token that cannot read reports may ask that.
async fn has_report_id(uploader: &Uploader, report_id: &str) -> Result<bool, ClientError> {
    let lookup = (uploader.client).get_report_state(report_id, uploader.is_restore);
    Ok(lookup.await?.state.is_some())
}

/// Returns false if `report_id` is saved with a victim or a level, which no release up to 0.5.0 had.
async fn may_predate_roles(uploader: &Uploader, report_id: &str) -> Result<bool, ClientError> {
    match fetch_report(uploader, report_id).await {
        Ok(ReportRecord { report, .. }) => Ok(report.level.is_none()
            && (report.identifiers.iter()).all(|identifier| identifier.role == Role::Suspect)),
        Err(error) if !error.is_transient() => Ok(true),
        Err(error) => Err(error),
    }
}

/// Returns the ID under which release 0.4.0 imported `report`, if that differs from its own.
fn get_trimmed_id(report: &ValidReport) -> Option<&str> {
    let trimmed_id = report.report_id.trim();
    (trimmed_id != report.report_id && nilhaven_api::validate_report_id(trimmed_id).is_ok())
        .then_some(trimmed_id)
}

/// Uses `trimmed_id` if only that ID is saved, and may be the same report.
async fn adopt_trimmed_id(
    uploader: &Uploader,
    report: &mut ValidReport,
    trimmed_id: String,
) -> Result<(), ClientError> {
    let may_be_same = match read_identifiers(uploader, &trimmed_id).await? {
        Saved::Nothing => false,
        Saved::Retraction => true,
        Saved::Identifiers(saved) => report.identifiers.iter().any(|own| saved.contains(own)),
    };
    if may_be_same && read_identifiers(uploader, &report.report_id).await? == Saved::Nothing {
        report.report_id = trimmed_id;
    }
    Ok(())
}

/// Removes the identifiers that `candidate` has saved. Returns the cause if `report` is rejected,
/// because the member's reports do not show whether that was this row.
async fn subtract_former_report(
    uploader: &Uploader,
    report: &mut ValidReport,
    candidate: FormerReport,
) -> Result<Option<&'static str>, ClientError> {
    if !has_report_id(uploader, &candidate.report_id).await? {
        return Ok(None);
    }
    let former = read_identifiers(uploader, &candidate.report_id).await?;
    match read_identifiers(uploader, &report.report_id).await? {
        // If the row is saved whole, another row has created the former ID since.
        Saved::Identifiers(saved) if saved == report.identifiers => return Ok(None),
        Saved::Nothing if candidate.is_other_row && former != Saved::Retraction => return Ok(None),
        Saved::Nothing if candidate.lacks_java_address => return Ok(Some(SIMILAR_REPORT_CAUSE)),
        Saved::Nothing => return Ok(Some(DROPPED_CELL_CAUSE)),
        _ => {}
    }
    match former {
        Saved::Identifiers(saved) if report.identifiers.iter().any(|own| !saved.contains(own)) => {
            report.identifiers.retain(|own| !saved.contains(own));
        }
        // Under that ID, the row is a duplicate or stays retracted.
        _ => report.report_id = candidate.report_id,
    }
    Ok(None)
}

#[derive(PartialEq)]
enum Saved {
    Nothing,
    Retraction,
    Identifiers(Vec<NormalizedIdentifier>),
}

async fn fetch_report(uploader: &Uploader, report_id: &str) -> Result<ReportRecord, ClientError> {
    match uploader.is_restore {
        true => uploader.client.get_report_for_restore(report_id).await,
        false => uploader.client.get_report(report_id).await,
    }
}

async fn read_identifiers(uploader: &Uploader, report_id: &str) -> Result<Saved, ClientError> {
    match fetch_report(uploader, report_id).await {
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
