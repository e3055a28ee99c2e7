//! The member node as its HTTP server sees it.

use std::sync::atomic::Ordering;

use crate::Network;
use crate::clock::{convert_to_ms, read_clocks, read_monotonic};
use crate::member::dispute_backup::{decrypt_disputes, encrypt_disputes};
use crate::member::report_changes::{parse_position, summarize_changes};
use bytes::Bytes;
use nilhaven_api::BackupCheck;
use nilhaven_api::{
    AggregatorLink, AuditEvent, AuditPage, AuditPosition, AuditQuery, Caller, Credential,
    FieldError, Injection, ManifestReceipt, NodeStatus, NormalizedIdentifier, QueryExplanation,
    RefusalCause, ReportOutcome, StoreState, TokenBackup, TokenError, TokenFreshness, TokenInfo,
    TokenName, TokenRestoreReceipt, TokenSecret, ValidReport,
};
use nilhaven_attestation::AttestationError;
use nilhaven_config::parse_recommended_scorer;
use nilhaven_http::{
    InjectionDisabled, ManifestError, MemberBackend, NodeBackend, PurgeCursor, QueryError,
    QueryOutcome, ReportError, RetractOutcome, SavedReport, Unavailable, ValidQuery,
};
use nilhaven_manifest::NodeId;
use nilhaven_protocol::member::{AggregatorAddress, KeyState, MAX_CLOCK_DIFFERENCE_MS, MemberNode};
use nilhaven_protocol::message::Allowance;
use nilhaven_protocol::query::QueryId;
use nilhaven_protocol::time::MILLISECOND;
use nilhaven_scoring::ScorerSettings;
use nilhaven_store::{AuditKey, FenceError, StoreError, Unavailability};
use uuid::Uuid;

use crate::attestation::describe_wait;
use crate::member::node::Node;
use crate::member::reports::{convert_record, convert_write_error};

impl Node {
    pub fn describe_recovery_wait(&self) -> Option<String> {
        let foreign_peers = self.store.list_foreign_peers();
        if !foreign_peers.is_empty() && !self.store.is_ready() {
            return Some(format!(
                "this node's fingerprint key differs from that of the nodes {foreign_peers:?}; give every node the storage keys of the member's organization directory"
            ));
        }
        let Some(wait) = self.store.get_recovery_wait() else {
            return self.describe_history_fault();
        };
        Some(describe_wait(
            "the report store",
            wait,
            self.replica_count / 2 + 1,
            |node| format!("node {node}"),
        ))
    }

    fn differs_from_recommended(&self, scorer: &ScorerSettings) -> bool {
        let versions = self.manifests.get_versions();
        match parse_recommended_scorer(&versions.get_newest().manifest) {
            Ok(None) => false,
            Ok(Some(config)) => !ScorerSettings::new(&config).is_ok_and(|other| other == *scorer),
            Err(_) => true,
        }
    }

    fn get_store_state(&self) -> StoreState {
        let status = self.store.get_status();
        StoreState {
            ready: status.is_ready,
            role: format!("{:?}", status.role).to_lowercase(),
            leader: status.leader,
            connected_nodes: status.connected_peers.len() as u8 + 1,
            node_count: self.replica_count as u8,
            applied_index: status.applied_index.unwrap_or_default(),
            compacted_index: status.compacted_index,
            storage_key: status.storage_key.map(|id| id.to_string()),
            identifier_count: status.token_count,
            scorer_overridden: status.is_scorer_overridden,
            report_age_pending: self.store.is_report_age_pending(self.get_max_report_age()),
            restore_unfinished: self.store.awaits_restore(),
            scorer_differs_from_recommended: self
                .store
                .get_scorer()
                .is_some_and(|scorer| self.differs_from_recommended(&scorer)),
            unscored_count: status.unscored_count,
            rescored_index: status.rescored_index,
            failing_count: status.failing_count,
            sweep_position: (status.sweep_position).map(|hash| format!("{hash:016x}")),
            scoring_error: status.scoring_error,
            storage_error: status.storage_error,
            kept_quarantines: (self.store.list_kept_quarantines().iter())
                .map(|path| path.display().to_string())
                .collect(),
            clock_error: self.agreed_clock.describe_error(),
            ..self.get_history_status()
        }
    }
}

