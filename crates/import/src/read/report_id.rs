//! Rejects the values of a `report_id` column that identify no case.

use std::sync::LazyLock;

use nilhaven_identifier::{is_floating_point_number, is_missing_value};
use regex::Regex;

use super::{
    convert::Cell,
    device_format::{compile_pattern, has_random_letters},
};

/// What payment formats and people write for "no reference", in lower case and without separators.
static NO_REFERENCE: LazyLock<Regex> = LazyLock::new(|| {
    let negation = "no[nt]?|none|without|missing|unknown|keine?|ohne|nicht|sans|aucune?|pasde|sin|sem|não|nao|senza|nessuna?|geen|niet|zonder|ingen|brak|bez|ej|ikke|ei|nie|не|нет|без";
    let subject = r"e?r[eé]f(er[eê]n\pL*|érence)?|rif(erimento)?|kenmerk|(case|report|endtoend)?id|case|n[uú]m(ber|mer|[eé]r[ou])?|номера|angaben?|data|value|ticket|aktenzeichen|objet|viitettä|danych|данных|[km]ref|roc";
    let state = "provided|available|assigned|given|known|supplied|stated|used|angegeben|vorhanden|fournie?|renseignée?|disponible|disponibile|informado|aplica|opgegeven|beschikbaar\
        |avail|found|verfügbar|communiquée?|définie?|consta|asignar|indica[dt]o|presente|fornito|vantoepassing|angivet|oppgitt|podano|указан";
    let word = "pending|tb[acd]|todo|unassigned|unreferenced|default|dummy|placeholder|x{3,}|keine?|ohne|unbekannt|entfällt|inconnue?|aucune?|n[eé]ant|ningun[oa]|desconocid[oa]|nenhuma?|nessun[oa]|sconosciuto|onbekend|geen|nvt|brak|saknas|нет\
        |ditt?o|dto|idem|ibid(em)?|same(as(above|before|previous))?|(as|see)(above|before|previous)|sieheoben|wieoben|同上\
        |unkn?|void|redacted|tobeconfirmed|tofollow|objectobject|[ekm]ref|norefno|leer|vide|okänd|ukendt|ukjent|tuntematon|neuvedeno|nincs|yok|bilinmiyor|отсутствует|なし|不明|无|無|없음|غيرمتوفر";
    compile_pattern(&format!(
        "^((({subject})?({negation})({subject}|{state})+)+|({subject})({negation})|{word})$"
    ))
});

/// Returns whether `text` marks a missing value, is an error such as `#REF!`, or has only symbols,
/// like the `####` of a narrow column.
pub(super) fn is_marker(text: &str) -> bool {
    if is_missing_value(text) || text.starts_with('#') && text.ends_with(['!', '?']) {
        return true;
    }
    if text.contains(char::is_numeric) {
        return matches!(text, "-1" | "00000000-0000-0000-0000-000000000000");
    }
    let text = text.to_lowercase();
    let letters = text.replace(|c: char| !c.is_alphabetic(), "");
    letters.is_empty()
        || NO_REFERENCE.is_match(&letters)
        || ["nc", "nd", "nr"].contains(&&*text)
        || [
            "k.a.", "k. a.", "n.v.", "n.n.", "o.a.", "n/c", "s/o", "n/d", "n/r", "s/n", "s/r",
            "s/ref", "б/н",
        ]
        .contains(&&*text)
}

/// Returns whether `text` has the form of a marker in any language: words, or a run of 0 or 9.
pub(super) fn may_be_marker(text: &str) -> bool {
    let is_word_character = |c: char| c.is_alphabetic() || " ./".contains(c);
    text.bytes().all(|byte| byte == b'0')
        // Sequential IDs reach shorter runs.
        || text.len() >= 5 && text.bytes().all(|byte| byte == b'9')
        || text.len() >= 3 && text.chars().all(is_word_character) && !has_random_letters(text)
}

/// A damaged ID would make the report count again when the undamaged file is imported.
pub(super) fn check_report_id(cell: &Cell) -> Result<&str, String> {
    let text = cell.text.trim();
    let is_number = |digits: &str| digits.bytes().all(|byte| byte.is_ascii_digit());
    let cause = if is_floating_point_number(text) {
        "the value is formatted as a floating-point number; export the column as text"
    } else if text.contains(char::REPLACEMENT_CHARACTER) {
        "the value is not valid in the file's encoding; pass --encoding"
    } else if text.starts_with("=\"") || text.strip_prefix('\'').is_some_and(is_number) {
        "the value starts with a spreadsheet's text marker; remove the marker"
    } else if text.len() > 1
        && ['"', '\'']
            .into_iter()
            .any(|c| text.starts_with(c) && text.ends_with(c))
    {
        "the value is enclosed in quotes that are part of it, as after a space; remove them, and retract a report that an earlier import saved with them"
    } else {
        return cell.check_not_rounded().map(|()| &*cell.text);
    };
    Err(cause.to_owned())
}
