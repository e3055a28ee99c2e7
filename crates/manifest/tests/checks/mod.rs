//! Checks that the property tests and the fuzz target share.

use nilhaven_manifest::SignedManifest;

/// The hash of `fixtures/v1-genesis.json`.
pub const GENESIS_HASH: &str = "49ff96c057682e72c7edf9c9c6a0f434e52671bcee6bee7022860533ed489ac2";

/// Asserts that `bytes`, a mutation of the fixture, verifies only if it still means the fixture.
pub fn check_mutated_genesis(bytes: &[u8]) {
    if let Ok(parsed) = SignedManifest::from_bytes(bytes)
        && parsed.verify_genesis().is_ok()
    {
        assert_eq!(hex::encode(parsed.hash()), GENESIS_HASH);
    }
}