fn list_aggregator_links(state: &MemberNode, network: &Network) -> Vec<AggregatorLink> {
    let mut links = Vec::new();
    for (aggregator, entry) in (0..).zip(&state.get_versions().get_newest().manifest.aggregators) {
        for committee in 0..entry.addresses.len() as u8 {
            let health = state.get_link_health(
                AggregatorAddress {
                    committee,
                    aggregator,
                },
                read_monotonic(),
            );
            let known = health.unwrap_or_default();
            links.push(AggregatorLink {
                name: entry.name.clone(),
                committee,
                connected: health.is_some(),
                dial_error: network.get_endpoint().get_dial_error(NodeId::Aggregator {
                    aggregator,
                    committee,
                }),
                voting: known.is_voting,
                round_trip_ms: known.round_trip.map(convert_to_ms),
                key_share_verified: (known.key_state != KeyState::Unverified)
                    .then_some(known.key_state == KeyState::Verified),
            });
        }
    }
    links
}

impl NodeBackend for Node {
    fn list_not_ready_reasons(&self) -> Vec<String> {
        let has_quorums = self.driver.lock_node().has_quorums(read_clocks());
        let is_announced = self.driver.lock_node().is_responder_ready();
        let mut reasons = Vec::new();
        if !has_quorums {
            reasons.push(
                "no quorum of voting aggregators with verified key shares is reachable".to_owned(),
            );
        }
        let refusal = self.driver.lock_node().find_home_refusal(read_clocks());
        reasons.extend(refusal.map(super::log_record_file::describe_refusal));
        if self.driver.lock_node().awaits_time_confirmation() {
            reasons.push(super::log_record_file::UNCONFIRMED_TIME_REASON.to_owned());
        }
        let wait = self.describe_recovery_wait();
        reasons.extend(wait.clone());
        let awaits_bulk_change = self.store.awaits_report_age() || self.store.awaits_restore();
        if self.store.are_levels_withheld() && self.store.get_status().lease_age_ms.is_some() {
            reasons.push("the member's reports are being retokenized after an upgrade".to_owned());
        } else if self.store.awaits_first_sweep() {
            reasons.push("the scoring service has not finished its first sweep".to_owned());
        } else if awaits_bulk_change {
            // Like an approval, a sweep or a restore must not keep the load balancer's reports away.
        } else if wait.is_none() && self.store.is_expiry_uncertain() {
            let cause = self.agreed_clock.describe_error();
            let cause = cause.as_deref().unwrap_or("their expiry is overdue");
            reasons.push(format!("it is uncertain which reports count: {cause}"));
        } else if wait.is_none() && !self.store.is_ready() {
            reasons.push("the report store has not confirmed that it is up to date".to_owned());
        }
        if let Err(error) = self.store.check_fence()
            && (reasons.is_empty() || error == FenceError::LaterHistory)
        {
            reasons.push(error.to_string());
        }
        // A node that only awaits an approval must keep receiving reports from its load balancer.
        if reasons.is_empty()
            && !is_announced
            && !awaits_bulk_change
            && !self.manifests.get_versions().awaits_approval()
        {
            reasons.push("the node is not offering to score batches".to_owned());
        }
        if reasons.is_empty() && !self.standby.has_caught_up() {
            reasons.push(
                "the node is loading or fetching the standby tables that its siblings hold"
                    .to_owned(),
            );
        }
        self.driver.network.explain_not_ready_reasons(reasons)
    }

    fn can_serve_queries(&self) -> bool {
        let (state, now) = (self.driver.lock_node(), read_clocks());
        let has_fence_lease = self.store.check_fence() != Err(FenceError::NoLease);
        (state.reaches_any_committee(now) && has_fence_lease
            || state.has_working_sibling(now.monotonic) && self.store.knows_earlier_revocations())
            && !state.is_draining()
            && !state.refuses_all_new_queries(now)
            && self.store.has_confirmed_api_tokens()
    }

