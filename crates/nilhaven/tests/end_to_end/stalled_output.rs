//! A node exits although nobody reads its output.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use crate::harness::{build_command, wait_until};

#[test]
fn failing_node_exits_while_its_standard_error_is_full() {
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let mut command = build_command(&["member", "--config", "/nonexistent/node.toml"]);
    let mut node = command.stderr(OwnedFd::from(writer)).spawn().unwrap();
    wait_until("the node's exit", || {
        node.try_wait().unwrap().ok_or("it runs")
    });
    assert_eq!(node.wait().unwrap().code(), Some(1));
}
