//! `nilhaven query`: asks the consortium about identifiers.

use std::fmt::Write;

use anyhow::{Context, ensure};
use jiff::Timestamp;
use nilhaven_client::api::{
    Identifier, IdentifierEntry, IdentifierType, Priority, QueryRequest, QueryResponse, Verdict,
    VerdictResponse,
};
use uuid::Uuid;

use crate::connection::{ConnectionArgs, block_on};
use crate::output::print_result;

/// The identifiers of a query or a report.
#[derive(clap::Args)]
pub struct IdentifierArgs {
    /// Identifiers, such as iban:GB82WEST12345698765432. The types are iban, uk_account,
    /// us_account, card, phone, email, device, ip, cpf, cnpj, lei, upi, pix, in_account,
    /// br_account and au_account.
    #[arg(required = true, value_name = "TYPE:VALUE")]
    identifiers: Vec<String>,
    /// Country of phone numbers in national format, such as GB.
    #[arg(long, value_name = "CODE")]
    pub country: Option<String>,
}

impl IdentifierArgs {
    pub fn into_identifiers(self) -> anyhow::Result<Vec<Identifier>> {
        parse_identifiers(&self.identifiers, self.country.as_deref())
    }
}

/// Parses the arguments. As a `value_parser`, this would repeat an identifier in its error.
pub fn parse_identifiers(
    texts: &[String],
    country: Option<&str>,
) -> anyhow::Result<Vec<Identifier>> {
    let mut identifiers = Vec::new();
    for (index, text) in texts.iter().enumerate() {
        let mut identifier =
            parse_identifier(text).with_context(|| format!("identifier {}", index + 1))?;
        // A device is free text, so a node would accept the list as one ID.
        ensure!(
            identifier.identifier_type != IdentifierType::Device || !is_identifier_list(text),
            "identifier {}: the value contains another identifier; pass each TYPE:VALUE as a separate argument, or write one device ID after the other separator, as in device=ip:d-1",
            index + 1
        );
        if identifier.identifier_type == IdentifierType::Phone {
            identifier.country = country.map(str::to_owned);
        }
        identifiers.push(identifier);
    }
    Ok(identifiers)
}

/// Whether `text` has a second `TYPE:VALUE` at the start of its value or after a list delimiter. Both must have the
/// same separator, `:` or `=`, so that `device:os=ios;ip=a` is one device.
fn is_identifier_list(text: &str) -> bool {
    let Some((index, separator)) = text.match_indices([':', '=']).next() else {
        return false;
    };
    let is_delimiter = |character: char| character.is_whitespace() || ",;|".contains(character);
    (text[index + 1..].split(is_delimiter))
        .filter_map(|entry| entry.trim_start_matches(['"', '\'']).split_once(separator))
        .any(|(name, _)| name.to_ascii_lowercase().parse::<IdentifierType>().is_ok())
}

pub fn parse_identifier(text: &str) -> anyhow::Result<Identifier> {
    let (name, value) = text
        .split_once([':', '='])
        .context("expected TYPE:VALUE, such as device:d-17; quote a value that contains spaces")?;
    Ok(Identifier::new(name.parse()?, value))
}