    async fn get_status(&self) -> NodeStatus {
        let versions = self.manifests.get_versions();
        let entry = versions.get_newest().manifest.get_member(self.member);
        let aggregators = list_aggregator_links(&self.driver.lock_node(), &self.driver.network);
        let endpoints = [self.driver.network.get_endpoint(), &self.standby.endpoint];
        let remaining_import_identifiers = self.count_remaining_import_identifiers();
        NodeStatus {
            remaining_import_identifiers,
            token_proof_key: Some(self.token_proof_key.format_id()),
            import_per_s: entry.map(|entry| entry.quotas.import_per_s),
            staged: entry.is_some_and(|entry| entry.is_staged),
            name: self.name.clone(),
            aggregators,
            decline_cause: self.declines.lock().get_recent_cause(read_monotonic()),
            coverage: Some(self.standby.get_coverage()),
            store: Some(self.get_store_state()),
            faults: self.faults.list_faults(),
            ..self
                .manifests
                .create_status(endpoints, self.list_not_ready_reasons())
        }
    }

    async fn find_caller(
        &self,
        credential: Credential<'_>,
        freshness: TokenFreshness,
    ) -> Result<Option<Caller>, Unavailable> {
        let caller = self.store.find_caller(credential, freshness).await;
        caller.map_err(|cause| match cause {
            Unavailability::UncertainTokenExpiry | Unavailability::UnknownRevocations | Unavailability::UnreadFence | Unavailability::NoFenceLease | Unavailability::UnknownToken => Unavailable(cause.to_string()),
            _ => Unavailable(format!(
                "the report store is unavailable, so the member's other nodes cannot confirm the bearer token: {cause}"
            ))
        })
    }

    async fn wait_for_revocations(&self) -> Result<(), Unavailable> {
        (self.store.wait_for_fenced_revocations().await)
            .map_err(|cause| Unavailable(cause.to_string()))
    }

    fn get_time_range(&self) -> nilhaven_api::TimeRange {
        self.store.get_time_range()
    }

    async fn get_manifest(&self) -> Bytes {
        self.manifests.get_latest_file()
    }

    async fn submit_manifest(&self, file: Bytes) -> Result<ManifestReceipt, ManifestError> {
        self.manifests.install(file).await
    }

    fn attest_disk(&self, incarnation: u64) -> Result<(), AttestationError> {
        self.store.attest_disk(incarnation)
    }

    fn start_trace(&self, request: nilhaven_api::TraceRequest) {
        self.tracer.start_recording(request);
    }

    fn get_trace(&self) -> Result<Bytes, nilhaven_http::TraceError> {
        self.tracer.get_recording()
    }

    fn set_variant(
        &self,
        variant: &nilhaven_api::Variant,
    ) -> Result<nilhaven_api::VariantReceipt, nilhaven_http::VariantError> {
        self.variant_base.apply_variant(variant, |tuning| {
            self.responder.apply_variant(variant)?;
            self.driver.update_node(|state| state.set_tuning(tuning));
            Ok(())
        })
    }

    fn set_injection(&self, injection: Injection) -> Result<(), InjectionDisabled> {
        self.driver.network.set_injection(&injection)?;
        let delay = u64::from(injection.scoring_delay_ms) * MILLISECOND;
        self.responder.extra_delay.store(delay, Ordering::Relaxed);
        Ok(())
    }
}

impl MemberBackend for Node {
    fn get_unix_ms(&self) -> u64 {
        (self
            .queries
            .state_copy
            .get_committee_unix_ms(read_monotonic()))
        .unwrap_or_else(|| self.driver.lock_node().get_committee_unix_ms(read_clocks()))
    }

    fn has_committee_time(&self) -> bool {
        self.queries.state_copy.has_committee_time() || self.driver.lock_node().has_committee_time()
    }

    fn get_member_secret(&self) -> [u8; 32] {
        *self.storage_keys.get_fingerprint_key().as_bytes()
    }

    fn get_backup_key(&self, key_id: Option<&str>) -> Result<nilhaven_api::BackupKey, FieldError> {
        super::backup_keys::get_backup_key(&self.storage_keys, key_id)
    }

