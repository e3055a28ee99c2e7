//! Scores retokenized identifiers with a service that may find its cases by token.
//!
//! Such a service knows a former token until it has read the reports again, and the current one
//! afterwards. For an unknown token it falls back on the features, which a random token reveals.

use nilhaven_crypto::Token;

use super::messages::{Item, ScoreBatchRequest};
use super::{ScoringError, ServiceClient};
use crate::Level;

impl ServiceClient {
    /// Like [`Self::score_batch`], where item `i` has replaced `former_tokens[i]`. Its level is the
    /// highest among those of its tokens that the service knows.
    pub(super) async fn score_with_former_tokens(
        &self,
        request: ScoreBatchRequest,
        former_tokens: &[Vec<Token>],
    ) -> Result<Vec<Level>, ScoringError> {
        let max_former_count = former_tokens.iter().map(Vec::len).max().unwrap_or(0);
        if max_former_count == 0 {
            return self.score_batch(request).await;
        }
        let mut levels = self.score_batch(request.clone()).await?;
        let mut candidates = Vec::from_iter(levels.iter().map(|&level| vec![level]));
        // A call has each identifier at most once.
        for round in 0..max_former_count {
            let select_token = |index: usize| former_tokens.get(index)?.get(round).copied();
            for (index, level) in self.score_under_tokens(&request, select_token).await? {
                candidates[index].push(level);
            }
        }
        let select_random_token = |index: usize| {
            let is_disputed = candidates[index]
                .iter()
                .any(|&level| level != levels[index]);
            is_disputed.then(|| Token(rand::random()))
        };
        for (index, fallback) in self
            .score_under_tokens(&request, select_random_token)
            .await?
        {
            let known = candidates[index].iter().filter(|&&level| level != fallback);
            levels[index] = known.copied().max().unwrap_or(fallback);
        }
        Ok(levels)
    }

    /// Scores each item for whose index `select_token` returns a token, under that token.
    async fn score_under_tokens(
        &self,
        request: &ScoreBatchRequest,
        select_token: impl Fn(usize) -> Option<Token>,
    ) -> Result<Vec<(usize, Level)>, ScoringError> {
        let replace_token = |(index, item): (usize, &Item)| {
            let token = select_token(index)?.0.to_vec();
            Some((
                index,
                Item {
                    token,
                    ..item.clone()
                },
            ))
        };
        let (indexes, items): (Vec<_>, Vec<_>) = (request.items.iter().enumerate())
            .filter_map(replace_token)
            .unzip();
        if items.is_empty() {
            return Ok(Vec::new());
        }
        let unix_ms = request.unix_ms;
        let levels = self
            .score_batch(ScoreBatchRequest { items, unix_ms })
            .await?;
        Ok(indexes.into_iter().zip(levels).collect())
    }
}
