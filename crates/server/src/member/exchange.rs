//! Turns the gateway's tickets and timeouts into futures.

use crate::Network;
use crate::clock::{convert_to_instant, read_monotonic};
use foldhash::HashMap;
use nilhaven_protocol::member::{Completion, Gateway, Ticket};
use nilhaven_protocol::message::Outbox;
use nilhaven_protocol::time::Micros;
use parking_lot::Mutex;
use tokio::sync::oneshot;

struct State {
    gateway: Gateway,
    waiters: HashMap<Ticket, oneshot::Sender<Completion>>,
}

/// The gateway state machine with its network.
pub struct Exchange {
    pub network: Network,
    state: Mutex<State>,
}

/// Cancels an operation whose future is dropped.
struct Operation<'a>(&'a Exchange, Ticket);

impl Drop for Operation<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        if state.waiters.remove(&self.1).is_some() {
            state.gateway.cancel_operation(self.1);
        }
    }
}

impl Exchange {
    pub fn new(network: Network, gateway: Gateway) -> Self {
        let waiters = HashMap::default();
        Self {
            network,
            state: Mutex::new(State { gateway, waiters }),
        }
    }

    /// Reads the gateway.
    pub fn read_gateway<T>(&self, read: impl FnOnce(&Gateway) -> T) -> T {
        read(&self.state.lock().gateway)
    }

    /// Calls `update` with the monotonic time, then sends its frames and wakes its finished operations.
    pub fn update_gateway<T>(
        &self,
        update: impl FnOnce(&mut Gateway, Micros, &mut Outbox) -> T,
    ) -> T {
        self.update_state(|state, now, outbox| update(&mut state.gateway, now, outbox))
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State, Micros, &mut Outbox) -> T) -> T {
        let mut outbox = Outbox::default();
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let result = update(state, read_monotonic(), &mut outbox);
        for (ticket, completion) in state.gateway.completions.drain(..) {
            if let Some(waiter) = state.waiters.remove(&ticket) {
                drop(waiter.send(completion));
            }
        }
        drop(guard);
        self.network.send_frames(outbox);
        result
    }

    /// Starts an operation with `start`, and drives its timeouts until it completes.
    ///
    /// Each operation has its own timer, which is removed when the operation ends. A shared timer
    /// would wake the process for timeouts that no longer apply.
    pub async fn run_operation(
        &self,
        start: impl FnOnce(&mut Gateway, Micros, &mut Outbox) -> Ticket,
    ) -> Completion {
        let (sender, mut receiver) = oneshot::channel();
        let (ticket, mut timeout) = self.update_state(|state, now, outbox| {
            let ticket = start(&mut state.gateway, now, outbox);
            state.waiters.insert(ticket, sender);
            (ticket, state.gateway.get_timeout(ticket))
        });
        let _operation = Operation(self, ticket);
        loop {
            let deadline = convert_to_instant(timeout.unwrap_or_default());
            if let Ok(completion) = tokio::time::timeout_at(deadline, &mut receiver).await {
                return completion.expect("a waiter is removed only to be completed");
            }
            timeout = self.update_gateway(|gateway, now, outbox| {
                gateway.handle_timeout(ticket, now, outbox);
                gateway.get_timeout(ticket)
            });
        }
    }
}