    async fn approve_manifest(&self, hash: [u8; 32]) -> Result<Option<u32>, ReportError> {
        let result = self.manifests.approve_manifest(hash).await;
        result.map_err(|error| ReportError::NotSaved(format!("{error:#}")))
    }

    fn check_admission(&self, query_id: Uuid) -> Option<QueryOutcome> {
        if self.admission_filter.pass_query() {
            return None;
        }
        self.queries
            .log
            .record_shed_query(QueryId(query_id.into_bytes()), read_monotonic());
        Some(self.create_refusal(RefusalCause::Overloaded))
    }

    fn check_background_admission(
        &self,
        identifier_count: usize,
    ) -> Result<Option<QueryOutcome>, QueryError> {
        if !self.allows_background_queries {
            return Err(QueryError::BackgroundDisabled);
        }
        let has_passed =
            (self.admission_filter).pass_background_query(identifier_count, read_monotonic());
        Ok((!has_passed).then(|| self.create_refusal(RefusalCause::Overloaded)))
    }

    fn knows_revocations(&self) -> bool {
        // A node without aggregators can only forward, and is not replaced if its siblings serve.
        self.store.check_fence() != Err(FenceError::NoLease)
            || self.store.knows_earlier_revocations()
                && (self.driver.lock_node()).has_working_sibling(read_monotonic())
    }

    fn refuse_unconfirmed_query(&self) -> Option<QueryOutcome> {
        // There is no copy of `min_responders` before the first admitted query.
        let versions = self.manifests.get_versions();
        Some(QueryOutcome::Refusal {
            cause: RefusalCause::QuorumUnreachable,
            is_final: false,
            min_responders: versions.get_newest().manifest.min_responders,
        })
    }

    async fn explain_query(&self, query_id: Uuid) -> QueryExplanation {
        self.gather_attempts(query_id).await
    }

    fn get_flagged_log(&self) -> Option<&nilhaven_http::FlaggedLog> {
        Some(&self.flagged_log)
    }

    async fn list_flagged_queries(
        &self,
        after: Option<Uuid>,
        limit: usize,
    ) -> nilhaven_api::FlaggedQueryPage {
        self.gather_flagged_queries(after, limit).await
    }

    async fn query(&self, query: ValidQuery) -> Result<QueryOutcome, QueryError> {
        self.run_query(query).await
    }

    async fn save_reports(
        &self,
        reports: Vec<ValidReport>,
        allowance: nilhaven_api::Allowance,
    ) -> Result<Vec<ReportOutcome>, ReportError> {
        self.check_history_for_write(false).await?;
        self.tokenize_and_save(reports, convert_allowance(allowance))
            .await
    }

    async fn stage_reports(
        &self,
        reports: Vec<ValidReport>,
    ) -> Result<(Vec<ReportOutcome>, Vec<nilhaven_api::StagedPosition>), ReportError> {
        self.tokenize_and_stage(reports).await
    }

    async fn commit_staged_batches(
        &self,
        positions: Vec<nilhaven_api::StagedPosition>,
    ) -> Result<bool, ReportError> {
        self.commit_positions(&positions).await
    }

    async fn restore_reports(
        &self,
        reports: Vec<ValidReport>,
        token_proofs: Vec<String>,
        partial: Option<nilhaven_api::BackupVersion>,
        allowance: nilhaven_api::Allowance,
    ) -> Result<Vec<ReportOutcome>, ReportError> {
        self.check_history_for_write(true).await?;
        (self.tokenize_and_restore(
            reports,
            &token_proofs,
            partial,
            convert_allowance(allowance),
        ))
        .await
    }

    async fn finish_restore(
        &self,
        completion: nilhaven_api::RestoreCompletion,
    ) -> Result<u64, ReportError> {
        self.check_history_for_write(true).await?;
        (self.store.finish_restore(&completion.backups).await).map_err(convert_write_error)
    }

    async fn prove_tokens(&self, saved: &[SavedReport]) -> Result<Vec<String>, Unavailable> {
        let proofs = super::token_proofs::prove_tokens(&self.store, &self.token_proof_key, saved);
        proofs.await.map_err(convert_read_error)
    }

