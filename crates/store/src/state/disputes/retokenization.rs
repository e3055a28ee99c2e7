//! Moves a matched dispute to the token that replaces its own in a new normalization version.
//!
//! The move is a merge of the dispute with the new token, so write copies and followed backups repeat it.

use std::collections::BTreeMap;
use std::io;

use nilhaven_api::Decision;

use super::backup::{DisputePart, SavedDispute};
use super::decisions::MatchedDispute;
use super::rows::Table;
use crate::state::applied::State;
use crate::state::reports::retokenization::list_token_replacements;
use crate::state::transaction::Transaction;
use crate::types::report::StoredReport;

impl State {
    /// Returns the disputes about the tokens that `migrated` replaces, each with its new token and all of its reports.
    pub(crate) fn read_moved_disputes(
        &self,
        migrated: &[StoredReport],
    ) -> io::Result<Vec<SavedDispute>> {
        let mut replacements = BTreeMap::new();
        for report in migrated {
            let report_id = &report.content.report_id;
            let saved = self.read_record(report_id)?.and_then(|row| row.report);
            let pairs = saved.map_or(Vec::new(), |saved| list_token_replacements(&saved, report));
            for (token, former_token) in pairs {
                if !self.select_disputed_tokens(&[former_token]).is_empty() {
                    replacements.insert(former_token, (token, report_id));
                }
            }
        }
        if replacements.is_empty() {
            return Ok(Vec::new());
        }
        let is_moved = |dispute: &MatchedDispute| {
            replacements.contains_key(&dispute.token) && dispute.decision != Some(Decision::Retract)
        };
        let mut entries = Vec::new();
        for (_, dispute) in self.list_dispute_rows(Table::Matched, &[], usize::MAX, is_moved)? {
            let (id, (token, report_id)) = (dispute.compute_id(), replacements[&dispute.token]);
            // An unfinished search may not have linked the report yet.
            let (mut affected_ids, mut other_ids) = (Vec::new(), vec![report_id.clone()]);
            self.visit_links(dispute.token, "", |report_id, link| {
                match dispute.has_affected(id, &link) {
                    true => affected_ids.push(report_id.to_owned()),
                    false => other_ids.push(report_id.to_owned()),
                }
                Ok(true)
            })?;
            entries.push(SavedDispute::Matched(DisputePart {
                dispute: MatchedDispute { token, ..dispute },
                receipt: None,
                affected_ids,
                other_ids,
                service_level: 0,
            }));
        }
        Ok(entries)
    }
}

impl Transaction<'_> {
    /// Gives `dispute` the token of `part`, if a report of `part` has that instead of the dispute's.
    /// No report has the token of a `part` from before the retokenization, so that moves nothing.
    pub(super) fn move_dispute(
        &mut self,
        dispute: &mut MatchedDispute,
        part: &DisputePart,
    ) -> io::Result<()> {
        let (id, former_token, token) = (dispute.compute_id(), dispute.token, part.dispute.token);
        if token == former_token {
            return Ok(());
        }
        let report_ids = part.affected_ids.iter().chain(&part.other_ids);
        let mut is_replaced = false;
        for report_id in report_ids.clone() {
            let report = self.read_record(report_id)?.and_then(|row| row.report);
            is_replaced |= report.is_some_and(|report| {
                report.tokens.contains(&token) && !report.tokens.contains(&former_token)
            });
        }
        if !is_replaced {
            return Ok(());
        }
        self.add_token_reference(token, false)?;
        (dispute.token, dispute.suspension_count) = (token, 0);
        for report_id in report_ids {
            if self.set_suspension((former_token, report_id), id, false)? {
                self.update_suspension((id, dispute), report_id, true)?;
            }
        }
        self.remove_token_reference(former_token)
    }
}
