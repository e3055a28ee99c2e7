//! The form of a report ID in a key: a prefix code that keeps the order, and packs a UUID in 21 bytes.
//!
//! The last byte is padded with zero bits. No code consists only of zeros, so the padding is
//! unambiguous, and an ID sorts before those that it is a prefix of.

use std::io;

use crate::types::codec::create_corruption_error;

const MAX_CODE_BITS: u32 = 12;

/// Returns the code of `byte` and its length. The first five bits select one of 32 ascending slots.
const fn compute_code(byte: u8) -> (u32, u32) {
    let (slot, suffix, suffix_bits) = match byte {
        ..b'-' => (0, byte + 1, 6),
        b'-' => (1, 0, 0),
        b'.'..=b'/' => (2, byte - b'.', 1),
        b'0' => (3, 0, 0),
        // Two slots each.
        b'1'..=b'9' => return (2 + (byte - b'1') as u32, 4),
        b':'..=b'`' => (22, byte - b':', 6),
        b'a'..=b'f' => (23 + byte - b'a', 0, 0),
        b'g'..=b'n' => (29, byte - b'g', 3),
        b'o'..=0x7f => (30, byte - b'o', 5),
        0x80.. => (31, byte - 0x80, 7),
    };
    (
        (slot as u32) << suffix_bits | suffix as u32,
        5 + suffix_bits,
    )
}

static CODES: [(u32, u32); 256] = {
    let (mut codes, mut byte) = ([(0, 0); 256], 0);
    while byte < codes.len() {
        codes[byte] = compute_code(byte as u8);
        byte += 1;
    }
    codes
};

/// For the next [`MAX_CODE_BITS`] bits, the byte whose code they start with, and that code's length.
static BYTES: [Option<(u8, u8)>; 1 << MAX_CODE_BITS] = {
    let (mut bytes, mut byte) = ([None; 1 << MAX_CODE_BITS], 0);
    while byte < CODES.len() {
        let (code, length) = CODES[byte];
        let mut index = code << (MAX_CODE_BITS - length);
        while index >> (MAX_CODE_BITS - length) == code {
            bytes[index as usize] = Some((byte as u8, length as u8));
            index += 1;
        }
        byte += 1;
    }
    bytes
};

/// Returns `prefix`, followed by the packed form of `report_id`.
pub(crate) fn append_report_id(prefix: &[u8], report_id: &[u8]) -> Vec<u8> {
    let mut key = Vec::with_capacity(prefix.len() + report_id.len());
    key.extend_from_slice(prefix);
    // The unwritten bits are the lowest of `bits`.
    let (mut bits, mut bit_count) = (0u64, 0);
    for &byte in report_id {
        let (code, length) = CODES[usize::from(byte)];
        (bits, bit_count) = (bits << length | u64::from(code), bit_count + length);
        if bit_count >= u32::BITS {
            bit_count -= u32::BITS;
            key.extend_from_slice(&((bits >> bit_count) as u32).to_be_bytes());
        }
    }
    let last_bytes = ((bits << (u32::BITS - bit_count)) as u32).to_be_bytes();
    key.extend_from_slice(&last_bytes[..bit_count.div_ceil(u8::BITS) as usize]);
    key
}

/// Reverses [`append_report_id`] for the part of a key after its prefix.
pub(crate) fn parse_report_id(packed: &[u8]) -> io::Result<String> {
    let create_error = || create_corruption_error("a stored report ID is malformed");
    let (mut report_id, mut remaining) = (Vec::with_capacity(2 * packed.len()), packed.iter());
    // The unread bits are the highest of `bits`.
    let (mut bits, mut bit_count) = (0u32, 0);
    loop {
        while bit_count < MAX_CODE_BITS
            && let Some(&byte) = remaining.next()
        {
            bit_count += u8::BITS;
            bits |= u32::from(byte) << (u32::BITS - bit_count);
        }
        if bits == 0 && bit_count < u8::BITS {
            return String::from_utf8(report_id).map_err(|_| create_error());
        }
        let entry = BYTES[(bits >> (u32::BITS - MAX_CODE_BITS)) as usize];
        let (byte, length) = entry.ok_or_else(create_error)?;
        bit_count = (bit_count.checked_sub(length.into())).ok_or_else(create_error)?;
        bits <<= length;
        report_id.push(byte);
    }
}

#[cfg(test)]
mod tests {
    use itertools::{Itertools, iproduct};
    use proptest::prelude::*;

    use super::*;

    fn pack_id(report_id: &str) -> Vec<u8> {
        append_report_id(&[], report_id.as_bytes())
    }

    #[test]
    fn all_short_byte_strings_keep_their_order() {
        let pairs = iproduct!(0..=u8::MAX, 0..=u8::MAX).map(|(first, second)| vec![first, second]);
        let strings = (0..=u8::MAX).map(|byte| vec![byte]).chain(pairs);
        let keys = (strings.chain([vec![]]).sorted()).map(|bytes| append_report_id(&[], &bytes));
        assert!(keys.tuple_windows().all(|(first, second)| first < second));
    }

    #[test]
    fn packed_forms_are_pinned() {
        assert_eq!(hex::encode(pack_id("Case_1/é")), "b137f13769485fc3fa90");
        assert_eq!(pack_id("01943f2e-7c00-4abc-8def-0123456789ab").len(), 21);
    }

    proptest! {
        #[test]
        fn ids_round_trip_in_order(prefix in "[0-9a-g-]{0,9}", first: String, second in "[\\x00-\\x7f]{0,9}") {
            let [first, second] = [first, second].map(|suffix| prefix.clone() + &suffix);
            prop_assert_eq!(pack_id(&first).cmp(&pack_id(&second)), first.cmp(&second));
            for report_id in [first, second] {
                prop_assert_eq!(parse_report_id(&pack_id(&report_id)).unwrap(), report_id);
            }
        }

        #[test]
        fn only_a_packed_id_is_parsed(bytes in prop::collection::vec(any::<u8>(), 0..5)) {
            if let Ok(report_id) = parse_report_id(&bytes) {
                prop_assert_eq!(pack_id(&report_id), bytes);
            }
        }
    }
}
