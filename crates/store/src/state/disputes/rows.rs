//! The rows of disputes, and the changes to them. They hold tokens and report IDs, but no identifier.
//!
//! | key | value |
//! |---|---|
//! | `wo`, dispute ID | [`OwnDispute`] |
//! | `wd`, UTC day | the number of own disputes of that day |
//! | `wr`, notice ID | [`Receipt`], for every dispute in the consortium |
//! | `wu`, notice ID | the token of a flagged receipt that is not a matched dispute yet |
//! | `wi`, notice ID | [`MatchedDispute`] |
//! | `wf`, notice ID | empty, while that dispute's decision has further steps |
//! | `wt`, token | [`DisputedToken`](crate::state::disputes::links::DisputedToken) |
//! | `wq`, token | [`Search`](crate::state::disputes::links::Search) |
//! | `wl`, token, report ID | [`ReportLink`](crate::state::disputes::links::ReportLink) |
//! | `wm`, `ws` and `wv` | see [`crate::state::disputes::version_4`] |

use std::io;
use std::ops::Bound;

use nilhaven_api::limits::MAX_DISPUTES_PER_DAY;
use nilhaven_api::{Decision, DisputeCount};
use nilhaven_crypto::Token;
use nilhaven_crypto::sharing::Nonce;
use nilhaven_disputes::{Ballot, Notice, NoticeId, Offer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::backup::SavedDispute;
use super::decisions::{DecisionStep, MatchedDispute};
use super::links::{SearchProgress, parse_token};
use super::version_4::MatchedDisputeV4;
use crate::engine::database::convert_error;
use crate::state::applied::{RECORDS, State};
use crate::state::transaction::Transaction;
use crate::types::codec::{decode, encode};

/// The second byte of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(u8)]
pub(crate) enum Table {
    Own = b'o',
    DailyCount = b'd',
    Receipt = b'r',
    Unresolved = b'u',
    MatchedV4 = b'm',
    SuspendedV4 = b's',
    Matched = b'i',
    Unfinished = b'f',
    Token = b't',
    Search = b'q',
    Link = b'l',
    MigratedRevision = b'v',
}

impl Table {
    pub(crate) fn create_key(self, id: &[u8]) -> Vec<u8> {
        [&[b'w', self as u8], id].concat()
    }
}

/// A dispute that this member has opened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnDispute {
    /// The client's reference.
    pub dispute_id: String,
    /// Tells a retry from another dispute under the same ID.
    pub token: Token,
    /// What the relays get.
    pub offer: Offer,
    /// `None` until every member has voted, and then [`Self::NO_COUNT`] if one has abstained.
    pub count: Option<DisputeCount>,
}

impl OwnDispute {
    /// No sum gives this, since only flaggers review.
    pub const NO_COUNT: DisputeCount = DisputeCount {
        flagged_by: 0,
        reviewed_by: u32::MAX,
    };
}

/// This member's part in the count of one dispute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The dispute.
    pub notice: Notice,
    /// The Unix time of its arrival.
    pub received_at_ms: i64,
    /// Whether the member's level of the token was above 0 then, or would have been without a suspension.
    /// See also [`crate::Store::list_redelivered_notices`].
    pub is_flagged: bool,
    /// Whether the notice's manifest version had the same members as the newest one then.
    pub may_vote: bool,
    /// `None` until it is frozen.
    pub ballot: Option<Ballot>,
}

impl Receipt {
    /// Returns the Unix time at which this member's review period ends.
    pub fn get_review_end_ms(&self) -> i64 {
        self.received_at_ms + i64::from(self.notice.review_period_s) * 1000
    }
}

/// An operation on the rows. Repeating one changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DisputeChange {
    Open(OwnDispute),
    Close(Vec<(String, DisputeCount)>),
    Receive(Vec<(Receipt, Token)>),
    ResolveV4(NoticeId, Vec<String>),
    DecideV4 {
        id: NoticeId,
        decision: Decision,
        unix_ms: i64,
    },
    Freeze(Vec<NoticeId>, Nonce),
    Delete(Vec<(Table, Vec<u8>)>),
    RestoreV4(Vec<SavedDispute>),
    /// Makes flagged receipts matched disputes.
    Match(Vec<NoticeId>),
    Search {
        /// Reports that may name each token.
        links: Vec<(Token, Vec<String>)>,
        advanced_tokens: Vec<Token>,
        progress: SearchProgress,
    },
    Decide(DecisionStep),
    Lift(NoticeId, Vec<String>),
    /// Restores entries of a backup, or migrates rows of format 4.
    Merge(Vec<SavedDispute>),
    /// Flags receipts whose reports have returned after a loss. A frozen ballot stays.
    Flag(Vec<(NoticeId, Token)>),
}

