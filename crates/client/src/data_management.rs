//! The calls for searching, erasure, rescoring and API tokens.

use nilhaven_api::{
    BackupKey, BackupKeyRequest, CompactionReceipt, CompactionRequest, CreatedToken,
    LossAcceptanceReceipt, LossAcceptanceRequest, PurgeRequest, PurgeResponse, ReportPage,
    ReportReceipt, ReportSearchRequest, RescoringReceipt, RescoringRequest, RetractionRestore,
    RetractionRestoreReceipt, Scope, TimeConfirmationReceipt, TimeConfirmationRequest, TokenBackup,
    TokenInfo, TokenList, TokenRequest, TokenRestoreReceipt, TokenSecret, parse_token_name,
};
use reqwest::Method;

use crate::request::Request;
use crate::{Client, ClientError};

impl Client {
    /// Returns one page of the member's own reports on an identifier.
    pub async fn search_reports(
        &self,
        search: &ReportSearchRequest,
    ) -> Result<ReportPage, ClientError> {
        self.execute(Request::new(Method::POST, "v1/report-searches").with_json(search))
            .await
    }

    /// Returns up to `limit` of the member's 10,000 latest saves, newest first. `after` is the previous
    /// page's `next_after`.
    pub async fn list_recent_reports(
        &self,
        after: Option<&str>,
        limit: usize,
    ) -> Result<ReportPage, ClientError> {
        let request = Request::new(Method::GET, "v1/reports")
            .with_parameter("order", "newest")
            .with_parameter("after", after.unwrap_or_default());
        self.execute(request.with_parameter("limit", limit)).await
    }

    /// Retracts one page of expired reports. The count omits any attempt whose response was lost.
    pub async fn purge_reports(&self, purge: &PurgeRequest) -> Result<PurgeResponse, ClientError> {
        self.execute(Request::new(Method::POST, "v1/report-purges").with_json(purge))
            .await
    }

    /// Asks every node of the member to remove erased content from its files now.
    pub async fn request_compaction(&self) -> Result<CompactionReceipt, ClientError> {
        self.execute(Request::new(Method::POST, "v1/compactions").with_json(&CompactionRequest {}))
            .await
    }

    /// Confirms that the wall clocks are right, although they differ from the time that the member's nodes observed.
    pub async fn confirm_time(&self) -> Result<TimeConfirmationReceipt, ClientError> {
        let request = Request::new(Method::POST, "v1/time-confirmations");
        self.execute(request.with_json(&TimeConfirmationRequest {}))
            .await
    }

    /// Has the member's scoring service score every reported identifier again.
    pub async fn request_rescoring(&self) -> Result<RescoringReceipt, ClientError> {
        self.execute(Request::new(Method::POST, "v1/rescorings").with_json(&RescoringRequest {}))
            .await
    }

    /// Gives a store that is behind the scoring service's levels from a backup.
    pub async fn restore_service_levels(
        &self,
        restore: &nilhaven_api::ServiceLevelRestore,
    ) -> Result<nilhaven_api::ServiceLevelReceipt, ClientError> {
        self.execute(Request::new(Method::POST, "v1/service-level-restores").with_json(restore))
            .await
    }

    /// Like [`Self::retract_report`], for a retraction from a backup. A store that is behind takes it too.
    pub async fn restore_retraction(&self, report_id: &str) -> Result<ReportReceipt, ClientError> {
        let request = Request::for_report_id(Method::DELETE, report_id)?;
        self.execute(request.with_parameter("restore", true)).await
    }

    /// Like [`Self::restore_retraction`], for up to 1,000 IDs.
    pub async fn restore_retractions(
        &self,
        restore: &RetractionRestore,
    ) -> Result<RetractionRestoreReceipt, ClientError> {
        self.execute(Request::new(Method::POST, "v1/retraction-restores").with_json(restore))
            .await
    }

    /// Returns the first reports that have changed after the position `after`, which may be empty.
    pub async fn list_report_changes(
        &self,
        after: &str,
    ) -> Result<nilhaven_api::ReportChanges, ClientError> {
        let request = Request::new(Method::GET, "v1/report-changes")
            .with_parameter("backup_version", nilhaven_api::BACKUP_VERSION);
        self.execute(request.with_parameter("after", after)).await
    }

    /// Returns the page of the member's encrypted disputes that follows `after`.
    pub async fn back_up_disputes(
        &self,
        after: &str,
    ) -> Result<nilhaven_api::DisputeBackupPage, ClientError> {
        let request = Request::new(Method::GET, "v1/dispute-backup");
        self.execute(request.with_parameter("after", after)).await
    }

