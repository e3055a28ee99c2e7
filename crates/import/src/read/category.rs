//! Category names, and a bank's own labels for them.

use std::str::FromStr;

use nilhaven_api::{Category, UnknownCategory};

use super::columns::is_same_name;

/// A label in the input that stands for a category. Its text form is `CATEGORY=LABEL`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CategoryLabel {
    category: Category,
    label: String,
}

impl FromStr for CategoryLabel {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, label) = text.split_once('=').ok_or("expected CATEGORY=LABEL")?;
        Ok(Self {
            category: parse_category(name).map_err(|error| error.to_string())?,
            label: label.to_owned(),
        })
    }
}

/// Parses a category in any letter case, with any word separator, and in British spelling.
pub fn parse_category(name: &str) -> Result<Category, UnknownCategory> {
    name.parse().or_else(|error| {
        let name = name.to_lowercase().replace("authorised", "authorized");
        let mut categories = Category::ALL.into_iter();
        categories
            .find(|category| is_same_name(category.as_str(), &name))
            .ok_or(error)
    })
}

/// Returns the category of the one of `labels` that matches `text`, or else the one that it names.
pub(super) fn resolve_category(text: &str, labels: &[CategoryLabel]) -> Result<Category, String> {
    const ADVICE: &str = "pass --category-label CATEGORY=LABEL";
    let comparisons: [fn(&str, &str) -> bool; 2] = [
        |label, text| label.trim() == text,
        |label, text| fold_label(label) == fold_label(text),
    ];
    for is_match in comparisons {
        let mut matches = labels.iter().filter(|entry| is_match(&entry.label, text));
        if let Some(first) = matches.next() {
            return match matches.all(|entry| entry.category == first.category) {
                true => Ok(first.category),
                false => Err("the value matches the labels of two categories".to_owned()),
            };
        }
    }
    if find_similar_label(text, labels).is_some() {
        return Err(format!(
            "the value differs from a label in its punctuation; {ADVICE}"
        ));
    }
    parse_category(text).map_err(|error| format!("{error}; or {ADVICE}"))
}

/// Returns the category of the first of `labels` with the letters and digits of `text`, which is
/// the one that release 0.4.0 saved.
pub(super) fn find_similar_label(text: &str, labels: &[CategoryLabel]) -> Option<Category> {
    let entry = labels.iter().find(|entry| is_same_name(&entry.label, text));
    entry.map(|entry| entry.category)
}

/// Removes letter case and what separates words. `1.1`, `A+`, `<5k` and `level -1` keep their punctuation.
fn fold_label(label: &str) -> String {
    let characters: Vec<char> = label.chars().flat_map(char::to_lowercase).collect();
    let is_blank = |c: char| c.is_whitespace() || c == '_';
    let is_separator = |index: usize| {
        let (before, after) = (&characters[..index], &characters[index + 1..]);
        let previous = before.iter().rfind(|&&c| !is_blank(c));
        let next = after.iter().find(|&&c| !is_blank(c));
        let is_sign = before.last().is_some_and(|&c| is_blank(c))
            && after.first().is_some_and(|c| c.is_numeric());
        "-./'".contains(characters[index])
            && !is_sign
            && previous.zip(next).is_some_and(|(previous, next)| {
                previous.is_alphabetic() && next.is_alphanumeric()
                    || previous.is_numeric() && next.is_alphabetic()
            })
    };
    (0..characters.len())
        .filter(|&index| !is_blank(characters[index]) && !is_separator(index))
        .map(|index| characters[index])
        .collect()
}
