//! Writing of a node's keys into its directory.

use std::path::Path;

use nilhaven_config::{
    AggregatorKeyFiles, MemberKeyFiles,
    files::{Access, Document, create_private_directory, replace_file},
};
use nilhaven_manifest::{Manifest, NodeId, Role};
use nilhaven_transport::certificates::issue_node_certificate;

use crate::{Organization, SetupError};

impl Organization {
    /// Returns the ID of this organization's node `number`: a member's node number, or an
    /// aggregator's committee.
    pub fn find_node_id(&self, manifest: &Manifest, number: u8) -> Result<NodeId, SetupError> {
        if self.get_enrolment().role == Role::Member {
            return Ok(NodeId::Member {
                member: self.find_own_id(manifest)?,
                node: number,
            });
        }
        let aggregator = self.find_own_index(&manifest.aggregators)?;
        let node = NodeId::Aggregator {
            aggregator,
            committee: number,
        };
        if usize::from(number)
            >= manifest.aggregators[usize::from(aggregator)]
                .addresses
                .len()
        {
            return Err(SetupError::UnknownCommittee(node));
        }
        Ok(node)
    }

    /// Writes the key files of node `number` to their default paths in `node_directory`, with a
    /// new certificate from the newest CA that `manifest` lists. A node reads them when it starts.
    ///
    /// The signing key and the CA keys are not copied: nodes do not need them.
    pub fn write_node_keys(
        &self,
        manifest: &Manifest,
        number: u8,
        node_directory: &Path,
    ) -> Result<NodeId, SetupError> {
        let node = self.find_node_id(manifest, number)?;
        let identity = issue_node_certificate(&self.read_issuing_ca(manifest)?, node)?;
        let paths = MemberKeyFiles::default();
        let certificate_path = node_directory.join(paths.node_certificate);
        create_private_directory(certificate_path.parent().unwrap_or(node_directory))?;
        match node {
            NodeId::Member { .. } => {
                self.read_fingerprint_key()?
                    .write_to(&node_directory.join(paths.fingerprint_key))?;
            }
            NodeId::Aggregator { aggregator, .. } => {
                let share = self.read_key_share()?;
                if share.aggregator() != aggregator || !share.matches(&manifest.oprf.public_keys) {
                    return Err(SetupError::WrongKeyShare);
                }
                share.write_to(&node_directory.join(AggregatorKeyFiles::default().key_share))?;
            }
        }
        self.keys
            .encryption
            .write_to(&node_directory.join(paths.encryption_key))?;
        let pem = identity.certificate_pem + &identity.private_key_pem;
        replace_file(&certificate_path, pem.as_bytes(), Access::Private)?;
        Ok(node)
    }
}
