//! A JSON Lines record of a node's decrypted frames, for privacy tests and the demo.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use nilhaven_manifest::NodeId;
use serde::{Deserialize, Serialize};

/// The `format_version` of each line.
const FORMAT_VERSION: u32 = 1;

/// Whether the capturing node sent or received a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// The node queued the frame for the peer.
    Sent,
    /// The frame was delivered to the node's handler.
    Received,
}

/// One line of a capture file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CapturedFrame {
    /// Whether the capturing node sent or received the frame.
    pub direction: Direction,
    /// The other end of the connection.
    pub peer: NodeId,
    /// The endpoint's ALPN protocol.
    pub protocol: String,
    /// The frame's payload, in hexadecimal in the file.
    #[serde(with = "hex")]
    pub payload: Vec<u8>,
}

/// Every line has the version, because several runs append to one file.
#[derive(Serialize, Deserialize)]
struct Line<Frame> {
    format_version: u32,
    #[serde(flatten)]
    frame: Frame,
}

fn parse_line(text: &str) -> io::Result<CapturedFrame> {
    let Line {
        format_version,
        frame,
    } = serde_json::from_str(text)?;
    if format_version != FORMAT_VERSION {
        let message = format!("format_version is {format_version}; expected {FORMAT_VERSION}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(frame)
}

/// Reads a capture file. A last line that is still being written is ignored.
pub fn read_capture(path: &Path) -> io::Result<Vec<CapturedFrame>> {
    std::fs::read_to_string(path)?
        .split_inclusive('\n')
        .filter(|line| line.ends_with('\n'))
        .map(parse_line)
        .collect()
}

#[derive(Debug)]
pub(crate) struct CaptureFile(File);

impl CaptureFile {
    pub(crate) fn open(path: &Path) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        options.create(true).append(true).mode(0o600);
        options.open(path).map(Self)
    }

    /// Appends `frame` in one write, so that lines from several threads do not interleave.
    pub(crate) fn append_frame(&self, frame: &CapturedFrame) -> io::Result<()> {
        let mut line = serde_json::to_vec(&Line {
            format_version: FORMAT_VERSION,
            frame,
        })?;
        line.push(b'\n');
        (&self.0).write_all(&line)
    }
}