impl DisputeChange {
    /// Returns the reports whose records it can change. Those of an operation of format 4 are in the
    /// migration that follows it.
    pub(crate) fn list_changed_reports(&self) -> Vec<String> {
        match self {
            Self::Decide(step) if step.decision == Decision::Retract => step.report_ids.clone(),
            Self::Merge(entries) => Vec::from_iter(
                entries
                    .iter()
                    .flat_map(SavedDispute::list_changed_reports)
                    .cloned(),
            ),
            _ => Vec::new(),
        }
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        encode(self).len()
    }
}

/// The result of opening or deciding a dispute.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DisputeOutcome {
    /// The change is made.
    Applied,
    /// The decision is made, and may have changed reports.
    Decided,
    /// The same change was made before.
    Duplicate,
    /// The ID has other content, or the dispute has a later decision.
    Conflict,
    /// The member has opened [`MAX_DISPUTES_PER_DAY`] disputes on that day.
    LimitReached,
    /// No matched dispute has the ID.
    NotFound,
    /// A decision of release 0.6.0 could not suspend a report with a future confirmation time.
    FutureConfirmation,
}

impl Transaction<'_> {
    pub(crate) fn change_disputes(&mut self, change: &DisputeChange) -> io::Result<DisputeOutcome> {
        match change {
            DisputeChange::Open(dispute) => return self.open_dispute(dispute),
            DisputeChange::Decide(step) => return self.apply_decision_step(step),
            DisputeChange::Close(counts) => {
                for (dispute_id, count) in counts {
                    self.close_dispute(dispute_id, *count)?;
                }
            }
            DisputeChange::Receive(receipts) => {
                for (receipt, token) in receipts {
                    self.save_receipt(receipt, token)?;
                }
            }
            DisputeChange::Flag(flags) => {
                for (id, token) in flags {
                    self.flag_receipt(*id, token)?;
                }
            }
            DisputeChange::Match(ids) => {
                for id in ids {
                    self.match_receipt(*id)?;
                }
            }
            DisputeChange::Search {
                links,
                advanced_tokens,
                progress,
            } => {
                for (token, report_ids) in links {
                    self.link_reports(*token, report_ids)?;
                }
                for token in advanced_tokens {
                    self.advance_search(*token, progress)?;
                }
            }
            DisputeChange::Freeze(ids, nonce) => {
                for id in ids {
                    self.freeze_ballot(*id, *nonce)?;
                }
            }
            DisputeChange::Delete(rows) => {
                for (table, id) in rows {
                    self.delete_outdated_row(*table, id)?;
                }
            }
            DisputeChange::Lift(id, report_ids) => {
                self.lift_suspensions(*id, report_ids)?;
                return Ok(DisputeOutcome::Decided);
            }
            DisputeChange::Merge(entries) => {
                for entry in entries {
                    self.merge_dispute(entry)?;
                }
                return Ok(DisputeOutcome::Decided);
            }
            DisputeChange::ResolveV4(id, report_ids) => self.resolve_dispute_v4(*id, report_ids)?,
            DisputeChange::DecideV4 {
                id,
                decision,
                unix_ms,
            } => {
                return self.decide_dispute_v4(*id, *decision, *unix_ms);
            }
            DisputeChange::RestoreV4(entries) => {
                for entry in entries {
                    self.restore_dispute_v4(entry)?;
                }
                return Ok(DisputeOutcome::Decided);
            }
        }
        Ok(DisputeOutcome::Applied)
    }

    pub(crate) fn read_row<T: DeserializeOwned>(
        &self,
        table: Table,
        id: &[u8],
    ) -> io::Result<Option<T>> {
        self.read_value(&table.create_key(id))
    }

    pub(crate) fn write_row(&mut self, table: Table, id: &[u8], value: &impl Serialize) {
        (self.pending_rows).insert(table.create_key(id), Some(encode(value)));
    }

    pub(crate) fn delete_row(&mut self, table: Table, id: &[u8]) {
        self.pending_rows.insert(table.create_key(id), None);
    }

    fn delete_outdated_row(&mut self, table: Table, id: &[u8]) -> io::Result<()> {
        match table {
            Table::Matched => self.delete_matched_dispute(id)?,
            // Another dispute has arrived since the row was listed.
            Table::Token | Table::Link
                if self.read_disputed_token(parse_token(id)?)?.dispute_count > 0 => {}
            _ => self.delete_row(table, id),
        }
        Ok(())
    }

    fn open_dispute(&mut self, dispute: &OwnDispute) -> io::Result<DisputeOutcome> {
        let (id, notice) = (dispute.dispute_id.as_bytes(), &dispute.offer.notice);
        if let Some(saved) = self.read_row::<OwnDispute>(Table::Own, id)? {
            let is_same = saved.token == dispute.token
                && saved.offer.notice.review_period_s == notice.review_period_s;
            return Ok(match is_same {
                // An equal offer is this node's own retry, after a change of leader.
                true if saved.offer == dispute.offer => DisputeOutcome::Applied,
                true => DisputeOutcome::Duplicate,
                false => DisputeOutcome::Conflict,
            });
        }
        let day = notice.get_unix_day().to_be_bytes();
        let count: u32 = self.read_row(Table::DailyCount, &day)?.unwrap_or(0);
        if count >= MAX_DISPUTES_PER_DAY {
            return Ok(DisputeOutcome::LimitReached);
        }
        self.write_row(Table::DailyCount, &day, &(count + 1));
        self.write_row(Table::Own, id, dispute);
        Ok(DisputeOutcome::Applied)
    }

    fn close_dispute(&mut self, dispute_id: &str, count: DisputeCount) -> io::Result<()> {
        if let Some(mut dispute) = self.read_row::<OwnDispute>(Table::Own, dispute_id.as_bytes())? {
            dispute.count.get_or_insert(count);
            self.write_row(Table::Own, dispute_id.as_bytes(), &dispute);
        }
        Ok(())
    }

    fn save_receipt(&mut self, receipt: &Receipt, token: &Token) -> io::Result<()> {
        let NoticeId(id) = receipt.notice.compute_id();
        if self.read_row::<Receipt>(Table::Receipt, &id)?.is_none() {
            self.write_row(Table::Receipt, &id, receipt);
            if receipt.is_flagged {
                self.write_row(Table::Unresolved, &id, token);
            }
        }
        Ok(())
    }

    fn flag_receipt(&mut self, NoticeId(id): NoticeId, token: &Token) -> io::Result<()> {
        let receipt = self.read_row::<Receipt>(Table::Receipt, &id)?;
        if let Some(mut receipt) = receipt.filter(|receipt| !receipt.is_flagged) {
            receipt.is_flagged = true;
            self.write_row(Table::Receipt, &id, &receipt);
            self.write_row(Table::Unresolved, &id, token);
        }
        Ok(())
    }

    fn match_receipt(&mut self, id: NoticeId) -> io::Result<()> {
        let token = self.read_row(Table::Unresolved, &id.0)?;
        self.delete_row(Table::Unresolved, &id.0);
        if let Some((token, receipt)) = token.zip(self.read_row(Table::Receipt, &id.0)?) {
            self.migrate_dispute(id)?;
            self.load_matched_dispute(&MatchedDispute::new(&receipt, token), true)?;
        }
        Ok(())
    }

    fn freeze_ballot(&mut self, NoticeId(id): NoticeId, nonce: Nonce) -> io::Result<()> {
        if let Some(mut receipt) = self.read_row::<Receipt>(Table::Receipt, &id)? {
            let matched = self.read_row::<MatchedDispute>(Table::Matched, &id)?;
            let matched_v4 = self.read_row::<MatchedDisputeV4>(Table::MatchedV4, &id)?;
            let is_reviewed = matched.is_some_and(|matched| matched.is_reviewed)
                || matched_v4.is_some_and(|matched| matched.is_reviewed);
            receipt.ballot.get_or_insert(Ballot {
                is_flagged: receipt.is_flagged,
                is_reviewed,
                nonce,
            });
            self.write_row(Table::Receipt, &id, &receipt);
        }
        Ok(())
    }
}

