//! Tells the operator when this node's wall clock is not in use.

use nilhaven_protocol::member::MAX_CLOCK_DIFFERENCE_MS;

use crate::clock::read_clocks;
use crate::member::node::Node;

impl Node {
    /// Returns why reports do not expire, or else how far this node's clock is from the agreed time.
    pub fn describe_clock_error(&self) -> Option<String> {
        let (state, now) = (self.driver.lock_node(), read_clocks());
        let Some(agreed_ms) = state.get_agreed_unix_ms(now) else {
            return Some(nilhaven_store::StoreError::UnknownTime.to_string());
        };
        let error_ms = now.unix_ms.abs_diff(agreed_ms);
        let direction = match now.unix_ms < agreed_ms {
            true => "behind",
            false => "ahead of",
        };
        (error_ms > MAX_CLOCK_DIFFERENCE_MS).then(|| {
            let error_s = error_ms / 1000;
            format!("this node's clock is {error_s} s {direction} the aggregators' clocks")
        })
    }
}
