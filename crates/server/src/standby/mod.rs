//! Drives the publishing of standby tables, on its own thread and its own connections.

mod aggregator;
mod authenticator;
mod coverage;
mod links;
mod member;
mod minimum_files;
mod store_tasks;

pub use aggregator::AggregatorStandby;
pub use member::MemberStandby;

/// Calls `apply` with the current value of `receiver` and each later one, from a task.
pub fn follow_values<T: Clone + Send + Sync + 'static>(
    mut receiver: tokio::sync::watch::Receiver<T>,
    apply: impl Fn(T) + Send + 'static,
) {
    receiver.mark_changed();
    tokio::spawn(async move {
        while receiver.changed().await.is_ok() {
            let value = receiver.borrow_and_update().clone();
            apply(value);
        }
    });
}
