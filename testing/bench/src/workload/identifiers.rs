//! Synthetic identifiers: a 64-bit key, and the valid identifier that it stands for.

use std::fmt::Write;

use nilhaven_identifier::IdentifierType;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::random::{Purpose, create_generator};

/// Percent of identifiers of each type, and how many keys the type's format can hold. A key beyond the capacity
/// becomes a device ID, so that distinct keys never normalize to one identifier.
const TYPE_MIX: [(IdentifierType, u32, u64); 8] = [
    (IdentifierType::Iban, 22, 10_u64.pow(17)),
    (IdentifierType::UkAccount, 10, 10_u64.pow(13)),
    (IdentifierType::UsAccount, 8, 10_u64.pow(11)),
    (IdentifierType::Card, 12, 10_u64.pow(14)),
    (IdentifierType::Phone, 10, 2 * 10_u64.pow(9)),
    (IdentifierType::Email, 12, u64::MAX),
    (IdentifierType::Device, 18, u64::MAX),
    (IdentifierType::Ip, 8, 1 << 32),
];

/// The disjoint sets of synthetic identifiers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Namespace {
    /// Flagged before the run.
    History,
    /// Never flagged.
    Population,
    /// Named by a report during the run.
    Reported,
    /// The subject of a `hot_identifier` event.
    Hot,
}

/// A synthetic identifier. Distinct keys stand for identifiers with distinct tokens.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct IdentifierKey(u64);

impl IdentifierKey {
    /// Returns the key at `index`, which must be below 2^62, of `namespace`.
    pub fn new(namespace: Namespace, index: u64) -> Self {
        Self(index << 2 | namespace as u64)
    }

    /// Returns the set that the key belongs to.
    pub fn get_namespace(self) -> Namespace {
        [
            Namespace::History,
            Namespace::Population,
            Namespace::Reported,
            Namespace::Hot,
        ][(self.0 & 3) as usize]
    }

    /// Returns the key's index in its namespace.
    pub fn get_index(self) -> u64 {
        self.0 >> 2
    }

    /// Returns the identifier's type.
    pub fn get_type(self) -> IdentifierType {
        let mut percentile =
            create_generator(0, Purpose::IdentifierType, self.0).random_range(0..100);
        for (identifier_type, percent, capacity) in TYPE_MIX {
            if percentile < percent {
                let is_placeholder = identifier_type == IdentifierType::UkAccount
                    && matches!(self.0 % 100_000_000, 0 | 99_999_999);
                return if self.0 < capacity && !is_placeholder {
                    identifier_type
                } else {
                    IdentifierType::Device
                };
            }
            percentile -= percent;
        }
        unreachable!("the percentages in TYPE_MIX add up to 100")
    }

    /// Appends the identifier's value to `output`. The value needs no escaping in JSON.
    pub fn write_value(self, output: &mut String) {
        let number = self.0;
        match self.get_type() {
            IdentifierType::Iban => {
                // ISO 13616: the account, then "DE00" with letters as numbers, modulo 97.
                let account = 10_u64.pow(17) + number;
                let check_digits = 98 - (account % 97 * 1_000_000 + 131_400) % 97;
                write!(output, "DE{check_digits:02}{account}")
            }
            IdentifierType::UkAccount => write!(output, "{}", 10_u64.pow(13) + number),
            IdentifierType::UsAccount => write!(output, "110000000 {}", 10_u64.pow(11) + number),
            IdentifierType::Card => {
                let payload = 4 * 10_u64.pow(14) + number;
                write!(output, "{payload}{}", compute_luhn_digit(payload))
            }
            IdentifierType::Phone => {
                // Few numbering plans have room for a large population. These two mobile ranges hold 2 billion.
                let prefix = if number < 10_u64.pow(9) { 13 } else { 18 };
                write!(output, "+86{prefix}{:09}", number % 10_u64.pow(9))
            }
            IdentifierType::Email => write!(output, "payee{number}@example.com"),
            IdentifierType::Device => {
                let (high, low) = (number >> 32, number & 0xffff_ffff);
                write!(output, "{low:08x}-5eed-4000-8000-{high:012x}")
            }
            // Each key has its own /64 prefix.
            IdentifierType::Ip => write!(
                output,
                "2001:db8:{:x}:{:x}::1",
                number >> 16,
                number & 0xffff
            ),
            other => unreachable!("TYPE_MIX has no {other}"),
        }
        .expect("writing to a String cannot fail");
    }
}

fn compute_luhn_digit(mut payload: u64) -> u64 {
    const DOUBLED: [u64; 10] = [0, 2, 4, 6, 8, 1, 3, 5, 7, 9];
    let mut sum = 0;
    while payload > 0 {
        sum += DOUBLED[(payload % 10) as usize] + payload / 10 % 10;
        payload /= 100;
    }
    (10 - sum % 10) % 10
}