impl State {
    /// Passes the rows of `table` whose IDs are `prefix` and then a suffix that follows `after` to
    /// `visit`, with that suffix, while it returns true. After a prefix, the suffixes must be UTF-8.
    pub(crate) fn visit_dispute_rows<T: DeserializeOwned>(
        &self,
        table: Table,
        prefix: &[u8],
        after: &[u8],
        mut visit: impl FnMut(&[u8], T) -> io::Result<bool>,
    ) -> io::Result<()> {
        let start = table.create_key(prefix);
        let end = match prefix {
            [] => vec![b'w', table as u8 + 1],
            _ => [&start[..], &[0xff]].concat(),
        };
        let range = (
            Bound::Excluded([&start, after].concat()),
            Bound::Excluded(end),
        );
        for row in self.database.get_version()?.keyspaces[RECORDS].range(range) {
            let (key, value) = row.into_inner().map_err(convert_error)?;
            if !visit(&key[start.len()..], decode(&value)?)? {
                break;
            }
        }
        Ok(())
    }

    /// Returns the first `limit` rows of `table` whose IDs follow `after` and that pass `filter`, with their IDs.
    pub(crate) fn list_dispute_rows<T: DeserializeOwned>(
        &self,
        table: Table,
        after: &[u8],
        limit: usize,
        filter: impl Fn(&T) -> bool,
    ) -> io::Result<Vec<(Vec<u8>, T)>> {
        let mut page = Vec::new();
        self.visit_dispute_rows(table, &[], after, |id, value| {
            page.extend(filter(&value).then(|| (id.to_vec(), value)));
            Ok(page.len() < limit)
        })?;
        Ok(page)
    }
}
