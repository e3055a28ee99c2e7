//! Both holders' words decode to the owner's levels.

use nilhaven_crypto::Token;
use nilhaven_standby::{build_version, decode_words, encode_level};
use rand::{RngExt, SeedableRng, rngs::StdRng};

#[test]
fn words_decode_to_the_blinded_levels() {
    let mut rng = StdRng::seed_from_u64(1);
    for entry_count in [0, 1, 70, 5000] {
        let entries: Vec<_> = (0..entry_count)
            .map(|_| (Token(rng.random()), rng.random_range(0..=4)))
            .collect();
        let version = build_version(&entries, &mut rng);
        let tokens: Vec<_> = entries.iter().map(|entry| entry.0).collect();
        let table = version.table.encode_words(&[1; 32], &tokens);
        let key = version.key.encode_words(&[1; 32], &tokens);
        let decoded = decode_words(&table.words, &key.words);
        for (index, &(_, level)) in entries.iter().enumerate() {
            assert_eq!(
                decoded[index].unwrap() + key.negated_blinds[index],
                encode_level(level)
            );
        }
    }
}
