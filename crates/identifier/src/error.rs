//! Reasons for rejecting a value.

/// The reason a value is not an identifier. No variant holds any part of the value, so an error
/// may be logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum InvalidIdentifier {
    #[error("the value is empty")]
    Empty,
    #[error("the value is longer than {max_bytes} bytes")]
    TooLong { max_bytes: usize },
    #[error("the value contains a control character or U+FFFD; check the source's text encoding")]
    CorruptText,
    #[error(
        "the value is UTF-8 that was read in another text encoding, such as Windows-1252; export it again as UTF-8"
    )]
    MisdecodedText,
    #[error(
        "the value is formatted as a floating-point number, as a spreadsheet does, and digits may be lost; export the column as text"
    )]
    SpreadsheetNumber,
    #[error("the value contains a character other than {allowed}")]
    UnexpectedCharacter { allowed: &'static str },
    #[error("the value is a placeholder that many unrelated parties share")]
    Placeholder,
    #[error(
        "the value is a type name, error or marker that an exporter wrote instead of the identifier"
    )]
    StandIn,
    #[error("the value is masked or has a wildcard; matching is exact, so give the whole value")]
    Masked,
    #[error(
        "the address looks masked with upper-case X; give the whole address, in lower case if it has these letters"
    )]
    UpperCaseMask,
    #[error(
        "the value contains an escape sequence such as _x000D_, %2B or \\n; decode or remove it"
    )]
    EscapeSequence,
    #[error(
        "the value has several IDs, or an ID and other text; give each ID alone as its own identifier"
    )]
    SeveralValues,
    #[error(
        "the value is a binary literal such as 0x...; export the column as text, or give only its hexadecimal digits"
    )]
    BinaryLiteral,
    #[error(
        "the device ID has decomposed characters and would not match their composed form; convert it to Unicode NFC"
    )]
    DecomposedText,
    #[error(
        "the device ID is an IMEI, MAC address, UUID or UDID with unusual separators; give its digits without separators"
    )]
    DeviceSeparators,
    /// Only under [`Rules::Release0_5`](crate::Rules::Release0_5).
    #[error("the hexadecimal device ID mixes upper and lower case; write it in one of them")]
    DeviceLetterCase,
    #[error(
        "the value names a build, model, browser or kind of device, which many devices share; if it is an ID, send its hash"
    )]
    DeviceDescription,

    #[error("the IBAN does not start with the code of a country that has IBANs")]
    IbanCountry,
    #[error("the IBAN has the wrong length or layout for its country")]
    IbanLayout,
    #[error("the IBAN fails the mod 97 checksum")]
    IbanChecksum,
    #[error("the IBAN's check digits are outside the range 02 to 98")]
    IbanCheckDigitRange,

    #[error(
        "expected a 6-digit sort code, a separator and an account number of 6 to 8 digits, or 14 digits without a separator"
    )]
    UkAccountLayout,
    #[error(
        "expected the word roll, then only the unmasked roll number, of up to 18 letters and digits"
    )]
    RollNumberLayout,
    #[error(
        "the account number may include a check's serial number or on-us symbol; remove them, or if it is all one number, its spaces and slashes"
    )]
    CheckNumber,
    #[error("expected a 9-digit routing number, then an account number of up to 17 characters")]
    UsAccountLayout,
    #[error("the routing number fails the ABA checksum")]
    RoutingChecksum,
    #[error("a card number has 12 to 19 digits and does not start with 0")]
    CardLayout,
    #[error("the card number fails the Luhn checksum")]
    CardChecksum,
    #[error("expected an 11-character IFSC, then one account number of 5 to 35 characters")]
    IndianAccountLayout,
    #[error(
        "expected the bank's 8-digit ISPB (not its 3-digit code), the branch, and the account number with its check digit, separated by spaces"
    )]
    BrazilianAccountLayout,
    #[error("expected a 6-digit BSB, a separator and an account number of 4 to 10 digits")]
    AustralianAccountLayout,

    #[error("a CPF has 11 digits")]
    CpfLayout,
    #[error("a CNPJ has 12 letters or digits, and 2 check digits")]
    CnpjLayout,
    #[error(
        "the check digits do not match a CPF or CNPJ; a phone number needs + and its calling code"
    )]
    TaxIdChecksum,
    #[error("an LEI has 18 letters or digits, and 2 check digits")]
    LeiLayout,
    #[error("the LEI fails the mod 97 checksum")]
    LeiChecksum,
    #[error("expected one UPI address of the form name@handle, without a dot in the handle")]
    UpiFormat,
    #[error(
        "expected a Pix key: a CPF or CNPJ with its leading zeros, a phone number with +55, an email address or a random key"
    )]
    PixFormat,

    #[error("country is not an ISO 3166-1 alpha-2 code with a telephone numbering plan")]
    UnknownCountry,
    #[error("a phone number that does not start with + needs a country")]
    PhoneCountryMissing,
    #[error("the phone number's country calling code is not assigned")]
    PhoneCallingCode,
    #[error("the phone number has the wrong length or prefix for its country")]
    PhoneLayout,
    #[error(
        "the digits may be a national number, or another number that lost its + or 0; write + and the calling code"
    )]
    PhoneAmbiguous,
    #[error(
        "the phone number has two readings, because 00 may stand for +, or (0) may be a trunk prefix; write + and the calling code, without (0)"
    )]
    PhoneLeadingZeros,
    #[error(
        "the phone number is negative, as when a spreadsheet evaluates +1-202... as a subtraction; export the column as text"
    )]
    PhoneNegative,
    #[error(
        "the value has the layout of a tax number, a date or an IP address, not of a phone number"
    )]
    NotPhoneNumber,
    #[error("the phone number has its country calling code twice")]
    PhoneDoubledCode,
    #[error(
        "the value has more than 15 digits, or more digits after a complete phone number and a slash; give each number as its own identifier"
    )]
    SeveralPhoneNumbers,
    #[error("the phone number is one digit shorter than the numbers with its prefix")]
    PhoneTruncated,

    #[error("expected one email address of the form local-part@domain")]
    EmailFormat,
    #[error("the email address has an empty, overlong or malformed local part")]
    EmailLocalPart,
    #[error("the email address's domain is not a fully qualified domain name")]
    EmailDomain,
    #[error(
        "the email address has a Turkish dotted I or dotless i, as after a case conversion under a Turkish locale; write i, or the domain in Punycode"
    )]
    EmailTurkishCase,
    #[error(
        "the email address starts with a symbol, or its top-level domain has a symbol or a digit; remove quotation marks and footnote marks"
    )]
    EmailAdjacentText,
    #[error(
        "the email address starts with a spreadsheet's text marker before its +; remove the apostrophe"
    )]
    EmailTextMarker,

    #[error(
        "expected an IPv6 address, or an IPv4 address of four decimal octets without leading zeros"
    )]
    IpFormat,
    #[error("the last group of the IPv6 address may be a port; enclose the address in brackets")]
    IpAmbiguousPort,
    #[error("the prefix length must be 32 for IPv4, or 64 to 128 for IPv6")]
    IpPrefixLength,
    #[error(
        "the IP address is private, loopback, link-local, multicast or reserved, so it names different hosts at different members"
    )]
    IpNotGlobal,
}