    async fn is_behind(&self) -> bool {
        self.store.wait_for_history_check().await == Err(nilhaven_store::HistoryError::Behind)
    }

    async fn restore_audit_entries(
        &self,
        restore: nilhaven_api::AuditRestore,
    ) -> Result<bool, ReportError> {
        self.check_history_for_write(true).await?;
        if restore.owner != self.token_backups.owner {
            return Ok(false);
        }
        (self.store.restore_audit_entries(restore.entries).await).map_err(convert_write_error)?;
        Ok(true)
    }

    async fn check_backup(&self, check: BackupCheck) -> Result<bool, Unavailable> {
        let result = match check {
            BackupCheck::AuditEntry(position) => self.store.covers_audit_entry(position).await,
            BackupCheck::Disputes(page) => {
                match decrypt_disputes(&self.storage_keys, &self.token_backups.owner, &page) {
                    Some(page) => self.store.has_disputes(&page).await,
                    None => Ok(false),
                }
            }
        };
        result.map_err(convert_read_error)
    }

    async fn accept_loss(&self, generation_id: Option<&str>) -> Result<bool, ReportError> {
        self.accept_loss_in(generation_id)
            .await
            .map_err(convert_write_error)
    }

    async fn get_report(
        &self,
        report_id: &str,
        allows_unverified: bool,
    ) -> Result<Option<SavedReport>, Unavailable> {
        if let Some(record) = self.store.get_report_for_scoring(report_id).await {
            return Ok(Some(convert_record(&self.store, record)));
        }
        self.check_history_for_read(allows_unverified).await?;
        let record = self.store.get_report(report_id).await;
        let records = Vec::from_iter(record.map_err(convert_read_error)?);
        Ok(self.convert_records(records).await.pop())
    }

    async fn get_report_for_restore(
        &self,
        report_id: &str,
    ) -> Result<Option<SavedReport>, Unavailable> {
        (self.check_history_for_write(true).await)
            .map_err(|error| Unavailable(error.to_string()))?;
        let record = self.store.get_report(report_id).await;
        Ok(record
            .map_err(convert_read_error)?
            .map(|record| convert_record(&self.store, record)))
    }

    async fn amend_report(&self, report: ValidReport) -> Result<ReportOutcome, ReportError> {
        self.check_history_for_write(false).await?;
        self.tokenize_and_amend(report).await
    }

    async fn change_levels(
        &self,
        changes: Vec<nilhaven_api::LevelChange>,
    ) -> Result<Vec<ReportOutcome>, ReportError> {
        self.check_history_for_write(false).await?;
        (self.store.change_levels(changes).await).map_err(convert_write_error)
    }

    async fn retract_report(
        &self,
        report_id: &str,
        revision: Option<u64>,
    ) -> Result<RetractOutcome, ReportError> {
        self.check_history_for_write(false).await?;
        let Some(revision) = revision else {
            return convert_retraction(self.store.retract_report(report_id).await);
        };
        let result = self.store.retract_revision(report_id, revision).await;
        (result.transpose()).map_or(Ok(RetractOutcome::Conflict), convert_retraction)
    }

    async fn restore_service_levels(
        &self,
        levels: Vec<(String, NormalizedIdentifier, u8)>,
    ) -> Result<bool, ReportError> {
        self.check_history_for_write(true).await?;
        (self.store.restore_service_levels(levels).await).map_err(convert_write_error)
    }

    async fn list_changes(
        &self,
        after: String,
    ) -> Result<(nilhaven_api::ChangeSummary, Vec<SavedReport>), Unavailable> {
        self.check_history_for_read(false).await?;
        let changes = self.store.read_change_page(parse_position(&after)).await;
        let changes = changes.map_err(convert_read_error)?;
        Ok((
            summarize_changes(&changes, &self.storage_keys, &self.token_backups.owner),
            self.convert_records(changes.records).await,
        ))
    }

