//! A relay's board of disputes.

use std::sync::Arc;

use nilhaven_disputes::{Board, SecretsSource, encode_frame};
use nilhaven_manifest::{AggregatorSecrets, Manifest, NodeId};
use nilhaven_protocol::consortium::Versions;
use nilhaven_publishing::{FrameError, RELAY_COMMITTEE};

use super::{DisputeHandler, decode_frame};
use crate::Manifests;
use crate::clock::read_clocks;

struct RelayVersions(Versions<AggregatorSecrets>);

impl SecretsSource for RelayVersions {
    fn get_version(&self, manifest_version: u32) -> Option<(&Manifest, &AggregatorSecrets)> {
        let version = self.0.get(manifest_version)?;
        Some((&version.consortium.manifest, &version.secrets))
    }
}

/// Creates the handler of an aggregator node in `committee`.
pub fn create_relay_handler(
    committee: u8,
    manifests: &Arc<Manifests<AggregatorSecrets>>,
) -> DisputeHandler {
    let mut board = Board::new(rand::random());
    let mut updates = manifests.subscribe();
    let mut versions = RelayVersions(updates.borrow_and_update().clone());
    Box::new(move |sender, frame| {
        let (NodeId::Member { member, .. }, RELAY_COMMITTEE) = (sender, committee) else {
            return Err(FrameError::Invalid("disputes go from members to relays"));
        };
        if updates.has_changed().unwrap_or(false) {
            versions.0 = updates.borrow_and_update().clone();
        }
        let unix_ms = read_clocks().unix_ms as i64;
        let reply = board.handle_request(member, &decode_frame(frame)?, &versions, unix_ms);
        Ok(Some(encode_frame(&reply).into()))
    })
}
