//! Runs the pairs of spellings in `data/cases.jsonl`.

use nilhaven_identifier::{IdentifierType, InvalidIdentifier, NormalizedIdentifier, normalize};
use serde::Deserialize;

#[derive(Deserialize)]
struct Spelling {
    #[serde(rename = "type")]
    identifier_type: IdentifierType,
    value: String,
    country: Option<String>,
}

impl Spelling {
    fn normalize(&self) -> Result<NormalizedIdentifier, InvalidIdentifier> {
        normalize(self.identifier_type, &self.value, self.country.as_deref())
    }
}

#[derive(Deserialize)]
#[serde(tag = "expect", rename_all = "snake_case")]
enum Case {
    Same { a: Spelling, b: Spelling },
    Different { a: Spelling, b: Spelling },
    Invalid { a: Spelling },
}

#[test]
fn every_case_has_its_expected_result() {
    for line in include_str!("data/cases.jsonl").lines() {
        match serde_json::from_str(line).unwrap() {
            Case::Same { a, b } => {
                assert_eq!(
                    a.normalize().expect(line),
                    b.normalize().expect(line),
                    "{line}"
                );
            }
            Case::Different { a, b } => {
                assert_ne!(
                    a.normalize().expect(line),
                    b.normalize().expect(line),
                    "{line}"
                );
            }
            Case::Invalid { a } => assert!(a.normalize().is_err(), "{line}"),
        }
    }
}
