//! Replaces the identifiers and tokens of a saved report.

use std::borrow::Cow;
use std::io;

use nilhaven_crypto::Token;
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_scoring::ScorerSettings;

use super::search::list_search_keys;
use crate::state::applied::State;
use crate::state::schema::{RETOKENIZATION_KEY, Record, create_former_tokens_key};
use crate::state::transaction::Transaction;
use crate::types::codec::encode;
use crate::types::report::{ReportState, StoredReport};

/// The stored time of a retokenization until a log entry has had a time.
pub(crate) const UNKNOWN_TIME_MS: i64 = 0;

/// Returns each token of `migrated` that replaces one of `saved`, and the replaced token.
pub(crate) fn list_token_replacements(
    saved: &StoredReport,
    migrated: &StoredReport,
) -> Vec<(Token, Token)> {
    let find_replacement = |(identifier, former_token): (&NormalizedIdentifier, &Token)| {
        let current = identifier.resolve_alias()?;
        let identifiers = &migrated.content.identifiers;
        let index = identifiers.iter().position(|other| *other == current)?;
        Some((*migrated.tokens.get(index)?, *former_token))
    };
    let pairs = saved.content.identifiers.iter().zip(&saved.tokens);
    pairs.filter_map(find_replacement).collect()
}

impl Transaction<'_> {
    /// Returns false if the report is unknown, retracted or amended.
    pub(crate) fn retokenize_report(&mut self, migrated: &StoredReport) -> io::Result<bool> {
        let report_id = &migrated.content.report_id;
        let Some(record) = self.read_record(report_id)? else {
            return Ok(false);
        };
        let state = record.state;
        let Some(saved) = record.report.as_deref() else {
            // This operation has put the retracted content in the log again.
            self.record_erasure();
            return Ok(false);
        };
        // An amendment since the scan's read has brought other identifiers, in their current forms.
        if saved.content.revision != migrated.content.revision
            && saved.content.list_current_forms() != migrated.content.list_current_forms()
        {
            self.record_erasure();
            return Ok(false);
        }
        self.record_former_tokens(saved, migrated);
        let mut report = saved.clone();
        report
            .content
            .identifiers
            .clone_from(&migrated.content.identifiers);
        report.tokens.clone_from(&migrated.tokens);
        self.pending_rows
            .extend(list_search_keys(&self.state.search_key, saved).map(|key| (key, None)));
        self.pending_rows.extend(
            list_search_keys(&self.state.search_key, &report).map(|key| (key, Some(Vec::new()))),
        );
        self.update_links(saved, false)?;
        self.update_links(&report, true)?;
        let service_levels = match state {
            ReportState::Live => self.read_inherited_levels(saved, &report)?,
            _ => Vec::new(),
        };
        let replacement = Record::create_uncounted(Cow::Owned(report), record.history);
        // The old tokens stop counting and the new ones start in one transaction.
        self.write_record(report_id, record, ReportState::Expired)?;
        self.write_record(report_id, replacement, state)?;
        for (token, level) in service_levels {
            self.set_service_level(token, level)?;
        }
        Ok(true)
    }

    /// Returns the service levels with which the tokens of `migrated` start. A token of `saved` keeps
    /// its level, and an added form takes that of the reported form.
    fn read_inherited_levels(
        &mut self,
        saved: &StoredReport,
        migrated: &StoredReport,
    ) -> io::Result<Vec<(Token, u8)>> {
        let Some(scorer) = (self.progress.scorer.clone()).filter(ScorerSettings::uses_service)
        else {
            return Ok(Vec::new());
        };
        let mut levels = Vec::new();
        for (index, &token) in (0..migrated.content.identifiers.len()).zip(&migrated.tokens) {
            let source = match migrated.find_reported_form(index) {
                Some(reported) if !saved.tokens.contains(&token) => migrated.tokens[reported],
                _ => token,
            };
            let Some(mut level) = self.read_service_level(source)? else {
                continue;
            };
            if let Some(own_level) = self.read_service_level(token)?.filter(|&own| own != level) {
                // The service has not scored the reports of both forms together.
                level =
                    (scorer.mark_level_outdated(level)).max(scorer.mark_level_outdated(own_level));
            }
            levels.push((token, level));
        }
        Ok(levels)
    }

    /// A scoring service may know a report's case only by the tokens that `migrated` replaces.
    fn record_former_tokens(&mut self, saved: &StoredReport, migrated: &StoredReport) {
        let replacements = list_token_replacements(saved, migrated);
        if !replacements.is_empty()
            && (self.progress.scorer.as_ref()).is_none_or(ScorerSettings::uses_service)
        {
            let key = create_former_tokens_key(&saved.content.report_id);
            self.pending_rows.insert(key, Some(encode(&replacements)));
            self.write_retokenization_time();
        }
    }

    /// Gives the present time to a retokenization that was applied before the leader knew any.
    pub(crate) fn date_retokenization(&mut self) -> io::Result<()> {
        if self.read_value(RETOKENIZATION_KEY)? == Some(UNKNOWN_TIME_MS) {
            self.write_retokenization_time();
        }
        Ok(())
    }

    fn write_retokenization_time(&mut self) {
        let time_ms = self.unix_time_ms.unwrap_or(UNKNOWN_TIME_MS);
        self.pending_rows
            .insert(RETOKENIZATION_KEY.to_vec(), Some(encode(&time_ms)));
    }
}

impl State {
    /// Returns the Unix time at which a former token was last recorded, in milliseconds.
    pub(crate) fn read_retokenization_time(&self) -> io::Result<Option<i64>> {
        self.read_value(RETOKENIZATION_KEY)
    }

    /// Returns the distinct tokens that `token` has replaced in the reports `report_ids`.
    pub(crate) fn read_former_tokens(
        &self,
        token: Token,
        report_ids: &[String],
    ) -> io::Result<Vec<Token>> {
        let mut former_tokens = Vec::new();
        for report_id in report_ids {
            let replacements: Option<Vec<(Token, Token)>> =
                self.read_value(&create_former_tokens_key(report_id))?;
            let matching =
                (replacements.into_iter().flatten()).filter(|(current, _)| *current == token);
            former_tokens.extend(matching.map(|(_, former_token)| former_token));
        }
        former_tokens.sort_unstable();
        former_tokens.dedup();
        Ok(former_tokens)
    }
}
