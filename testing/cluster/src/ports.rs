//! Choice and reservation of a range of loopback ports.
//!
//! A port must stay free while its node is down, so binding port 0 is not an option. Ranges lie below
//! Linux's ephemeral ports (32768 and up), where no outgoing connection takes them, and launchers
//! exclude each other with abstract Unix sockets, which the kernel releases when a launcher exits.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::{Range, RangeInclusive};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use rand::seq::SliceRandom;
use rustix::net::{AddressFamily, SocketFlags, SocketType, bind, socket_with, sockopt};

use crate::ClusterError;

const BLOCK_PORTS: usize = 32;
const AUTOMATIC_PORTS: Range<usize> = 16_384..32_768;

/// Keeps other launchers from choosing a range until it is dropped.
#[derive(Debug)]
pub struct PortReservation {
    /// The first port of the range.
    pub base_port: u16,
    _locks: Vec<UnixDatagram>,
}

impl PortReservation {
    /// Reserves `port_count` free ports at a random position.
    pub fn choose_range(port_count: usize) -> Result<Self, ClusterError> {
        let last_base = AUTOMATIC_PORTS.end.saturating_sub(port_count);
        let mut candidates: Vec<usize> = (AUTOMATIC_PORTS.start..=last_base)
            .step_by(BLOCK_PORTS)
            .collect();
        candidates.shuffle(&mut rand::rng());
        let try_reserve = |base_port: usize| {
            let locks = list_blocks(base_port, port_count)
                .map(lock_block)
                .collect::<io::Result<_>>()
                .ok()?;
            check_ports(base_port as u16, port_count).ok()?;
            Some(Self {
                base_port: base_port as u16,
                _locks: locks,
            })
        };
        candidates
            .into_iter()
            .find_map(try_reserve)
            .ok_or(ClusterError::NoFreePorts(port_count))
    }

    /// Reserves the given range. It may share a block with another explicit range.
    pub(crate) fn reserve_range(base_port: u16, port_count: usize) -> Result<Self, ClusterError> {
        let locks = list_blocks(base_port.into(), port_count)
            .flat_map(lock_block)
            .collect();
        check_ports(base_port, port_count)?;
        Ok(Self {
            base_port,
            _locks: locks,
        })
    }
}

fn list_blocks(base_port: usize, port_count: usize) -> RangeInclusive<usize> {
    base_port / BLOCK_PORTS..=(base_port + port_count - 1) / BLOCK_PORTS
}

fn lock_block(block: usize) -> io::Result<UnixDatagram> {
    UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!(
        "nilhaven-port-block-{block}"
    ))?)
}

/// Binds each port without listening. A listening probe could be inherited for a moment by a child
/// that another thread is spawning, and would then block the node's own bind.
fn check_ports(base_port: u16, port_count: usize) -> Result<(), ClusterError> {
    (base_port..=u16::MAX)
        .take(port_count)
        .try_for_each(|port| {
            let probe = || -> io::Result<()> {
                let socket = socket_with(
                    AddressFamily::INET,
                    SocketType::STREAM,
                    SocketFlags::CLOEXEC,
                    None,
                )?;
                sockopt::set_socket_reuseaddr(&socket, true)?;
                Ok(bind(
                    &socket,
                    &SocketAddrV4::new(Ipv4Addr::LOCALHOST, port),
                )?)
            };
            probe().map_err(|cause| ClusterError::PortUnavailable { port, cause })
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn concurrent_reservations_do_not_overlap() {
        let reservations: Vec<_> = (0..20)
            .map(|_| PortReservation::choose_range(100).unwrap())
            .collect();
        let mut bases: Vec<u16> = reservations.iter().map(|range| range.base_port).collect();
        bases.sort_unstable();
        assert!(
            bases.windows(2).all(|pair| pair[1] - pair[0] >= 100),
            "{bases:?}"
        );
    }

    #[test]
    fn occupied_port_is_named() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let occupied = listener.local_addr().unwrap().port();
        let error = PortReservation::reserve_range(occupied, 1).unwrap_err();
        assert!(matches!(error, ClusterError::PortUnavailable { port, .. } if port == occupied));
    }
}
