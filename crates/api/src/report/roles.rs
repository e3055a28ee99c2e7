//! The identifiers of a report, which unlike those of other requests have a `role`.

use std::borrow::Cow;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Identifier, IdentifierType, Role};

#[derive(Serialize, Deserialize)]
#[serde(rename = "Identifier", deny_unknown_fields)]
struct ReportedIdentifier<'a> {
    #[serde(rename = "type")]
    identifier_type: IdentifierType,
    value: Cow<'a, str>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    country: Option<Cow<'a, str>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    role: Option<Role>,
}

pub(super) fn serialize<S: Serializer>(
    identifiers: &[Identifier],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(identifiers.iter().map(|identifier| ReportedIdentifier {
        identifier_type: identifier.identifier_type,
        value: Cow::Borrowed(&identifier.value),
        country: identifier.country.as_deref().map(Cow::Borrowed),
        role: Some(identifier.role).filter(|&role| role != Role::default()),
    }))
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Identifier>, D::Error> {
    let convert_identifier = |reported: ReportedIdentifier| Identifier {
        identifier_type: reported.identifier_type,
        value: reported.value.into_owned(),
        country: reported.country.map(Cow::into_owned),
        role: reported.role.unwrap_or_default(),
    };
    Ok(Vec::deserialize(deserializer)?
        .into_iter()
        .map(convert_identifier)
        .collect())
}
