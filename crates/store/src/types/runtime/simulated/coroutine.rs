//! A thread that runs only while its task is polled, so that its steps have a fixed order among the tasks.

use std::cell::RefCell;
use std::future::poll_fn;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::{Context, Poll, Waker};
use std::thread::JoinHandle;

use super::{CURRENT, Process, entropy};

/// The thread's end of the handshake.
struct Suspension {
    waker: Waker,
    suspensions: Sender<()>,
    resumptions: Receiver<Waker>,
}

thread_local! {
    static SUSPENSION: RefCell<Option<Suspension>> = const { RefCell::new(None) };
}

/// The task's end. Dropping it unwinds the thread.
struct Coroutine<T> {
    resumptions: Option<Sender<Waker>>,
    thread: Option<JoinHandle<T>>,
}

impl<T> Drop for Coroutine<T> {
    fn drop(&mut self) {
        self.resumptions = None;
        drop(self.thread.take().map(JoinHandle::join));
    }
}

pub(super) async fn run<T: Send + 'static>(
    process: Process,
    operation: Box<dyn FnOnce() -> T + Send>,
) -> T {
    let (resumption_sender, resumptions) = channel();
    let (suspensions, suspension_receiver) = channel();
    let (seed, runtime) = (rand::random(), tokio::runtime::Handle::current());
    let thread = std::thread::spawn(move || {
        entropy::seed_thread(seed);
        let _context = runtime.enter();
        CURRENT.set(Some(process));
        SUSPENSION.set(Some(Suspension {
            waker: resumptions.recv().expect("the task polls at once"),
            suspensions,
            resumptions,
        }));
        operation()
    });
    let mut coroutine = Coroutine {
        resumptions: Some(resumption_sender),
        thread: Some(thread),
    };
    let poll = move |context: &mut Context| {
        let resumptions = coroutine.resumptions.as_ref().unwrap();
        resumptions.send(context.waker().clone()).unwrap();
        // The end of the thread closes the channel.
        match suspension_receiver.recv() {
            Ok(()) => Poll::Pending,
            Err(_) => Poll::Ready(coroutine.thread.take().unwrap().join()),
        }
    };
    (poll_fn(poll).await).unwrap_or_else(|payload| std::panic::resume_unwind(payload))
}

pub(crate) fn is_coroutine() -> bool {
    SUSPENSION.with_borrow(Option::is_some)
}

pub(crate) fn block_coroutine_on<F: Future>(future: F) -> F::Output {
    let mut future = std::pin::pin!(future);
    SUSPENSION.with_borrow_mut(|suspension| {
        let suspension = suspension.as_mut().unwrap();
        loop {
            let mut context = Context::from_waker(&suspension.waker);
            if let Poll::Ready(output) = future.as_mut().poll(&mut context) {
                return output;
            }
            let _ = suspension.suspensions.send(());
            suspension.waker = (suspension.resumptions.recv())
                .unwrap_or_else(|_| std::panic::resume_unwind(Box::new("the process is killed")));
        }
    })
}
