//! What the scoring queue gives to the dispatcher, and what a call returns.

use nilhaven_scoring::CallFailure;

/// An identifier to score.
#[derive(Clone, Copy)]
pub(crate) struct Job {
    /// Its search hash.
    pub hash: u64,
    pub preferred_node: Option<u8>,
    /// Consecutive calls that have failed for it alone.
    pub failure_count: u8,
    /// Whether a single write, and no import, expiry or sweep, has made it due.
    pub is_live: bool,
}

/// Where the search for the identifier of a control call starts.
#[derive(Clone, Copy)]
pub(crate) enum ControlCandidate {
    Hash(u64),
    /// The last identifier that has changed and awaits its first call.
    LastChanged,
    /// An identifier that the service has scored, and that awaits a repeated call.
    LastScored,
    Random,
}

/// One level for each item of a `ServiceCall`.
pub(crate) type ServiceResult = Result<Vec<u8>, CallFailure>;
