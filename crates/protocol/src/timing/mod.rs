//! The timing model of the query path.
//!
//! - This file derives every fixed duration from the deadline.
//! - [`estimators`] has the four ways in which a node measures time.
//! - [`Pacing`] sets the intervals of steps, ticks and batches. Only scarce cores lengthen them.
//! - A [`Schedule`] gives the slots of one stream of batches to the coordinators. Gateways align their ticks with it.
//! - [`congestion`] has the one controller that refuses queries.
//! - [`hedge_budget`] limits speculative work.
//!
//! `journal/design/timing-model.md` has the measurements behind the model.

mod admission_filter;
pub(crate) mod congestion;
pub(crate) mod estimators;
pub(crate) mod hedge_budget;
mod pacing;
mod phase;
mod schedule;
mod token_bucket;

pub use admission_filter::AdmissionFilter;
pub use pacing::{Pacing, PathTimes, ThreadWaits};
pub(crate) use phase::GOLDEN_RATIO_STEP;
pub use phase::compute_repeat_time;
pub use schedule::Schedule;
pub use token_bucket::TokenBucket;

use crate::time::{MILLISECOND, Micros, SECOND};

/// The time within which a client gets its response.
pub const QUERY_DEADLINE: Micros = 200 * MILLISECOND;
/// The part of the deadline that is left for the client's own network and scheduling.
const CLIENT_MARGIN: Micros = QUERY_DEADLINE / 50;
/// The longest that a gateway works on a query.
pub const GATEWAY_TIMEOUT: Micros = QUERY_DEADLINE - CLIENT_MARGIN;
/// How long a coordinator remembers a query. It sends no request for one that has expired.
pub const QUERY_LIFETIME: Micros = 3 * QUERY_DEADLINE;

/// The least time that a request may take beyond its round trip before it is late. Margins are learned
/// from recent requests, between this and [`MAX_MARGIN`].
pub const MIN_MARGIN: Micros = QUERY_DEADLINE / 25;
/// See [`MIN_MARGIN`].
pub const MAX_MARGIN: Micros = QUERY_DEADLINE / 4;
/// How late a node must be to count as stalled, so that nothing waits for it.
pub const STALL_TIMEOUT: Micros = QUERY_DEADLINE / 2;
/// A delay that a query can absorb once, and that is no sign of a failure.
pub const MAX_SLACK: Micros = QUERY_DEADLINE / 8;
/// How much slower than another a node may be before the other does its work. It exceeds the usual jitter.
pub const MAX_ROUND_TRIP_EXCESS: Micros = 2 * MIN_MARGIN;

/// The number of members up to which a frame for each, sent at once, causes no queue.
pub const SMALL_CONSORTIUM_SIZE: usize = 64;

/// How often a request and its reply wait at an aggregator node: for its interface and its thread, each way.
pub const WAITS_PER_ROUND_TRIP: Micros = 4;

/// How many times a coordinator's mean delay counts against it. A query passes its queues in two round trips, and
/// their tail counts too.
pub const DELAY_WEIGHT: Micros = 3;
/// The same with slots. A slow coordinator is relieved only once every gateway skips its slot.
pub const SLOT_DELAY_WEIGHT: Micros = 2 * DELAY_WEIGHT;

/// How often an aggregator sends a heartbeat to each peer. A query survives its coordinator only if
/// the failure is noticed within a small part of the deadline.
pub const HEARTBEAT_INTERVAL: Micros = QUERY_DEADLINE / 40;
/// The same once the committee has had no query for [`LINK_TIMEOUT`].
pub const IDLE_HEARTBEAT_INTERVAL: Micros = QUERY_DEADLINE / 2;
/// How often estimates that follow from many links, such as routes, are computed again.
pub const REFRESH_INTERVAL: Micros = QUERY_DEADLINE / 2;
/// How often a member node pings each aggregator node and each of its siblings.
pub const PING_INTERVAL: Micros = SECOND / 2;
/// The silence after which a link is down: two lost pings.
pub const LINK_TIMEOUT: Micros = 2 * PING_INTERVAL + QUERY_DEADLINE + STALL_TIMEOUT;

const _: () = assert!(MAX_MARGIN < STALL_TIMEOUT && QUERY_LIFETIME < LINK_TIMEOUT);
