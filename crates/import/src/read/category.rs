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

/// Returns the category of the first of `labels` that matches `text`, or else the one it names.
pub(super) fn resolve_category(text: &str, labels: &[CategoryLabel]) -> Result<Category, String> {
    match labels.iter().find(|entry| is_same_name(&entry.label, text)) {
        Some(entry) => Ok(entry.category),
        None => parse_category(text)
            .map_err(|error| format!("{error}; or pass --category-label CATEGORY=LABEL")),
    }
}
