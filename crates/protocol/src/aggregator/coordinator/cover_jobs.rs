//! Passes the words of covers to jobs, and their values back to the batches.

use std::collections::VecDeque;

use super::Coordinator;
use crate::aggregator::collection::DecodedValues;
use crate::aggregator::node::AggregatorJobOutput;
use crate::node::{Job, JobKind};

impl Coordinator {
    pub(in crate::aggregator) fn start_cover_jobs<S>(
        &mut self,
        jobs: &mut VecDeque<Job<AggregatorJobOutput<S>>>,
    ) {
        for (&batch_id, collection) in &mut self.collections {
            while let Some(words) = collection.poll_cover_words() {
                jobs.push_back(Job {
                    kind: JobKind::DecodeCover,
                    item_count: words.count_tokens(),
                    is_bulk: false,
                    run: Box::new(move |_| {
                        AggregatorJobOutput::Cover(batch_id, words.decode_values())
                    }),
                });
            }
        }
    }

    pub(in crate::aggregator) fn handle_decoded_cover(
        &mut self,
        batch_id: u64,
        decoded: DecodedValues,
    ) {
        if let Some(collection) = self.collections.get_mut(&batch_id) {
            collection.add_decoded_values(decoded);
        }
    }
}
