//! Prints the decrypted rows of a stopped member node's database, for the scan of `tools/promise_check`.

#[path = "../tests/end_to_end/store_decryption.rs"]
mod store_decryption;

use std::io::{BufWriter, Write as _};
use std::path::PathBuf;

use clap::Parser;
use nilhaven_config::{FINGERPRINT_KEY_FILE, read_storage_keys};

#[derive(Parser)]
struct Options {
    /// The node's `keys` directory.
    keys_directory: PathBuf,
    /// A directory that has the file `KEY-ID`.
    database_directory: PathBuf,
}

fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let keys = read_storage_keys(&options.keys_directory.join(FINGERPRINT_KEY_FILE))?;
    let mut output = BufWriter::new(std::io::stdout().lock());
    for value in store_decryption::decrypt_values(&options.database_directory, &keys) {
        output.write_all(&value)?;
        output.write_all(b"\n")?;
    }
    Ok(output.flush()?)
}
