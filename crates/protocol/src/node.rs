//! The interface through which a server or a simulator drives a node.

use nilhaven_manifest::NodeId;

use crate::message::{Frame, ManifestMessage, MessageError};
use crate::time::{Micros, Now};
use crate::timing::ThreadWaits;

/// One node's whole protocol state.
///
/// The driver works in *steps*. It passes in every input that has arrived, calls
/// [`Self::handle_timeout`], and then drains jobs, events and frames. Inputs only update state, so
/// all the work of one step shares requests, batches and packets.
pub trait Node {
    /// What the node tells its driver.
    type Event;
    /// The result of one of the node's jobs.
    type JobOutput: Send + 'static;

    /// Handles a new connection to `peer`.
    fn handle_connect(&mut self, peer: NodeId, now: Now);

    /// Handles the loss of the connection to `peer`.
    fn handle_disconnect(&mut self, peer: NodeId, now: Now);

    /// Handles a frame from `sender`. After an error the driver closes that connection.
    fn handle_frame(&mut self, sender: NodeId, frame: &[u8], now: Now) -> Result<(), MessageError>;

    /// Takes the result of a job. Every job's result must be returned, in any order.
    fn handle_job_output(&mut self, output: Self::JobOutput, now: Now);

    /// Takes the waits of each step's thread.
    fn observe_waits(&mut self, waits: ThreadWaits);

    /// Does the work that inputs or time have made due. It may be called at any time.
    fn handle_timeout(&mut self, now: Now);

    /// Returns the next job to run.
    fn poll_job(&mut self) -> Option<Job<Self::JobOutput>>;

    /// Returns the next event.
    fn poll_event(&mut self) -> Option<Self::Event>;

    /// Returns the next frame that is due. Links may lose, delay, reorder and duplicate frames
    /// without affecting safety.
    fn poll_transmit(&mut self) -> Option<Frame>;

    /// Returns when the next step is due, if no input arrives earlier.
    fn get_timeout(&self) -> Micros;

    /// Returns the time that a busy driver should leave between two steps.
    fn get_wake_interval(&self) -> Micros;
}

/// What a job does, from which a driver can tell its cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobKind {
    /// Blinds identifiers.
    Blind,
    /// Multiplies blinded identifiers by the key share.
    Evaluate {
        /// The number of requests in the job. Each has one check element or canary.
        request_count: usize,
    },
    /// Combines partial evaluations into tokens.
    Finalize,
    /// Decodes the words of one absent member's holders.
    DecodeCover,
    /// Runs the acceptor on its queued messages. It may block on disk reads.
    Vote,
    /// Reads decisions for a recovering peer. It blocks on disk reads.
    ReadPage,
}

/// Work that needs no access to the node, so that any thread can do it.
pub struct Job<T> {
    /// What the job does.
    pub kind: JobKind,
    /// The number of OPRF elements, tokens or registers.
    pub item_count: usize,
    /// Whether no query waits for the job, so that it should yield to those for which one does.
    pub is_bulk: bool,
    /// Does the work, given the monotonic time at which it starts.
    pub run: Box<dyn FnOnce(Micros) -> T + Send>,
}

/// Queued work that a node has dropped. To its sender that is like a lost frame, so it affects no safety.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DroppedWork {
    /// A gateway's curve job that has waited longer than its queries.
    ExpiredCurveJob,
    /// A query or a report that has found the tokenizer's queue full.
    ExcessTokenization,
    /// A batch whose coordinator has sent another a deadline later.
    ExpiredBatch,
    /// A prepare or an accept that has waited longer than its coordinator remembers a query.
    ExpiredAcceptorMessage,
    /// A message that has found the acceptor's queue full.
    ExcessAcceptorMessage,
}

/// A peer's part in spreading manifests, which the driver verifies and stores.
#[derive(Debug)]
pub enum ManifestEvent {
    /// The peer holds this version, which is newer than the node's.
    Offered(NodeId, u32),
    /// The peer has sent this message.
    Received(NodeId, ManifestMessage),
}
