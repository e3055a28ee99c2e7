//! Validates, creates and derives query IDs.

use jiff::Timestamp;
use nilhaven_api::limits::MAX_ID_CHARACTERS;
use nilhaven_api::{FieldError, QueryRequest};
use uuid::{Builder, Uuid, Variant, Version};

/// All nodes of a member must derive equal IDs, also during an upgrade: never change this.
const KEY_CONTEXT: &str = "nilhaven v1 query ID from payment reference";

/// Assigns each query of one member its ID.
pub(crate) struct QueryIdResolver {
    key: [u8; 32],
}

impl QueryIdResolver {
    pub(crate) fn new(member_secret: &[u8; 32]) -> Self {
        Self {
            key: blake3::derive_key(KEY_CONTEXT, member_secret),
        }
    }

    /// Returns the ID that `request` names or implies, or else a new one.
    pub(crate) fn resolve_query_id<I>(
        &self,
        request: &QueryRequest<I>,
        get_unix_ms: impl FnOnce() -> u64,
    ) -> Result<Uuid, FieldError> {
        match (request.query_id, &request.payment_id, request.created_at) {
            (Some(query_id), None, None) => check_version(query_id),
            (None, Some(payment_id), Some(created_at)) => self.derive_id(payment_id, created_at),
            (None, None, None) => Ok(build_id(get_unix_ms(), &rand::random())),
            (Some(_), _, _) => Err(FieldError::new(
                "query_id",
                "cannot be combined with payment_id or created_at",
            )),
            (None, Some(_), None) => {
                Err(FieldError::new("created_at", "is required with payment_id"))
            }
            (None, None, Some(_)) => {
                Err(FieldError::new("payment_id", "is required with created_at"))
            }
        }
    }

    /// Aggregators see query IDs. The hash is keyed, so they cannot test guesses of `payment_id`.
    pub(crate) fn derive_id(
        &self,
        payment_id: &str,
        created_at: Timestamp,
    ) -> Result<Uuid, FieldError> {
        let length = payment_id.chars().count();
        if !(1..=MAX_ID_CHARACTERS).contains(&length) {
            let cause = format!("expected 1 to {MAX_ID_CHARACTERS} characters, found {length}");
            return Err(FieldError::new("payment_id", cause));
        }
        // The year 9999, at which `Timestamp` ends, fits the 48 bits of a UUIDv7.
        let unix_ms = u64::try_from(created_at.as_millisecond())
            .map_err(|_| FieldError::new("created_at", "must not be before 1970-01-01"))?;
        let mut hash = [0; 10];
        blake3::Hasher::new_keyed(&self.key)
            .update(&unix_ms.to_be_bytes())
            .update(payment_id.as_bytes())
            .finalize_xof()
            .fill(&mut hash);
        Ok(build_id(unix_ms, &hash))
    }
}

fn build_id(unix_ms: u64, random_bytes: &[u8; 10]) -> Uuid {
    Builder::from_unix_timestamp_millis(unix_ms, random_bytes).into_uuid()
}

fn check_version(query_id: Uuid) -> Result<Uuid, FieldError> {
    if query_id.get_version() != Some(Version::SortRand) {
        let cause = format!(
            "expected a UUID of version 7, found {}",
            query_id.get_version_num()
        );
        return Err(FieldError::new("query_id", cause));
    }
    if query_id.get_variant() != Variant::RFC4122 {
        return Err(FieldError::new(
            "query_id",
            "expected the variant bits 10 of a UUIDv7",
        ));
    }
    Ok(query_id)
}
