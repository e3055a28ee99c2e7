//! Gives an export proofs of its tokens, and takes them in a restore instead of OPRF evaluations.

use hex::FromHex;
use nilhaven_api::ValidReport;
use nilhaven_crypto::Token;
use nilhaven_crypto::token_proof::{PROOF_BYTES, TokenProofKey};
use nilhaven_http::SavedReport;

/// Returns the proofs of each report, concatenated and in hexadecimal.
pub fn prove_tokens(key: &TokenProofKey, saved: &[SavedReport]) -> Vec<String> {
    let prove_report = |saved: &SavedReport| {
        let pairs = saved.report.as_ref()?.identifiers.iter().zip(&saved.tokens);
        let proofs = pairs.filter_map(|(identifier, token)| {
            let token = Token(FromHex::from_hex(token).ok()?);
            Some(key.create_proof(identifier.as_bytes(), token))
        });
        Some(hex::encode(Vec::from_iter(proofs).as_flattened()))
    };
    saved.iter().filter_map(prove_report).collect()
}

/// Returns the token of each identifier of `reports`, if the report's string in `token_proofs` proves one.
pub fn list_proven_tokens(
    key: &TokenProofKey,
    reports: &[ValidReport],
    token_proofs: &[String],
) -> Vec<Option<Token>> {
    let mut tokens = Vec::new();
    for (report_index, report) in reports.iter().enumerate() {
        let bytes = token_proofs
            .get(report_index)
            .and_then(|text| hex::decode(text).ok());
        let (proofs, _) = bytes
            .as_deref()
            .unwrap_or_default()
            .as_chunks::<PROOF_BYTES>();
        tokens.extend(
            report
                .identifiers
                .iter()
                .enumerate()
                .map(|(index, identifier)| {
                    key.verify_proof(identifier.as_bytes(), proofs.get(index)?)
                }),
        );
    }
    tokens
}

#[cfg(test)]
mod tests {
    use nilhaven_api::{ReportRequest, ReportState};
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
        let create_saved = |report| SavedReport {
            report_id: "case".to_owned(),
            report,
            state: ReportState::Live,
            tokens: tokens.map(|token| hex::encode(token.0)).to_vec(),
            service_levels: Vec::new(),
            suspended_identifiers: Vec::new(),
        };
        let proofs = prove_tokens(&key, &[None, Some(report.clone())].map(create_saved));
        let [proof] = &proofs[..] else {
            panic!("a retracted ID has no proof");
        };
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
}
