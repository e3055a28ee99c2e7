//! Decodes a cover's words as soon as they have arrived, in a job, so that a batch's covers decode in parallel.

use std::sync::Arc;

use nilhaven_crypto::sharing::Contribution;
use nilhaven_standby::decode_answers;

use super::Collection;
use crate::message::Words;
use crate::time::Micros;
use crate::timing::MIN_MARGIN;
use crate::value::Cover;

/// It exceeds the time to decode the largest batch. A job that takes longer waits for a thread or a core.
const DECODING_TIMEOUT: Micros = MIN_MARGIN / 4;

/// One table holder's and one key holder's words for an owner.
pub(in crate::aggregator) struct CoverWords {
    /// Each holder's position in its group.
    pub(super) positions: [usize; 2],
    pub(super) cover: Cover,
    pub(super) words: [Arc<Words>; 2],
}

/// The owner's masked values.
pub struct DecodedValues {
    pub(super) positions: [usize; 2],
    pub(super) cover: Cover,
    /// `None` for the few tokens whose words do not decode.
    pub(super) values: Vec<Option<Contribution>>,
    /// Whether any of `values` is `None`.
    pub(super) has_gaps: bool,
}

impl CoverWords {
    fn get_blinds(&self) -> &[Contribution] {
        (self.words[1].negated_blinds.as_ref()).map_or(&[], |blinds| &blinds.values)
    }

    pub fn count_tokens(&self) -> usize {
        self.get_blinds().len()
    }

    pub fn decode_values(&self) -> DecodedValues {
        let blinded_values = decode_answers(&self.words[0].bytes, &self.words[1].bytes).into_iter();
        let values = Vec::from_iter(
            (blinded_values.zip(self.get_blinds())).map(|(value, blind)| Some(value? + *blind)),
        );
        DecodedValues {
            positions: self.positions,
            cover: self.cover,
            has_gaps: values.contains(&None),
            values,
        }
    }
}

impl DecodedValues {
    /// Returns the value of a token that has decoded.
    pub(super) fn get_value(&self, slot: usize) -> Contribution {
        self.values[slot].expect("the query's tokens are decoded")
    }
}

impl Collection {
    /// Returns whether a batch that awaits no member still waits for a job.
    pub(super) fn wait_for_decoding(&mut self, now: Micros) -> bool {
        self.decoding_count > 0
            && now < *self.decoding_deadline.get_or_insert(now + DECODING_TIMEOUT)
    }

    /// Returns the next words to decode.
    pub fn poll_cover_words(&mut self) -> Option<CoverWords> {
        self.undecoded_words.pop()
    }

    /// Takes the result for words from [`Self::poll_cover_words`].
    pub fn add_decoded_values(&mut self, decoded: DecodedValues) {
        self.decoding_count -= 1;
        if let Some(cover) = &mut self.members[usize::from(decoded.cover.owner_index)].cover {
            cover.decoded.push(decoded);
        }
    }
}
