//! A frame between the store nodes of one member is refused, or round-trips.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| nilhaven_store::fuzzing::check_frame(bytes));
