//! A byte stream gives the same frames however it is cut, and the frames encode to its prefix.
#![no_main]

use nilhaven_transport::framing::{FrameDecoder, OversizedFrame, encode_frame};

fn reencode_stream(stream: &[u8], chunk_bytes: usize) -> (Vec<u8>, Option<OversizedFrame>) {
    let (mut decoder, mut output) = (FrameDecoder::default(), Vec::new());
    let result = stream.chunks(chunk_bytes).try_for_each(|chunk| {
        decoder.decode_chunk(chunk, |payload| encode_frame(&payload, &mut output))
    });
    (output, result.err())
}

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (chunk_bytes, stream) = (usize::from(input.0) + 1, input.1);
    let result = reencode_stream(stream, chunk_bytes);
    assert!(stream.starts_with(&result.0));
    assert_eq!(result, reencode_stream(stream, usize::MAX));
});
