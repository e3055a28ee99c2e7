//! What tells two reports under one ID apart, and orders their writes across losses.

use std::collections::BTreeSet;
use std::fmt;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use crate::{
    EncryptedDisputes, FIRST_REVISION, NormalizedIdentifier, ReportWrite, ReportWrites, ValidReport,
};

const SEPARATOR: char = '.';

/// Where a revision of a report comes from. Its text is the end of an element of
/// [`crate::ReportPage::token_proofs`], and empty for the default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provenance {
    /// For an amended report, the [`ValidReport::compute_checksum`] of its first revision, if that is known.
    pub original_checksum: Option<u32>,
    /// The number of losses that the member had accepted when a client wrote the revision.
    /// It is 0 until the first loss after release 0.6.0.
    pub history: u32,
    /// If the revision has changed only the level, or is the result of a merge: the write whose content it has.
    #[serde(default)]
    pub content_write: Option<ReportWrite>,
}

impl Provenance {
    /// Returns the writes of `revision`, which has this provenance.
    pub fn get_writes(self, revision: u64) -> ReportWrites {
        let history = self.history;
        let level = ReportWrite { history, revision };
        let content = self.content_write.unwrap_or(level);
        ReportWrites { content, level }
    }

    /// Splits an element of [`crate::ReportPage::token_proofs`] into the proofs and the provenance,
    /// which reveals no token and holds at any member. A malformed field has its default.
    pub fn split_token_proof(text: &str) -> (&str, Self) {
        let mut fields = text.split(SEPARATOR);
        let proofs = fields.next().unwrap_or_default();
        let provenance = Self {
            original_checksum: (fields.next())
                .and_then(|field| u32::from_str_radix(field, 16).ok()),
            history: (fields.next().and_then(|field| field.parse().ok())).unwrap_or(0),
            content_write: fields
                .next()
                .zip(fields.next())
                .and_then(|(history, revision)| {
                    Some(ReportWrite {
                        history: history.parse().ok()?,
                        revision: revision.parse().ok()?,
                    })
                }),
        };
        (proofs, provenance)
    }

    /// Returns the first revision of `report`, which has this provenance.
    pub fn get_origin(self, report: &ValidReport) -> Origin {
        Origin(match report.revision {
            // Release 0.6.0 left the level out.
            FIRST_REVISION => {
                ([true, false].map(|has_level| report.compute_checksum(has_level))).into()
            }
            _ => self.original_checksum.into_iter().collect(),
        })
    }
}

impl fmt::Display for Provenance {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let has_history = self.history > 0 || self.content_write.is_some();
        match self.original_checksum {
            Some(checksum) => write!(formatter, "{SEPARATOR}{checksum:08x}")?,
            None if has_history => write!(formatter, "{SEPARATOR}")?,
            None => {}
        }
        if has_history {
            write!(formatter, "{SEPARATOR}{}", self.history)?;
        }
        match self.content_write {
            Some(ReportWrite { history, revision }) => {
                write!(formatter, "{SEPARATOR}{history}{SEPARATOR}{revision}")
            }
            None => Ok(()),
        }
    }
}

/// What a store needs besides a report's fields, to have that report again.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebuildDetails {
    /// The report's ID.
    pub report_id: String,
    /// A restore sends its text as the report's element of [`crate::ReportBatchRequest::token_proofs`].
    pub provenance: Provenance,
    /// The disputes that suspend the report, for `POST /v1/dispute-backup`.
    pub suspensions: Option<EncryptedDisputes>,
}

/// The checksums that a report's first revision may have. The default is an unknown revision.
#[derive(Debug, Clone, Default)]
pub struct Origin(ArrayVec<u32, 2>);

impl Origin {
    /// Returns whether the two are the same revision, or `None` if one is unknown.
    pub fn matches(&self, other: &Self) -> Option<bool> {
        (!self.0.is_empty() && !other.0.is_empty())
            .then(|| self.0.iter().any(|checksum| other.0.contains(checksum)))
    }
}

impl ValidReport {
    /// Returns the flagged identifiers in the forms that no normalization version changes further.
    pub fn list_current_forms(&self) -> BTreeSet<NormalizedIdentifier> {
        (self
            .identifiers
            .iter()
            .map(NormalizedIdentifier::to_current_form))
        .collect()
    }

    /// Hashes every field but the ID and the revision, and the level only if `has_level`. Stores and backups have the result.
    pub fn compute_checksum(&self, has_level: bool) -> u32 {
        let fields = (
            self.list_current_forms(),
            &self.victims,
            self.category,
            self.confirmed_at_ms,
            self.amount_minor,
            &self.currency,
            self.expires_at_ms,
        );
        let mut bytes = postcard::to_vec(&fields).expect("each sequence has a known length");
        bytes.extend(has_level.then(|| self.level.unwrap_or(0)));
        xxhash_rust::xxh3::xxh3_64(&bytes) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn provenance_follows_the_proofs() {
        let write = Some(ReportWrite {
            history: 3,
            revision: 7,
        });
        for (original_checksum, history, content_write, text) in [
            (None, 0, None, "ab"),
            (Some(26), 0, None, "ab.0000001a"),
            (None, 12, None, "ab..12"),
            (Some(26), 12, None, "ab.0000001a.12"),
            (Some(26), 12, write, "ab.0000001a.12.3.7"),
            (None, 0, write, "ab..0.3.7"),
        ] {
            let provenance = Provenance {
                original_checksum,
                history,
                content_write,
            };
            assert_eq!(format!("ab{provenance}"), text);
            assert_eq!(Provenance::split_token_proof(text), ("ab", provenance));
        }
    }
}