#[derive(clap::Args)]
pub struct QueryArgs {
    #[command(flatten)]
    identifiers: IdentifierArgs,
    /// A UUIDv7. Repeating a query under its ID returns the same answer. [default: a new ID]
    #[arg(long, value_name = "UUID", conflicts_with = "payment_id")]
    query_id: Option<Uuid>,
    /// Payment reference from which the node derives the query ID.
    #[arg(long, value_name = "ID", requires = "created_at")]
    payment_id: Option<String>,
    /// When the payment was created, in RFC 3339 format.
    #[arg(long, value_name = "TIME", requires = "payment_id", value_parser = parse_creation_time)]
    created_at: Option<Timestamp>,
    /// Shortens the time for which the node waits.
    #[arg(long, value_name = "MS")]
    deadline_ms: Option<u32>,
    /// Query the valid identifiers even if others are invalid.
    #[arg(long)]
    skip_invalid: bool,
    /// Get a provisional refusal instead of a verdict that omits a member.
    #[arg(long)]
    require_complete: bool,
    /// Use the background quota, and only the capacity that live queries leave.
    #[arg(long)]
    background: bool,
    /// Print the response of the HTTP API.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

/// The library's error would quote `text`, which may be a misplaced identifier.
pub fn parse_creation_time(text: &str) -> anyhow::Result<Timestamp> {
    (text.parse().ok()).context("expected a time with an offset, such as 2024-01-31T09:30:00Z")
}

pub fn run_query(args: QueryArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let request = QueryRequest {
        query_id: args.query_id,
        payment_id: args.payment_id,
        created_at: args.created_at,
        identifiers: args.identifiers.into_identifiers()?,
        deadline_ms: args.deadline_ms,
        skip_invalid: args.skip_invalid.then_some(true),
        require_complete: args.require_complete.then_some(true),
        priority: args.background.then_some(Priority::Background),
    };
    let response = block_on(async { Ok(client.query(&request).await?) })?;
    print_result(args.json, &response, &format_response(&request, &response)?)
}

fn format_response(request: &QueryRequest, response: &QueryResponse) -> anyhow::Result<String> {
    let mut text = String::new();
    match response {
        QueryResponse::Verdict(verdict) => {
            writeln!(text, "{}", format_headline(verdict))?;
            for (identifier, entry) in request.identifiers.iter().zip(&verdict.identifiers) {
                let Identifier {
                    identifier_type,
                    value,
                    ..
                } = identifier;
                let result = format_entry(entry, verdict.is_complete);
                writeln!(text, "  {identifier_type}:{value}  {result}")?;
            }
        }
        QueryResponse::NotEnoughMembers(refusal) => {
            let (cause, minimum) = (refusal.cause.as_str(), refusal.min_responders);
            let finality = if refusal.is_final {
                "final"
            } else {
                "not final, so a retry is safe"
            };
            writeln!(
                text,
                "not_enough_members ({cause}, minimum {minimum}; {finality})"
            )?;
        }
    }
    write!(text, "query_id {}", response.get_query_id())?;
    Ok(text)
}

fn format_headline(verdict: &VerdictResponse) -> String {
    let (responders, minimum) = (verdict.responders, verdict.min_responders);
    let mut name = get_verdict_name(verdict.verdict).to_owned();
    if verdict.may_include_expired {
        name += ", possibly with expired reports";
    }
    if verdict.may_use_former_report_age {
        name += ", possibly by a former maximum report age";
    }
    let entries = verdict.identifiers.iter();
    let skipped_count = entries.filter(|entry| entry.get_result().is_none()).count();
    if skipped_count > 0 {
        let total = verdict.identifiers.len();
        name += &format!(", {skipped_count} of {total} identifiers not checked");
    }
    if verdict.is_complete {
        return format!("{name} ({responders} responders, minimum {minimum})");
    }
    format!(
        "{name}, incomplete: only {} of {} members counted ({responders} responders, minimum {minimum})",
        verdict.members_counted, verdict.member_count
    )
}

fn format_entry(entry: &IdentifierEntry, is_complete: bool) -> String {
    match entry {
        IdentifierEntry::Queried(result) if result.is_tampered => format!(
            "{}  tampered: a member has falsified the sums",
            get_verdict_name(result.verdict)
        ),
        IdentifierEntry::Queried(result) => format!(
            "{}{}  flagged_by {}  score_sum {}",
            get_verdict_name(result.verdict),
            if is_complete { "" } else { ", incomplete" },
            result.flagged_by,
            result.score_sum,
        ),
        IdentifierEntry::Skipped { error } => format!("skipped  {}", error.detail),
    }
}

fn get_verdict_name(verdict: Verdict) -> &'static str {
    match verdict {
        Verdict::Clear => "clear",
        Verdict::Suspicious => "suspicious",
        Verdict::KnownFraud => "known_fraud",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn incomplete_clear_is_shown_as_incomplete() {
        let verdict = VerdictResponse {
            query_id: Uuid::nil(),
            is_final: true,
            verdict: Verdict::Clear,
            responders: 4,
            min_responders: 4,
            members_counted: 5,
            member_count: 6,
            is_complete: false,
            may_include_expired: false,
            may_use_former_report_age: false,
            identifiers: Vec::new(),
        };
        assert_eq!(
            format_headline(&verdict),
            "clear, incomplete: only 5 of 6 members counted (4 responders, minimum 4)"
        );
        let verdict = VerdictResponse {
            is_complete: true,
            may_use_former_report_age: true,
            ..verdict
        };
        assert_eq!(
            format_headline(&verdict),
            "clear, possibly by a former maximum report age (4 responders, minimum 4)"
        );
        let verdict = VerdictResponse {
            may_include_expired: true,
            may_use_former_report_age: false,
            ..verdict
        };
        assert_eq!(
            format_headline(&verdict),
            "clear, possibly with expired reports (4 responders, minimum 4)"
        );
        let entries = r#"[{"verdict":"clear","score_sum":0,"flagged_by":0},
            {"error":{"code":"invalid_identifier","field":"identifiers[1]","detail":""}}]"#;
        let verdict = VerdictResponse {
            may_include_expired: false,
            identifiers: serde_json::from_str(entries).unwrap(),
            ..verdict
        };
        assert_eq!(
            format_headline(&verdict),
            "clear, 1 of 2 identifiers not checked (4 responders, minimum 4)"
        );
        assert_eq!(
            format_entry(&verdict.identifiers[0], false),
            "clear, incomplete  flagged_by 0  score_sum 0"
        );
    }

    #[test]
    fn tampered_entry_is_shown_without_its_sums() {
        let format_json = |text| format_entry(&serde_json::from_str(text).unwrap(), true);
        assert_eq!(
            format_json(r#"{"verdict":"suspicious","score_sum":0,"flagged_by":0,"tampered":true}"#),
            "suspicious  tampered: a member has falsified the sums"
        );
        assert_eq!(
            format_json(r#"{"verdict":"suspicious","score_sum":2,"flagged_by":1}"#),
            "suspicious  flagged_by 1  score_sum 2"
        );
    }

    #[test]
    fn an_identifier_after_an_empty_device_makes_a_list() {
        assert!(is_identifier_list("device: email:payee@example.com"));
        assert!(!is_identifier_list("device: d-17"));
    }
}
