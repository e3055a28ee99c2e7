//! Prints what a batch's committee tells a responder about the asker, for several ways to assign homes.

use nilhaven_manifest::{HomeAssignment, Manifest};
use nilhaven_privacy_model::{compute_asker_leak, create_skewed_manifest};

/// Gives member m the committee m modulo their number, as regions of equal size would.
fn assign_by_id(manifest: &mut Manifest) {
    let committee_count = u16::from(manifest.count_routed_committees());
    for entry in &manifest.members {
        let home = HomeAssignment {
            from_ms: 0,
            committees: vec![(entry.id.0 % committee_count) as u8],
        };
        manifest.homes.insert(entry.id, vec![home]);
    }
}

fn main() {
    println!(
        "| members, skew, committees | homes | best guess | at the worst committee | bits leaked | bits left | busiest committee |\n|---|---|---|---|---|---|---|"
    );
    for (member_count, skew, committee_count) in [
        (40, 0.0, 4),
        (40, 0.8, 2),
        (40, 0.8, 4),
        (200, 0.8, 4),
        (200, 0.8, 8),
        (200, 1.2, 4),
    ] {
        let hashed = create_skewed_manifest(member_count, committee_count, skew);
        let [mut drafted, mut unspread] = [hashed.clone(), hashed.clone()];
        drafted.assign_homes(None, true);
        assign_by_id(&mut unspread);
        for (name, manifest) in [("none", hashed), ("drafted", drafted), ("by ID", unspread)] {
            let (leak, loads) = (
                compute_asker_leak(&manifest),
                manifest.compute_committee_loads(),
            );
            let volumes = loads.iter().map(|load| load.identifiers_per_day);
            println!(
                "| {member_count}, {skew}, {committee_count} | {name} | {:.3} | {:.3} | {:.2} | {:.2} | {:.3} |",
                leak.guess_probability,
                leak.max_guess_probability,
                leak.leaked_bits.abs(),
                leak.remaining_bits,
                volumes.clone().fold(0.0, f64::max) / volumes.sum::<f64>(),
            );
        }
    }
}
