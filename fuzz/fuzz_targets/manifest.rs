//! No mutation of a signed manifest verifies as another manifest.
#![no_main]

#[path = "../../crates/manifest/tests/checks/mod.rs"]
mod checks;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| checks::check_mutated_genesis(bytes));
