//! What the committee of a batch tells a responder about the member that has asked.

use nilhaven_manifest::Manifest;

/// The best guess of a responder that knows every member's rate, which is taken to be its declared volume.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AskerLeak {
    /// The probability that it names the asker of a random token.
    pub guess_probability: f64,
    /// The same at the committee where that is highest.
    pub max_guess_probability: f64,
    /// The mutual information between the asker and the committee, in bits.
    pub leaked_bits: f64,
    /// The entropy of the asker that remains, in bits.
    pub remaining_bits: f64,
}

/// Returns the leak under the last routing entry of `manifest`.
pub fn compute_asker_leak(manifest: &Manifest) -> AskerLeak {
    let mut loads = manifest.compute_committee_loads();
    let total: f64 = loads.iter().map(|load| load.identifiers_per_day).sum();
    let (mut leaked_bits, mut remaining_bits) = (0.0, 0.0);
    for entry in &manifest.members {
        let home = manifest.get_home(entry.id, u64::MAX);
        let prior = entry.declaration.get_daily_volume() as f64 / total;
        for committee in home.list_committees().filter(|_| prior > 0.0) {
            let joint = prior * home.get_share(committee);
            let posterior = joint * total / loads[usize::from(committee)].identifiers_per_day;
            leaked_bits += joint * (posterior / prior).log2();
            remaining_bits -= joint * posterior.log2();
        }
    }
    loads.retain(|load| load.identifiers_per_day > 0.0);
    AskerLeak {
        guess_probability: (loads.iter().map(|load| load.max_member_identifiers / total)).sum(),
        max_guess_probability: (loads.iter())
            .map(|load| load.max_member_identifiers / load.identifiers_per_day)
            .fold(0.0, f64::max),
        leaked_bits,
        remaining_bits,
    }
}

/// Returns a manifest without homes, whose members declare volumes with the Zipf exponent `skew`.
pub fn create_skewed_manifest(member_count: u16, committee_count: u8, skew: f64) -> Manifest {
    let consortium =
        nilhaven_manifest::testing::generate_consortium(member_count, 3, 2, 2, &mut rand::rng());
    let mut manifest = consortium.manifest;
    manifest.routing[0].committee_count = committee_count;
    for (rank, entry) in (1u16..).zip(&mut manifest.members) {
        entry.declaration.identifiers_per_day = Some((1e12 * f64::from(rank).powf(-skew)) as u64);
    }
    manifest
}
