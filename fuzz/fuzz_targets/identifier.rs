//! Any text is refused, or has a canonical form that normalizes to itself.
#![no_main]

#[path = "../../crates/identifier/tests/checks/mod.rs"]
mod checks;

libfuzzer_sys::fuzz_target!(init: nilhaven_identifier::warm_up(), |bytes: &[u8]| {
    // The length selects the country, so that a corpus file is just a spelling.
    let country = checks::COUNTRIES.get(bytes.len() % (checks::COUNTRIES.len() + 1));
    checks::check_idempotence(&String::from_utf8_lossy(bytes), country.copied());
});
