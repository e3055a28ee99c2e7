//! The Raft state machine: serializes access to the [`State`] and publishes its progress.

use std::io;
use std::sync::Arc;

use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::log_database::LogDatabase;
use super::snapshot::{Snapshot, SnapshotData, SnapshotSource};
use crate::engine::directory::DataDirectory;
use crate::engine::executor::DiskExecutor;
use crate::state::applied::State;
use crate::state::operations::{Entry, Outcome, SnapshotMeta, StoredMembership, Types};
use crate::state::schema::Progress;
use crate::state::transaction::Transaction;
use crate::types::config::StoreOptions;
use crate::types::log_ids::LogId;

/// A transaction ends after the entry that reaches this many operations.
const MAX_TRANSACTION_OPERATIONS: usize = 4096;

/// A state together with how far it has been applied.
#[derive(Clone)]
pub(crate) struct AppliedState {
    pub state: Arc<State>,
    pub progress: Progress,
}

struct Shared {
    current: watch::Sender<AppliedState>,
    /// The only session that may write. It is locked for the duration of each write. `None` once a
    /// write has failed: the index may then be ahead of the records, and must not be checkpointed.
    writer_session: Mutex<Option<u64>>,
    directory: Arc<DataDirectory>,
    options: StoreOptions,
}

#[derive(Clone)]
pub(crate) struct StateMachine {
    shared: Arc<Shared>,
    session: u64,
    /// Has the operations of unloaded commands.
    log: LogDatabase,
    disk: DiskExecutor,
}

impl StateMachine {
    pub(super) async fn open(
        directory: Arc<DataDirectory>,
        options: StoreOptions,
        disk: DiskExecutor,
        log: LogDatabase,
    ) -> io::Result<Self> {
        let open = move || {
            let path = match directory.find_state()? {
                Some(path) => path,
                None => {
                    let incoming = directory.create_incoming()?;
                    State::build_empty(incoming.path(), &directory.keys)?;
                    directory.publish_state(incoming)?
                }
            };
            let (state, progress) = State::open(path, &options, &directory.keys)?;
            let current = watch::Sender::new(AppliedState {
                state: Arc::new(state),
                progress,
            });
            Ok(Shared {
                current,
                writer_session: Mutex::new(Some(0)),
                directory,
                options,
            })
        };
        Ok(Self {
            shared: Arc::new(disk.run(open).await?),
            session: 0,
            log,
            disk,
        })
    }

    pub(crate) fn get_current(&self) -> AppliedState {
        self.shared.current.borrow().clone()
    }

    pub(crate) fn inspect_progress<T>(&self, inspect: impl FnOnce(&Progress) -> T) -> T {
        inspect(&self.shared.current.borrow().progress)
    }

    /// Waits until the state includes `log_id`, and returns that state.
    pub(crate) async fn wait_until_applied(&self, log_id: LogId) -> Arc<State> {
        self.wait_for_state(|current| current.progress.applied >= Some(log_id))
            .await
    }

    /// Checks `condition` after each applied batch, and returns the state that meets it.
    pub(crate) async fn wait_for_state(
        &self,
        condition: impl FnMut(&AppliedState) -> bool,
    ) -> Arc<State> {
        let mut receiver = self.shared.current.subscribe();
        let current = receiver.wait_for(condition).await;
        current.expect("`self` holds the sender").state.clone()
    }

    /// Syncs the state and returns a handle that alone may write from now on. `openraft` does not
    /// wait for its state machine worker when it shuts down.
    pub(super) async fn fence_and_sync(&self) -> io::Result<Self> {
        let shared = self.shared.clone();
        let fence = move || {
            let mut writer_session = shared.writer_session.lock();
            let previous = writer_session.take().ok_or_else(create_fenced_error)?;
            let state = shared.current.borrow().state.clone();
            state.sync()?;
            Ok(*writer_session.insert(previous + 1))
        };
        Ok(Self {
            session: self.disk.run(fence).await?,
            ..self.clone()
        })
    }

