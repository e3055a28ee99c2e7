//! The links from a disputed token to the reports that name it. A link also holds the suspension of
//! that token in that report, so the report's record never changes.
//!
//! From the first dispute about a token, every write of a report maintains its link. A [`Search`] adds
//! the links of the earlier reports.
//!
//! Invariant: a live report is in the tally and the schedule of each of its tokens whose link is not suspended.

use std::io;

use nilhaven_crypto::Token;
use nilhaven_disputes::NoticeId;
use nilhaven_identifier::NormalizedIdentifier;
use serde::{Deserialize, Serialize};

use super::rows::Table;
use crate::state::applied::State;
use crate::state::transaction::Transaction;
use crate::types::codec::create_corruption_error;
use crate::types::report::{ReportState, StoredReport};

/// The row of a token that matched disputes name.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DisputedToken {
    /// While it is 0, the links are incomplete and await their deletion.
    pub dispute_count: u64,
    /// The scoring service's level before the latest suspension.
    service_level: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReportLink {
    /// Whether the report exists and flags the token. A suspension outlasts that.
    pub is_named: bool,
    /// The disputes that suspend the token in the report.
    pub suspending_ids: Vec<NoticeId>,
    /// The dispute whose decision has retracted the report.
    pub retracting_id: Option<NoticeId>,
}

impl ReportLink {
    pub(crate) fn is_suspended(&self) -> bool {
        !self.suspending_ids.is_empty()
    }
}

/// The progress of the search for a token's reports. It reads all reports until one gives the
/// identifier, and then that identifier's search rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Search {
    /// No report up to this ID has the token without a link.
    pub scanned_through: String,
    /// The last report ID of the search rows that have been read.
    pub listed_through: String,
    /// Whether a new dispute has started it. The token's disputes are not listed until it ends.
    pub is_first: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SearchProgress {
    ScannedThrough(String),
    ListedThrough(String),
    Finished,
}

pub(crate) fn create_link_id(token: Token, report_id: &str) -> Vec<u8> {
    [&token.0, report_id.as_bytes()].concat()
}

pub(crate) fn parse_token(id: &[u8]) -> io::Result<Token> {
    let bytes = id.first_chunk().copied();
    (bytes.map(Token)).ok_or_else(|| create_corruption_error("a dispute's key has no token"))
}

/// Returns `report` with only the identifier of `token`, if it flags that.
fn project_report(mut report: StoredReport, token: Token) -> Option<StoredReport> {
    let index = report.tokens.iter().position(|other| *other == token)?;
    report.content.identifiers = vec![report.content.identifiers.swap_remove(index)];
    report.tokens = vec![token];
    Some(report)
}

