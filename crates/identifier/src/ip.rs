//! IP addresses: an IPv4 host, or an IPv6 /64 network.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use crate::{
    IdentifierType, InvalidIdentifier, NormalizedIdentifier,
    text::{is_digits, strip_quotes, strip_text_marker},
};

/// A subscriber gets at least a /64, and hosts rotate the remaining bits (RFC 8981).
const IPV6_PREFIX_LENGTH: u8 = 64;

pub(crate) fn normalize_ip(value: &str) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let (host, prefix_length) = match value.split_once('/') {
        Some((host, length)) => (host, Some(length)),
        None => (value, None),
    };
    let written = parse_host(host).ok_or(InvalidIdentifier::IpFormat)?;
    let address = extract_embedded_ipv4(written).map_or(written, IpAddr::V4);
    let allowed_prefix_lengths = match (written, address) {
        (IpAddr::V4(_), _) => 32..=32,
        (IpAddr::V6(_), IpAddr::V4(_)) => 128..=128,
        (IpAddr::V6(_), IpAddr::V6(_)) => IPV6_PREFIX_LENGTH..=128,
    };
    if let Some(length) = prefix_length
        && !(length.parse()).is_ok_and(|length| allowed_prefix_lengths.contains(&length))
    {
        return Err(InvalidIdentifier::IpPrefixLength);
    }
    let canonical = match address {
        IpAddr::V4(address) if is_global_ipv4(address) => address.to_string(),
        IpAddr::V6(address) if is_global_ipv6(address) => {
            let network = address.to_bits() & !(u128::MAX >> IPV6_PREFIX_LENGTH);
            format!("{}/{IPV6_PREFIX_LENGTH}", Ipv6Addr::from_bits(network))
        }
        _ => return Err(InvalidIdentifier::IpNotGlobal),
    };
    Ok(NormalizedIdentifier::new(IdentifierType::Ip, &canonical))
}

/// Rejects a `spelling` whose zone has absorbed further text, and an address in the benchmarking
/// range, which proxies hand out locally.
pub(crate) fn check_single_host(spelling: &str, canonical: &str) -> Result<(), InvalidIdentifier> {
    let zone = strip_quotes(spelling)
        .split_once('%')
        .map_or("", |(_, zone)| zone);
    let zone = zone.split([']', '/']).next().unwrap_or_default();
    // Java prints a port after the zone, without brackets.
    let zone = (zone.rsplit_once(':'))
        .filter(|(_, port)| is_digits(port))
        .map_or(zone, |(zone, _)| zone);
    let mut numbers = zone.split(|c: char| !c.is_ascii_digit() && c != '.');
    // An interface's name has at most two dots, before the numbers of nested VLANs.
    let has_address = numbers.any(|text| text.matches('.').count() >= 3);
    if has_address || zone.contains([' ', ',', ';', '|', ':']) {
        return Err(InvalidIdentifier::SeveralValues);
    }
    if canonical.starts_with("198.18.") || canonical.starts_with("198.19.") {
        return Err(InvalidIdentifier::IpNotGlobal);
    }
    Ok(())
}

/// Rejects a `spelling` of the IPv6 network `parsed` that is in another network if its last group
/// is a port, because `::` then stands for one more group.
pub(crate) fn check_no_ambiguous_port(
    spelling: &str,
    parsed: &NormalizedIdentifier,
) -> Result<(), InvalidIdentifier> {
    let is_port = |text: &str| text.len() > 1 && is_digits(text) && !text.starts_with('0');
    if let Some((host, last_group)) = strip_text_marker(strip_quotes(spelling)).rsplit_once(':')
        && is_port(last_group)
        && normalize_ip(host).is_ok_and(|other| other != *parsed)
    {
        return Err(InvalidIdentifier::IpAmbiguousPort);
    }
    Ok(())
}

/// Returns the address of `/192.0.2.1` or `host.example/192.0.2.1:443`, as Java prints them.
pub(crate) fn strip_host_name(value: &str) -> &str {
    let Some((name, host)) = strip_text_marker(strip_quotes(value)).split_once('/') else {
        return value;
    };
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    let is_host_name =
        name.bytes().all(is_name_byte) && name.bytes().any(|byte| byte.is_ascii_alphabetic());
    match parse_host(host) {
        Some(address) if name.is_empty() || is_host_name || name.parse() == Ok(address) => host,
        _ => value,
    }
}

/// Parses an address with optional brackets, port or zone.
fn parse_host(host: &str) -> Option<IpAddr> {
    if let Ok(socket_address) = host.parse::<SocketAddr>() {
        return Some(socket_address.ip());
    }
    let host = (host.strip_prefix('['))
        .and_then(|rest| rest.strip_suffix(']'))
        .unwrap_or(host);
    match host.split_once('%') {
        Some((address, _zone)) => address.parse().ok().map(IpAddr::V6),
        None => host.parse().ok(),
    }
}

/// In these forms unrelated IPv4 clients share one /64, so the IPv4 address is the identifier.
fn extract_embedded_ipv4(address: IpAddr) -> Option<Ipv4Addr> {
    let IpAddr::V6(address) = address else {
        return None;
    };
    let low_bits = address.to_bits() as u32;
    match address.segments() {
        // IPv4-compatible and IPv4-mapped (RFC 4291), IPv4-translated (RFC 2765) and NAT64 (RFC 6052).
        [0, 0, 0, 0, 0, 0 | 0xffff, ..]
        | [0, 0, 0, 0, 0xffff, 0, ..]
        | [0x64, 0xff9b, 0, 0, 0, 0, ..] => Some(low_bits.into()),
        // Teredo (RFC 4380) stores the client's address inverted.
        [0x2001, 0, ..] => Some((!low_bits).into()),
        _ => None,
    }
}

/// The documentation ranges count as global, so that examples and tests can use them.
fn is_global_ipv4(address: Ipv4Addr) -> bool {
    // 0/8 is "this network", 100.64/10 is carrier-grade NAT, 224/3 is multicast or reserved.
    !(address.is_private()
        || address.is_loopback()
        || address.is_link_local()
        || matches!(
            address.octets(),
            [0, ..] | [100, 64..=127, ..] | [224..=255, ..]
        ))
}

/// Global unicast addresses are allocated from 2000::/3.
fn is_global_ipv6(address: Ipv6Addr) -> bool {
    address.segments()[0] >> 13 == 0b001
}
