//! Files that are compiled into the binary.

use nilhaven_api::NodeRole;

use crate::response::Response;

/// Returns the response for `path`, if it names a file.
pub(super) fn create_asset_response(_path: &str, _role: NodeRole) -> Option<Response> {
    None
}
