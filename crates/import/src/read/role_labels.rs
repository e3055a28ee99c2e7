//! Classifies the labels and column names that give a party's role, such as `MULE_ACCOUNT` and `is_victim`.

use std::sync::LazyLock;

use regex::Regex;

use super::{
    column_content::{COUNTERPARTY_NAME, SUSPECT_NAME},
    device_format::compile_pattern,
};

/// Longer values are free text.
const MAX_LABEL_BYTES: usize = 48;

static VICTIM_TERM: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)v[ií][ct]+im|opfer|gesch(ä|ae)digt|slachtoffer|complainant|innocent|(non?|not|un|kein)[\W_]*(a[\W_])?(suspect|mule|fraudster)",
    )
});
/// The sender of a payment, who is a victim only where the value is known to be a role.
static PAYER_TERM: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?i:(\b|_)(payer|debtor))|\p{Ll}(Payer|Debtor)"));
/// A word that does not change the role that a label gives.
static QUALIFIER: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)^(is|was|a|the|of|s|flag|ind|indicator|marker|yn|y|n|account|acct|party|side|owned|holder|customer|contact|fraud|scam|money|confirmed|ultimate|first|second|third|belongs|to|own|row|record|identifier|iban|card|phone|email|address|device|ip)$",
    )
});
static WORD: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"\p{Lu}?\p{Ll}+|\pL+"));
static TRUE: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"(?i)^(true|t|yes|y|-?1([.,]0+)?|x|j|ja|wahr|oui|vrai|s[iíì]m?|tak|✓|✔)$")
});
static FALSE: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"(?i)^(false|f|no|n|0([.,]0+)?|nein|nee|falsch|non|faux|n[aã]o|nie)$")
});

/// Returns whether `text` has a word that satisfies `is_term`, and otherwise only qualifiers.
fn has_only_term(text: &str, is_term: impl Fn(&str) -> bool) -> bool {
    let mut words = (WORD.find_iter(text).map(|word| word.as_str()))
        .filter(|word| !QUALIFIER.is_match(word))
        .peekable();
    words.peek().is_some() && words.all(is_term) && !text.contains(['@', '/'])
}

/// Returns whether any part of `text` names a victim or a payer, or negates a suspect.
pub(super) fn mentions_victim(text: &str) -> bool {
    VICTIM_TERM.is_match(text) || PAYER_TERM.is_match(text)
}

/// Accepts `Fraud Victim` and `victim_flag`, but not `victim_notified`.
pub(super) fn is_victim_label(text: &str) -> bool {
    has_only_term(text, |word| VICTIM_TERM.is_match(word))
}

/// Accepts `romance victim`, but not `victim paid twice`.
pub(super) fn ends_with_victim(text: &str) -> bool {
    let words = WORD.find_iter(text).map(|word| word.as_str());
    (words.filter(|word| !QUALIFIER.is_match(word)).last()).is_some_and(mentions_victim)
}

/// Accepts the initial that abbreviates `victim` in a column of roles.
pub(super) fn is_victim_code(text: &str) -> bool {
    text.eq_ignore_ascii_case("v")
}

pub(super) fn is_payer_label(text: &str) -> bool {
    has_only_term(text, |word| PAYER_TERM.is_match(word))
}

/// Accepts `mule account` and `payee`, but not `non_suspect` or `beneficiary_bank`.
pub(super) fn is_suspect_label(text: &str) -> bool {
    !mentions_victim(text)
        && has_only_term(text, |word| {
            SUSPECT_NAME.is_match(word) || COUNTERPARTY_NAME.is_match(word)
        })
}

pub(super) fn is_true(text: &str) -> bool {
    TRUE.is_match(text)
}

pub(super) fn is_false(text: &str) -> bool {
    FALSE.is_match(text)
}

/// Returns whether `text` is a value that can give a role, alone or under its column's name.
pub(super) fn may_give_role(text: &str) -> bool {
    text.len() <= MAX_LABEL_BYTES
        && (is_true(text)
            || is_false(text)
            || is_victim_code(text)
            || mentions_victim(text) && !text.contains('@'))
}