    async fn back_up_disputes(
        &self,
        after: Vec<u8>,
    ) -> Result<nilhaven_api::DisputeBackupPage, Unavailable> {
        // The export of the reports decides whether an unverified store is accepted.
        self.check_history_for_read(true).await?;
        let page = self.store.back_up_disputes(after).await;
        let (page, last_key) = page.map_err(convert_read_error)?.unzip();
        let owner = &self.token_backups.owner;
        Ok(nilhaven_api::DisputeBackupPage {
            disputes: page.map(|page| encrypt_disputes(&self.storage_keys, owner, &page)),
            next_after: last_key.map(hex::encode),
        })
    }

    async fn back_up_suspensions(
        &self,
        report_ids: Vec<String>,
    ) -> Result<Vec<Option<nilhaven_api::EncryptedDisputes>>, Unavailable> {
        let pages = self.store.back_up_suspensions(report_ids).await;
        let (keys, owner) = (&self.storage_keys, &self.token_backups.owner);
        let encrypt_page = |page: Option<Vec<u8>>| Some(encrypt_disputes(keys, owner, &page?));
        Ok(Vec::from_iter(
            (pages.map_err(convert_read_error)?.into_iter()).map(encrypt_page),
        ))
    }

    async fn restore_disputes(
        &self,
        disputes: nilhaven_api::EncryptedDisputes,
    ) -> Result<bool, ReportError> {
        self.check_history_for_write(true).await?;
        let owner = &self.token_backups.owner;
        let Some(page) = decrypt_disputes(&self.storage_keys, owner, &disputes) else {
            return Ok(false);
        };
        (self.store.restore_disputes(&page).await).map_err(convert_write_error)?;
        Ok(true)
    }

    async fn restore_retractions(&self, report_ids: Vec<String>) -> Result<(), ReportError> {
        self.check_history_for_write(true).await?;
        let result = self.store.restore_retractions(report_ids).await;
        result.map(drop).map_err(convert_write_error)
    }

    async fn restore_purges(
        &self,
        purges: Vec<nilhaven_api::PurgedRevision>,
    ) -> Result<nilhaven_api::RetractionRestoreReceipt, ReportError> {
        self.check_history_for_write(true).await?;
        (self.store.restore_purges(purges).await).map_err(convert_write_error)
    }

    async fn export_reports(
        &self,
        after: Option<String>,
        limit: usize,
        allows_unverified: bool,
    ) -> Result<Vec<SavedReport>, Unavailable> {
        self.check_history_for_read(allows_unverified).await?;
        let records = self.store.export_reports(after, limit).await;
        let records = records.map_err(convert_read_error)?;
        Ok(self.convert_records(records).await)
    }

    async fn list_recent_reports(
        &self,
        after: Option<u64>,
        limit: usize,
        allows_unverified: bool,
    ) -> Result<(Vec<SavedReport>, Option<u64>), Unavailable> {
        self.check_history_for_read(allows_unverified).await?;
        let page = self.store.list_recent_reports(after, limit).await;
        let (records, next_after) = page.map_err(convert_read_error)?;
        Ok((self.convert_records(records).await, next_after))
    }

    async fn search_reports(
        &self,
        identifier: NormalizedIdentifier,
        after: Option<String>,
        limit: usize,
        allows_unverified: bool,
    ) -> Result<Vec<SavedReport>, Unavailable> {
        self.check_history_for_read(allows_unverified).await?;
        let records = self.store.search_reports(identifier, after, limit).await;
        let records = records.map_err(convert_read_error)?;
        Ok(self.convert_records(records).await)
    }

    async fn purge_reports(
        &self,
        before_ms: i64,
        after: Option<PurgeCursor>,
    ) -> Result<(u64, Option<PurgeCursor>), ReportError> {
        let proven_ms = self.agreed_clock.read_proven_unix_ms().await;
        let mut proven_ms = proven_ms.map_err(convert_write_error)?;
        // With a time ahead of the nodes', the caller vouches for none, and only their clocks would decide.
        let is_ahead = before_ms
            > self
                .store
                .get_time_range()
                .latest_ms
                .saturating_add(MAX_CLOCK_DIFFERENCE_MS as i64);
        if is_ahead && !self.agreed_clock.is_time_confirmed() {
            proven_ms = i64::MIN;
        }
        self.check_history_for_write(false).await?;
        self.store
            .purge_reports(before_ms, proven_ms, after)
            .await
            .map_err(convert_write_error)
    }

