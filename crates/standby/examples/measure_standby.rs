//! Measures tables and words for an owner with the given number of million entries, checking every
//! answer: `cargo run --release -p nilhaven-standby --example measure_standby -- 350`.

use std::time::Instant;

use nilhaven_crypto::Label;
use nilhaven_crypto::sealing::SealingKey;
use nilhaven_crypto::{Token, TokenHash};
use nilhaven_standby::{
    HeldFlagKey, HeldVersion, HolderKind, LevelChange, VersionId, VersionSeed, build_delta,
    build_shard, decode_answers, encode_level, select_shard,
};
use rand::{RngExt, rngs::ThreadRng, seq::IndexedRandom};

const SHARD_CAPACITY: usize = 1_000_000;
const DELTA_CAPACITY: usize = 65_536;
const SAMPLE_COUNT: usize = 10_000_000;

fn main() {
    let argument = std::env::args().nth(1);
    let shard_count = argument.map_or(10, |text| text.parse().expect("the argument is a number"));
    let mut rng = rand::rng();
    let (versions, sample) = build_owner(shard_count, &mut rng);
    for (batch_length, batch_count) in [(5, 200_000), (138, 150_000), (1000, 20_000)] {
        measure_batches(&versions, &sample, batch_length, batch_count, &mut rng);
    }
}

fn time_call<T>(seconds: &mut Vec<f64>, call: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = call();
    seconds.push(start.elapsed().as_secs_f64());
    result
}

fn compute_median(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    values[values.len() / 2]
}

/// Returns both holders' versions and a sample of the entries.
fn build_owner(
    shard_count: usize,
    rng: &mut ThreadRng,
) -> ([HeldVersion; 2], Vec<(Token, LevelChange)>) {
    let (mut shards, mut sample, mut shard_seconds, mut delta_seconds) =
        (Vec::new(), Vec::new(), Vec::new(), Vec::new());
    let mut tokens = vec![Vec::new(); shard_count];
    for token in (0..SAMPLE_COUNT).map(|_| Token(rng.random())) {
        tokens[select_shard(token.to_hash(), shard_count)].push(token);
    }
    for (shard, tokens) in tokens.iter_mut().enumerate() {
        tokens.truncate(SHARD_CAPACITY);
        let [start, end] =
            [shard, shard + 1].map(|shard| ((shard as u128) << 32).div_ceil(shard_count as u128));
        let mut entries: Vec<_> = (0..SHARD_CAPACITY)
            .map(|_| {
                let high = (rng.random_range(start..end) as u64) << 32 | rng.random::<u64>() >> 32;
                (
                    TokenHash::from_parts(high, rng.random()),
                    rng.random_range(1..=4u8),
                )
            })
            .collect();
        for (entry, token) in entries.iter_mut().zip(tokens.iter()) {
            entry.0 = token.to_hash();
        }
        shards.push(
            time_call(&mut shard_seconds, || {
                build_shard(&entries, SHARD_CAPACITY, rng)
            })
            .expect("the entries fit"),
        );
        let sampled = entries.iter().take(tokens.len());
        sample.extend(sampled.map(|&(token, level)| LevelChange {
            token,
            base_levels: level.into(),
            levels: level.into(),
        }));
    }
    for change in &mut sample[..DELTA_CAPACITY] {
        change.levels = ((change.levels.get_level(0) + rng.random_range(1..=4u8)) % 5).into();
    }
    let delta = time_call(&mut delta_seconds, || {
        build_delta(&sample[..DELTA_CAPACITY], DELTA_CAPACITY, rng)
    })
    .expect("the changes fit");
    println!(
        "{shard_count} shards: {} bytes, {:.1} s, median {:.0} ms; full delta: {} bytes, {:.1} ms",
        shard_count * shards[0].table.to_bytes().len(),
        shard_seconds.iter().sum::<f64>(),
        compute_median(shard_seconds.clone()) * 1e3,
        delta.table.to_bytes().len(),
        delta_seconds[0] * 1e3
    );
    let (id, seed) = (VersionId::generate(1, rng), VersionSeed::generate(rng));
    let versions = [HolderKind::Table, HolderKind::Key].map(|kind| {
        let shards = shards.iter().map(|shard| shard.get(kind).clone()).collect();
        HeldVersion::new(
            id,
            seed.clone(),
            HeldFlagKey::generate(rng),
            0..=0,
            shards,
            delta.get(kind).clone(),
        )
        .expect("the parts are of one kind")
    });
    (versions, tokens.into_iter().flatten().zip(sample).collect())
}

/// Half of the tokens are from `sample`, and the others are misses.
fn measure_batches(
    [table, key]: &[HeldVersion; 2],
    sample: &[(Token, LevelChange)],
    batch_length: usize,
    batch_count: usize,
    rng: &mut ThreadRng,
) {
    let mut seconds: [Vec<f64>; 3] = Default::default();
    let (mut wrong_count, mut failure_counts) = (0, [0; 2]);
    for _ in 0..batch_count {
        let entries: Vec<_> = (0..batch_length)
            .map(|_| sample.choose(rng).filter(|_| rng.random()))
            .collect();
        let tokens: Vec<_> = entries
            .iter()
            .map(|entry| entry.map_or(Token(rng.random()), |(token, _)| *token))
            .collect();
        let digest = rng.random();
        let sum_keys =
            SealingKey::generate(rng).derive_sum_keys(&vec![Label([0; 16]); batch_length], &tokens);
        let table = time_call(&mut seconds[0], || {
            table.encode_answer(&digest, 0, &tokens, &sum_keys)
        });
        let key = time_call(&mut seconds[1], || {
            key.encode_answer(&digest, 0, &tokens, &sum_keys)
        });
        let decoded = time_call(&mut seconds[2], || decode_answers(&table.bytes, &key.bytes));
        for (index, (entry, value)) in entries.iter().zip(decoded).enumerate() {
            let expected = encode_level(entry.map_or(0, |(_, change)| change.levels.get_level(0)));
            match value {
                Some(value) => {
                    wrong_count += usize::from(
                        sum_keys[index].decode_sum(value + key.negated_blinds[index], 0)
                            != expected,
                    )
                }
                None => failure_counts[usize::from(entry.is_some())] += 1,
            }
        }
    }
    let [table_ns, key_ns, decode_ns] =
        seconds.map(|seconds| compute_median(seconds) * 1e9 / batch_length as f64);
    let [miss_failures, hit_failures] = failure_counts;
    println!(
        "{batch_count} batches of {batch_length}: median ns per token: table holder {table_ns:.0}, key holder {key_ns:.0}, \
         coordinator {decode_ns:.0}; {wrong_count} wrong; undecodable: {hit_failures} hits, {miss_failures} misses"
    );
}
