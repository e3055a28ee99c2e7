//! Splits the identifiers of a batch into OPRF requests, so that it finishes under any quota.

use std::collections::VecDeque;
use std::time::Duration;

use futures::{StreamExt as _, TryStreamExt as _};
use nilhaven_crypto::Token;
use nilhaven_protocol::member::Identifier;
use nilhaven_protocol::message::{MAX_ELEMENTS, MAX_MERGED_ELEMENTS, Rejection};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The chunks in flight take at most the quota of one second divided by this, which fits in a server's burst.
const WINDOWS_PER_SECOND: usize = 4;
/// How long a chunk waits for the quota. A longer shortage is an exhausted budget, or other traffic.
const QUOTA_TIMEOUT: Duration = Duration::from_secs(2);
const QUOTA_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// Two of the largest batches, in the smallest chunks.
const MAX_FINISHED_CHUNK_COUNT: usize = 256;
/// The largest `--concurrency` of an import.
const MAX_UNSAVED_BATCH_COUNT: usize = 255;

/// Paces batches, and keeps their progress.
#[derive(Default)]
pub struct ChunkScheduler {
    /// The latest chunks of batches that exceed one window, by the hash of their identifiers. The retry
    /// of a batch that has timed out or got 429 continues after them.
    finished_chunks: Mutex<VecDeque<(blake3::Hash, Vec<Token>)>>,
    /// The latest batches of imports that are tokenized and not yet saved, by the hash of their identifiers.
    unsaved_batches: Mutex<VecDeque<(blake3::Hash, Vec<Token>)>>,
}

impl ChunkScheduler {
    /// Passes the result of `tokenize`, the tokens of `identifiers`, to `write`. Until a write of that batch
    /// succeeds, its retries reuse the tokens, so an outage of the store spends no import budget.
    pub async fn write_batch<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        identifiers: &[impl AsRef<[u8]>],
        tokenize: impl Future<Output = Result<Vec<Token>, E>>,
        write: impl FnOnce(Vec<Token>) -> F,
    ) -> Result<T, E> {
        let hash = hash_identifiers(identifiers.iter().map(AsRef::as_ref));
        let saved_tokens = find_tokens(&self.unsaved_batches, hash);
        let tokens = match saved_tokens {
            Some(tokens) => tokens,
            None => {
                let tokens = tokenize.await?;
                let mut batches = self.unsaved_batches.lock();
                batches.truncate(MAX_UNSAVED_BATCH_COUNT - 1);
                batches.push_front((hash, tokens.clone()));
                tokens
            }
        };
        let result = write(tokens).await?;
        self.unsaved_batches.lock().retain(|batch| batch.0 != hash);
        Ok(result)
    }

    /// Returns the tokens of `identifiers`. One OPRF server grants `rate` elements per second.
    pub async fn tokenize_chunks<'a, F: Future<Output = Result<Vec<Token>, Rejection>>>(
        &self,
        identifiers: &'a [Identifier],
        rate: usize,
        tokenize_chunk: impl Fn(&'a [Identifier]) -> F,
    ) -> Result<Vec<Token>, Rejection> {
        let window_size = (rate / WINDOWS_PER_SECOND).max(MAX_MERGED_ELEMENTS);
        // A request also has a check element.
        let chunk_size = window_size.min(MAX_ELEMENTS - 1);
        let chunks = identifiers.chunks(chunk_size);
        if rate == 0 || identifiers.len() <= window_size {
            let results = futures::future::try_join_all(chunks.map(tokenize_chunk)).await?;
            return Ok(results.concat());
        }
        let results = chunks.map(|chunk| self.wait_for_tokens(chunk, &tokenize_chunk));
        futures::stream::iter(Vec::from_iter(results))
            .buffered(window_size / chunk_size)
            .try_concat()
            .await
    }

    async fn wait_for_tokens<'a, F: Future<Output = Result<Vec<Token>, Rejection>>>(
        &self,
        chunk: &'a [Identifier],
        tokenize_chunk: &impl Fn(&'a [Identifier]) -> F,
    ) -> Result<Vec<Token>, Rejection> {
        let hash = hash_identifiers(chunk.iter().map(|identifier| &identifier.0[..]));
        let deadline = Instant::now() + QUOTA_TIMEOUT;
        loop {
            if let Some(tokens) = find_tokens(&self.finished_chunks, hash) {
                return Ok(tokens);
            }
            match tokenize_chunk(chunk).await {
                Ok(tokens) => {
                    let mut finished_chunks = self.finished_chunks.lock();
                    finished_chunks.truncate(MAX_FINISHED_CHUNK_COUNT - 1);
                    finished_chunks.push_front((hash, tokens.clone()));
                    return Ok(tokens);
                }
                Err(Rejection::QuotaExceeded) if Instant::now() < deadline => {
                    sleep(QUOTA_RETRY_INTERVAL).await
                }
                Err(rejection) => return Err(rejection),
            }
        }
    }
}

