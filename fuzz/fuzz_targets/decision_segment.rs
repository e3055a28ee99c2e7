//! Any bytes, as a decision segment and as the body of a correctly checksummed frame.
#![no_main]

use nilhaven_decisions::format::{
    FrameParser, HEADER_BYTES, Record, decode_frame, decode_header, encode_frame,
};

const VERSION_1_SEGMENT: &[u8] = include_bytes!("../../crates/decisions/tests/fixtures/v1.segment");

/// Frames `body` for log offset 0, since mutation alone rarely gets past the checksum.
fn build_frame(marker: &[u8], body: &[u8]) -> Vec<u8> {
    let checksum = crc32fast::hash(&[&0_u64.to_le_bytes(), body].concat());
    [
        marker,
        &(body.len() as u32).to_le_bytes(),
        &checksum.to_le_bytes(),
        body,
    ]
    .concat()
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    decode_header(bytes);
    let mut parser = FrameParser::new(bytes.to_vec(), 0);
    let frame_bytes: usize = parser
        .by_ref()
        .map(|(location, _)| location.length as usize)
        .sum();
    assert!(frame_bytes + parser.get_dropped_bytes() <= bytes.len().saturating_sub(HEADER_BYTES));

    let current_frame = encode_frame(&Record::Marks(Default::default()), 0);
    for marker in [&current_frame[..4], &VERSION_1_SEGMENT[HEADER_BYTES..][..4]] {
        let Some((_, record)) = decode_frame(&build_frame(marker, bytes), 0) else {
            continue;
        };
        let frame = encode_frame(&record, 7);
        assert_eq!(
            decode_frame(&frame, 7).map(|decoded| decoded.1),
            Some(record)
        );
    }
});