    /// Adds disputes from [`Self::back_up_disputes`], after the reports of the same backup.
    pub async fn restore_disputes(
        &self,
        disputes: &nilhaven_api::EncryptedDisputes,
    ) -> Result<nilhaven_api::DisputeRestoreReceipt, ClientError> {
        self.execute(Request::new(Method::POST, "v1/dispute-backup").with_json(disputes))
            .await
    }

    /// Adds the entries of a backup that the member's audit log lacks.
    pub async fn restore_audit_entries(
        &self,
        restore: &nilhaven_api::AuditRestore,
    ) -> Result<nilhaven_api::AuditRestoreReceipt, ClientError> {
        self.execute(Request::new(Method::POST, "v1/audit-restores").with_json(restore))
            .await
    }

    /// Asks whether the member has a part of a backup.
    pub async fn check_backup(
        &self,
        check: &nilhaven_api::BackupCheck,
    ) -> Result<nilhaven_api::BackupCheckReceipt, ClientError> {
        self.execute(Request::new(Method::POST, "v1/backup-checks").with_json(check))
            .await
    }

    /// Returns the key of the backup with `key_id`, or else a new one.
    pub async fn fetch_backup_key(&self, key_id: Option<String>) -> Result<BackupKey, ClientError> {
        let request = Request::new(Method::POST, "v1/backup-keys");
        self.execute(request.with_json(&BackupKeyRequest { key_id }))
            .await
    }

    /// Has a member whose store is behind start a new history from the store's present contents.
    pub async fn accept_loss(&self) -> Result<LossAcceptanceReceipt, ClientError> {
        self.accept_loss_of(&LossAcceptanceRequest::default()).await
    }

    /// Like [`Self::accept_loss`], for the store that `acceptance` identifies.
    pub async fn accept_loss_of(
        &self,
        acceptance: &LossAcceptanceRequest,
    ) -> Result<LossAcceptanceReceipt, ClientError> {
        let request = Request::new(Method::POST, "v1/loss-acceptances");
        self.execute(request.with_json(acceptance)).await
    }

    /// Ends the restores of the batches whose [`nilhaven_api::ReportBatchRequest::partial`] is in `completion`.
    pub async fn finish_restore(
        &self,
        completion: &nilhaven_api::RestoreCompletion,
    ) -> Result<nilhaven_api::RestoreCompletionReceipt, ClientError> {
        let request = Request::new(Method::POST, "v1/restore-completions");
        self.execute(request.with_json(completion)).await
    }

    /// Creates an API token. All attempts carry one new secret, which cannot be read again.
    pub async fn create_token(
        &self,
        name: &str,
        scopes: &[Scope],
    ) -> Result<CreatedToken, ClientError> {
        (self.create_token_with_secret(name, scopes, TokenSecret::generate())).await
    }

    /// Like [`Self::create_token`]. After a transient error, which leaves it open whether the token
    /// exists, the call can be repeated with the same `secret`.
    pub async fn create_token_with_secret(
        &self,
        name: &str,
        scopes: &[Scope],
        secret: TokenSecret,
    ) -> Result<CreatedToken, ClientError> {
        self.create_token_from(TokenRequest {
            name: name.to_owned(),
            scopes: scopes.to_vec(),
            token: Some(secret),
            expires_at: None,
        })
        .await
    }

    /// Like [`Self::create_token_with_secret`], with an optional expiry time. It generates a missing secret.
    pub async fn create_token_from(
        &self,
        mut token: TokenRequest,
    ) -> Result<CreatedToken, ClientError> {
        token.token.get_or_insert_with(TokenSecret::generate);
        self.execute(Request::new(Method::POST, "v1/tokens").with_json(&token))
            .await
    }

    /// Returns the member's API tokens, revoked ones included.
    pub async fn list_tokens(&self) -> Result<TokenList, ClientError> {
        self.execute(Request::new(Method::GET, "v1/tokens")).await
    }

    /// Returns the member's API tokens with the hashes of their secrets.
    pub async fn back_up_tokens(&self) -> Result<TokenBackup, ClientError> {
        let request = Request::new(Method::GET, "v1/token-backup");
        self.execute(request.with_parameter("backup_version", nilhaven_api::BACKUP_VERSION))
            .await
    }

    /// Adds the tokens and revocations of `backup`, if it is of this member.
    pub async fn restore_tokens(
        &self,
        backup: &TokenBackup,
    ) -> Result<TokenRestoreReceipt, ClientError> {
        self.execute(Request::new(Method::POST, "v1/token-backup").with_json(backup))
            .await
    }

    /// Revokes an API token permanently. The name of `http.api_token` is `config`.
    pub async fn revoke_token(&self, name: &str) -> Result<TokenInfo, ClientError> {
        let path = format!("v1/tokens/{}", parse_token_name(name)?);
        self.execute(Request::new(Method::DELETE, &path)).await
    }
}
