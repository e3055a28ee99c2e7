//! Encodes a manifest version as a delta against its predecessor, which every receiver has.
//!
//! A file grows with the members and every node needs it, so whole files take quadratic traffic.

use std::sync::OnceLock;

use anyhow::{Context as _, anyhow};
use bytes::Bytes;
use nilhaven_manifest::{MAX_MANIFEST_BYTES, SignedManifest};
use zstd_safe::{CCtx, CParameter, DCtx};

/// The window spans a file and its predecessor.
const WINDOW_LOG: u32 = (2 * MAX_MANIFEST_BYTES).next_power_of_two().ilog2();
const SIGNATURES_KEY: &[u8] = b"\"signatures\"";

/// The canonical file of an installed version.
pub(crate) struct VersionFile {
    pub bytes: Bytes,
    version: u32,
    delta: OnceLock<Bytes>,
}

impl VersionFile {
    pub fn new(signed: &SignedManifest) -> Self {
        Self {
            bytes: signed.to_bytes().into(),
            version: signed.manifest().version,
            delta: OnceLock::new(),
        }
    }

    /// Returns what precedes the signatures, because two nodes may hold different ones for one version.
    fn get_unsigned_prefix(&self) -> &[u8] {
        let mut windows = self.bytes.windows(SIGNATURES_KEY.len());
        let length = windows.rposition(|window| window == SIGNATURES_KEY);
        &self.bytes[..length.expect("a file ends with its signatures")]
    }

    /// Returns the delta against `previous`, which must be the preceding version. Only the first call computes it.
    pub fn encode_delta(&self, previous: &Self) -> Bytes {
        let compress_file = || -> Result<Bytes, zstd_safe::ErrorCode> {
            let mut context = CCtx::create();
            context.set_parameter(CParameter::WindowLog(WINDOW_LOG))?;
            context.set_parameter(CParameter::EnableLongDistanceMatching(true))?;
            context.set_parameter(CParameter::ChecksumFlag(true))?;
            context.ref_prefix(previous.get_unsigned_prefix())?;
            let mut frame = Vec::with_capacity(zstd_safe::compress_bound(self.bytes.len()));
            context.compress2(&mut frame, &self.bytes)?;
            Ok([&self.version.to_be_bytes()[..], &frame].concat().into())
        };
        let create_delta =
            || compress_file().expect("the parameters are valid, and any result fits");
        self.delta.get_or_init(create_delta).clone()
    }

    /// Returns the unverified file of the next version, or `None` if `delta` is that of another version.
    pub fn apply_delta(&self, delta: &[u8]) -> anyhow::Result<Option<Vec<u8>>> {
        let (version, frame) = delta
            .split_first_chunk()
            .context("the delta has no version number")?;
        if u32::from_be_bytes(*version) != self.version + 1 {
            return Ok(None);
        }
        let length = (zstd_safe::get_frame_content_size(frame).ok().flatten())
            .filter(|&length| length <= MAX_MANIFEST_BYTES as u64)
            .with_context(|| {
                format!("the delta declares no length of at most {MAX_MANIFEST_BYTES} bytes")
            })?;
        let (mut context, mut file) = (DCtx::create(), Vec::with_capacity(length as usize));
        (context.ref_prefix(self.get_unsigned_prefix()))
            .and_then(|_| context.decompress(&mut file, frame))
            .map_err(|code| {
                let (version, cause) = (self.version, zstd_safe::get_error_name(code));
                anyhow!("the delta does not follow the installed version {version}: {cause}")
            })?;
        Ok(Some(file))
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;

    use super::*;

    #[test]
    fn delta_is_small_and_applies_whatever_the_previous_signatures() {
        let consortium = generate_consortium(100, 5, 2, 50, &mut rand::rng());
        let manifest = &consortium.manifest;
        let [first, second] = [manifest.clone(), manifest.draft_successor()]
            .map(|manifest| VersionFile::new(&consortium.sign_manifest(manifest)));
        let delta = second.encode_delta(&first);
        assert!(delta.len() < 1_000, "{} bytes", delta.len());
        for base in [
            first,
            VersionFile::new(&SignedManifest::new(manifest.clone())),
        ] {
            assert_eq!(base.apply_delta(&delta).unwrap().unwrap(), second.bytes);
        }
        assert_eq!(second.apply_delta(&delta).unwrap(), None);
    }

    #[test]
    fn truncated_oversized_and_unrelated_deltas_are_rejected() {
        let create_file = |manifest| VersionFile::new(&SignedManifest::new(manifest));
        let mut manifest = generate_consortium(4, 3, 2, 2, &mut rand::rng()).manifest;
        let first = create_file(manifest.clone());
        let delta = create_file(manifest.draft_successor()).encode_delta(&first);
        for length in 0..delta.len() {
            assert!(first.apply_delta(&delta[..length]).is_err(), "{length}");
        }

        let mut oversized = create_file(manifest.draft_successor());
        oversized.bytes = vec![0; MAX_MANIFEST_BYTES + 1].into();
        let error = first
            .apply_delta(&oversized.encode_delta(&first))
            .unwrap_err();
        assert!(error.to_string().contains("at most"), "{error}");

        manifest.min_responders += 1;
        let error = create_file(manifest).apply_delta(&delta).unwrap_err();
        assert!(error.to_string().contains("does not follow"), "{error}");
    }
}
