//! Where attestation markers are kept, and what operators are told while a recovery waits.

use std::os::unix::fs::MetadataExt as _;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use nilhaven_attestation::RecoveryWait;
use nilhaven_config::files::{check_on_tmpfs, create_private_directory};
use nilhaven_protocol::message::list_nodes;
use rustix::process::geteuid;

const WAIT_POLL_INTERVAL: Duration = Duration::from_secs(2);
const WAIT_REMINDER_INTERVAL: Duration = Duration::from_secs(60);

/// Creates the directory for markers: `configured`, or the container image's, or systemd's, or one in
/// `/dev/shm`. A node runs without markers if only the last is unusable.
pub fn prepare_runtime_directory(
    configured: Option<&Path>,
    is_local_cluster: bool,
) -> anyhow::Result<Option<PathBuf>> {
    if let Some(directory) = configured {
        prepare_directory(directory, !is_local_cluster).context("cannot use runtime_dir")?;
        return Ok(Some(directory.to_owned()));
    }
    if let Some(directory) = std::env::var_os("NILHAVEN_RUNTIME_DIR").map(PathBuf::from) {
        prepare_directory(&directory, true).context(
            "cannot use NILHAVEN_RUNTIME_DIR; in a container, mount a directory of the host's /run there",
        )?;
        return Ok(Some(directory));
    }
    // systemd separates several directories by colons, and creates them in /run.
    let variable = std::env::var_os("RUNTIME_DIRECTORY");
    if let Some(directory) = variable.and_then(|paths| std::env::split_paths(&paths).next()) {
        prepare_directory(&directory, false).context("cannot use RUNTIME_DIRECTORY")?;
        return Ok(Some(directory));
    }
    let directory = PathBuf::from(format!("/dev/shm/nilhaven-{}", geteuid().as_raw()));
    let result = prepare_directory(&directory, true).inspect_err(|error| {
        tracing::warn!(
            "restarts are not attested automatically until runtime_dir is set: {error:#}"
        );
    });
    Ok(result.is_ok().then_some(directory))
}

fn prepare_directory(directory: &Path, requires_tmpfs: bool) -> anyhow::Result<()> {
    create_private_directory(directory)?;
    let metadata = std::fs::symlink_metadata(directory)?;
    ensure!(
        metadata.is_dir() && metadata.uid() == geteuid().as_raw() && metadata.mode() & 0o022 == 0,
        "{} is not a directory that only this user can write to",
        directory.display()
    );
    if requires_tmpfs {
        check_on_tmpfs(directory)?;
    }
    Ok(())
}

/// Names the nodes that `subject` waits for, and the remedies. It needs `required_count` attested nodes.
pub fn describe_wait(
    subject: &str,
    wait: RecoveryWait,
    required_count: usize,
    get_name: impl Fn(u8) -> String,
) -> String {
    let join_names = |nodes| Vec::from_iter(list_nodes(nodes).map(&get_name)).join(", ");
    let missing_names = join_names(wait.missing_nodes);
    let mut text = if wait.missing_nodes.count_ones() > 1 {
        format!(
            "{subject} cannot recover without one or more of {missing_names}: start missing nodes until {required_count} \
             vote or are attested; failing that, start all of them, or replacements with empty disks"
        )
    } else {
        format!(
            "{subject} cannot recover without {missing_names}: start it, or a replacement with an empty disk"
        )
    };
    if wait.unattested_nodes != 0 {
        text += &format!(
            "; {required_count} nodes also suffice if they vote or are attested (not attested: {}); ",
            join_names(wait.unattested_nodes)
        );
        text += &match wait.refusal {
            Some(refusal) => refusal.to_string(),
            None => format!(
                "if this node has the disk with which it last voted, and no restored copy, \
                 run on it: nilhaven attest --incarnation {:016x}",
                wait.incarnation
            ),
        };
    }
    text
}

/// Logs what `describe` returns whenever it changes, and periodically while it lasts.
pub async fn log_waits(describe: impl Fn() -> Option<String>) {
    let (mut logged, mut logged_at) = (None, Instant::now());
    loop {
        tokio::time::sleep(WAIT_POLL_INTERVAL).await;
        let description = describe();
        if description != logged || logged_at.elapsed() >= WAIT_REMINDER_INTERVAL {
            if let Some(text) = &description {
                tracing::warn!("{text}");
            }
            (logged, logged_at) = (description, Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_for_several_nodes_does_not_ask_for_all_of_them() {
        let wait = RecoveryWait {
            missing_nodes: 0b111,
            unattested_nodes: 0,
            incarnation: 1,
            refusal: None,
        };
        let text = describe_wait("the store", wait, 3, |node| format!("node {node}"));
        let expected = "one or more of node 0, node 1, node 2: start missing nodes until 3 vote";
        assert!(text.contains(expected), "{text}");
    }
}
