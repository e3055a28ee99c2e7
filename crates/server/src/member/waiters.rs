//! Turns the state machine's tickets into futures.

use foldhash::HashMap;
use nilhaven_protocol::member::Ticket;
use parking_lot::Mutex;
use tokio::sync::oneshot;

/// The callers that wait for results of type `T`.
pub struct Waiters<T>(Mutex<HashMap<Ticket, oneshot::Sender<T>>>);

impl<T> Default for Waiters<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Waiters<T> {
    /// Returns the future result of `ticket`. Call it before the state machine is unlocked.
    pub fn register_ticket(&self, ticket: Ticket) -> impl Future<Output = T> + use<T> {
        let (sender, receiver) = oneshot::channel();
        self.register_sender(ticket, sender);
        async {
            receiver
                .await
                .expect("a waiter is removed only to be completed")
        }
    }

    /// Like [`Self::register_ticket`], for a caller that already waits on the receiver of `sender`.
    pub fn register_sender(&self, ticket: Ticket, sender: oneshot::Sender<T>) {
        self.0.lock().insert(ticket, sender);
    }

    pub fn complete_ticket(&self, ticket: Ticket, result: T) {
        let sender = self.0.lock().remove(&ticket);
        drop(sender.map(|sender| sender.send(result)));
    }
}
