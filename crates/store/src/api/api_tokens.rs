//! The bearer tokens of a member's HTTP API: replicated like reports, and checked from memory.

use std::sync::Arc;
use std::time::Duration;

use nilhaven_api::{
    Caller, Credential, TokenError, TokenFreshness, TokenInfo, TokenName, TokenSecret,
};

use crate::api::store::Store;
use crate::replication::api_tokens::cache::refresh_tokens;
use crate::replication::api_tokens::inheritance::Inheritance;
use crate::replication::fence::poll_until;
use crate::replication::node::Node;
use crate::replication::recovery::history::HistoryRequirement;
use crate::replication::writer::commit_operation;
use crate::state::api_tokens::{TokenChange, TokenRecord, TokenTable, hash_credential};
use crate::state::operations::{Operation, Outcome};
use crate::tasks::token_exchange::{reconcile_tokens, wait_for_revocation};
use crate::types::error::{HistoryError, StoreError, Unavailability};
use crate::types::recovery_rules::get_required_copy_count;

/// How long a request with an unknown token waits to learn whether another node just created it.
const UNKNOWN_TOKEN_TIMEOUT: Duration = Duration::from_secs(1);

/// See [`Store::knows_earlier_revocations`].
fn knows_earlier_revocations(node: &Node) -> bool {
    let (fence, attestor) = (&node.history.fence, &node.directory.attestor);
    let is_in_every_write = get_required_copy_count(node.group.len()) == node.group.len();
    // Any other node can miss a revocation, and then join a generation that was started from old disks.
    (fence.has_been_read() || attestor.has_verified_history())
        && (is_in_every_write || !fence.is_enabled() || attestor.has_read_fence_in_generation())
}

async fn wait_for_earlier_revocations(node: Arc<Node>) -> Result<(), Unavailability> {
    let fence_read = poll_until(|| knows_earlier_revocations(&node));
    (tokio::time::timeout(node.get_request_timeout(), fence_read).await)
        .map_err(|_| Unavailability::UnreadFence)
}

async fn wait_for_fence_lease(node: Arc<Node>) -> Result<(), Unavailability> {
    let lease = node.history.fence.wait_for_lease();
    (tokio::time::timeout(node.get_request_timeout(), lease).await)
        .map_err(|_| Unavailability::NoFenceLease)
}

impl Store {
    /// Returns the holder of `credential`, or `None` if it is unknown, revoked or expired.
    ///
    /// For a known token and a `required` below `Current`, it does not wait, and with a verified
    /// history it takes no exclusive lock and does not allocate.
    /// It fails if the node cannot reach `required`, or cannot rule out a new token or an expiry.
    pub async fn find_caller(
        &self,
        credential: Credential<'_>,
        required: TokenFreshness,
    ) -> Result<Option<Caller>, Unavailability> {
        let node = &self.inner.node;
        let hash = hash_credential(credential);
        let (mut record, freshness) = node.api_tokens.find_record(&hash, &node.history.fence);
        let is_valid = |record: TokenRecord| record.is_valid(|| self.get_time_range());
        let is_final_rejection = match (record, credential) {
            (Some(record), _) => is_valid(record) == Some(false),
            (None, Credential::Secret(secret)) => !TokenSecret::is_well_formed(secret),
            (None, Credential::Config) => true,
        };
        if is_final_rejection {
            return Ok(None);
        }
        let refresh_timeout = match required {
            TokenFreshness::Current | TokenFreshness::Fenced if !node.has_lease() => {
                Some(node.get_request_timeout())
            }
            _ if record.is_some() && freshness >= Some(required.min(TokenFreshness::Confirmed)) => {
                None
            }
            _ if node.has_lease() => Some(UNKNOWN_TOKEN_TIMEOUT),
            _ if node.api_tokens.is_isolated(&node.history.fence) => {
                return Err(Unavailability::UnknownRevocations);
            }
            _ => return Err(Unavailability::Recovering),
        };
        if let Some(timeout) = refresh_timeout {
            self.run_on_store_thread(|node| async move { refresh_tokens(&node, timeout).await })
                .await?;
            (record, _) = node.api_tokens.find_record(&hash, &node.history.fence);
        }
        // This follows the refresh, because an open log has been compared with the marker.
        if required >= TokenFreshness::Current && record.is_some() {
            if !knows_earlier_revocations(node) {
                self.run_on_store_thread(wait_for_earlier_revocations)
                    .await?;
            }
            if required == TokenFreshness::Fenced && !node.history.fence.has_lease() {
                self.run_on_store_thread(wait_for_fence_lease).await?;
            }
            (record, _) = node.api_tokens.find_record(&hash, &node.history.fence);
        }
        if required > TokenFreshness::Local
            && !node.history.is_current()
            && record.is_some_and(|record| !record.is_revoked)
            && let Ok(replica) = node.get_replica()
            && let (stored, Inheritance::Undecided) = Inheritance::read(node, &replica)
            && node.has_lease()
            && stored.find_record(&hash).is_none()
        {
            return Err(Unavailability::UnverifiedHistory);
        }
        let Some(record) = record else {
            let is_final =
                node.history.is_current() || node.history.fence.facts.borrow().is_revoked(&hash);
            return is_final.then_some(None).ok_or(Unavailability::UnknownToken);
        };
        let is_valid = is_valid(record).ok_or(Unavailability::UncertainTokenExpiry)?;
        Ok(is_valid.then_some(record.holder))
    }

