//! Prints the start-up cost of the phone metadata, and the time per identifier of each type.
//!
//! `cargo run --release -p nilhaven-identifier --example normalization_speed` (Linux)

use std::{hint::black_box, time::Instant};

use nilhaven_identifier::{IdentifierType::*, normalize, warm_up};
use rlibphonenumber::{PhoneNumberFormat, PhoneNumberType, PhoneNumberUtil};

const ITERATIONS: u32 = 200_000;

fn read_anonymous_memory_kib() -> i64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux has procfs");
    let line = status.lines().find(|line| line.starts_with("RssAnon:"));
    let field = line.and_then(|line| line.split_whitespace().nth(1)?.parse().ok());
    field.expect("RssAnon is a number of KiB")
}

/// Returns each region's example numbers in national format. Uses its own copy of the metadata,
/// so that the copy under test stays cold.
fn list_example_numbers(library: &PhoneNumberUtil) -> Vec<(String, String)> {
    let mut examples = Vec::new();
    for region in library.get_supported_regions() {
        for number_type in [PhoneNumberType::FixedLine, PhoneNumberType::Mobile] {
            if let Ok(number) = library.get_example_number_for_type_and_region(region, number_type)
            {
                let national = library.format(&number, PhoneNumberFormat::National);
                examples.push((national.into_owned(), region.to_string()));
            }
        }
    }
    examples
}

fn main() {
    let memory_before = read_anonymous_memory_kib();
    let start = Instant::now();
    warm_up();
    let elapsed = start.elapsed();
    println!(
        "warm_up: {elapsed:.1?}, {} KiB",
        read_anonymous_memory_kib() - memory_before
    );

    let library = PhoneNumberUtil::new().expect("the built-in metadata is valid");
    let examples = list_example_numbers(&library);
    let memory_before = read_anonymous_memory_kib();
    let mut durations = Vec::new();
    for (value, country) in &examples {
        let start = Instant::now();
        normalize(Phone, value, Some(country)).expect("example numbers are valid");
        durations.push(start.elapsed());
    }
    durations.sort();
    println!(
        "first use of {} national spellings: median {:.1?}, maximum {:.1?}, {} KiB in total",
        durations.len(),
        durations[durations.len() / 2],
        durations[durations.len() - 1],
        read_anonymous_memory_kib() - memory_before,
    );

    for (identifier_type, value, country) in [
        (Iban, "DE89 3704 0044 0532 0130 00", None),
        (
            Iban,
            "GB82\u{a0}WEST\u{a0}1234\u{a0}5698\u{a0}7654\u{a0}32",
            None,
        ),
        (UkAccount, "12-34-56 98765432", None),
        (UsAccount, "110000000 000123456789", None),
        (Card, "4111 1111 1111 1111", None),
        (Phone, "+442079460123", None),
        (Phone, "020 7946 0123", Some("GB")),
        (Phone, "02 1234 5678", Some("IT")),
        (Email, "Payee@Example.com", None),
        (Email, "payee@bücher.example", None),
        (Device, "123E4567-E89B-12D3-A456-426614174000", None),
        (Device, "device-123456789", None),
        (Ip, "192.0.2.1", None),
        (Ip, "2001:db8::1", None),
    ] {
        let start = Instant::now();
        for _ in 0..ITERATIONS {
            black_box(normalize(identifier_type, black_box(value), country)).expect("valid");
        }
        println!(
            "{identifier_type:<10} {value:<38} {:.2?}",
            start.elapsed() / ITERATIONS
        );
    }
}
