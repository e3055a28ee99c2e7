//! Gives an export proofs of its tokens, and takes them in a restore instead of OPRF evaluations.

use hex::FromHex;
use nilhaven_api::limits::MAX_REPORT_IDENTIFIERS;
use nilhaven_api::{Provenance, ValidReport};
use nilhaven_crypto::Token;
use nilhaven_crypto::token_proof::{PROOF_BYTES, TokenProofKey};
use nilhaven_http::SavedReport;
use nilhaven_store::{CanonicalForms, Store, StoreError};

/// Bounds the work for one identifier. Each has at most two proofs.
const MAX_PROOF_COUNT: usize = 2 * MAX_REPORT_IDENTIFIERS;

/// Returns the result of [`format_proofs`] for each of `saved` that has a report.
pub async fn prove_tokens(
    store: &Store,
    key: &TokenProofKey,
    saved: &[SavedReport],
) -> Result<Vec<String>, StoreError> {
    let reports = || (saved.iter()).filter_map(|saved| Some((saved.report.as_ref()?, saved)));
    let has_other_forms = |report: &ValidReport| {
        (report.identifiers.iter()).any(|form| form.resolve_device_form().is_some())
    };
    let report_ids = reports().filter(|(report, _)| has_other_forms(report));
    let report_ids = Vec::from_iter(report_ids.map(|(report, _)| report.report_id.clone()));
    let mut forms = match report_ids.is_empty() {
        true => Vec::new().into_iter(),
        false => store.read_canonical_forms(report_ids).await?.into_iter(),
    };
    let proofs = reports().map(|(report, saved)| {
        let forms = has_other_forms(report).then(|| forms.next()).flatten();
        let forms = forms.unwrap_or_default();
        format_proofs(key, report, &saved.tokens, forms, saved.provenance)
    });
    Ok(proofs.collect())
}

/// Returns the proofs of the identifiers and then of their canonical forms, which a restore sends,
/// concatenated and in hexadecimal. `provenance` follows them.
fn format_proofs(
    key: &TokenProofKey,
    report: &ValidReport,
    tokens: &[String],
    canonical_forms: CanonicalForms,
    provenance: Provenance,
) -> String {
    let reported = (report.identifiers.iter().zip(tokens)).filter_map(|(identifier, token)| {
        Some((identifier, Token(FromHex::from_hex(token).ok()?)))
    });
    let canonical = (canonical_forms.iter()).map(|(identifier, token)| (identifier, *token));
    let proofs = (reported.chain(canonical))
        .map(|(identifier, token)| key.create_proof(identifier.as_bytes(), token));
    let proofs = hex::encode(Vec::from_iter(proofs).as_flattened());
    format!("{proofs}{provenance}")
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
            .and_then(|text| hex::decode(Provenance::split_token_proof(text).0).ok());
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
        let proof = format_proofs(
            &key,
            &report,
            &token_texts,
            Vec::new(),
            Provenance::default(),
        );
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
        let forms = vec![(restored[0].identifiers[1].clone(), tokens[2])];
        let provenance = Provenance {
            original_checksum: Some(7),
            history: 2,
            content_write: None,
        };
        let token_texts = tokens.map(|token| hex::encode(token.0));
        let proofs = [format_proofs(
            &key,
            &exported,
            &token_texts[..2],
            forms,
            provenance,
        )];
        assert_eq!(
            list_proven_tokens(&key, &restored, &proofs),
            [Some(tokens[1]), Some(tokens[2])]
        );
        assert_eq!(Provenance::split_token_proof(&proofs[0]).1, provenance);
    }
}
