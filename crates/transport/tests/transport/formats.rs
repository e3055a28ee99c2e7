//! Stored fixtures and properties of the framing and capture formats.

use std::path::Path;

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_transport::capture::read_capture;
use nilhaven_transport::framing::{
    COOKIE_BYTES, FRAMING_VERSION, FrameDecoder, encode_frame, prepend_cookie,
};
use proptest::collection::vec;
use proptest::prelude::*;

fn decode_stream(stream: &[u8], chunk_bytes: usize) -> Vec<Vec<u8>> {
    let (mut decoder, mut payloads) = (FrameDecoder::default(), Vec::new());
    for chunk in stream.chunks(chunk_bytes) {
        let result = decoder.decode_chunk(chunk, |payload| payloads.push(payload.into_owned()));
        result.unwrap();
    }
    payloads
}

#[test]
fn framing_version_3_fixture_decodes_and_encodes() {
    let fixture = include_bytes!("../fixtures/framing-v3.bin");
    let expected = [b"hello".to_vec(), Vec::new(), (0..=255).collect()];
    assert_eq!(
        decode_stream(&fixture[1 + 4 * COOKIE_BYTES..], usize::MAX),
        expected
    );
    let mut encoded = Vec::new();
    for payload in expected {
        encode_frame(&payload, &mut encoded);
    }
    prepend_cookie([7; _], &mut encoded);
    assert_eq!(
        [&[FRAMING_VERSION][..], &[0; 4 * COOKIE_BYTES], &encoded].concat(),
        fixture
    );
}

#[test]
fn capture_fixture_opens() {
    let frames = read_capture(Path::new("tests/fixtures/capture-v1.jsonl")).unwrap();
    assert_eq!(
        frames[0].peer,
        NodeId::Member {
            member: MemberId(3),
            node: 1
        }
    );
    assert_eq!(frames[0].payload, b"hi");
}

#[test]
fn capture_of_a_later_version_is_refused() {
    let text = include_str!("../fixtures/capture-v1.jsonl").replace("version\":1", "version\":2");
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, text).unwrap();
    let error = read_capture(file.path()).unwrap_err();
    assert_eq!(error.to_string(), "format_version is 2; expected 1");
}

proptest! {
    #[test]
    fn decoding_is_independent_of_chunk_boundaries(
        payloads in vec(vec(any::<u8>(), 0..50), 0..10),
        chunk_bytes in 1..40usize,
    ) {
        let mut stream = Vec::new();
        payloads.iter().for_each(|payload| encode_frame(payload, &mut stream));
        prepend_cookie([7; _], &mut stream);
        prop_assert_eq!(decode_stream(&stream, chunk_bytes), payloads);
    }
}
