//! Keeps the scoring service's levels of a report that has expired by its age, which a higher maximum undoes.

use std::io;

use nilhaven_scoring::ScorerSettings;

use crate::state::schema::{Record, create_aged_levels_key};
use crate::state::transaction::Transaction;
use crate::types::codec::encode;
use crate::types::report::{ReportState, StoredReport};

impl Transaction<'_> {
    /// Like [`Self::write_record`], for a report that expires or counts again.
    pub(crate) fn write_expiry_state(
        &mut self,
        report_id: &str,
        record: Record,
        new_state: ReportState,
    ) -> io::Result<()> {
        let is_scored = |report: &&StoredReport| report.content.level.is_none();
        if let Some(report) = record.report.as_deref().filter(is_scored)
            && self.progress.uses_service()
            && !self.has_legacy_rules
        {
            match (record.state, new_state) {
                (ReportState::Live, ReportState::Expired) => self.save_aged_levels(report)?,
                (ReportState::Expired, ReportState::Live) => self.load_aged_levels(report)?,
                _ => {}
            }
        }
        self.write_record(report_id, record, new_state)
    }

    fn save_aged_levels(&mut self, report: &StoredReport) -> io::Result<()> {
        if (report.content.expires_at_ms.zip(self.unix_time_ms))
            .is_some_and(|(expires_at_ms, now_ms)| expires_at_ms <= now_ms)
        {
            return Ok(());
        }
        let mut levels = Vec::new();
        for &token in &report.tokens {
            levels.push(self.read_service_level(token)?.unwrap_or(0));
        }
        if (levels.iter()).any(|&level| ScorerSettings::get_last_answer(level) > Some(1)) {
            let key = create_aged_levels_key(&report.content.report_id);
            self.pending_rows.insert(key, Some(encode(&levels)));
        }
        Ok(())
    }

    /// A token that has other reports gets the higher of the two levels.
    fn load_aged_levels(&mut self, report: &StoredReport) -> io::Result<()> {
        let key = create_aged_levels_key(&report.content.report_id);
        let Some(levels) = self.read_value::<Vec<u8>>(&key)? else {
            return Ok(());
        };
        self.pending_rows.insert(key, None);
        let counted_tokens = self.list_counted_tokens(report)?;
        for (&token, level) in report.tokens.iter().zip(levels) {
            let stored_level = self.load_tally(token)?.service_level;
            if counted_tokens.contains(&token)
                && ScorerSettings::get_last_answer(level)
                    > ScorerSettings::get_last_answer(stored_level)
            {
                // The first call records the change of an entry that exists.
                self.set_service_level(token, level)?;
                let tally = self.load_tally(token)?;
                (tally.service_level, tally.live_service_level) = (level, None);
            }
        }
        Ok(())
    }
}