    /// Runs `operation` off the store's thread, with no other writer active.
    async fn run_exclusive<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Shared, AppliedState) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (shared, session) = (self.shared.clone(), self.session);
        let run = move || {
            let mut writer_session = shared.writer_session.lock();
            if writer_session
                .take_if(|writer| *writer == session)
                .is_none()
            {
                return Ok(None);
            }
            let current = shared.current.borrow().clone();
            let result = operation(&shared, current)?;
            *writer_session = Some(session);
            Ok(Some(result))
        };
        self.disk.run(run).await?.ok_or_else(create_fenced_error)
    }

    /// Like [`Self::run_exclusive`], for an `operation` that leaves the progress unchanged.
    pub(super) async fn run_on_state<T: Send + 'static>(
        &self,
        operation: impl FnOnce(AppliedState) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.run_exclusive(|_, current| operation(current)).await
    }

    async fn apply_batch(&self, batch: Vec<EntryResponder<Types>>) -> io::Result<()> {
        let (mut entries, responders): (Vec<Entry>, Vec<_>) = batch.into_iter().unzip();
        let mut responders = responders.into_iter();
        while !entries.is_empty() {
            let outcomes;
            (outcomes, entries) = self.run_transaction(entries).await?;
            for (outcomes, responder) in outcomes.into_iter().zip(&mut responders) {
                if let Some(responder) = responder {
                    responder.send(outcomes);
                }
            }
        }
        Ok(())
    }

    /// Returns the outcomes of the entries that fit in one transaction, and the other entries.
    async fn run_transaction(
        &self,
        mut entries: Vec<Entry>,
    ) -> io::Result<(Vec<Vec<Outcome>>, Vec<Entry>)> {
        let apply = move |shared: &Shared, current: AppliedState| {
            let mut transaction = Transaction::new(&current.state, current.progress)?;
            let outcomes = transaction.apply_entries(&entries).map_err(|cause| {
                match (cause.kind(), entries.last()) {
                    (io::ErrorKind::InvalidData, Some(&Entry { log_id, .. })) => {
                        io::Error::other(crate::engine::executor::ApplyError { log_id, cause })
                    }
                    _ => cause,
                }
            })?;
            let progress = transaction.commit()?;
            shared
                .current
                .send_modify(|current| current.progress = progress);
            entries.drain(..outcomes.len());
            Ok((outcomes, entries))
        };
        let _timer = self.disk.writes.start_write();
        self.run_exclusive(apply).await
    }
}

fn create_fenced_error() -> io::Error {
    io::Error::other("this run of Raft has been superseded, or an earlier write has failed")
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok(self.inspect_progress(|progress| (progress.applied, progress.membership.clone())))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (mut batch, mut operation_count) = (Vec::new(), 0);
        while let Some((mut entry, responder)) = entries.try_next().await? {
            if matches!(&entry.payload, EntryPayload::Normal(command) if command.is_unloaded) {
                let (log, log_id) = (self.log.clone(), entry.log_id);
                entry = self.disk.run(move || log.load_entry(log_id)).await?;
            }
            operation_count += 1;
            if let EntryPayload::Normal(command) = &entry.payload {
                operation_count += command.operations.len();
            }
            batch.push((entry, responder));
            if operation_count >= MAX_TRANSACTION_OPERATIONS {
                self.apply_batch(std::mem::take(&mut batch)).await?;
                operation_count = 0;
            }
        }
        if batch.is_empty() {
            Ok(())
        } else {
            self.apply_batch(batch).await
        }
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMeta,
        snapshot: SnapshotData,
    ) -> io::Result<()> {
        let install = move |shared: &Shared, previous: AppliedState| {
            let incoming = snapshot.into_directory(&shared.directory)?;
            let (mut state, progress) = State::open(
                shared.directory.publish_state(incoming)?,
                &shared.options,
                &shared.directory.keys,
            )?;
            state.received_index = progress.get_position().index;
            shared.current.send_replace(AppliedState {
                state: Arc::new(state),
                progress,
            });
            previous
                .state
                .mark_superseded(&shared.directory.failed_removals);
            Ok(())
        };
        self.run_exclusive(install).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshot = self.build_snapshot().await?;
        Ok(snapshot.meta.last_log_id.is_some().then_some(snapshot))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = SnapshotData;

    /// The state is its own snapshot, so this copies nothing. It syncs, so the log may be purged.
    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let build = |_: &Shared, AppliedState { state, progress }| {
            let source = SnapshotSource::new(state, progress.applied)?;
            let meta = SnapshotMeta {
                last_log_id: progress.applied,
                last_membership: progress.membership,
            };
            Ok(Snapshot {
                meta,
                snapshot: SnapshotData::Local(Box::new(source)),
            })
        };
        self.run_exclusive(build).await
    }
}
