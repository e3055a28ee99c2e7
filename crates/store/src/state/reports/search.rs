//! The rows that lead from an identifier to the reports on it.
//!
//! They are keyed by a hash under the member's search key and not by the token, so a search needs no aggregator and no quota.

use std::io;
use std::ops::Bound;

use nilhaven_crypto::storage::SearchKey;
use nilhaven_identifier::NormalizedIdentifier;
use xxhash_rust::xxh3::xxh3_64;

use crate::engine::database::convert_error;
use crate::state::applied::{RECORDS, State};
use crate::state::packed_id::{append_report_id, parse_report_id};
use crate::state::schema::SEARCH_PREFIX;
use crate::types::report::{ReportRecord, StoredReport};

/// The prefix byte and the hash, after which the report ID follows.
const KEY_PREFIX_BYTES: usize = 9;

/// An unkeyed hash would let anyone with the files enumerate card numbers. The inner hash is the one
/// that earlier formats stored, so their rows and log entries can be converted without the identifier.
pub(crate) fn hash_identifier(key: &SearchKey, identifier: &NormalizedIdentifier) -> u64 {
    key.compute_hash(xxh3_64(identifier.as_bytes()))
}

pub(crate) fn create_search_key(identifier_hash: u64, report_id: &[u8]) -> Vec<u8> {
    let mut prefix = [SEARCH_PREFIX; KEY_PREFIX_BYTES];
    prefix[1..].copy_from_slice(&identifier_hash.to_be_bytes());
    append_report_id(&prefix, report_id)
}

pub(crate) fn list_search_keys<'a>(
    key: &'a SearchKey,
    report: &'a StoredReport,
) -> impl Iterator<Item = Vec<u8>> {
    let report_id = report.content.report_id.as_bytes();
    let identifiers = report.content.iter_all_identifiers();
    identifiers.map(|identifier| create_search_key(hash_identifier(key, identifier), report_id))
}

impl State {
    pub(crate) fn hash_identifier(&self, identifier: &NormalizedIdentifier) -> u64 {
        hash_identifier(&self.search_key, identifier)
    }

    /// Reads the first `limit` reports on `identifier` whose IDs follow `after`.
    pub(crate) fn search_reports(
        &self,
        identifier: &NormalizedIdentifier,
        after: &str,
        limit: usize,
    ) -> io::Result<Vec<ReportRecord>> {
        let hash = self.hash_identifier(identifier);
        // UTF-8 has no byte 0xff.
        let range = (
            Bound::Excluded(create_search_key(hash, after.as_bytes())),
            Bound::Excluded(create_search_key(hash, &[0xff])),
        );
        let version = self.database.get_version()?;
        let mut page = Vec::new();
        let mut rows = version.keyspaces[RECORDS].range(range);
        while page.len() < limit
            && let Some(row) = rows.next()
        {
            let report_id =
                parse_report_id(&row.key().map_err(convert_error)?[KEY_PREFIX_BYTES..])?;
            // Hashes can collide, and the report can have been retracted during the search.
            page.extend(self.read_report(report_id)?.filter(|record| {
                let report = record.report.as_ref();
                report.is_some_and(|report| {
                    report
                        .content
                        .iter_all_identifiers()
                        .any(|other| other == identifier)
                })
            }));
        }
        Ok(page)
    }
}