impl Transaction<'_> {
    pub(crate) fn read_disputed_token(&self, token: Token) -> io::Result<DisputedToken> {
        Ok(self.read_row(Table::Token, &token.0)?.unwrap_or_default())
    }

    /// Counts a new dispute about `token`. The first one starts a search.
    pub(crate) fn add_token_reference(&mut self, token: Token, is_first: bool) -> io::Result<()> {
        let mut row = self.read_disputed_token(token)?;
        if row.dispute_count == 0 {
            let search = Search {
                is_first,
                ..Search::default()
            };
            self.write_row(Table::Search, &token.0, &search);
            self.state.disputed_tokens.write().insert(token);
        }
        row.dispute_count += 1;
        self.write_row(Table::Token, &token.0, &row);
        Ok(())
    }

    pub(crate) fn remove_token_reference(&mut self, token: Token) -> io::Result<()> {
        let mut row = self.read_disputed_token(token)?;
        row.dispute_count = row.dispute_count.saturating_sub(1);
        if row.dispute_count == 0 {
            self.delete_row(Table::Search, &token.0);
        }
        self.write_row(Table::Token, &token.0, &row);
        Ok(())
    }

    fn read_link(&self, token: Token, report_id: &str) -> io::Result<ReportLink> {
        let link = self.read_row(Table::Link, &create_link_id(token, report_id))?;
        Ok(link.unwrap_or_default())
    }

    fn write_link(&mut self, token: Token, report_id: &str, link: &ReportLink) {
        let id = create_link_id(token, report_id);
        match *link == ReportLink::default() {
            true => self.delete_row(Table::Link, &id),
            false => self.write_row(Table::Link, &id, link),
        }
    }

    fn set_named(&mut self, token: Token, report_id: &str, is_named: bool) -> io::Result<()> {
        let link = self.read_link(token, report_id)?;
        if link.is_named != is_named {
            self.write_link(token, report_id, &ReportLink { is_named, ..link });
        }
        Ok(())
    }

    /// Updates the links of a `report` that is saved, or with `is_named` false, replaced or erased.
    pub(crate) fn update_links(&mut self, report: &StoredReport, is_named: bool) -> io::Result<()> {
        for token in self.state.select_disputed_tokens(&report.tokens) {
            if !is_named || self.read_disputed_token(token)?.dispute_count > 0 {
                self.set_named(token, &report.content.report_id, is_named)?;
            }
        }
        Ok(())
    }

    /// Makes the link agree with the record of `report_id`, and returns whether that flags `token`.
    pub(crate) fn refresh_link(&mut self, token: Token, report_id: &str) -> io::Result<bool> {
        let report = self.read_record(report_id)?.and_then(|row| row.report);
        let is_named = report.is_some_and(|report| report.tokens.contains(&token));
        self.set_named(token, report_id, is_named)?;
        Ok(is_named)
    }

    /// Links those of `report_ids` that flag `token`, if its search is running.
    pub(crate) fn link_reports(&mut self, token: Token, report_ids: &[String]) -> io::Result<()> {
        if self.read_row::<Search>(Table::Search, &token.0)?.is_some() {
            for report_id in report_ids {
                self.refresh_link(token, report_id)?;
            }
        }
        Ok(())
    }

    pub(crate) fn advance_search(
        &mut self,
        token: Token,
        progress: &SearchProgress,
    ) -> io::Result<()> {
        let Some(mut search) = self.read_row::<Search>(Table::Search, &token.0)? else {
            return Ok(());
        };
        let (position, report_id) = match progress {
            SearchProgress::ScannedThrough(report_id) => (&mut search.scanned_through, report_id),
            SearchProgress::ListedThrough(report_id) => (&mut search.listed_through, report_id),
            SearchProgress::Finished => {
                self.delete_row(Table::Search, &token.0);
                return Ok(());
            }
        };
        if report_id > position {
            position.clone_from(report_id);
            self.write_row(Table::Search, &token.0, &search);
        }
        Ok(())
    }

    fn list_suspended_tokens(&self, report: &StoredReport) -> io::Result<Vec<Token>> {
        let mut tokens = Vec::new();
        for token in self.state.select_disputed_tokens(&report.tokens) {
            let link = self.read_link(token, &report.content.report_id)?;
            tokens.extend(link.is_suspended().then_some(token));
        }
        Ok(tokens)
    }

    /// Returns the distinct tokens for which `report` counts while it is live.
    pub(crate) fn list_counted_tokens(&self, report: &StoredReport) -> io::Result<Vec<Token>> {
        let suspended = self.list_suspended_tokens(report)?;
        let mut tokens = report.list_distinct_tokens();
        tokens.retain(|token| !suspended.contains(token));
        Ok(tokens)
    }

    /// Returns whether a dispute suspends any identifier of `report`.
    pub(crate) fn is_report_suspended(&self, report: &StoredReport) -> io::Result<bool> {
        Ok(!self.list_suspended_tokens(report)?.is_empty())
    }

    /// Adds `dispute_id` to the suspension of `token` in `report_id`, or removes it. The report need not
    /// exist. Returns whether that has changed the link.
    pub(crate) fn set_suspension(
        &mut self,
        (token, report_id): (Token, &str),
        dispute_id: NoticeId,
        is_suspending: bool,
    ) -> io::Result<bool> {
        let mut link = self.read_link(token, report_id)?;
        if link.suspending_ids.contains(&dispute_id) == is_suspending {
            return Ok(false);
        }
        let was_suspended = link.is_suspended();
        link.suspending_ids.retain(|id| *id != dispute_id);
        (link.suspending_ids).extend(is_suspending.then_some(dispute_id));
        let affected_report = match link.is_suspended() == was_suspended {
            true => None,
            false => (self.read_record(report_id)?)
                .filter(|record| record.state == ReportState::Live)
                .and_then(|record| project_report(record.report?.into_owned(), token)),
        };
        // Counting reads the link, and skips a suspended token.
        if let Some(report) = affected_report.as_ref().filter(|_| is_suspending) {
            self.save_service_level(token)?;
            self.count_tokens(report, false)?;
        }
        self.write_link(token, report_id, &link);
        if let Some(report) = affected_report.as_ref().filter(|_| !is_suspending) {
            self.load_service_level(token)?;
            self.count_tokens(report, true)?;
        }
        Ok(true)
    }

    fn save_service_level(&mut self, token: Token) -> io::Result<()> {
        let level = self.load_tally(token)?.service_level;
        self.merge_suspended_level(token, level, true)
    }

    /// Keeps `level` for the end of the suspension of `token`, unless it is 0. It replaces another level
    /// only with `is_newer`.
    pub(crate) fn merge_suspended_level(
        &mut self,
        token: Token,
        level: u8,
        is_newer: bool,
    ) -> io::Result<()> {
        let mut row = self.read_disputed_token(token)?;
        if level > 0 && (is_newer || row.service_level == 0) {
            row.service_level = level;
            self.write_row(Table::Token, &token.0, &row);
        }
        Ok(())
    }

    /// A token without a service level starts with the one from before its suspension.
    fn load_service_level(&mut self, token: Token) -> io::Result<()> {
        if self.progress.uses_service() && self.load_tally(token)?.service_level == 0 {
            self.load_tally(token)?.service_level = self.read_disputed_token(token)?.service_level;
        }
        Ok(())
    }

    /// Retracts `report_id` for the decision on `dispute_id`.
    pub(crate) fn retract_linked_report(
        &mut self,
        (token, report_id): (Token, &str),
        dispute_id: NoticeId,
    ) -> io::Result<()> {
        self.retract_known_report(report_id)?;
        let mut link = self.read_link(token, report_id)?;
        link.retracting_id.get_or_insert(dispute_id);
        self.write_link(token, report_id, &link);
        Ok(())
    }
}