    /// Returns whether this process has read the fence, or its marker shows that the disk has been intact since an earlier
    /// read. Otherwise the whole group may be on disks from before a revocation, so the leader's table does not suffice.
    /// In a group of over three nodes, that read must also follow the last restart of the group.
    pub fn knows_earlier_revocations(&self) -> bool {
        knows_earlier_revocations(&self.inner.node)
    }

    /// Waits until this process has read the fence, unless its marker shows that the disk has been intact since an earlier
    /// read. Unlike [`Self::knows_earlier_revocations`], that needs no running group.
    pub async fn wait_for_fenced_revocations(&self) -> Result<(), Unavailability> {
        let task = |node: Arc<Node>| async move {
            let fence = &node.history.fence;
            if !fence.is_enabled() || node.directory.attestor.has_verified_history() {
                return Ok(());
            }
            (tokio::time::timeout(node.get_request_timeout(), fence.wait_for_first_read()).await)
                .map_err(|_| Unavailability::UnreadFence)
        };
        self.run_on_store_thread(task).await
    }

    /// Returns whether [`Self::find_caller`] can answer with [`TokenFreshness::Confirmed`].
    pub fn has_confirmed_api_tokens(&self) -> bool {
        let node = &self.inner.node;
        node.api_tokens.is_confirmed(&node.history.fence)
    }

    /// Creates the token with which `secret` identifies `holder` until `expires_at_ms`, with the
    /// durability of a save. It fails unless the history is current. The caller's runtime needs a timer.
    pub async fn create_api_token(
        &self,
        holder: Caller,
        secret: &TokenSecret,
        expires_at_ms: Option<i64>,
    ) -> Result<Result<TokenInfo, TokenError>, StoreError> {
        let hash = hash_credential(Credential::Secret(secret.as_str().as_bytes()));
        let record = TokenRecord::new(holder, expires_at_ms);
        if record.is_valid(|| self.get_time_range()) == Some(false) {
            return Ok(Err(TokenError::Expired));
        }
        self.wait_for_history_check().await?;
        // A table that was lost and restored may lack the revoked token with this secret.
        if (self.inner.node.history.fence.facts.borrow()).is_revoked(&hash) {
            return Ok(Err(TokenError::AlreadyUsed));
        }
        let result = self
            .change_api_token(holder.name, record.to_creation(hash))
            .await?;
        // After an accepted loss, old disks that pass the history check would refuse to inherit it.
        if result.is_ok() && self.get_history_number()? > 0 {
            self.wait_for_witness().await?;
        }
        Ok(result)
    }

