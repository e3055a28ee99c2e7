//! The requests of clients. Each runs in its node's process, and checks its response.

use std::collections::BTreeMap;
use std::sync::Arc;

use nilhaven_api::{
    AuditAction, AuditEvent, AuditPosition, AuditQuery, Caller, Credential, Decision, LevelChange,
    Scope, ScopeSet, TokenError, TokenFreshness, TokenSecret,
};
use nilhaven_crypto::sealing::SealingKey;
use nilhaven_disputes::{NoticeId, Offer};
use nilhaven_manifest::MemberId;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio::time::Instant;

use super::aggregators::{DAY_MS, read_true_unix_ms};
use super::checker::{
    ABSENT, CREATED, CheckResult, Expiry, Ledger, REMOVED, Register, ReportHistory,
    get_decision_version,
};
use crate::tests::harness::{create_report, create_token};
use crate::{
    AuditKey, DisputeOutcome, Receipt, ReportRecord, RetractOutcome, SaveOutcome, Store,
    StoreError, StoredReport,
};

/// Each report also names one of this many tokens, whose numbers follow [`FIRST_SHARED_TOKEN`].
pub const SHARED_TOKEN_COUNT: u64 = 8;
pub const FIRST_SHARED_TOKEN: u64 = 1 << 32;
const OLD_EXPIRY_MS: i64 = 1_700_000_000_000;
const MAX_TOKEN_COUNT: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RequestKind {
    Save,
    Import,
    Stage,
    Amend,
    ChangeLevel,
    Retract,
    Purge,
    ReceiveDispute,
    Decide,
    CreateToken,
    RevokeToken,
    Audit,
    PruneAudit,
    Compact,
    ReadReport,
    Export,
    ReadToken,
    ReadAudit,
}

/// Each kind with its relative frequency.
pub const REQUEST_WEIGHTS: [(RequestKind, u32); 18] = {
    use RequestKind::*;
    [
        (Save, 40),
        (Import, 4),
        (Stage, 4),
        (Amend, 24),
        (ChangeLevel, 8),
        (Retract, 6),
        (Purge, 8),
        (ReceiveDispute, 8),
        (Decide, 12),
        (CreateToken, 4),
        (RevokeToken, 4),
        (Audit, 10),
        (PruneAudit, 2),
        (Compact, 1),
        (ReadReport, 30),
        (Export, 3),
        (ReadToken, 8),
        (ReadAudit, 3),
    ]
};

/// What the clients of one simulation share.
#[derive(Default)]
pub struct Clients {
    pub ledger: Mutex<Ledger>,
    /// The matched dispute of each report that has one.
    disputes: Mutex<BTreeMap<usize, Option<NoticeId>>>,
}

/// One request to one node.
pub struct Request {
    clients: Arc<Clients>,
    store: Store,
    started_at: Instant,
}

/// `Ok(false)` if the ledger has nothing to which the request applies.
type RequestResult = Result<bool, StoreError>;

fn format_report_id(number: usize) -> String {
    format!("case-{number}")
}

fn build_report(number: usize, revision: u64, expiry: Expiry) -> StoredReport {
    let shared_token = FIRST_SHARED_TOKEN + (number as u64 + revision) % SHARED_TOKEN_COUNT;
    let mut report = create_report(format_report_id(number), &[number as u64, shared_token]);
    (report.content.revision, report.content.amount_minor) = (revision, Some(revision));
    report.content.currency = Some("EUR".to_owned());
    report.content.expires_at_ms = match expiry {
        Expiry::LongAgo if revision == CREATED => Some(OLD_EXPIRY_MS),
        Expiry::Near(unix_ms) if revision == CREATED => Some(unix_ms),
        _ => None,
    };
    report
}

fn build_token(number: usize) -> (Caller, TokenSecret) {
    let holder = Caller {
        name: format!("token-{number}").parse().unwrap(),
        scopes: ScopeSet::new(&[Scope::Read]),
    };
    (
        holder,
        serde_json::from_value(format!("nh_{number:048x}").into()).unwrap(),
    )
}

/// Mostly draws one of the newest indexes, so that requests meet.
fn draw_index(count: usize) -> Option<usize> {
    let window = *[3, 12, count].choose(&mut rand::rng())?;
    (count > 0).then(|| rand::random_range(count.saturating_sub(window)..count))
}

#[track_caller]
pub fn assert_passed(result: CheckResult, subject: (&str, usize), history: &impl std::fmt::Debug) {
    if let Err(violation) = result {
        panic!(
            "{violation}, in {subject:?} at {:?}: {history:?}",
            Instant::now()
        );
    }
}

