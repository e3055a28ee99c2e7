//! Rough CPU times of the server's operations on the benchmark machine.

use nilhaven_protocol::node::JobKind;
use nilhaven_protocol::time::Micros;

pub const WAKE_UP_COST: Micros = 15;
/// The HTTP request and response of an admitted query.
pub const QUERY_COST: Micros = 40;
/// The same for a query that is refused as overloaded.
pub const REFUSAL_COST: Micros = 20;

const BYTES_PER_MICROSECOND: usize = 1_000;
/// A simulated query has one uncached identifier, which is charged as the benchmark's mean number.
const IDENTIFIERS_PER_ELEMENT: f64 = 2.3;

pub fn get_send_cost(byte_count: usize) -> Micros {
    10 + (byte_count / BYTES_PER_MICROSECOND) as Micros
}

pub fn get_receive_cost(byte_count: usize) -> Micros {
    5 + (byte_count / BYTES_PER_MICROSECOND) as Micros
}

pub fn get_job_cost(kind: JobKind, item_count: usize) -> Micros {
    let item_cost = match kind {
        // An identifier passes through two such jobs: its own, and a challenge's.
        JobKind::Blind => 10.0 * IDENTIFIERS_PER_ELEMENT,
        JobKind::Finalize => 20.0 * IDENTIFIERS_PER_ELEMENT,
        JobKind::Evaluate => 30.0 * IDENTIFIERS_PER_ELEMENT,
        JobKind::Vote => 4.0,
        JobKind::ReadPage => 2_000.0,
    };
    (item_cost * item_count as f64) as Micros
}
