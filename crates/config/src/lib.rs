//! Node configuration, key files and the manifest directory.
//!
//! A node directory holds `node.toml`, `keys/` and `manifests/`. Relative paths in the
//! configuration are resolved against that directory, so it can be copied to another machine.

mod aggregator;
mod approvals;
mod certificate_validity;
mod error;
pub mod files;
mod key_share;
mod keys;
mod manifest_directory;
mod member;
mod node;
mod oidc;
mod recommended_scorer;
mod sections;
mod storage_keys;
pub mod unnamed_file;

pub use aggregator::AggregatorConfig;
pub use approvals::Approvals;
pub use certificate_validity::{CertificateValidity, find_node_certificate_warning};
pub use error::ConfigError;
pub use key_share::{activate_staged_share, find_staged_share, get_staged_share_path};
pub use keys::{
    AggregatorIdentity, AggregatorKeyFiles, MemberIdentity, MemberKeyFiles, load_tls_identity,
};
pub use manifest_directory::{ManifestDirectory, read_manifest};
pub use member::{MemberConfig, StorePeer, StoreSection};
pub use nilhaven_transport::certificates::TlsIdentity;
pub use node::{CONFIG_FILE_NAME, MANIFEST_DIRECTORY_NAME, NodeConfig, OPENINGS_FILE_NAME};
pub use oidc::OidcSection;
pub use recommended_scorer::{format_recommended_scorer, parse_recommended_scorer};
pub use sections::{ApiToken, HttpSection, InjectionSection, TlsFiles};
pub use storage_keys::{FINGERPRINT_KEY_FILE, STORAGE_KEYS_FILE, read_storage_keys};
