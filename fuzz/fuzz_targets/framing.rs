//! A byte stream gives the same frames however it is cut, and the frames encode to its prefix.
#![no_main]

use bytes::BytesMut;
use nilhaven_transport::framing::{OversizedFrame, decode_frame, encode_frame};

fn reencode_stream(stream: &[u8], chunk_bytes: usize) -> (Vec<u8>, Option<OversizedFrame>) {
    let (mut input, mut output) = (BytesMut::new(), Vec::new());
    for chunk in stream.chunks(chunk_bytes) {
        input.extend_from_slice(chunk);
        while let Some(result) = decode_frame(&mut input).transpose() {
            match result {
                Ok(payload) => encode_frame(&payload, &mut output),
                Err(error) => return (output, Some(error)),
            }
        }
    }
    (output, None)
}

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (chunk_bytes, stream) = (usize::from(input.0) + 1, input.1);
    let result = reencode_stream(stream, chunk_bytes);
    assert!(stream.starts_with(&result.0));
    assert_eq!(result, reencode_stream(stream, usize::MAX));
});
