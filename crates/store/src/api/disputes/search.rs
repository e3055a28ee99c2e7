//! The search for the reports that named a token before its first dispute. Its position is replicated,
//! so any node continues it.

use std::collections::HashSet;
use std::time::Duration;

use nilhaven_api::limits::MAX_DISPUTED_REPORTS;
use nilhaven_crypto::Token;
use tokio::time::Instant;

use crate::api::store::{MAX_EXPORT_PAGE_BYTES, MAX_EXPORT_PAGE_SIZE, Store};
use crate::state::applied::State;
use crate::state::disputes::links::{Search, SearchProgress, parse_token};
use crate::state::disputes::rows::{DisputeChange, Table};
use crate::types::error::StoreError;

/// A change of the leader repeats at most this much of a scan.
const SCAN_STEP_DURATION: Duration = Duration::from_secs(1);
/// Bounds the log entry that advances a scan.
const MAX_SCANNED_TOKENS: usize = 4096;

/// What a token's search does next.
enum SearchStep {
    Commit(DisputeChange),
    /// No linked report has the identifier. The scan continues after this report ID.
    Scan(String),
    Finished,
}

fn read_search_step(state: &State, token: Token) -> std::io::Result<SearchStep> {
    let Some(search) = state.read_value::<Search>(&Table::Search.create_key(&token.0))? else {
        return Ok(SearchStep::Finished);
    };
    let records = match state.find_linked_identifier(token)? {
        Some(identifier) => {
            state.search_reports(&identifier, &search.listed_through, MAX_DISPUTED_REPORTS)?
        }
        // Also if the index lacks the token: a higher maximum age revives an expired report.
        None => return Ok(SearchStep::Scan(search.scanned_through)),
    };
    let report_ids = Vec::from_iter(records.into_iter().map(|record| record.report_id));
    let progress = match report_ids.get(MAX_DISPUTED_REPORTS - 1) {
        Some(last) => SearchProgress::ListedThrough(last.clone()),
        None => SearchProgress::Finished,
    };
    Ok(SearchStep::Commit(DisputeChange::Search {
        links: vec![(token, report_ids)],
        advanced_tokens: vec![token],
        progress,
    }))
}

impl Store {
    /// Finishes the search for `token`, unless that needs a scan. Then it returns the scan's position.
    pub(super) async fn search_linked_identifier(
        &self,
        token: Token,
    ) -> Result<Option<String>, StoreError> {
        loop {
            match (self.read_records(move |state| read_search_step(state, token))).await? {
                SearchStep::Commit(change) => drop(self.commit_dispute_change(change).await?),
                SearchStep::Scan(after) => return Ok(Some(after)),
                SearchStep::Finished => return Ok(None),
            }
        }
    }

    /// Advances all searches, and returns whether there were any that need a scan.
    pub(super) async fn advance_searches(&self) -> Result<bool, StoreError> {
        let read = |state: &State| {
            let rows =
                state.list_dispute_rows(Table::Search, &[], usize::MAX, |_: &Search| true)?;
            (rows.iter().map(|(id, _)| parse_token(id))).collect::<Result<Vec<_>, _>>()
        };
        let mut scans = Vec::new();
        for token in self.read_records(read).await? {
            scans.extend((self.search_linked_identifier(token).await?).map(|after| (after, token)));
        }
        // The furthest scan ends first, so that new disputes cannot delay it.
        let Some(after) = scans.iter().map(|(after, _)| after).max().cloned() else {
            return Ok(false);
        };
        let tokens =
            (scans.into_iter()).filter_map(|(other, token)| (other == after).then_some(token));
        let tokens = tokens.take(MAX_SCANNED_TOKENS).collect();
        self.scan_reports(after, tokens).await?;
        Ok(true)
    }

    /// Reads the reports after `after` for one step, half of which it sleeps, and links one for each of `tokens`.
    async fn scan_reports(
        &self,
        after: String,
        mut tokens: HashSet<Token>,
    ) -> Result<(), StoreError> {
        let (deadline, mut links) = (Instant::now() + SCAN_STEP_DURATION, Vec::new());
        let mut position = Some(after);
        while !tokens.is_empty()
            && Instant::now() < deadline
            && let Some(after) = position
        {
            let started_at = Instant::now();
            let scan_page = move |state: &State| {
                let page = state.read_reports(
                    Some(&after),
                    MAX_EXPORT_PAGE_SIZE,
                    MAX_EXPORT_PAGE_BYTES,
                )?;
                for record in &page {
                    for token in record.report.iter().flat_map(|report| &report.tokens) {
                        if tokens.remove(token) {
                            links.push((*token, vec![record.report_id.clone()]));
                        }
                    }
                }
                Ok((
                    tokens,
                    links,
                    page.last().map(|last| last.report_id.clone()),
                ))
            };
            (tokens, links, position) = self.read_records(scan_page).await?;
            tokio::time::sleep(started_at.elapsed()).await;
        }
        // A token with a match keeps its position, since that report may be retracted before its identifier is read.
        let change = DisputeChange::Search {
            links,
            advanced_tokens: Vec::from_iter(tokens),
            progress: position.map_or(SearchProgress::Finished, SearchProgress::ScannedThrough),
        };
        self.commit_dispute_change(change).await.map(drop)
    }
}
