//! The rows of an initial state, from one pass over its reports in ID order.
//!
//! Records are streamed. The other rows need sorting, which takes about 60 bytes of memory for each identifier.

use std::borrow::Cow;
use std::io;

use nilhaven_crypto::Token;
use nilhaven_crypto::storage::SearchKey;
use nilhaven_identifier::NORMALIZATION_VERSION;
use nilhaven_index::Features;

use crate::state::reports::erasure::Erasure;
use crate::state::reports::search::{create_search_key, hash_identifier};
use crate::state::schema::{
    ERASURE_KEY, ExpiryEntry, NORMALIZATION_KEY, PROGRESS_KEY, Progress, Record, create_leader_key,
    create_report_key, create_tally_key,
};
use crate::state::scoring::tally::Tally;
use crate::types::codec::encode;
use crate::types::log_ids::LogId;
use crate::types::report::{ReportState, StoredReport};

pub(super) type Row = (Vec<u8>, Vec<u8>);

/// Report IDs by position, back to back.
#[derive(Default)]
struct ReportIds {
    text: String,
    ends: Vec<usize>,
}

impl ReportIds {
    fn get_id(&self, position: usize) -> &str {
        let start = position.checked_sub(1).map_or(0, |last| self.ends[last]);
        &self.text[start..self.ends[position]]
    }
}

/// What the rows other than the records are derived from.
#[derive(Default)]
pub(super) struct ReportDigest {
    ids: ReportIds,
    pub postings: Vec<(Token, Features)>,
    /// The hash of an identifier, and the position of a report on it.
    search_hashes: Vec<(u64, usize)>,
    /// An expiry time, and the position of its report.
    expiry_times: Vec<(i64, usize)>,
    has_outdated_identifier: bool,
}

impl ReportDigest {
    /// Adds the next report, and returns its record.
    pub(super) fn add_report(&mut self, key: &SearchKey, report: &StoredReport) -> io::Result<Row> {
        let (content, position) = (&report.content, self.ids.ends.len());
        (report.validate(position)).map_err(io::Error::other)?;
        self.ids.text.push_str(&content.report_id);
        self.ids.ends.push(self.ids.text.len());
        let (features, tokens) = (report.to_features(), report.list_distinct_tokens());
        (self.postings).extend(tokens.into_iter().map(|token| (token, features)));
        let identifiers = content.iter_all_identifiers();
        (self.search_hashes).extend(identifiers.map(|item| (hash_identifier(key, item), position)));
        (self.expiry_times).extend(content.expires_at_ms.map(|time_ms| (time_ms, position)));
        self.has_outdated_identifier |= content.identifiers.iter().any(|identifier| {
            identifier.resolve_alias().is_some() || identifier.resolve_device_form().is_some()
        });
        let record = Record {
            state: ReportState::Live,
            report: Some(Cow::Borrowed(report)),
            is_erased: false,
            purged: None,
            history: 0,
        };
        Ok((create_report_key(&content.report_id), record.encode()))
    }

    /// Must follow the last report. Positions are in ID order, so this gives the order of the keys.
    pub(super) fn sort_entries(&mut self) {
        std::thread::scope(|scope| {
            let get_key = |(token, _): &(Token, Features)| u128::from_be_bytes(token.0);
            let postings = &mut self.postings;
            scope.spawn(move || postings.sort_unstable_by_key(get_key));
            self.search_hashes.sort_unstable();
            self.search_hashes.dedup();
            self.expiry_times.sort_unstable();
        });
    }

    /// Returns the rows whose keys follow those of the records, in order.
    pub(super) fn iter_trailing_rows(&self) -> impl Iterator<Item = Row> {
        let search_rows = self.search_hashes.iter().map(|&(hash, position)| {
            let report_id = self.ids.get_id(position).as_bytes();
            (create_search_key(hash, report_id), Vec::new())
        });
        let tally_rows = (self.postings.chunk_by(|left, right| left.0 == right.0))
            .filter(|group| group.len() > 1)
            .map(|group| {
                let mut tally = Tally::default();
                (group.iter()).for_each(|(_, features)| tally.add_report(features));
                (create_tally_key(&group[0].0), encode(&tally))
            });
        (search_rows.chain(tally_rows)).chain([(ERASURE_KEY.to_vec(), encode(&Erasure::default()))])
    }

    /// Returns the rows whose keys precede those of the records, in order.
    pub(super) fn iter_leading_rows(&self, applied: LogId) -> impl Iterator<Item = Row> {
        let progress = Progress {
            applied: Some(applied),
            live_report_count: self.ids.ends.len() as u64,
            next_expiry_ms: self.expiry_times.first().map(|&(time_ms, _)| time_ms),
            ..Progress::default()
        };
        let normalization_version = match self.has_outdated_identifier {
            true => 1,
            false => NORMALIZATION_VERSION,
        };
        let expiry_rows = self.expiry_times.iter().map(|&(expires_at_ms, position)| {
            let entry = ExpiryEntry {
                expires_at_ms,
                report_id: self.ids.get_id(position).to_owned(),
            };
            (entry.to_key(), Vec::new())
        });
        expiry_rows.chain([
            (create_leader_key(applied.index), encode(&applied)),
            (NORMALIZATION_KEY.to_vec(), encode(&normalization_version)),
            (PROGRESS_KEY.to_vec(), encode(&progress)),
        ])
    }

    /// Frees all but the postings.
    pub(super) fn into_postings(self) -> Vec<(Token, Features)> {
        self.postings
    }
}
