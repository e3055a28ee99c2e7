//! Gives an export proofs of its tokens, and takes them in a restore instead of OPRF evaluations.

use hex::FromHex;
use nilhaven_api::limits::MAX_REPORT_IDENTIFIERS;
use nilhaven_api::{CHECKSUM_SEPARATOR, FIRST_REVISION, ValidReport};
use nilhaven_crypto::Token;
use nilhaven_crypto::token_proof::{PROOF_BYTES, TokenProofKey};
use nilhaven_http::SavedReport;
use nilhaven_store::{BackupDetails, Store, StoreError};

/// Bounds the work for one identifier. Each has at most two proofs.
const MAX_PROOF_COUNT: usize = 2 * MAX_REPORT_IDENTIFIERS;

/// Returns the result of [`format_proofs`] for each of `saved` that has a report.
pub async fn prove_tokens(
    store: &Store,
    key: &TokenProofKey,
    saved: &[SavedReport],
) -> Result<Vec<String>, StoreError> {
    let reports =
        || (saved.iter()).filter_map(|saved| Some((saved.report.as_ref()?, &saved.tokens)));
    let has_details = |report: &ValidReport| {
        report.revision > FIRST_REVISION
            || (report.identifiers.iter()).any(|form| form.resolve_device_form().is_some())
    };
    let report_ids = reports().filter(|(report, _)| has_details(report));
    let report_ids = Vec::from_iter(report_ids.map(|(report, _)| report.report_id.clone()));
    let mut details = match report_ids.is_empty() {
        true => Vec::new().into_iter(),
        false => store.read_backup_details(report_ids).await?.into_iter(),
    };
    let proofs = reports().map(|(report, tokens)| {
        let details = has_details(report).then(|| details.next()).flatten();
        format_proofs(key, report, tokens, details.unwrap_or_default())
    });
    Ok(proofs.collect())
}

/// Returns the proofs of the identifiers and then of their canonical forms, which a restore sends,
/// concatenated and in hexadecimal. The original checksum follows them.
fn format_proofs(
    key: &TokenProofKey,
    report: &ValidReport,
    tokens: &[String],
    details: BackupDetails,
) -> String {
    let reported = (report.identifiers.iter().zip(tokens)).filter_map(|(identifier, token)| {
        Some((identifier, Token(FromHex::from_hex(token).ok()?)))
    });
    let canonical =
        (details.canonical_forms.iter()).map(|(identifier, token)| (identifier, *token));
    let proofs = (reported.chain(canonical))
        .map(|(identifier, token)| key.create_proof(identifier.as_bytes(), token));
    let proofs = hex::encode(Vec::from_iter(proofs).as_flattened());
    match details.original_checksum {
        Some(checksum) => format!("{proofs}{CHECKSUM_SEPARATOR}{checksum:08x}"),
        None => proofs,
    }
}

/// Returns the ID and the original checksum of each of `reports` whose string in `token_proofs` has one.
pub fn list_checksums(reports: &[ValidReport], token_proofs: &[String]) -> Vec<(String, u32)> {
    let checksums = reports
        .iter()
        .zip(token_proofs)
        .filter_map(|(report, text)| {
            let (_, checksum) = text.split_once(CHECKSUM_SEPARATOR)?;
            Some((
                report.report_id.clone(),
                u32::from_str_radix(checksum, 16).ok()?,
            ))
        });
    checksums.collect()
}

/// Returns the token of each identifier of `reports`, if the report's string in `token_proofs` proves one.
pub fn list_proven_tokens(
    key: &TokenProofKey,
    reports: &[ValidReport],
    token_proofs: &[String],
) -> Vec<Option<Token>> {
    let mut tokens = Vec::new();
    for (report_index, report) in reports.iter().enumerate() {
        let bytes = (token_proofs.get(report_index))
            .and_then(|text| hex::decode(text.split(CHECKSUM_SEPARATOR).next()?).ok());
        let (proofs, _) = bytes
            .as_deref()
            .unwrap_or_default()
            .as_chunks::<PROOF_BYTES>();
        let proofs = &proofs[..proofs.len().min(MAX_PROOF_COUNT)];
        for (index, identifier) in report.identifiers.iter().enumerate() {
            // A canonical form can sort differently from the reported one.
            let mut candidates = proofs.get(index).into_iter().chain(proofs);
            tokens
                .push(candidates.find_map(|proof| key.verify_proof(identifier.as_bytes(), proof)));
        }
    }
    tokens
}

#[cfg(test)]
mod tests {
    use nilhaven_api::ReportRequest;
    use nilhaven_crypto::FingerprintKey;
    use nilhaven_crypto::storage::StorageKeys;

    use super::*;

    fn create_report(devices: [&str; 2]) -> ValidReport {
        let identifiers =
            devices.map(|value| serde_json::json!({"type": "device", "value": value}));
        let request = serde_json::json!({
            "report_id": "case",
            "identifiers": identifiers,
            "category": "other",
            "confirmed_at": "2026-01-01T00:00:00Z",
        });
        let request: ReportRequest = serde_json::from_value(request).unwrap();
        request.validate_under(nilhaven_api::Rules::Stored).unwrap()
    }

    #[test]
    fn only_an_unchanged_identifier_gets_its_exported_token() {
        let key = StorageKeys::new(FingerprintKey::from_bytes([1; 32])).derive_proof_key(&[2; 32]);
        let (report, tokens) = (
            create_report(["d-1", "d-2"]),
            [1, 2].map(|byte| Token([byte; 16])),
        );
        let token_texts = tokens.map(|token| hex::encode(token.0));
        let proof = format_proofs(&key, &report, &token_texts, BackupDetails::default());
        let reports = [
            report.clone(),
            create_report(["d-1", "d-3"]),
            report.clone(),
            report,
        ];
        let proofs = [proof.clone(), proof.clone(), "not hexadecimal".to_owned()];
        let [first, second] = tokens.map(Some);
        assert_eq!(
            list_proven_tokens(&key, &reports, &proofs),
            [first, second, first, None, None, None, None, None]
        );
    }

    #[test]
    fn canonical_form_and_original_checksum_are_restored() {
        let key = StorageKeys::new(FingerprintKey::from_bytes([1; 32])).derive_proof_key(&[2; 32]);
        // The canonical form of `d-1` is `d-3` here.
        let (exported, restored) = (
            create_report(["d-1", "d-2"]),
            [create_report(["d-2", "d-3"])],
        );
        let tokens = [1, 2, 3].map(|byte| Token([byte; 16]));
        let details = BackupDetails {
            canonical_forms: vec![(restored[0].identifiers[1].clone(), tokens[2])],
            original_checksum: Some(7),
        };
        let token_texts = tokens.map(|token| hex::encode(token.0));
        let proofs = [format_proofs(&key, &exported, &token_texts[..2], details)];
        assert_eq!(
            list_proven_tokens(&key, &restored, &proofs),
            [Some(tokens[1]), Some(tokens[2])]
        );
        assert_eq!(list_checksums(&restored, &proofs), [("case".to_owned(), 7)]);
    }
}
