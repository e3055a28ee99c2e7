//! The scheduled reports of a token that has too many for one row.
//!
//! A report has a row under each of its [`Attribute`]s, in the order of expiry. A timeline depends only
//! on the reports that are the last to have an attribute, and on the last [`MAX_REPORT_COUNT`]. So its
//! cost follows the number of distinct attributes, as that of a [`Tally`] does.

use std::io;
use std::ops::Bound;

use nilhaven_crypto::TokenHash;
use nilhaven_index::{Features, MAX_REPORT_COUNT};

use super::cursor::Direction;
use super::timeline::{ScheduledReports, Timeline};
use crate::state::applied::RECORDS;
use crate::state::schema::{SCHEDULED_REPORT_PREFIX, encode_time};
use crate::state::scoring::tally::{Attribute, Tally};
use crate::state::transaction::Transaction;
use crate::types::codec::{decode, encode};

/// The value of a row: an expiry time, a report's features, and the number of such reports.
type ReportGroup = (i64, Features, u32);

fn create_attribute_prefix(hash: TokenHash, attribute: Attribute) -> Vec<u8> {
    encode(&(SCHEDULED_REPORT_PREFIX, hash, attribute))
}

impl Transaction<'_> {
    /// Adds `change` to the number of reports with `features` that expire at `time_ms`. Returns false
    /// if there are too few to remove.
    pub(crate) fn change_report_rows(
        &mut self,
        hash: TokenHash,
        (time_ms, features): (i64, Features),
        change: i64,
    ) -> io::Result<bool> {
        let suffix = [encode_time(time_ms), features.to_bits().to_be_bytes()].concat();
        let keys = Vec::from_iter(Tally::from_features(&features).list_attributes().map(
            |(attribute, _)| [&create_attribute_prefix(hash, attribute)[..], &suffix].concat(),
        ));
        let stored: Option<ReportGroup> = self.read_value(&keys[0])?;
        let Ok(count) = u32::try_from(i64::from(stored.map_or(0, |group| group.2)) + change) else {
            return Ok(false);
        };
        let value = (count > 0).then(|| encode::<ReportGroup>(&(time_ms, features, count)));
        (self.pending_rows).extend(keys.into_iter().map(|key| (key, value.clone())));
        Ok(true)
    }

    /// Returns `None` unless `tally`, of all live reports, contains `scheduled`, the tally of the rows.
    pub(crate) fn compute_timeline_from_rows(
        &self,
        hash: TokenHash,
        mut tally: Tally,
        scheduled: &Tally,
    ) -> io::Result<Option<Timeline>> {
        // Only the tombstones of expired reports precede the cursor.
        let start_ms =
            (self.progress.expiry_cursor.as_ref()).map_or(i64::MIN, |cursor| cursor.expires_at_ms);
        let version = self.state.database.get_version()?;
        let mut last_reports = ScheduledReports::default();
        for (attribute, count) in scheduled.list_attributes() {
            let mut missing_count = match attribute {
                Attribute::Category(_) => count.min(MAX_REPORT_COUNT.into()),
                _ => 1,
            };
            let prefix = create_attribute_prefix(hash, attribute);
            let range = (
                Bound::Included([&prefix[..], &encode_time(start_ms)].concat()),
                Bound::Included([&prefix[..], &[u8::MAX; 16]].concat()),
            );
            let mut rows = (self.pending_rows).merge_range(
                &version.keyspaces[RECORDS],
                range,
                Direction::Backward,
            );
            while missing_count > 0 {
                let Some((_, value)) = rows.next().transpose()? else {
                    return Ok(None);
                };
                let (time_ms, features, count): ReportGroup = decode(&value)?;
                last_reports.set_count(time_ms, features, count);
                missing_count = missing_count.saturating_sub(count);
            }
        }
        Ok(tally.remove_tally(scheduled).and_then(|()| {
            for (_, features, count) in last_reports.list_groups() {
                tally.add_reports(&features, count);
            }
            last_reports.compute_timeline(tally)
        }))
    }
}
