//! Identifier types and the encoding of a normalized identifier.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, de};

/// The type of an identifier. The discriminant is the first byte of the OPRF input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[repr(u8)]
pub enum IdentifierType {
    /// International bank account number.
    Iban = 1,
    /// UK sort code, then account number.
    UkAccount = 2,
    /// US routing number, then account number.
    UsAccount = 3,
    /// Payment card number.
    Card = 4,
    /// Telephone number.
    Phone = 5,
    /// Email address.
    Email = 6,
    /// Device ID or fingerprint.
    Device = 7,
    /// IPv4 or IPv6 address.
    Ip = 8,
    /// Brazilian tax ID of a person.
    Cpf = 9,
    /// Brazilian tax ID of a company.
    Cnpj = 10,
    /// Legal entity identifier.
    Lei = 11,
    /// UPI address.
    Upi = 12,
    /// Pix key. Only a random key keeps this type.
    Pix = 13,
    /// Indian IFSC, then account number.
    InAccount = 14,
    /// Brazilian ISPB, branch and account number.
    BrAccount = 15,
    /// Australian BSB, then account number.
    AuAccount = 16,
}

impl IdentifierType {
    /// Every type, in discriminant order.
    pub const ALL: [Self; 16] = [
        Self::Iban,
        Self::UkAccount,
        Self::UsAccount,
        Self::Card,
        Self::Phone,
        Self::Email,
        Self::Device,
        Self::Ip,
        Self::Cpf,
        Self::Cnpj,
        Self::Lei,
        Self::Upi,
        Self::Pix,
        Self::InAccount,
        Self::BrAccount,
        Self::AuAccount,
    ];

    /// Returns the name used in the HTTP API.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Iban => "iban",
            Self::UkAccount => "uk_account",
            Self::UsAccount => "us_account",
            Self::Card => "card",
            Self::Phone => "phone",
            Self::Email => "email",
            Self::Device => "device",
            Self::Ip => "ip",
            Self::Cpf => "cpf",
            Self::Cnpj => "cnpj",
            Self::Lei => "lei",
            Self::Upi => "upi",
            Self::Pix => "pix",
            Self::InAccount => "in_account",
            Self::BrAccount => "br_account",
            Self::AuAccount => "au_account",
        }
    }

    fn from_tag(tag: u8) -> Option<Self> {
        Self::ALL.into_iter().find(|known| *known as u8 == tag)
    }
}

impl fmt::Display for IdentifierType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// A name that is not an [`IdentifierType`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "unknown identifier type; expected iban, uk_account, us_account, card, phone, email, device, ip, cpf, cnpj, lei, upi, pix, in_account, br_account or au_account"
)]
pub struct UnknownIdentifierType;

impl FromStr for IdentifierType {
    type Err = UnknownIdentifierType;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::ALL
            .into_iter()
            .find(|known| known.as_str() == name)
            .ok_or(UnknownIdentifierType)
    }
}

/// An identifier in canonical form: one type byte, then the canonical value in UTF-8.
///
/// `Debug` prints only the type.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
pub struct NormalizedIdentifier(Box<str>);

impl NormalizedIdentifier {
    pub(crate) fn new(identifier_type: IdentifierType, canonical_value: &str) -> Self {
        let mut encoded = String::with_capacity(1 + canonical_value.len());
        encoded.push(char::from(identifier_type as u8));
        encoded.push_str(canonical_value);
        Self(encoded.into_boxed_str())
    }

    /// Returns the OPRF input.
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    /// Returns the canonical type. A GB IBAN has the type [`IdentifierType::UkAccount`].
    pub fn identifier_type(&self) -> IdentifierType {
        IdentifierType::from_tag(self.as_bytes()[0]).expect("both constructors check the type byte")
    }

    /// Returns the canonical value in plaintext. Normalizing it under [`Self::identifier_type`],
    /// with no country and the same [`crate::Rules`], gives `self` again.
    pub fn value(&self) -> &str {
        &self.0[1..]
    }
}

impl AsRef<[u8]> for NormalizedIdentifier {
    fn as_ref(&self) -> &[u8] {
        self.as_bytes()
    }
}

impl fmt::Debug for NormalizedIdentifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:<redacted>", self.identifier_type())
    }
}

impl<'de> Deserialize<'de> for NormalizedIdentifier {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let encoded = Box::<str>::deserialize(deserializer)?;
        match encoded.bytes().next().and_then(IdentifierType::from_tag) {
            Some(_) => Ok(Self(encoded)),
            None => Err(de::Error::custom(
                "normalized identifier does not start with a type byte",
            )),
        }
    }
}
