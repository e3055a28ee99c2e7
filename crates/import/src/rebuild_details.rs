//! The cells of an export that only `import --rebuild` saves.

use nilhaven_api::{EncryptedDisputes, Provenance};

/// Keeps a spreadsheet from reading the cell as a number.
const PROVENANCE_PREFIX: &str = "v1";

/// Returns the cell `report_provenance`, unless `provenance` is the default.
pub(crate) fn format_provenance(provenance: Provenance) -> Option<String> {
    (provenance != Provenance::default()).then(|| format!("{PROVENANCE_PREFIX}{provenance}"))
}

pub(crate) fn parse_provenance(text: &str) -> Result<Provenance, &'static str> {
    let (_, provenance) = Provenance::split_token_proof(text);
    (format_provenance(provenance).as_deref() == Some(text))
        .then_some(provenance)
        .ok_or("expected the text that `export` wrote, or an empty cell")
}

/// Returns the cell `report_suspensions`.
pub(crate) fn format_suspensions(disputes: &EncryptedDisputes) -> String {
    format!("{}:{}", disputes.key_id, disputes.ciphertext)
}

pub(crate) fn parse_suspensions(text: &str) -> Result<EncryptedDisputes, &'static str> {
    let (key_id, ciphertext) =
        (text.split_once(':')).ok_or("expected the text that `export` wrote, or an empty cell")?;
    Ok(EncryptedDisputes {
        key_id: key_id.to_owned(),
        ciphertext: ciphertext.to_owned(),
    })
}
