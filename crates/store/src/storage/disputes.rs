//! The rows of disputes, and the changes to them. They hold tokens and report IDs, but no identifier.
//!
//! | key | value |
//! |---|---|
//! | `wo`, dispute ID | [`OwnDispute`] |
//! | `wd`, UTC day | the number of own disputes of that day |
//! | `wr`, notice ID | [`Receipt`], for every dispute in the consortium |
//! | `wu`, notice ID | the token of a flagged receipt whose reports have not been found yet |
//! | `wm`, notice ID | [`MatchedDispute`] |
//! | `ws`, report ID | [`SharedSuspension`] |

use std::io;
use std::ops::Bound;

use nilhaven_api::limits::{MAX_DISPUTES_PER_DAY, MAX_REVISION};
use nilhaven_api::{Decision, DisputeCount};
use nilhaven_crypto::Token;
use nilhaven_crypto::sharing::Nonce;
use nilhaven_disputes::{Ballot, Notice, NoticeId, Offer};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::dispute_backup::SavedDispute;
use super::engine::convert_error;
use super::expiry::CLOCK_TOLERANCE_MS;
use super::state::{RECORDS, State};
use super::transaction::Transaction;
use crate::codec::{decode, encode};
use crate::report::{ReportState, StoredReport};

/// The second byte of a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(u8)]
pub(crate) enum Table {
    Own = b'o',
    DailyCount = b'd',
    Receipt = b'r',
    Unresolved = b'u',
    Matched = b'm',
    Suspended = b's',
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
    /// `None` until every member has voted.
    pub count: Option<DisputeCount>,
}

/// This member's part in the count of one dispute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The dispute.
    pub notice: Notice,
    /// The Unix time of its arrival.
    pub received_at_ms: i64,
    /// Whether the member's level of the token was above 0 then.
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

/// A dispute about a token that this member flags.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchedDispute {
    /// The receipt, without its ballot.
    pub receipt: Receipt,
    /// The disputed token.
    pub token: Token,
    /// The reports that flagged it.
    pub report_ids: Vec<String>,
    /// The latest decision.
    pub decision: Option<Decision>,
    /// Whether the first decision was within the review period.
    pub(super) is_reviewed: bool,
    /// After `Suspend`, those that it takes part in; after another decision, those that it has lifted.
    pub(super) suspensions: Vec<Suspension>,
}