impl Request {
    pub fn new(clients: Arc<Clients>, store: Store) -> Self {
        Self {
            clients,
            store,
            started_at: Instant::now(),
        }
    }

    pub async fn send(&self, kind: RequestKind) -> RequestResult {
        match kind {
            RequestKind::Save | RequestKind::Import | RequestKind::Stage => {
                self.save_reports(kind).await
            }
            RequestKind::Amend => self.revise_report(None).await,
            RequestKind::ChangeLevel => self.revise_report(Some(rand::random_range(3..=4))).await,
            RequestKind::Retract => self.retract_report().await,
            RequestKind::Purge => self.purge_reports().await,
            RequestKind::ReceiveDispute => self.receive_dispute().await,
            RequestKind::Decide => self.decide_dispute().await,
            RequestKind::CreateToken => self.create_token().await,
            RequestKind::RevokeToken => self.revoke_token().await,
            RequestKind::Audit => self.record_audit_event().await,
            RequestKind::PruneAudit => self.prune_audit_log().await,
            RequestKind::Compact => self.store.request_compaction().await.map(|_| true),
            RequestKind::ReadReport => self.read_report().await,
            RequestKind::Export => self.export_reports().await.map(|_| true),
            RequestKind::ReadToken => self.read_tokens().await,
            RequestKind::ReadAudit => self.read_audit_log().await.map(|_| true),
        }
    }

    #[track_caller]
    fn check_report(&self, number: usize, check: impl FnOnce(&mut ReportHistory) -> CheckResult) {
        let report = &mut self.clients.ledger.lock().reports[number];
        assert_passed(check(report), ("report", number), report);
    }

    #[track_caller]
    fn check_token(&self, number: usize, check: impl FnOnce(&mut Register) -> CheckResult) {
        let token = &mut self.clients.ledger.lock().tokens[number];
        assert_passed(check(token), ("token", number), token);
    }

    pub fn count_reports(&self) -> usize {
        self.clients.ledger.lock().reports.len()
    }

    fn draw_report(&self) -> Option<usize> {
        draw_index(self.count_reports())
    }

    /// Draws a new report, or sometimes repeats the save of an earlier one.
    fn draw_save(&self) -> (usize, StoredReport) {
        let repeated = self.draw_report().filter(|_| rand::random_bool(0.25));
        let ledger = &mut *self.clients.ledger.lock();
        let number = repeated.unwrap_or_else(|| {
            let distance_ms = *[20_000, 10 * DAY_MS].choose(&mut rand::rng()).unwrap();
            let near_ms = read_true_unix_ms() + rand::random_range(-distance_ms..distance_ms);
            let expiries = [
                Expiry::Never,
                Expiry::Never,
                Expiry::LongAgo,
                Expiry::Near(near_ms),
            ];
            let mut report = ReportHistory::default();
            report.expiry = *expiries.choose(&mut rand::rng()).unwrap();
            report.may_be_purged = ledger.is_purge_sent && report.expiry == Expiry::LongAgo;
            report.revision.record_request(CREATED);
            report.content.record_request(CREATED);
            ledger.reports.push(report);
            ledger.reports.len() - 1
        });
        (
            number,
            build_report(number, CREATED, ledger.reports[number].expiry),
        )
    }

    async fn save_reports(&self, kind: RequestKind) -> RequestResult {
        let count = if kind == RequestKind::Save { 1 } else { 4 };
        let saves = BTreeMap::from_iter((0..count).map(|_| self.draw_save()));
        let reports = saves.values().cloned().collect();
        let (outcomes, positions) = match kind {
            RequestKind::Save => (self.store.save_reports(reports).await?, Vec::new()),
            RequestKind::Import => (self.store.import_reports(reports).await?, Vec::new()),
            _ => self.store.stage_reports(reports).await?,
        };
        for (&number, outcome) in itertools::zip_eq(saves.keys(), outcomes) {
            self.check_report(number, |report| {
                match outcome {
                    SaveOutcome::Retracted => {
                        return report.check_revision(REMOVED, self.started_at, true);
                    }
                    SaveOutcome::Created => report.check_creation(self.started_at)?,
                    SaveOutcome::Duplicate => {
                        (report.revision)
                            .check_version(report.revision.get_highest_sent(), self.started_at)?;
                    }
                    _ => return Err(format!("wrong outcome: {outcome:?} of a save")),
                }
                report.revision.record_acknowledgement(CREATED);
                report.content.record_acknowledgement(CREATED);
                Ok(())
            });
        }
        if kind == RequestKind::Stage {
            while !match self.store.commit_staged_reports(positions.clone()).await {
                Err(StoreError::StagedBatchesLost) => panic!("lost write: a staged batch"),
                result => result?,
            } {}
        }
        for &number in saves.keys() {
            (self.clients.ledger.lock().reports[number].counted_at)
                .get_or_insert_with(Instant::now);
        }
        Ok(true)
    }