    async fn confirm_time(&self) -> Result<u64, ReportError> {
        let unix_ms = (self.agreed_clock.confirm_time().await).map_err(ReportError::NotSaved)?;
        self.driver.update_node(|node| node.confirm_time());
        Ok(unix_ms)
    }

    async fn request_compaction(&self) -> Result<u64, ReportError> {
        self.check_history_for_write(false).await?;
        self.store
            .request_compaction()
            .await
            .map_err(convert_write_error)
    }

    async fn request_rescoring(&self) -> Result<u64, ReportError> {
        self.check_history_for_write(false).await?;
        self.store
            .request_rescoring()
            .await
            .map_err(convert_write_error)
    }

    async fn record_audit_event(&self, event: AuditEvent) -> Result<(), Unavailable> {
        let key = AuditKey::derive(&self.get_member_secret());
        (self.store.record_audit_event(event, &key).await).map_err(convert_read_error)
    }

    async fn read_audit_page(
        &self,
        query: AuditQuery,
        allows_unverified: bool,
    ) -> Result<AuditPage, Unavailable> {
        self.check_history_for_read(allows_unverified).await?;
        let key = AuditKey::derive(&self.get_member_secret());
        (self.store.read_audit_page(query, &key).await).map_err(convert_read_error)
    }

    async fn prune_audit_log(
        &self,
        through: AuditPosition,
    ) -> Result<Option<AuditPosition>, ReportError> {
        self.check_history_for_write(false).await?;
        (self.store.prune_audit_log(through).await).map_err(convert_write_error)
    }

    async fn set_approval(
        &self,
        approval: nilhaven_api::Approval,
    ) -> Result<nilhaven_api::ApprovalOutcome, ReportError> {
        (self.store.set_approval(approval).await).map_err(convert_write_error)
    }

    async fn list_approvals(&self) -> Result<nilhaven_api::StoredApprovals, Unavailable> {
        (self.store.list_approvals().await).map_err(convert_read_error)
    }

    async fn create_token(
        &self,
        holder: Caller,
        secret: &TokenSecret,
        expires_at_ms: Option<i64>,
    ) -> Result<Result<TokenInfo, TokenError>, ReportError> {
        self.store
            .create_api_token(holder, secret, expires_at_ms)
            .await
            .map_err(convert_write_error)
    }

    async fn list_tokens(&self) -> Result<Vec<TokenInfo>, Unavailable> {
        self.store
            .list_api_tokens()
            .await
            .map_err(convert_read_error)
    }

    async fn revoke_token(
        &self,
        name: TokenName,
    ) -> Result<Result<TokenInfo, TokenError>, ReportError> {
        let result = self.store.revoke_api_token(name).await;
        self.token_backups.update_file().await;
        result.map_err(convert_write_error)
    }

    async fn back_up_tokens(&self) -> Result<TokenBackup, Unavailable> {
        let backup = self.token_backups.create_backup().await;
        backup.map_err(convert_read_error)
    }

    async fn restore_tokens(
        &self,
        backup: TokenBackup,
    ) -> Result<Result<TokenRestoreReceipt, FieldError>, ReportError> {
        let receipt = self.token_backups.restore_backup(backup).await;
        receipt.map_err(convert_write_error)
    }
}

fn convert_allowance(allowance: nilhaven_api::Allowance) -> Allowance {
    match allowance {
        nilhaven_api::Allowance::Live => Allowance::Live,
        nilhaven_api::Allowance::Import => Allowance::Import,
    }
}

fn convert_retraction(
    result: Result<nilhaven_store::RetractOutcome, StoreError>,
) -> Result<RetractOutcome, ReportError> {
    match result.map_err(convert_write_error)? {
        nilhaven_store::RetractOutcome::Unknown => Ok(RetractOutcome::NotFound),
        _ => Ok(RetractOutcome::Retracted),
    }
}

fn convert_read_error(error: StoreError) -> Unavailable {
    Unavailable(error.to_string())
}