    /// Revokes a token permanently, with the durability of a save. It waits for no other member.
    /// In a store that may be old, or until the fence has its tag, it takes effect and fails.
    /// The caller's runtime needs a timer.
    pub async fn revoke_api_token(
        &self,
        name: TokenName,
    ) -> Result<Result<TokenInfo, TokenError>, StoreError> {
        let history = self.check_history_for_read().await;
        let change = TokenChange::RevokeAfter(name, self.get_time_range().earliest_ms);
        let result = self.change_api_token(name, change).await?;
        // The real volumes would replace the nodes' files too, and may have a token that these lack.
        match (result, history) {
            (Ok(_), Err(_)) => Err(StoreError::ProvisionalRevocation),
            (Err(TokenError::NotFound), Err(error)) => Err(error),
            (result, _) => Ok(result),
        }
    }

    /// Returns the tokens by name. The result reflects every change acknowledged before the call.
    pub async fn list_api_tokens(&self) -> Result<Vec<TokenInfo>, StoreError> {
        Ok(self.read_api_tokens().await?.list_tokens())
    }

    /// Returns the member's table. The result reflects every change acknowledged before the call.
    pub async fn read_api_tokens(&self) -> Result<TokenTable, StoreError> {
        self.reconcile_api_tokens(TokenTable::default()).await
    }

    /// Adds the tokens and revocations of `restored`, with the durability of a save, and returns the
    /// member's table. A revoked token stays revoked, and a name keeps its secret.
    pub async fn restore_api_tokens(&self, restored: TokenTable) -> Result<TokenTable, StoreError> {
        match self.wait_for_history_check().await {
            Ok(()) | Err(HistoryError::Behind) => self.reconcile_api_tokens(restored).await,
            Err(error) => Err(error.into()),
        }
    }

    async fn reconcile_api_tokens(&self, restored: TokenTable) -> Result<TokenTable, StoreError> {
        let task = |node: Arc<Node>| async move { reconcile_tokens(&node, &restored).await };
        Ok(self.run_on_store_thread(task).await?)
    }

    /// Returns every token and revocation that this node knows of, without asking another node.
    pub fn get_known_api_tokens(&self) -> TokenTable {
        self.inner.node.api_tokens.get_table()
    }

    /// Adds an earlier result of [`Self::get_known_api_tokens`]. Its revocations apply at once and
    /// are replicated later; so are its tokens, unless they may be from an abandoned history.
    pub fn add_known_api_tokens(&self, table: &TokenTable) {
        self.inner.node.api_tokens.merge_table(table, None);
    }

    /// Returns once [`Self::get_known_api_tokens`] has changed since the previous call returned.
    pub async fn wait_for_api_token_change(&self) {
        self.inner.node.api_tokens.changes.notified().await;
    }

    async fn change_api_token(
        &self,
        name: TokenName,
        change: TokenChange,
    ) -> Result<Result<TokenInfo, TokenError>, StoreError> {
        let is_revoked = matches!(change, TokenChange::RevokeAfter(..));
        // A revocation must take effect without any other organization.
        let requirement = match is_revoked {
            true => HistoryRequirement::Any,
            false => HistoryRequirement::Current,
        };
        let task = |node: Arc<Node>| async move {
            let table = reconcile_tokens(&node, &TokenTable::default()).await?;
            let expires_at_ms = match change {
                TokenChange::CreateExpiring(.., expires_at_ms) => Some(expires_at_ms),
                _ => table
                    .find_by_name(name)
                    .and_then(|record| record.expires_at_ms),
            };
            let operation = Operation::ChangeApiToken(change);
            let Outcome::ChangeApiToken(result) =
                commit_operation(&node, operation, requirement).await?
            else {
                return Err(Unavailability::InvalidMessage);
            };
            let is_complete =
                !is_revoked || result.is_err() || wait_for_revocation(&node, name).await?;
            let create_record = |scopes| TokenRecord {
                holder: Caller { name, scopes },
                is_revoked,
                expires_at_ms,
            };
            Ok(is_complete.then_some(result.map(create_record)))
        };
        let result =
            (self.run_on_store_thread(task).await?).ok_or(StoreError::UnfencedRevocation)?;
        Ok(result.map(TokenInfo::from))
    }
}