    /// Sends the next revision, as an amendment or as a change to `level`.
    async fn revise_report(&self, level: Option<u8>) -> RequestResult {
        let Some(number) = self.draw_report() else {
            return Ok(false);
        };
        let revision = {
            let report = &mut self.clients.ledger.lock().reports[number];
            let revision = report.revision.get_highest_sent() + 1;
            report.revision.record_request(revision);
            match level {
                Some(level) => _ = report.levels.insert(revision, level),
                None => report.content.record_request(revision),
            }
            revision
        };
        let outcome = if level.is_some() {
            let change = LevelChange {
                report_id: format_report_id(number),
                revision,
                level,
            };
            self.store.change_levels(vec![change]).await?[0]
        } else {
            (self
                .store
                .amend_report(build_report(number, revision, Expiry::Never)))
            .await?
        };
        self.check_report(number, |report| match outcome {
            SaveOutcome::Amended | SaveOutcome::Duplicate => {
                if level.is_none() {
                    report.content.record_acknowledgement(revision);
                }
                report.check_revision(revision, self.started_at, true)
            }
            SaveOutcome::Conflict if report.revision.get_highest_sent() > revision => Ok(()),
            SaveOutcome::NotFound => report.check_revision(ABSENT, self.started_at, true),
            SaveOutcome::Retracted => report.check_revision(REMOVED, self.started_at, true),
            _ => Err(format!("wrong outcome: {outcome:?} of revision {revision}")),
        });
        Ok(true)
    }

    async fn retract_report(&self) -> RequestResult {
        let Some(number) = self.draw_report() else {
            return Ok(false);
        };
        (self.clients.ledger.lock().reports[number].revision).record_request(REMOVED);
        let outcome = self.store.retract_report(&format_report_id(number)).await?;
        self.check_report(number, |report| {
            // A repeated retraction of an unknown ID has the same outcome.
            if outcome == RetractOutcome::Unknown {
                report.content.check_version(ABSENT, self.started_at)?;
            }
            report.check_revision(REMOVED, self.started_at, true)
        });
        Ok(true)
    }

    async fn purge_reports(&self) -> RequestResult {
        {
            let ledger = &mut *self.clients.ledger.lock();
            ledger.is_purge_sent = true;
            for report in &mut ledger.reports {
                report.may_be_purged = report.expiry == Expiry::LongAgo;
            }
        }
        let before_ms = OLD_EXPIRY_MS + 1;
        let (_, after) = self.store.purge_reports(before_ms, before_ms, None).await?;
        for report in &mut self.clients.ledger.lock().reports {
            if after.is_none() && report.must_be_purged(self.started_at) {
                report.revision.record_acknowledgement(REMOVED);
            }
        }
        Ok(true)
    }

    async fn receive_dispute(&self) -> RequestResult {
        let is_eligible = |number: &usize| {
            self.clients.ledger.lock().reports[*number]
                .counted_at
                .is_some()
                && !self.clients.disputes.lock().contains_key(number)
        };
        let Some(number) = self.draw_report().filter(is_eligible) else {
            return Ok(false);
        };
        self.clients.disputes.lock().insert(number, None);
        let (token, unix_ms) = (create_token(number as u64), read_true_unix_ms());
        let key = SealingKey::generate(&mut rand::rng());
        let opened_at_s = (unix_ms / 1000) as u32;
        let offer = Offer::new(
            MemberId(0),
            &token,
            (1, &key),
            opened_at_s,
            60,
            &mut rand::rng(),
        );
        let receipt = Receipt {
            notice: offer.notice,
            received_at_ms: unix_ms,
            is_flagged: true,
            may_vote: true,
            ballot: None,
        };
        self.store.save_receipts(vec![(receipt, token)]).await?;
        while self.store.resolve_disputes().await? {}
        (self.clients.disputes.lock()).insert(number, Some(offer.notice.compute_id()));
        Ok(true)
    }

