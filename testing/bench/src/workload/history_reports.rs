//! The individual reports of a history, as a pure function of the seed, the member and a block of identifiers.

use rand::RngExt;
use smallvec::SmallVec;
use uuid::{Builder, Uuid};

use super::random::{Purpose, create_generator};
use super::{History, ReportProfile};

/// A report names identifiers of one block. A member of 40 has about 40 of them for each profile.
const BLOCK_IDENTIFIERS: u64 = 1 << 18;
const IDENTIFIERS_PER_REPORT: usize = 2;
const EXPIRING_FRACTION: f64 = 0.9;
const DAY_MS: i64 = 86_400_000;

/// One report of the history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryReport {
    /// A random UUID. Those of a later block are greater.
    pub report_id: Uuid,
    /// The indexes of its identifiers.
    pub indexes: SmallVec<[u64; IDENTIFIERS_PER_REPORT]>,
    /// Category, age and amount.
    pub profile: ReportProfile,
    /// Unix time of its expiry.
    pub expires_at_ms: Option<i64>,
}

impl History {
    /// Returns the number of blocks for [`Self::list_reports`].
    pub fn get_block_count(&self) -> u64 {
        self.get_identifier_count().div_ceil(BLOCK_IDENTIFIERS)
    }

    /// Returns the expiry time of the report of `member` with `profile` on the identifier at `index`.
    pub fn get_expiry_ms(
        &self,
        member: u16,
        index: u64,
        profile: ReportProfile,
        reference_unix_day: u32,
    ) -> Option<i64> {
        let lifetime_ms = i64::from(self.lifetime_days?) * DAY_MS;
        let block = index / BLOCK_IDENTIFIERS;
        let group = block << 32 | u64::from(member) << 16 | u64::from(profile.get_index());
        let mut generator = create_generator(self.seed, Purpose::ExpiryTimes, group);
        let start_ms = i64::from(reference_unix_day) * DAY_MS;
        (generator.random_bool(EXPIRING_FRACTION))
            .then(|| start_ms + generator.random_range(0..lifetime_ms))
    }

    /// Returns the reports of `member` on the identifiers of `block`, in ID order.
    pub fn list_reports(
        &self,
        member: u16,
        block: u64,
        reference_unix_day: u32,
    ) -> Vec<HistoryReport> {
        let stream = block << 16 | u64::from(member);
        let mut generator = create_generator(self.seed, Purpose::ReportIds, stream);
        // Only the bits before the UUID's version decide the block.
        let prefix_count = (1 << 48) / self.get_block_count();
        let mut create_report = |index, profile| {
            let prefix = block * prefix_count + generator.random_range(0..prefix_count);
            let bits = u128::from(prefix) << 80 | generator.random::<u128>() >> 48;
            HistoryReport {
                report_id: Builder::from_random_bytes(bits.to_be_bytes()).into_uuid(),
                indexes: SmallVec::new(),
                profile,
                expires_at_ms: self.get_expiry_ms(member, index, profile, reference_unix_day),
            }
        };
        let (mut reports, mut holdings) = (Vec::new(), Vec::new());
        let mut open_reports = [None; ReportProfile::COUNT as usize];
        let start = block * BLOCK_IDENTIFIERS;
        for index in start..self.get_identifier_count().min(start + BLOCK_IDENTIFIERS) {
            self.list_holdings(index, &mut holdings);
            let own_holdings = holdings.iter().filter(|holding| holding.member == member);
            for profile in own_holdings.flat_map(|holding| holding.iter_profiles()) {
                let open_report = &mut open_reports[usize::from(profile.get_index())];
                let position = *open_report.get_or_insert_with(|| {
                    reports.push(create_report(index, profile));
                    reports.len() - 1
                });
                reports[position].indexes.push(index);
                if reports[position].indexes.len() == IDENTIFIERS_PER_REPORT {
                    *open_report = None;
                }
            }
        }
        reports.sort_unstable_by_key(|report| report.report_id);
        reports
    }
}
