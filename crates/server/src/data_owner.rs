//! Binds a data directory to one consortium and one group of nodes.
//!
//! Another consortium's reports have other tokens, and another member's have another owner. A node
//! would serve either without noticing, and give wrong answers.

use std::path::Path;

use anyhow::Context as _;
use nilhaven_config::files::create_private_directory;
use nilhaven_manifest::{Manifest, NodeId};

/// The owner is the rest of an empty file's name, which no damage to file contents can change.
const MARKER_PREFIX: &str = "owner-1-";

/// Returns the text that identifies the group of `node` and its consortium.
pub(crate) fn format_owner(node: NodeId, manifest: &Manifest) -> String {
    let consortium = hex::encode(&manifest.oprf.public_keys.group_key()[..8]);
    match node {
        NodeId::Member { member, .. } => format!("member-{}-of-{consortium}", member.0),
        NodeId::Aggregator { committee, .. } => format!("committee-{committee}-of-{consortium}"),
    }
}

/// Marks `directory` as belonging to the group of `node`, or fails if it belongs to another.
///
/// A copy from a node of the same member or committee is accepted: recovery treats it as old.
pub fn claim_data_directory(
    directory: &Path,
    node: NodeId,
    manifest: &Manifest,
) -> anyhow::Result<()> {
    let expected = format_owner(node, manifest);
    create_private_directory(directory)?;
    let entries = std::fs::read_dir(directory)
        .with_context(|| format!("cannot list data_dir {}", directory.display()))?;
    for entry in entries {
        if let Some(owner) = entry?
            .file_name()
            .to_string_lossy()
            .strip_prefix(MARKER_PREFIX)
        {
            anyhow::ensure!(
                owner == expected,
                "data_dir {} belongs to {owner:?}, but this node is of {expected:?}; use this node's own directory or an empty one",
                directory.display()
            );
            return Ok(());
        }
    }
    // A node with a full disk still starts, and reports the disk through its status.
    if let Err(error) = std::fs::File::create(directory.join(format!("{MARKER_PREFIX}{expected}")))
    {
        tracing::warn!(%error, "cannot mark the owner of data_dir");
    }
    Ok(())
}
