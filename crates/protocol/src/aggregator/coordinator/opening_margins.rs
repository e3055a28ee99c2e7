//! Relays the opening margins that busy gateways have measured to those with few queries.
//!
//! Most of hundreds of members have too few queries to learn a margin soon, and the default one leaves their
//! covers too little time (journal/design/many-members.md).

use foldhash::HashMap;
use nilhaven_manifest::MemberId;

use crate::time::{Micros, select_smallest};
use crate::timing::LINK_TIMEOUT;

/// The fewest reports of which one false report cannot be the median.
const MIN_REPORT_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct OpeningMargins {
    /// Each member's last margin, and when that expires.
    reports: HashMap<MemberId, (u16, Micros)>,
    /// See [`AggregatorMessage::OpeningMargin`](crate::message::AggregatorMessage::OpeningMargin).
    pub median: Option<u16>,
}

impl OpeningMargins {
    /// Takes a [`MemberMessage::OpeningMargin`](crate::message::MemberMessage::OpeningMargin).
    pub fn add_report(&mut self, member: MemberId, margin: Option<u16>, now: Micros) {
        (self.reports).extend(margin.map(|margin| (member, (margin, now + LINK_TIMEOUT))));
    }

    pub fn update_median(&mut self, now: Micros) {
        self.reports.retain(|_, report| now < report.1);
        let margins = self.reports.values().map(|report| report.0.into());
        self.median = select_smallest(margins, self.reports.len() / 2 + 1)
            .filter(|_| self.reports.len() >= MIN_REPORT_COUNT)
            .map(|margin| margin as u16);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_median_needs_current_reports_of_three_members() {
        let mut margins = OpeningMargins::default();
        let mut add_report = |member, margin, now| {
            margins.add_report(MemberId(member), margin, now);
            margins.update_median(now);
            margins.median
        };
        assert_eq!(add_report(0, Some(0), 0), None);
        assert_eq!(add_report(0, Some(0), 0), None);
        assert_eq!(add_report(1, Some(20), 1), None);
        assert_eq!(add_report(2, None, 1), None);
        assert_eq!(add_report(2, Some(30), 1), Some(20));
        assert_eq!(add_report(0, None, LINK_TIMEOUT), None);
    }
}
