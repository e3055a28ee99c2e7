//! What a node knows of the time when wall clocks may be wrong. Nothing here performs I/O or reads a clock.
//!
//! There are three sources:
//!
//! | source | type | what it is good for |
//! |---|---|---|
//! | Wall clocks: the *committee's* median, and the *agreed* one, which includes the node's own | [`MedianClocks`], [`WallClocks`] | Query IDs and batches. All may jump, so they can confirm a time, but never move it. |
//! | The *observed* time: one trusted reading, plus monotonic clocks. Before a first start it is *provisional*. | [`ObservedTime`] | It is never ahead. A reboot leaves a gap in it. |
//! | Other members' observed times: their *median*, and what a *majority* has reached | [`TimeRelay`], [`ReportedTimes`] | The median checks a first start, and the majority closes a gap. |
//!
//! A [`MemberClock`] combines them into a [`TimeReading`], which is all that the rest of a member node sees.
//! `docs/report-store.md` describes the result for operators.

mod member_clock;
mod observed_time;
mod range;
mod reading;
mod reported_times;
mod wall_clocks;

pub use member_clock::{ConfirmationError, MemberClock, SavedClock, TimeEvidence};
pub use observed_time::ObservedTime;
pub use range::TimeRange;
pub use reading::{LevelTime, TimeReading};
pub use reported_times::{ReportedTimes, TimeRelay, TimeReply, find_lagging_time};
pub use wall_clocks::{
    MedianClocks, WallClocks, select_agreed_time, select_median_clock, select_smallest,
};

/// Clocks that differ by at most this much agree. It is below the store's tolerance of 60 s, so a
/// choice among agreeing clocks revives no report.
pub const MAX_CLOCK_DIFFERENCE_MS: u64 = 30_000;
/// The longest doubt about the time in which a member keeps working without a confirmation.
pub const MAX_TIME_LAG_MS: u64 = 86_400_000;

fn is_same_time(first_ms: u64, second_ms: u64) -> bool {
    first_ms.abs_diff(second_ms) <= MAX_CLOCK_DIFFERENCE_MS
}
