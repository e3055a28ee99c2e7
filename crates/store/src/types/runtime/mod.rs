//! Starts a node's tasks. The crate starts none in another way, so that a test can run each node as a
//! [simulated process](simulated). Other builds only call Tokio.

#[cfg(test)]
pub(crate) mod simulated;

use tokio::runtime::Handle;
use tokio::task::JoinHandle;

#[cfg(test)]
pub(crate) use self::simulated::RaftRuntime;
#[cfg(not(test))]
pub(crate) type RaftRuntime = openraft::impls::TokioRuntime;

/// Starts tasks on one node's runtime, from any thread.
#[derive(Clone)]
pub(crate) struct Spawner {
    handle: Handle,
    #[cfg(test)]
    pub process: Option<simulated::Process>,
}

impl Spawner {
    /// Returns `None` outside a runtime.
    pub(crate) fn find_current() -> Option<Self> {
        Some(Self {
            handle: Handle::try_current().ok()?,
            #[cfg(test)]
            process: simulated::Process::find_current(),
        })
    }

    pub(crate) fn get_current() -> Self {
        Self::find_current().expect("the caller runs on a Tokio runtime")
    }

    pub(crate) fn spawn<F>(&self, task: F) -> JoinHandle<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        #[cfg(test)]
        if let Some(process) = &self.process {
            return process.spawn(Box::pin(task));
        }
        self.handle.spawn(task)
    }

    /// `operation` may wait for a disk or for a lock of another operation, but not for a task.
    pub(crate) fn spawn_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        #[cfg(test)]
        if let Some(process) = &self.process {
            return process.spawn_inline(Box::new(operation));
        }
        self.handle.spawn_blocking(operation)
    }
}

/// See [`Spawner::spawn`].
pub(crate) fn spawn<F>(task: F) -> JoinHandle<F::Output>
where
    F: Future<Output: Send> + Send + 'static,
{
    Spawner::get_current().spawn(task)
}

/// See [`Spawner::spawn_blocking`].
pub(crate) fn spawn_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    Spawner::get_current().spawn_blocking(operation)
}

/// Like [`spawn_blocking`], but `operation` may wait for tasks through [`block_on`].
pub(crate) fn spawn_thread<T: Send + 'static>(
    operation: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    #[cfg(test)]
    if let Some(process) = simulated::Process::find_current() {
        return process.spawn_coroutine(Box::new(operation));
    }
    spawn_blocking(operation)
}

/// Blocks a thread of [`spawn_thread`] until `future` is ready. `future` must need no timer.
pub(crate) fn block_on<F: Future>(future: F) -> F::Output {
    #[cfg(test)]
    if simulated::is_coroutine() {
        return simulated::block_coroutine_on(future);
    }
    futures::executor::block_on(future)
}

/// Awaits work on a thread that another crate owns. In a simulation, no time passes meanwhile.
pub(crate) async fn wait_for_thread<F: Future>(work: F) -> F::Output {
    #[cfg(test)]
    if simulated::Process::find_current().is_some() {
        return futures::executor::block_on(work);
    }
    work.await
}
