//! A stored report is refused, or round-trips.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| nilhaven_store::fuzzing::check_record(bytes));