    async fn decide_dispute(&self) -> RequestResult {
        let disputes = self.clients.disputes.lock().clone().into_iter();
        let disputes = Vec::from_iter(disputes.filter_map(|(number, id)| Some((number, id?))));
        let Some((number, id)) = draw_index(disputes.len()).map(|index| disputes[index]) else {
            return Ok(false);
        };
        let decisions = [
            Decision::Suspend,
            Decision::Suspend,
            Decision::Suspend,
            Decision::Uphold,
            Decision::Retract,
        ];
        let decision = *decisions.choose(&mut rand::rng()).unwrap();
        let version = get_decision_version(Some(decision));
        {
            let report = &mut self.clients.ledger.lock().reports[number];
            report.decision.record_request(version);
            if decision == Decision::Retract {
                report.revision.record_request(REMOVED);
            }
        }
        let outcome = self.store.decide_dispute(id, decision).await?;
        self.check_report(number, |report| match outcome {
            DisputeOutcome::Decided | DisputeOutcome::Duplicate => {
                if decision == Decision::Retract {
                    report.revision.record_acknowledgement(REMOVED);
                }
                report.decision.check_write(version, self.started_at)
            }
            DisputeOutcome::Conflict if report.decision.get_highest_sent() > version => Ok(()),
            _ => Err(format!("wrong outcome: {outcome:?} of {decision:?}")),
        });
        Ok(true)
    }

    fn check_record(&self, number: usize, record: Option<&ReportRecord>) {
        self.check_report(number, |report| {
            let Some((record, saved)) =
                record.and_then(|record| Some((record, record.report.as_ref()?)))
            else {
                let revision = if record.is_some() { REMOVED } else { ABSENT };
                return report.check_revision(revision, self.started_at, false);
            };
            let (revision, content) = (saved.content.revision, saved.content.amount_minor.unwrap());
            report.check_revision(revision, self.started_at, false)?;
            report.content.check_read(content, self.started_at)?;
            report.check_suspension(!record.suspended_tokens.is_empty(), self.started_at)?;
            let mut expected = build_report(number, content, report.expiry);
            expected.content.revision = revision;
            expected.content.level = report.levels.get(&revision).copied();
            let is_expected =
                expected == *saved && (content == revision || expected.content.level.is_some());
            (is_expected.then_some(())).ok_or(format!("wrong content: in revision {revision}"))
        });
    }

    async fn read_report(&self) -> RequestResult {
        let Some(number) = self.draw_report() else {
            return Ok(false);
        };
        self.store.check_history_for_read().await?;
        let record = self.store.get_report(&format_report_id(number)).await?;
        self.check_record(number, record.as_ref());
        Ok(true)
    }

    pub async fn export_reports(&self) -> Result<Vec<ReportRecord>, StoreError> {
        self.store.check_history_for_read().await?;
        let mut records = BTreeMap::<String, ReportRecord>::new();
        while let after = records.keys().next_back().cloned()
            && let page = self.store.export_reports(after, 100).await?
            && !page.is_empty()
        {
            records.extend(
                page.into_iter()
                    .map(|record| (record.report_id.clone(), record)),
            );
        }
        for number in 0..self.count_reports() {
            self.check_record(number, records.get(&format_report_id(number)));
        }
        Ok(records.into_values().collect())
    }

    async fn create_token(&self) -> RequestResult {
        let number = {
            let tokens = &mut self.clients.ledger.lock().tokens;
            let repeated = draw_index(tokens.len());
            let number =
                repeated.filter(|_| tokens.len() == MAX_TOKEN_COUNT || rand::random_bool(0.25));
            let number = number.unwrap_or(tokens.len());
            tokens.resize(tokens.len().max(number + 1), Register::default());
            tokens[number].record_request(CREATED);
            number
        };
        let (holder, secret) = build_token(number);
        let result = self.store.create_api_token(holder, &secret, None).await?;
        self.check_token(number, |token| match result {
            Ok(_) => token.check_write(CREATED, self.started_at),
            Err(TokenError::AlreadyUsed) => token.check_version(REMOVED, self.started_at),
            Err(error) => Err(format!("wrong outcome: {error:?} of a creation")),
        });
        Ok(true)
    }

    async fn revoke_token(&self) -> RequestResult {
        let Some(number) = draw_index(self.clients.ledger.lock().tokens.len()) else {
            return Ok(false);
        };
        self.clients.ledger.lock().tokens[number].record_request(REMOVED);
        let result = self
            .store
            .revoke_api_token(build_token(number).0.name)
            .await?;
        self.check_token(number, |token| match result {
            Ok(_) => token.check_write(REMOVED, self.started_at),
            Err(TokenError::NotFound) => token.check_version(ABSENT, self.started_at),
            Err(error) => Err(format!("wrong outcome: {error:?} of a revocation")),
        });
        Ok(true)
    }

