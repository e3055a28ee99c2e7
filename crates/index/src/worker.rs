//! The thread that owns the checkpoint directory.

use std::pin::Pin;
use std::sync::mpsc::{self, TryRecvError};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::thread::{self, JoinHandle};

use futures::FutureExt;
use futures::channel::oneshot;

use crate::IndexError;
use crate::disk::Disk;

type Job = Box<dyn FnOnce(&mut Disk) + Send>;

/// The result of a background disk operation. Await it or call [`Pending::wait`]. Dropping it does
/// not cancel the operation.
#[derive(Debug)]
pub struct Pending<T>(oneshot::Receiver<Result<T, IndexError>>);

impl<T> Pending<T> {
    /// Blocks the calling thread until the operation ends.
    pub fn wait(self) -> Result<T, IndexError> {
        futures::executor::block_on(self)
    }
}

impl<T> Future for Pending<T> {
    type Output = Result<T, IndexError>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        self.0
            .poll_unpin(context)
            .map(|result| result.unwrap_or(Err(IndexError::Closed)))
    }
}

/// Runs jobs in submission order, and compaction steps while no job is queued.
pub(crate) struct Worker {
    /// `None` asks the thread to exit.
    jobs: mpsc::Sender<Option<Job>>,
    thread: Option<JoinHandle<()>>,
    /// The first corruption that a background compaction has found.
    pub corruption: Arc<OnceLock<String>>,
}

impl Worker {
    pub fn start(disk: Disk) -> Result<Self, IndexError> {
        let directory = disk.directory.clone();
        let (jobs, receiver) = mpsc::channel();
        let corruption = Arc::<OnceLock<String>>::default();
        let found_corruption = corruption.clone();
        let thread = thread::Builder::new()
            .name("index-disk".into())
            .spawn(move || run_jobs(disk, &receiver, &found_corruption))
            .map_err(IndexError::with_path(&directory))?;
        Ok(Self {
            jobs,
            thread: Some(thread),
            corruption,
        })
    }

    pub fn submit_job<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Disk) -> Result<T, IndexError> + Send + 'static,
    ) -> Pending<T> {
        let (sender, receiver) = oneshot::channel();
        // A failed send drops `sender`, which resolves the result to `IndexError::Closed`.
        let _ = self.jobs.send(Some(Box::new(move |disk| {
            if let Err(Err(error)) = sender.send(job(disk)) {
                tracing::error!(%error, "index checkpoint failed");
            }
        })));
        Pending(receiver)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        let _ = self.jobs.send(None);
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

fn run_jobs(mut disk: Disk, jobs: &mpsc::Receiver<Option<Job>>, corruption: &OnceLock<String>) {
    while let Ok(Some(job)) = jobs.recv() {
        job(&mut disk);
        // One step follows each job, so a continuous stream of jobs cannot starve compaction.
        while disk.is_compaction_due() {
            if let Err(error) = disk.advance_compaction() {
                tracing::error!(%error, "index compaction failed; it restarts after the next checkpoint");
                if matches!(error, IndexError::Corrupt { .. }) {
                    corruption.get_or_init(|| error.to_string());
                }
                break;
            }
            match jobs.try_recv() {
                Ok(Some(job)) => job(&mut disk),
                Err(TryRecvError::Empty) => {}
                Ok(None) | Err(TryRecvError::Disconnected) => return,
            }
        }
    }
}
