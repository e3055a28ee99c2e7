//! Creates the TCP sockets of links.

use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd as _;

use rustix::net::sockopt::{set_tcp_congestion, tcp_congestion};
use tokio::net::{TcpSocket, TcpStream};

/// What a link takes in one wake-up: the standby answers to a large batch.
pub(crate) const BURST_BYTES: usize = 1 << 20;
/// The kernel's limit on bytes that it has not yet transmitted. Bytes in flight do not count.
const MAX_UNSENT_BYTES: usize = 128 << 10;

/// Creates a socket of the family of `address`. Accepted sockets inherit a listener's options.
///
/// BBR limits a connection to four packets in flight for 200 ms every 10 s, which exceeds a query's
/// deadline (journal/design/transport.md). Reno replaces it, because every kernel lets any process
/// select Reno.
pub(crate) fn create_socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    if tcp_congestion(&socket).is_ok_and(|algorithm| algorithm.starts_with("bbr")) {
        set_tcp_congestion(&socket, "reno")?;
    }
    Ok(socket)
}

/// Makes the receive buffer of `socket` hold [`BURST_BYTES`], and keeps a backlog out of its send buffer,
/// where several MiB of frames could not expire.
///
/// Linux grows the receive buffer to fit `SO_RCVLOWAT`, and keeps it when that is lowered again. `SO_RCVBUF`
/// would be capped at `net.core.rmem_max`, often 208 KiB, and would turn automatic growth off.
pub(crate) fn configure_buffers(socket: &TcpStream) -> io::Result<()> {
    for (level, option, byte_count) in [
        (libc::SOL_SOCKET, libc::SO_RCVLOWAT, BURST_BYTES),
        (libc::SOL_SOCKET, libc::SO_RCVLOWAT, 1),
        (libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES),
    ] {
        let byte_count = byte_count as libc::c_int;
        let (value, length) = (
            (&raw const byte_count).cast(),
            size_of_val(&byte_count) as libc::socklen_t,
        );
        // SAFETY: `socket` is open, and `value` points to `length` readable bytes.
        if unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, value, length) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::establish::{bind_listener, connect_socket};

    #[tokio::test]
    async fn neither_end_of_a_link_uses_bbr() {
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let dialed = connect_socket(&listener.local_addr().unwrap().to_string())
            .await
            .unwrap();
        let (accepted, _) = listener.accept().await.unwrap();
        for socket in [dialed, accepted] {
            assert!(!tcp_congestion(&socket).unwrap().starts_with("bbr"));
        }
    }
}