    /// Presents one token, and then lists all.
    pub async fn read_tokens(&self) -> RequestResult {
        let Some(number) = draw_index(self.clients.ledger.lock().tokens.len()) else {
            return Ok(false);
        };
        let (_, secret) = build_token(number);
        let credential = Credential::Secret(secret.as_str().as_bytes());
        let caller = self
            .store
            .find_caller(credential, TokenFreshness::Confirmed)
            .await?;
        // A node's copy of the table is as old as its lease.
        let due_at = self.started_at - crate::LEASE_DURATION;
        self.check_token(number, |token| match caller {
            Some(_) if token.get_acknowledged_before(due_at) == REMOVED => {
                Err("lost write: a revoked token is accepted".to_owned())
            }
            None if !token.was_sent(REMOVED) => token.check_version(ABSENT, self.started_at),
            _ => Ok(()),
        });
        let listed = self.store.list_api_tokens().await?;
        let token_count = self.clients.ledger.lock().tokens.len();
        for number in 0..token_count {
            let name = build_token(number).0.name.to_string();
            let version = match listed.iter().find(|token| token.name == name) {
                None => ABSENT,
                Some(token) if token.revoked => REMOVED,
                Some(_) => CREATED,
            };
            self.check_token(number, |token| token.check_read(version, self.started_at));
        }
        Ok(true)
    }

    async fn record_audit_event(&self) -> RequestResult {
        let number = {
            let entries = &mut self.clients.ledger.lock().audit_entries;
            entries
                .push_mut(Register::default())
                .record_request(CREATED);
            entries.len() - 1
        };
        let event = AuditEvent {
            allows_unverified: false,
            caller: "analyst".to_owned(),
            action: AuditAction::Retract,
            detail: None,
            reason: Some(number.to_string()),
            report_count: 0,
            report_ids: Vec::new(),
        };
        (self
            .store
            .record_audit_event(event, &AuditKey::derive(&[0; 32])))
        .await?;
        self.clients.ledger.lock().audit_entries[number].record_acknowledgement(CREATED);
        Ok(true)
    }

    /// Returns the position of each entry, by its number.
    pub async fn read_audit_log(&self) -> Result<BTreeMap<usize, AuditPosition>, StoreError> {
        self.store.check_history_for_read().await?;
        let query = AuditQuery {
            limit: Some(1000),
            ..AuditQuery::default()
        };
        let page = (self
            .store
            .read_audit_page(query, &AuditKey::derive(&[0; 32])))
        .await?;
        assert_eq!(page.next_after, None, "the audit log exceeds one page");
        let (mut positions, mut previous) = (BTreeMap::new(), page.pruned);
        for entry in &page.entries {
            let is_chained =
                entry.previous_hash == previous.hash && entry.hash == entry.compute_hash();
            assert!(
                is_chained,
                "wrong content: the audit chain breaks at {entry:?}"
            );
            previous = entry.get_position();
            let number: usize = entry.reason.as_ref().unwrap().parse().unwrap();
            let is_first = positions.insert(number, previous).is_none();
            assert!(is_first, "double count: audit entry {number}");
        }
        for (number, entry) in (self.clients.ledger.lock().audit_entries.iter_mut()).enumerate() {
            let result = match positions.contains_key(&number) {
                true => entry.check_read(CREATED, self.started_at),
                false if entry.was_sent(REMOVED) => Ok(()),
                false => entry.check_read(ABSENT, self.started_at),
            };
            assert_passed(result, ("audit entry", number), entry);
        }
        Ok(positions)
    }

    /// Prunes the older half of the log.
    async fn prune_audit_log(&self) -> RequestResult {
        let mut entries = Vec::from_iter(self.read_audit_log().await?);
        entries.sort_by_key(|(_, position)| position.sequence);
        entries.truncate(entries.len() / 2);
        let Some(&(_, through)) = entries.last() else {
            return Ok(false);
        };
        for &(number, _) in &entries {
            self.clients.ledger.lock().audit_entries[number].record_request(REMOVED);
        }
        if self.store.prune_audit_log(through).await?.is_some() {
            for (number, _) in entries {
                self.clients.ledger.lock().audit_entries[number].record_acknowledgement(REMOVED);
            }
        }
        Ok(true)
    }
}
