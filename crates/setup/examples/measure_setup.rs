//! Times the set-up of a consortium and the loading of its manifest, on small and large inputs.
//!
//! Run with `cargo run --release -p nilhaven-setup --example measure_setup`.

use std::{error::Error, time::Instant};

use nilhaven_config::files::Document;
use nilhaven_manifest::{MemberId, SignedManifest, Terms};
use nilhaven_setup::{ManifestChanges, local::LocalConsortium};

/// Runs `operation`, prints its duration as a table cell and returns its result.
fn time_operation<T>(operation: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = operation();
    print!(" {:.1} |", start.elapsed().as_secs_f64() * 1e3);
    result
}

fn main() -> Result<(), Box<dyn Error>> {
    println!("Durations are in ms.");
    println!(
        "| members | aggregators | set-up | KiB | parse | verify genesis | open as member \
         | open as aggregator | remove a member | verify successor |"
    );
    for (member_count, aggregator_count) in [(4, 3), (40, 5), (200, 7), (1024, 7)] {
        let directory = tempfile::tempdir()?;
        let addresses = vec![vec!["127.0.0.1:7400".to_owned()]; aggregator_count];
        let terms = Terms::for_member_count(member_count);
        print!("| {member_count} | {aggregator_count} |");
        let mut consortium = time_operation(|| {
            LocalConsortium::create(
                directory.path(),
                member_count,
                &addresses,
                terms,
                &Default::default(),
            )
        })?;
        let bytes = consortium.get_manifest().to_bytes();
        print!(" {} |", bytes.len() / 1024);
        let genesis = time_operation(|| SignedManifest::from_bytes(&bytes))?;
        time_operation(|| genesis.verify_genesis())?;
        let read_key = |name| {
            Document::read_from(
                &consortium
                    .get_organization_path(name)
                    .join("encryption-key.json"),
            )
        };
        let (member_key, aggregator_key) = (read_key("m00")?, read_key("a0")?);
        time_operation(|| {
            genesis
                .manifest()
                .open_member_secrets(MemberId(0), &member_key)
        })?;
        time_operation(|| {
            genesis
                .manifest()
                .open_aggregator_secrets(0, &aggregator_key)
        })?;
        let changes = ManifestChanges {
            remove_members: vec!["m01".to_owned()],
            ..ManifestChanges::default()
        };
        let successor = time_operation(|| consortium.sign_successor(&changes))?;
        time_operation(|| successor.verify_successor(&genesis))?;
        println!();
    }
    Ok(())
}
