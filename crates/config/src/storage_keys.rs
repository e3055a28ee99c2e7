//! Where a member's storage keys come from: its key files, or a command such as a KMS client.

use std::io::Read;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use nilhaven_crypto::FingerprintKey;
use nilhaven_crypto::storage::StorageKeys;
use zeroize::Zeroizing;

use crate::ConfigError;
use crate::files::{Access, Document};

/// The name of the fingerprint key's file in an organization directory, and by default in `keys/`.
pub const FINGERPRINT_KEY_FILE: &str = "fingerprint-key.json";
/// The file beside the fingerprint key's that exists once the storage key has been rotated.
pub const STORAGE_KEYS_FILE: &str = "storage-keys.json";

const COMMAND_TIMEOUT: Duration = Duration::from_secs(30);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// Enough for 10,000 rotations.
const MAX_OUTPUT_BYTES: u64 = 1 << 20;

impl Document for StorageKeys {
    const KIND: &'static str = "storage_keys";
    const ACCESS: Access = Access::Private;
}

/// Reads the fingerprint key at `fingerprint_key_path`, and [`STORAGE_KEYS_FILE`] beside it if that exists.
pub fn read_storage_keys(fingerprint_key_path: &Path) -> Result<StorageKeys, ConfigError> {
    let fingerprint_key = FingerprintKey::read_from(fingerprint_key_path)?;
    let path = fingerprint_key_path.with_file_name(STORAGE_KEYS_FILE);
    if !(path.try_exists()).map_err(ConfigError::wrap_io("read", &path))? {
        return Ok(StorageKeys::new(fingerprint_key));
    }
    let keys = StorageKeys::read_from(&path)?;
    if *keys.get_fingerprint_key() != fingerprint_key {
        let reason = format!(
            "it belongs to another member than {}",
            fingerprint_key_path.display()
        );
        return Err(ConfigError::describe_malformed(&path, reason));
    }
    Ok(keys)
}

/// Runs `command`, a program and its arguments, and parses its standard output.
pub(crate) fn fetch_storage_keys(command: &[String]) -> Result<StorageKeys, ConfigError> {
    let refuse = |reason| ConfigError::describe_setting("keys.command", reason);
    let output = run_command(command, COMMAND_TIMEOUT).map_err(refuse)?;
    StorageKeys::parse_document(&output, Path::new("the output of keys.command"))
}

/// Returns the standard output. The command's standard error is that of this process.
fn run_command(command: &[String], timeout: Duration) -> Result<Zeroizing<Vec<u8>>, String> {
    let (program, arguments) = command.split_first().ok_or("it is empty")?;
    let mut child = Command::new(program)
        .args(arguments)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .spawn()
        .map_err(|error| format!("cannot run {program}: {error}"))?;
    collect_output(&mut child, timeout).map_err(|cause| {
        // Both fail only for a process that has ended.
        let _ = (child.kill(), child.wait());
        format!("{program} {cause}")
    })
}

fn collect_output(child: &mut Child, timeout: Duration) -> Result<Zeroizing<Vec<u8>>, String> {
    let deadline = Instant::now() + timeout;
    let describe_timeout = || format!("did not finish within {timeout:?}");
    let (sender, receiver) = mpsc::channel();
    let stdout = child.stdout.take().expect("the output is piped");
    std::thread::spawn(move || {
        let mut output = Zeroizing::new(Vec::new());
        let result = stdout.take(MAX_OUTPUT_BYTES).read_to_end(&mut output);
        sender.send(result.map(|_| output))
    });
    let output = (receiver.recv_timeout(timeout)).map_err(|_| describe_timeout())?;
    loop {
        match child.try_wait().map_err(|error| error.to_string())? {
            Some(status) if status.success() => return output.map_err(|error| error.to_string()),
            Some(status) => return Err(format!("failed with {status}")),
            None if Instant::now() >= deadline => return Err(describe_timeout()),
            None => std::thread::sleep(EXIT_POLL_INTERVAL),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_keys(byte: u8) -> StorageKeys {
        StorageKeys::new(FingerprintKey::from_bytes([byte; 32]))
    }

    fn create_command(script: &str) -> [String; 3] {
        ["sh", "-c", script].map(str::to_owned)
    }

    #[test]
    fn rotated_keys_are_read_only_beside_their_fingerprint_key() {
        let directory = tempfile::tempdir().unwrap();
        let [path, keys_path] =
            [FINGERPRINT_KEY_FILE, STORAGE_KEYS_FILE].map(|name| directory.path().join(name));
        let mut keys = create_keys(1);
        keys.get_fingerprint_key().write_to(&path).unwrap();
        assert_eq!(read_storage_keys(&path).unwrap(), keys);
        keys.rotate_key(&mut rand::rng());
        keys.write_to(&keys_path).unwrap();
        assert_eq!(read_storage_keys(&path).unwrap(), keys);
        create_keys(2).write_to(&keys_path).unwrap();
        let message = read_storage_keys(&path).unwrap_err().to_string();
        assert!(message.contains("another member"), "{message}");
    }

    #[test]
    fn version_1_file_gives_the_pinned_keys() {
        let path = concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/tests/fixtures/storage-keys-v1.json"
        );
        let keys = fetch_storage_keys(&["cat", path].map(str::to_owned)).unwrap();
        assert_eq!(keys.get_current_id().to_string(), "6ecd000daf783266");
        assert_eq!(
            keys.derive_search_key().compute_hash(0),
            9_198_288_832_594_548_596
        );
    }

    #[test]
    fn failed_command_names_its_cause_and_not_its_output() {
        for (script, expected) in [
            ("echo secret; exit 3", "sh failed with exit status: 3"),
            ("echo secret", "not a valid storage_keys file"),
        ] {
            let error = fetch_storage_keys(&create_command(script)).unwrap_err();
            let message = error.to_string();
            assert!(
                message.contains(expected) && !message.contains("secret"),
                "{message}"
            );
        }
        let message = run_command(&["/missing/kms".to_owned()], COMMAND_TIMEOUT).unwrap_err();
        assert!(message.starts_with("cannot run /missing/kms"), "{message}");
    }

    #[test]
    fn hanging_command_times_out() {
        for script in ["exec sleep 600", "exec sleep 600 >&-"] {
            let result = run_command(&create_command(script), Duration::from_millis(50));
            assert_eq!(result.unwrap_err(), "sh did not finish within 50ms");
        }
    }
}
