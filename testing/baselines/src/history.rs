//! The workload's synthetic history, indexed by unkeyed hashes of the identifiers.

use nilhaven_bench::workload::{History, Holding, IdentifierKey, Namespace};
use nilhaven_cluster::PreparedCluster;
use nilhaven_crypto::Token;
use nilhaven_identifier::{NormalizedIdentifier, normalize};
use nilhaven_index::{Features, Index};
use rayon::prelude::*;

/// The gateway hashes an identifier once, which is cheaper than every responder hashing it.
pub fn hash_identifier(identifier: &NormalizedIdentifier) -> Token {
    Token(blake3::hash(identifier.as_bytes()).as_bytes().as_chunks().0[0])
}

pub fn normalize_key(key: IdentifierKey) -> NormalizedIdentifier {
    let mut value = String::new();
    key.write_value(&mut value);
    normalize(key.get_type(), &value, None).expect("synthetic identifiers are valid")
}

pub fn compute_features(holding: Holding, reference_unix_day: u32) -> Features {
    holding
        .iter_profiles()
        .map(|profile| {
            let confirmed_unix_s = profile.get_confirmed_unix_s(reference_unix_day);
            Features::from_report(
                profile.get_category_index(),
                confirmed_unix_s,
                profile.get_amount_minor(),
            )
        })
        .reduce(Features::merge)
        .expect("a holding has at least one report")
}

/// Writes each member's index into the data directories of its nodes.
pub fn build_indexes(
    cluster: &PreparedCluster,
    history: &History,
    reference_unix_day: u32,
) -> anyhow::Result<()> {
    let member_count = cluster.file.members.len();
    let partitions: Vec<Vec<Vec<(Token, Features)>>> = (0..history.get_identifier_count())
        .into_par_iter()
        .fold(
            || (vec![Vec::new(); member_count], Vec::new()),
            |(mut entries, mut holdings), index| {
                let token = hash_identifier(&normalize_key(IdentifierKey::new(
                    Namespace::History,
                    index,
                )));
                history.list_holdings(index, &mut holdings);
                for &holding in &holdings {
                    entries[usize::from(holding.member)]
                        .push((token, compute_features(holding, reference_unix_day)));
                }
                (entries, holdings)
            },
        )
        .map(|(entries, _)| entries)
        .collect();
    (0..member_count).into_par_iter().try_for_each(|member| {
        for directory in cluster.get_data_directories(member) {
            let entries = partitions
                .iter()
                .flat_map(|partition| partition[member].iter().copied());
            Index::build(directory, entries, Vec::new())?;
        }
        Ok(())
    })
}