fn find_tokens(
    entries: &Mutex<VecDeque<(blake3::Hash, Vec<Token>)>>,
    hash: blake3::Hash,
) -> Option<Vec<Token>> {
    let entries = entries.lock();
    let (_, tokens) = entries.iter().find(|entry| entry.0 == hash)?;
    Some(tokens.clone())
}

fn hash_identifiers<'a>(identifiers: impl Iterator<Item = &'a [u8]>) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    for bytes in identifiers {
        hasher.update(&bytes.len().to_le_bytes()).update(bytes);
    }
    hasher.finalize()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    const RATE: usize = 1_200;
    const IDENTIFIER_COUNT: usize = 4_000;

    fn compute_tokens(identifiers: &[Identifier]) -> Vec<Token> {
        let compute_token = |identifier: &Identifier| Token(identifier.0[..].try_into().unwrap());
        identifiers.iter().map(compute_token).collect()
    }

    /// Sends one batch to a server that grants a request if `is_granted` holds for its size.
    async fn tokenize_batch(
        scheduler: &ChunkScheduler,
        is_granted: impl Fn(usize) -> bool,
    ) -> Result<(), Rejection> {
        let identifiers = Vec::from_iter(
            (0..IDENTIFIER_COUNT as u128).map(|number| Identifier::from(&number.to_le_bytes()[..])),
        );
        let tokenize_chunk = |chunk: &[Identifier]| {
            let tokens = is_granted(chunk.len()).then(|| compute_tokens(chunk));
            std::future::ready(tokens.ok_or(Rejection::QuotaExceeded))
        };
        let tokens = (scheduler.tokenize_chunks(&identifiers, RATE, tokenize_chunk)).await?;
        assert!(tokens == compute_tokens(&identifiers));
        Ok(())
    }

    #[tokio::test]
    async fn a_batch_is_tokenized_once_until_its_write_succeeds() {
        let (scheduler, evaluation_count) = (ChunkScheduler::default(), Cell::new(0));
        for (name, write_result, expected_count) in [
            (b'a', Err(()), 1),
            (b'b', Err(()), 2),
            (b'a', Err(()), 2),
            (b'a', Ok(()), 2),
            (b'a', Ok(()), 3),
        ] {
            let expected_tokens = vec![Token([name; 16])];
            let tokenize = async {
                evaluation_count.update(|count| count + 1);
                Ok(expected_tokens.clone())
            };
            let write = |tokens| {
                assert!(expected_tokens == tokens);
                std::future::ready(write_result)
            };
            let result = scheduler.write_batch(&[[name]], tokenize, write).await;
            assert_eq!(
                (result, evaluation_count.get()),
                (write_result, expected_count)
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_batch_above_the_burst_waits_for_its_quota() {
        let (started_at, charged_count) = (Instant::now(), Cell::new(0));
        let is_granted = |count| {
            let earned_count = RATE as f64 * (0.5 + started_at.elapsed().as_secs_f64());
            let is_granted = (charged_count.get() as f64) < earned_count;
            charged_count.update(|total| total + usize::from(is_granted) * count);
            is_granted
        };
        let result = tokenize_batch(&ChunkScheduler::default(), is_granted).await;
        assert_eq!((result, charged_count.get()), (Ok(()), IDENTIFIER_COUNT));
    }

    #[tokio::test(start_paused = true)]
    async fn a_retry_continues_where_the_quota_has_ended() {
        let scheduler = ChunkScheduler::default();
        for expected in [Err(Rejection::QuotaExceeded), Ok(())] {
            let budget = Cell::new(IDENTIFIER_COUNT * 3 / 5);
            let is_granted = |count| {
                let remainder = budget.get().checked_sub(count);
                remainder.map(|remainder| budget.set(remainder)).is_some()
            };
            assert_eq!(tokenize_batch(&scheduler, is_granted).await, expected);
        }
    }
}
