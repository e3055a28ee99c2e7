//! A relay's open inquiries. They last for seconds, and are only in memory.

use std::collections::{BTreeMap, HashMap};

use nilhaven_api::limits::MAX_FLAG_DETAILS_PER_DAY;
use nilhaven_manifest::MemberId;

use crate::{Answer, Inquiry, InquiryId, InquiryResult, MAX_LIST_LENGTH, SecretsSource};

/// How long a relay collects the answers to one inquiry.
pub const INQUIRY_LIFETIME_MS: u64 = 10_000;
const DAY_MS: i64 = 86_400_000;

struct Collection {
    inquiry: Inquiry,
    opened_at_ms: i64,
    /// Every counted member of the inquiry's version has a key.
    answers: BTreeMap<MemberId, Option<Answer>>,
}

#[derive(Default)]
pub(crate) struct InquiryBoard {
    /// By inquiry and asker, so that a member which copies an inquiry spends its own limit.
    collections: BTreeMap<(InquiryId, MemberId), Collection>,
    /// Each asker's last UTC day, and its number of inquiries on that day.
    daily_counts: HashMap<MemberId, (i64, u32)>,
}

impl InquiryBoard {
    pub fn remove_outdated(&mut self, unix_ms: i64) {
        (self.collections)
            .retain(|_, open| unix_ms.abs_diff(open.opened_at_ms) < INQUIRY_LIFETIME_MS);
    }

    /// Keeps the first answer of `sender`.
    pub fn add_answer(&mut self, sender: MemberId, id: InquiryId, answer: Answer) {
        for (_, open) in (self.collections).range_mut((id, MemberId(0))..=(id, MemberId(u16::MAX)))
        {
            if let Some(slot) = open.answers.get_mut(&sender) {
                slot.get_or_insert(answer);
            }
        }
    }

    /// Lists the inquiries that wait for `member`.
    pub fn list_unanswered(&self, member: MemberId) -> Vec<Inquiry> {
        let is_unanswered =
            |open: &&Collection| open.answers.get(&member).is_some_and(Option::is_none);
        let unanswered = self.collections.values().filter(is_unanswered);
        unanswered
            .map(|open| open.inquiry)
            .take(MAX_LIST_LENGTH)
            .collect()
    }

    /// Starts or continues `inquiry`. No share exists before every member has answered.
    pub fn collect_answers(
        &mut self,
        asker: MemberId,
        inquiry: Inquiry,
        versions: &impl SecretsSource,
        unix_ms: i64,
    ) -> InquiryResult {
        // A replacement of an aggregator lacks the seeds of earlier versions.
        let version =
            (versions.get_version(inquiry.manifest_version)).filter(|(manifest, secrets)| {
                manifest.allows_flag_details(asker) && !secrets.seeds.is_empty()
            });
        let Some((manifest, secrets)) = version else {
            return InquiryResult::Pending;
        };
        let key = (inquiry.compute_id(), asker);
        let Some(Collection { answers, .. }) = self.collections.get(&key) else {
            if !self.spend_limit(asker, unix_ms / DAY_MS) {
                return InquiryResult::LimitReached;
            }
            let collection = Collection {
                inquiry,
                opened_at_ms: unix_ms,
                answers: manifest
                    .list_counted_ids()
                    .map(|member| (member, None))
                    .collect(),
            };
            self.collections.insert(key, collection);
            return InquiryResult::Pending;
        };
        if answers.values().any(Option::is_none) {
            return InquiryResult::Pending;
        }
        let answers = answers
            .values()
            .flatten()
            .zip(crate::board::list_counted_seeds(manifest, secrets));
        InquiryResult::Counted(inquiry.compute_shares(answers))
    }

    fn spend_limit(&mut self, asker: MemberId, unix_day: i64) -> bool {
        let (day, count) = self.daily_counts.entry(asker).or_default();
        if *day != unix_day {
            (*day, *count) = (unix_day, 0);
        }
        *count = count.saturating_add(1);
        *count <= MAX_FLAG_DETAILS_PER_DAY
    }
}
