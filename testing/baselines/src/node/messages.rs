//! The gRPC service, declared in Rust so that the build needs no `protoc`.

use bytes::Bytes;

/// The unary method.
pub const SCORE_PATH: &str = "/peer.Responder/Score";
/// The bidirectional streaming method. Responses can overtake each other.
pub const SCORE_STREAM_PATH: &str = "/peer.Responder/ScoreStream";

#[derive(prost::Message)]
pub struct ScoreRequest {
    /// Matches a response to its request on a stream.
    #[prost(uint64, tag = "1")]
    pub sequence: u64,
    /// The caller's member ID, which selects the injected round-trip time.
    #[prost(uint32, tag = "2")]
    pub member: u32,
    /// Concatenated 16-byte identifier hashes. Empty in a health probe.
    #[prost(bytes = "bytes", tag = "3")]
    pub hashes: Bytes,
}

#[derive(prost::Message)]
pub struct ScoreResponse {
    #[prost(uint64, tag = "1")]
    pub sequence: u64,
    /// One byte per hash.
    #[prost(bytes = "bytes", tag = "2")]
    pub levels: Bytes,
}
