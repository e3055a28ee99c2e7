//! Scores a batch in which the service refuses some identifiers, and tells that from a service that refuses all.

use std::ops::Range;
use std::time::{Duration, Instant};

use tonic::Code;

use super::messages::{Item, ScoreBatchRequest};
use super::{ReportedForm, ScoringError, ServiceClient};
use crate::Level;

/// How long a service that has exited during a call may take to listen again.
const RESTART_TIMEOUT: Duration = Duration::from_secs(10);
const RESTART_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// If `may_restart`, repeats `call` while the service refuses connections.
async fn call_after_restart<T, F>(
    may_restart: bool,
    call: impl Fn() -> F,
) -> Result<T, ScoringError>
where
    F: Future<Output = Result<T, ScoringError>>,
{
    let deadline = Instant::now() + RESTART_TIMEOUT;
    loop {
        match call().await {
            Err(ScoringError::Unreachable {
                was_connected: false,
                ..
            }) if may_restart && Instant::now() < deadline => {
                tokio::time::sleep(RESTART_POLL_INTERVAL).await;
            }
            result => return result,
        }
    }
}

impl ScoringError {
    /// Returns whether the service blames the request, so that a retry would fail too.
    pub fn is_invalid_argument(&self) -> bool {
        matches!(
            self,
            Self::Rejected {
                code: Code::InvalidArgument
            }
        )
    }

    /// Returns whether a single item can have caused the failure of a call with `item_count` items.
    pub fn may_be_refusal(&self, item_count: usize) -> bool {
        match self {
            Self::Unreachable { was_connected, .. } => *was_connected,
            Self::Rejected { code } => *code != Code::Unavailable,
            // A larger call may only be slow.
            Self::Timeout { .. } => item_count == 1,
            _ => true,
        }
    }
}

impl ServiceClient {
    /// Like [`Self::score_reported_forms`], for a `request` that has failed. It bisects the items.
    ///
    /// An item has its error instead of a level if it fails alone twice, and a control succeeds in between. The control
    /// is the first of `candidates` that the service scores; without one, the result is `error`. Unless
    /// `needs_control`, the status `INVALID_ARGUMENT` is a refusal even then, because it blames the item.
    pub async fn score_around_refusals(
        &self,
        request: &ScoreBatchRequest,
        forms: &[Vec<ReportedForm>],
        candidates: Vec<Item>,
        needs_control: bool,
        error: ScoringError,
    ) -> Result<Vec<Result<Level, ScoringError>>, ScoringError> {
        let create_request = |items: &[Item]| ScoreBatchRequest {
            items: items.to_vec(),
            unix_ms: request.unix_ms,
        };
        let may_restart = matches!(error, ScoringError::Unreachable { .. });
        let score_range = |range: Range<usize>| {
            call_after_restart(may_restart, move || {
                let part = create_request(&request.items[range.clone()]);
                let forms = &forms[range.clone()];
                async move { self.score_reported_forms(&part, forms).await }
            })
        };
        let score_control = |control: ScoreBatchRequest| {
            call_after_restart(may_restart, move || self.score_batch(control.clone()))
        };
        let mut candidates = candidates.chunks(1).map(create_request);
        let control = loop {
            let Some(candidate) = candidates.next() else {
                if needs_control || !error.is_invalid_argument() {
                    return Err(error);
                }
                break None;
            };
            match score_control(candidate.clone()).await {
                Ok(_) => break Some(candidate),
                Err(error) if error.may_be_refusal(1) => {}
                Err(error) => return Err(error),
            }
        };
        let mut levels = Vec::with_capacity(request.items.len());
        // The ends of the ranges that remain. The last is the next one's.
        let mut ends = vec![request.items.len()];
        while let Some(end) = ends.pop() {
            let range = levels.len()..end;
            match score_range(range.clone()).await {
                Ok(scored) => levels.extend(scored.into_iter().map(Ok)),
                Err(error) if !error.may_be_refusal(range.len()) => return Err(error),
                Err(error) if control.is_none() && !error.is_invalid_argument() => {
                    return Err(error);
                }
                Err(_) if range.len() > 1 => ends.extend([end, range.start.midpoint(end)]),
                Err(error) => {
                    let Some(control) = &control else {
                        levels.push(Err(error));
                        continue;
                    };
                    score_control(control.clone()).await?;
                    match score_range(range).await {
                        Err(error) if !error.may_be_refusal(1) => return Err(error),
                        result => levels.push(result.map(|scored| scored[0])),
                    }
                }
            }
        }
        Ok(levels)
    }
}
