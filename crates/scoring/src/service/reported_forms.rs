//! Scores each form of a device under the forms in which it was reported.
//!
//! The API shows only those, so a service can have no case for the token or value of another form.

use std::collections::HashMap;

use nilhaven_crypto::Token;

use super::messages::{Item, ScoreBatchRequest};
use super::{ScoringError, ServiceClient};
use crate::Level;

/// An item's identifier as at least one of its reports names it.
#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct ReportedForm {
    /// Replaces [`Item::token`].
    pub token: Token,
    /// Replaces [`Item::identifier_value`].
    pub identifier_value: String,
    /// The tokens that a retokenization has replaced with `token`.
    pub former_tokens: Vec<Token>,
}

impl ReportedForm {
    /// Returns `item` with the token and value of this form.
    pub fn convert_item(&self, item: &Item) -> Item {
        Item {
            token: self.token.0.to_vec(),
            identifier_value: self.identifier_value.clone(),
            ..item.clone()
        }
    }
}

impl ServiceClient {
    /// Like [`Self::score_batch`], where item `i` gets the highest level of `forms[i]`, which must
    /// not be empty.
    pub async fn score_reported_forms(
        &self,
        request: &ScoreBatchRequest,
        forms: &[Vec<ReportedForm>],
    ) -> Result<Vec<Level>, ScoringError> {
        let mut levels = vec![Level::NONE; forms.len()];
        let mut scored_counts = vec![0_usize; forms.len()];
        loop {
            let (mut items, mut former_tokens) = (Vec::new(), Vec::new());
            let (mut call_indexes, mut index_pairs) = (HashMap::new(), Vec::new());
            for (index, item) in request.items.iter().enumerate() {
                let Some(form) = forms[index].get(scored_counts[index]) else {
                    continue;
                };
                let item = form.convert_item(item);
                let call_index = *call_indexes.entry(form.token).or_insert_with(|| {
                    items.push(item.clone());
                    former_tokens.push(form.former_tokens.clone());
                    items.len() - 1
                });
                // A call has each identifier once, so an item with other reports waits for the next call.
                if items[call_index] == item {
                    index_pairs.push((index, call_index));
                    scored_counts[index] += 1;
                }
            }
            if items.is_empty() {
                return Ok(levels);
            }
            let unix_ms = request.unix_ms;
            let call_levels = self
                .score_with_former_tokens(ScoreBatchRequest { items, unix_ms }, &former_tokens)
                .await?;
            for (index, call_index) in index_pairs {
                levels[index] = levels[index].max(call_levels[call_index]);
            }
        }
    }
}
