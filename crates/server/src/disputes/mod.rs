//! Connects disputes to the standby links. A member's side is in `member::disputes`.

mod calls;
mod relay;

use bytes::Bytes;
use nilhaven_manifest::NodeId;
use nilhaven_publishing::FrameError;

pub use calls::RelayCalls;
pub use relay::create_relay_handler;

/// Takes each frame with [`nilhaven_disputes::FRAME_TAG`] on the standby thread, and returns any reply.
pub type DisputeHandler = Box<dyn FnMut(NodeId, &[u8]) -> Result<Option<Bytes>, FrameError> + Send>;

fn decode_frame<T: serde::de::DeserializeOwned>(frame: &[u8]) -> Result<T, FrameError> {
    nilhaven_disputes::decode_frame(frame).map_err(FrameError::Malformed)
}
