//! Serializes a vector of fixed-width values as one byte string, which is copied in bulk. Serde's
//! default visits every byte of an array separately.

use nilhaven_crypto::sharing::{Contribution, FieldElement};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

pub fn serialize<T: IntoBytes + Immutable, S: Serializer>(
    values: &[T],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(values.as_bytes())
}

pub fn deserialize<'de, T: FromBytes + Immutable + Unaligned + Copy, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    cast_bytes(Deserialize::deserialize(deserializer)?).map(<[T]>::to_vec)
}

fn cast_bytes<T: FromBytes + Immutable + Unaligned, E: de::Error>(bytes: &[u8]) -> Result<&[T], E> {
    <[T]>::ref_from_bytes(bytes).map_err(|_| {
        let (length, width) = (bytes.len(), size_of::<T>());
        E::custom(format_args!("length {length} is not a multiple of {width}"))
    })
}

/// For contributions, whose field elements are range-checked.
pub mod contributions {
    use super::*;

    pub use super::serialize;

    pub fn deserialize<'de, D: Deserializer<'de>, C: FromIterator<Contribution>>(
        deserializer: D,
    ) -> Result<C, D::Error> {
        let encoded: &[[[u8; 4]; 2]] = cast_bytes(Deserialize::deserialize(deserializer)?)?;
        // Neither loop exits early, so both are vectorized.
        let values = encoded
            .as_flattened()
            .iter()
            .map(|bytes| u32::from_le_bytes(*bytes));
        if values.max() >= Some(FieldElement::MODULUS) {
            return Err(de::Error::custom("field element is not below 2^31 - 1"));
        }
        let pairs = encoded
            .iter()
            .map(|pair| pair.map(|bytes| FieldElement::new(u32::from_le_bytes(bytes))));
        Ok(pairs
            .map(|[tally, flag]| Contribution { tally, flag })
            .collect())
    }
}

/// For a `Result` whose success is a vector.
pub mod result {
    use super::*;

    #[derive(Serialize)]
    #[serde(bound = "T: IntoBytes + Immutable")]
    struct Borrowed<'a, T>(#[serde(with = "super")] &'a [T]);

    pub fn serialize<T: IntoBytes + Immutable, E: Serialize, S: Serializer>(
        result: &Result<Vec<T>, E>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        result.as_deref().map(Borrowed).serialize(serializer)
    }

    pub fn deserialize<'de, T, E, D>(deserializer: D) -> Result<Result<Vec<T>, E>, D::Error>
    where
        T: FromBytes + Immutable + Unaligned + Copy,
        E: Deserialize<'de>,
        D: Deserializer<'de>,
    {
        Ok(match Deserialize::deserialize(deserializer)? {
            Ok(bytes) => Ok(cast_bytes(bytes)?.to_vec()),
            Err(error) => Err(error),
        })
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_crypto::Label;

    use super::*;

    #[derive(Debug, PartialEq, Deserialize)]
    struct Vectors(
        #[serde(with = "super")] Vec<Label>,
        #[serde(with = "contributions")] Vec<Contribution>,
    );

    fn decode_vectors(label_bytes: usize, values: &[u32]) -> Option<Vectors> {
        let elements: Vec<u8> = values
            .iter()
            .flat_map(|value| value.to_le_bytes())
            .collect();
        let frame = postcard::to_vec(&(vec![7_u8; label_bytes], elements)).unwrap();
        postcard::from_bytes_exact(&frame).ok()
    }

    #[test]
    fn partial_values_and_unreduced_field_elements_are_rejected() {
        let largest = FieldElement::MODULUS - 1;
        let [tally, flag] = [1, largest].map(FieldElement::new);
        assert_eq!(
            decode_vectors(16, &[1, largest]),
            Some(Vectors(
                vec![Label([7; 16])],
                vec![Contribution { tally, flag }]
            ))
        );
        assert_eq!(decode_vectors(0, &[]), Some(Vectors(vec![], vec![])));
        assert_eq!(decode_vectors(16, &[1]), None);
        assert_eq!(decode_vectors(17, &[1, 2]), None);
        assert_eq!(decode_vectors(16, &[1, 2, largest + 1, 3]), None);
        assert_eq!(decode_vectors(16, &[1, u32::MAX]), None);
    }
}
