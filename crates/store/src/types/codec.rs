//! Postcard encoding of disk records and wire frames.

use std::io;

use serde::{Deserialize, Deserializer, Serialize};

const SMALL_VALUE_BYTES: usize = 256;

pub(crate) fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    // A vector that grows from empty is reallocated five times for a typical record.
    if let Ok(bytes) = postcard::to_slice(&value, &mut [0; SMALL_VALUE_BYTES]) {
        return bytes.to_vec();
    }
    // Postcard fails only on sequences of unknown length, and the store's types have none.
    postcard::to_vec(&value).expect("store types are serializable")
}

/// Decodes all of `bytes`. A failure has kind `InvalidData`, which marks storage as corrupt.
pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<T> {
    postcard::from_bytes_exact(bytes).map_err(|error| {
        create_corruption_error(format!(
            "cannot decode {}: {error}",
            std::any::type_name::<T>()
        ))
    })
}

/// Deserializes a field at the end of a row, which rows of an earlier format lack. A field that is
/// malformed leaves bytes unread, or is covered by the engine's checksums.
pub(crate) fn deserialize_appended<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    deserializer: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(deserializer).unwrap_or_default())
}

pub(crate) fn create_corruption_error(cause: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.into())
}