impl MatchedDispute {
    /// Returns whether the staff have yet to uphold or retract.
    pub fn is_pending(&self) -> bool {
        self.decision < Some(Decision::Uphold)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Suspension {
    pub report_id: String,
    /// The report's revision before the decision. A backup may have read the report that early.
    pub former_revision: u64,
    /// The expiry that the suspension has set. If the report has another one later, that stays.
    pub expires_at_ms: i64,
    pub former_expires_at_ms: Option<i64>,
}

/// A report's suspension, which lasts until each of the disputes that asked for it is decided.
#[derive(Serialize, Deserialize)]
pub(super) struct SharedSuspension {
    pub suspension: Suspension,
    pub dispute_ids: Vec<NoticeId>,
}

/// An operation on the rows. Repeating one changes nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum DisputeChange {
    Open(OwnDispute),
    Close(Vec<(String, DisputeCount)>),
    Receive(Vec<(Receipt, Token)>),
    /// The IDs of the reports on each notice's token.
    Resolve(NoticeId, Vec<String>),
    Decide {
        id: NoticeId,
        decision: Decision,
        unix_ms: i64,
    },
    Freeze(Vec<NoticeId>, Nonce),
    Delete(Vec<(Table, Vec<u8>)>),
    /// It must follow the restore of the reports.
    Restore(Vec<SavedDispute>),
}

impl DisputeChange {
    /// Returns the matched disputes whose reports it can change.
    pub(crate) fn list_decided_disputes(&self) -> Vec<NoticeId> {
        let get_id = |dispute: &SavedDispute| match dispute {
            SavedDispute::Matched(dispute, _) => Some(dispute.receipt.notice.compute_id()),
            SavedDispute::Own(_) => None,
        };
        match self {
            Self::Decide { id, .. } => vec![*id],
            Self::Restore(disputes) => disputes.iter().filter_map(get_id).collect(),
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
    /// A report cannot be suspended, because its expiry must follow its confirmation time.
    FutureConfirmation,
}

impl Transaction<'_> {
    pub(super) fn change_disputes(&mut self, change: &DisputeChange) -> io::Result<DisputeOutcome> {
        match change {
            DisputeChange::Open(dispute) => return self.open_dispute(dispute),
            DisputeChange::Decide {
                id,
                decision,
                unix_ms,
            } => return self.decide_dispute(*id, *decision, *unix_ms),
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
            DisputeChange::Resolve(id, report_ids) => self.resolve_dispute(*id, report_ids)?,
            DisputeChange::Freeze(ids, nonce) => {
                for id in ids {
                    self.freeze_ballot(*id, *nonce)?;
                }
            }
            DisputeChange::Delete(rows) => {
                let keys = rows.iter().map(|(table, id)| (table.create_key(id), None));
                self.pending_rows.extend(keys);
            }
            DisputeChange::Restore(disputes) => {
                for dispute in disputes {
                    self.restore_dispute(dispute)?;
                }
                return Ok(DisputeOutcome::Decided);
            }
        }
        Ok(DisputeOutcome::Applied)
    }

    pub(super) fn read_row<T: DeserializeOwned>(
        &self,
        table: Table,
        id: &[u8],
    ) -> io::Result<Option<T>> {
        self.read_value(&table.create_key(id))
    }

    pub(super) fn write_row(&mut self, table: Table, id: &[u8], value: &impl Serialize) {
        (self.pending_rows).insert(table.create_key(id), Some(encode(value)));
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

    fn resolve_dispute(&mut self, NoticeId(id): NoticeId, report_ids: &[String]) -> io::Result<()> {
        let token = self.read_row(Table::Unresolved, &id)?;
        let receipt = self.read_row(Table::Receipt, &id)?;
        (self.pending_rows).insert(Table::Unresolved.create_key(&id), None);
        let is_restored = (self.read_row::<MatchedDispute>(Table::Matched, &id)?).is_some();
        let is_new = !report_ids.is_empty() && !is_restored;
        if let Some((token, receipt)) = token.zip(receipt).filter(|_| is_new) {
            let dispute = MatchedDispute {
                receipt: Receipt {
                    ballot: None,
                    ..receipt
                },
                token,
                report_ids: report_ids.to_vec(),
                decision: None,
                is_reviewed: false,
                suspensions: Vec::new(),
            };
            self.write_row(Table::Matched, &id, &dispute);
        }
        Ok(())
    }

    fn freeze_ballot(&mut self, NoticeId(id): NoticeId, nonce: Nonce) -> io::Result<()> {
        if let Some(mut receipt) = self.read_row::<Receipt>(Table::Receipt, &id)? {
            let matched = self.read_row::<MatchedDispute>(Table::Matched, &id)?;
            receipt.ballot.get_or_insert(Ballot {
                is_flagged: receipt.is_flagged,
                is_reviewed: matched.is_some_and(|matched| matched.is_reviewed),
                nonce,
            });
            self.write_row(Table::Receipt, &id, &receipt);
        }
        Ok(())
    }

    pub(super) fn decide_dispute(
        &mut self,
        NoticeId(id): NoticeId,
        decision: Decision,
        unix_ms: i64,
    ) -> io::Result<DisputeOutcome> {
        let Some(mut dispute) = self.read_row::<MatchedDispute>(Table::Matched, &id)? else {
            return Ok(DisputeOutcome::NotFound);
        };
        match dispute.decision.cmp(&Some(decision)) {
            std::cmp::Ordering::Less => {}
            std::cmp::Ordering::Equal => return Ok(DisputeOutcome::Duplicate),
            std::cmp::Ordering::Greater => return Ok(DisputeOutcome::Conflict),
        }
        let mut ended_suspensions = Vec::new();
        for suspension in std::mem::take(&mut dispute.suspensions) {
            ended_suspensions.extend(self.leave_suspension(NoticeId(id), &suspension.report_id)?);
        }
        match decision {
            Decision::Suspend => {
                let reports = self.list_disputed_reports(&dispute)?;
                let is_unconfirmed = |(report, state): &(StoredReport, ReportState)| {
                    *state == ReportState::Live && report.content.confirmed_at_ms >= unix_ms
                };
                if reports.iter().any(is_unconfirmed) {
                    return Ok(DisputeOutcome::FutureConfirmation);
                }
                for (report, state) in reports {
                    let suspension = self.suspend_report(NoticeId(id), &report, state, unix_ms)?;
                    dispute.suspensions.extend(suspension);
                }
            }
            Decision::Uphold => {}
            Decision::Retract => {
                for (report, _) in self.list_disputed_reports(&dispute)? {
                    self.retract_report(&report.content.report_id)?;
                }
            }
        }
        // A retraction spares the reports that no longer name the token, so it lifts theirs too.
        for suspension in ended_suspensions {
            (dispute.suspensions).extend(self.lift_suspension(suspension)?);
        }
        dispute.is_reviewed |= unix_ms <= dispute.receipt.get_review_end_ms();
        dispute.decision = Some(decision);
        self.write_row(Table::Matched, &id, &dispute);
        Ok(DisputeOutcome::Decided)
    }

    /// Returns the reports of `dispute` that still name its token.
    fn list_disputed_reports(
        &self,
        dispute: &MatchedDispute,
    ) -> io::Result<Vec<(StoredReport, ReportState)>> {
        let mut reports = Vec::new();
        for report_id in &dispute.report_ids {
            let report = self.read_live_or_expired_report(report_id)?;
            reports.extend(report.filter(|(report, _)| report.tokens.contains(&dispute.token)));
        }
        Ok(reports)
    }

    pub(super) fn read_live_or_expired_report(
        &self,
        report_id: &str,
    ) -> io::Result<Option<(StoredReport, ReportState)>> {
        let record = self.read_record(report_id)?;
        Ok(record.and_then(|record| Some((record.report?.into_owned(), record.state))))
    }

    /// Adds `dispute_id` to the suspension of `report`, or starts one unless it has expired otherwise.
    fn suspend_report(
        &mut self,
        dispute_id: NoticeId,
        report: &StoredReport,
        state: ReportState,
        unix_ms: i64,
    ) -> io::Result<Option<Suspension>> {
        let content = &report.content;
        let key = content.report_id.as_bytes();
        let mut shared = match self.read_row::<SharedSuspension>(Table::Suspended, key)? {
            Some(shared) if content.expires_at_ms == Some(shared.suspension.expires_at_ms) => {
                shared
            }
            _ if state != ReportState::Live => return Ok(None),
            _ => {
                // The margin puts the expiry behind the leader's clock too.
                let expires_at_ms = (unix_ms - CLOCK_TOLERANCE_MS).max(content.confirmed_at_ms + 1);
                self.replace_expiry(report, state, Some(expires_at_ms))?;
                SharedSuspension {
                    suspension: Suspension {
                        report_id: content.report_id.clone(),
                        former_revision: content.revision,
                        expires_at_ms,
                        former_expires_at_ms: content.expires_at_ms,
                    },
                    dispute_ids: Vec::new(),
                }
            }
        };
        shared.dispute_ids.push(dispute_id);
        self.write_row(Table::Suspended, key, &shared);
        Ok(Some(shared.suspension))
    }

    /// Removes `dispute_id` from the suspension of `report_id`, and returns that if it was the last.
    fn leave_suspension(
        &mut self,
        dispute_id: NoticeId,
        report_id: &str,
    ) -> io::Result<Option<Suspension>> {
        let key = report_id.as_bytes();
        let Some(mut shared) = self.read_row::<SharedSuspension>(Table::Suspended, key)? else {
            return Ok(None);
        };
        shared.dispute_ids.retain(|id| *id != dispute_id);
        if !shared.dispute_ids.is_empty() {
            self.write_row(Table::Suspended, key, &shared);
            return Ok(None);
        }
        (self.pending_rows).insert(Table::Suspended.create_key(key), None);
        Ok(Some(shared.suspension))
    }

    /// Returns `None` if the report has another expiry by now.
    fn lift_suspension(&mut self, mut suspension: Suspension) -> io::Result<Option<Suspension>> {
        match self.read_live_or_expired_report(&suspension.report_id)? {
            Some((report, state))
                if report.content.expires_at_ms == Some(suspension.expires_at_ms) =>
            {
                self.replace_expiry(&report, state, suspension.former_expires_at_ms)?;
                suspension.former_revision = report.content.revision;
                Ok(Some(suspension))
            }
            _ => Ok(None),
        }
    }

    pub(super) fn replace_expiry(
        &mut self,
        saved: &StoredReport,
        state: ReportState,
        expires_at_ms: Option<i64>,
    ) -> io::Result<()> {
        let mut amended = saved.clone();
        amended.content.expires_at_ms = expires_at_ms;
        amended.content.revision = MAX_REVISION.min(saved.content.revision + 1);
        self.replace_report(saved, state, &amended)
    }
}

impl State {
    /// Returns the first `limit` rows of `table` whose IDs follow `after` and that pass `filter`, with their IDs.
    pub(crate) fn list_dispute_rows<T: DeserializeOwned>(
        &self,
        table: Table,
        after: &[u8],
        limit: usize,
        filter: impl Fn(&T) -> bool,
    ) -> io::Result<Vec<(Vec<u8>, T)>> {
        let range = (
            Bound::Excluded(table.create_key(after)),
            Bound::Excluded(vec![b'w', table as u8 + 1]),
        );
        let version = self.database.get_version()?;
        let (mut rows, mut page) = (version.keyspaces[RECORDS].range(range), Vec::new());
        while page.len() < limit
            && let Some(row) = rows.next()
        {
            let (key, value) = row.into_inner().map_err(convert_error)?;
            let value = Some(decode(&value)?).filter(&filter);
            page.extend(value.map(|value| (key[2..].to_vec(), value)));
        }
        Ok(page)
    }
}
