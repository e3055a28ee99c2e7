//! The contents of a relay's files of minimums.

use bytes::Bytes;

use crate::message::{FrameError, decode_value, encode_value};
use crate::minimum::{Minimum, SignedMinimum, Version1Fields};

/// Version 1 starts with the number of minimums, and so never continues after a 0.
const VERSION_2_PREFIX: &[u8] = &[0, 2];

pub(super) fn encode_minimums(minimums: &[&SignedMinimum]) -> Bytes {
    [VERSION_2_PREFIX, &encode_value(&minimums)].concat().into()
}

pub(super) fn decode_minimums(contents: &[u8]) -> Result<Vec<SignedMinimum>, FrameError> {
    if let Some(contents) = contents.strip_prefix(VERSION_2_PREFIX) {
        return decode_value(contents);
    }
    let minimums: Vec<(Version1Fields, Bytes)> = decode_value(contents)?;
    let convert_minimum = |(fields, signature)| {
        let (owner, stamp, version_sequence, min_responders, cohort_size) = fields;
        let minimum = Minimum {
            owner,
            stamp,
            version_sequence,
            min_responders,
            cohort_size,
            approved_hash: None,
        };
        SignedMinimum { minimum, signature }
    };
    Ok(minimums.into_iter().map(convert_minimum).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn minimums_of_versions_1_and_2_decode() {
        assert_eq!(decode_minimums(&[0]).unwrap(), []);
        let fields = [5, 1, 2, 0, 3, 4, 1, 4, 3, 2];
        let mut signed = decode_minimums(&[&[1], &fields[..], &[1, 7]].concat())
            .unwrap()
            .remove(0);
        assert_eq!(
            (signed.minimum.cohort_size, signed.minimum.approved_hash),
            (2, None)
        );

        signed.minimum.approved_hash = Some([9; 32]);
        let version_2 = [&[0, 2, 1], &fields[..], &[1], &[9; 32], &[1, 7]].concat();
        assert_eq!(encode_minimums(&[&signed]), version_2);
        assert_eq!(decode_minimums(&version_2).unwrap(), [signed]);
    }
}