impl State {
    pub(crate) fn load_disputed_tokens(&self) -> io::Result<()> {
        self.visit_dispute_rows(Table::Token, &[], &[], |id, _: DisputedToken| {
            self.disputed_tokens.write().insert(parse_token(id)?);
            Ok(true)
        })
    }

    /// Returns the scoring service's level of `token` before its latest suspension, or 0.
    pub(crate) fn read_suspended_level(&self, token: Token) -> io::Result<u8> {
        let row: Option<DisputedToken> = self.read_value(&Table::Token.create_key(&token.0))?;
        Ok(row.unwrap_or_default().service_level)
    }

    /// Returns those of `tokens` that may have links.
    pub(crate) fn select_disputed_tokens(&self, tokens: &[Token]) -> Vec<Token> {
        let disputed = self.disputed_tokens.read();
        Vec::from_iter((tokens.iter().copied()).filter(|token| disputed.contains(token)))
    }

    pub(crate) fn list_suspended_tokens(&self, report: &StoredReport) -> io::Result<Vec<Token>> {
        let mut tokens = Vec::new();
        for token in self.select_disputed_tokens(&report.tokens) {
            let link = self.read_link(token, &report.content.report_id)?;
            tokens.extend(link.is_suspended().then_some(token));
        }
        Ok(tokens)
    }

    pub(crate) fn read_link(&self, token: Token, report_id: &str) -> io::Result<ReportLink> {
        let key = Table::Link.create_key(&create_link_id(token, report_id));
        Ok(self.read_value(&key)?.unwrap_or_default())
    }

    /// Passes the links of `token` whose report IDs follow `after` to `visit`, while that returns true.
    pub(crate) fn visit_links(
        &self,
        token: Token,
        after: &str,
        mut visit: impl FnMut(&str, ReportLink) -> io::Result<bool>,
    ) -> io::Result<()> {
        self.visit_dispute_rows(Table::Link, &token.0, after.as_bytes(), |id, link| {
            let report_id = str::from_utf8(id);
            let report_id = report_id
                .map_err(|_| create_corruption_error("a link's report ID is not UTF-8"))?;
            visit(report_id, link)
        })
    }

    /// Returns the first `limit` report IDs after `after` whose links to `token` pass `filter`.
    pub(crate) fn list_linked_reports(
        &self,
        (token, after): (Token, &str),
        limit: usize,
        filter: impl Fn(&ReportLink) -> bool,
    ) -> io::Result<Vec<String>> {
        let mut report_ids = Vec::new();
        self.visit_links(token, after, |report_id, link| {
            report_ids.extend(filter(&link).then(|| report_id.to_owned()));
            Ok(report_ids.len() < limit)
        })?;
        Ok(report_ids)
    }

    /// Returns the identifier of `token`, if a linked report has it.
    pub(crate) fn find_linked_identifier(
        &self,
        token: Token,
    ) -> io::Result<Option<NormalizedIdentifier>> {
        let mut identifier = None;
        self.visit_links(token, "", |report_id, link| {
            if link.is_named {
                identifier = (self.read_record(report_id)?)
                    .and_then(|record| project_report(record.report?.into_owned(), token))
                    .and_then(|mut report| report.content.identifiers.pop());
            }
            Ok(identifier.is_none())
        })?;
        Ok(identifier)
    }

    /// Returns whether a live report would flag `token` without its suspension.
    pub(crate) fn has_suspended_flag(&self, token: Token) -> io::Result<bool> {
        let mut is_found = false;
        self.visit_links(token, "", |report_id, link| {
            is_found = link.is_named
                && link.is_suspended()
                && (self.read_record(report_id)?).is_some_and(|row| row.state == ReportState::Live);
            Ok(!is_found)
        })?;
        Ok(is_found)
    }
}
