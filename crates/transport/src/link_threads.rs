//! Reads, decrypts, encrypts and writes connections on other threads than the poller's.
//!
//! A connection belongs to no thread. The threads take connections from one queue, so a large member or a
//! preempted thread delays only one connection. They are the runtime's blocking threads, which start on demand.

use std::collections::VecDeque;
use std::sync::Arc;

use nilhaven_manifest::NodeId;
use parking_lot::Mutex;

use crate::connection::{Connection, Workspace};
use crate::endpoint::{Event, Shared};
use crate::error::ConnectionError;
use crate::wake_timer::Tick;

/// One call of [`Connection::make_progress`].
pub(crate) struct Task {
    pub(crate) connection: Arc<Mutex<Connection>>,
    pub(crate) may_be_readable: bool,
}

/// The result of a [`Task`].
pub(crate) struct Completion {
    pub(crate) peer: NodeId,
    pub(crate) frames: Vec<Vec<u8>>,
    pub(crate) wakes: Vec<(Tick, NodeId)>,
    /// It has occurred after `frames`.
    pub(crate) error: Option<ConnectionError>,
}

#[derive(Default)]
struct Queues {
    tasks: VecDeque<Task>,
    /// Those of one connection are in the order of its frames.
    completions: Vec<Completion>,
    running_count: usize,
    idle_workspaces: Vec<Workspace>,
}

#[derive(Default)]
pub(crate) struct LinkThreads(Arc<Mutex<Queues>>);

impl LinkThreads {
    /// Queues `tasks`, and has at least `thread_count` threads work on the queue.
    pub(crate) fn start_tasks(&self, shared: &Arc<Shared>, tasks: Vec<Task>, thread_count: usize) {
        let new_count = {
            let mut queues = self.0.lock();
            queues.tasks.extend(tasks);
            let new_count = thread_count.saturating_sub(queues.running_count);
            queues.running_count += new_count;
            new_count
        };
        for _ in 0..new_count {
            let (queues, endpoint) = (Arc::clone(&self.0), Arc::clone(shared));
            (shared.runtime).spawn_blocking(move || run_tasks(&queues, endpoint));
        }
    }

    pub(crate) fn take_completions(&self) -> Vec<Completion> {
        std::mem::take(&mut self.0.lock().completions)
    }
}

fn run_tasks(queues: &Mutex<Queues>, shared: Arc<Shared>) {
    let workspace = queues.lock().idle_workspaces.pop();
    let mut workspace = workspace.unwrap_or_else(|| Workspace::new(shared));
    loop {
        let mut locked = queues.lock();
        let Some(task) = locked.tasks.pop_front() else {
            locked.running_count -= 1;
            return locked.idle_workspaces.push(workspace);
        };
        drop(locked);
        run_task(&task, queues, &mut workspace);
    }
}

fn run_task(task: &Task, queues: &Mutex<Queues>, workspace: &mut Workspace) {
    // The lock is held until the completion is queued, so that a later task's frames follow it.
    let mut connection = task.connection.lock();
    let (mut frames, mut error) = (Vec::new(), None);
    if connection.link.is_open() && !connection.has_failed {
        let result = connection.make_progress(workspace, task.may_be_readable, &mut |event| {
            if let Event::Frame(_, frame) = event {
                frames.push(frame.into_owned());
            }
        });
        (connection.has_failed, error) = (result.is_err(), result.err());
    }
    let has_result = !frames.is_empty() || !workspace.wakes.is_empty() || error.is_some();
    queues.lock().completions.push(Completion {
        peer: connection.link.peer,
        frames,
        wakes: std::mem::take(&mut workspace.wakes),
        error,
    });
    // A closed connection ends once the poller has all of its completions.
    let needs_turn = has_result || !connection.link.is_open();
    drop(connection);
    if needs_turn {
        workspace.shared.wake_list.wake_peer(workspace.shared.local);
    }
}
