//! Measures whether a responder's time for a batch depends on matches.
//!
//! It times the work that follows unsealing: the index lookup, each kind of built-in scorer in turn,
//! and masking. Batches in which every token matches and batches in which none does are interleaved
//! at random, and no token is looked up twice, so both find the processor's caches equally cold.

use std::error::Error;
use std::hint::black_box;
use std::time::Instant;

use nilhaven_crypto::sharing::{MemberSeeds, Nonce};
use nilhaven_crypto::{Label, Token};
use nilhaven_index::{Features, Index};
use nilhaven_protocol::tally::encode_level;
use nilhaven_scoring::{ScorerConfig, ScorerSettings};
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

const INDEX_SIZE: usize = 4_000_000;
const UNIX_S: i64 = 1_800_000_000;
const UNIX_DAY: u32 = (UNIX_S / 86_400) as u32;

fn main() -> Result<(), Box<dyn Error>> {
    let rng = &mut StdRng::seed_from_u64(1);
    let reported: Vec<Token> = (0..INDEX_SIZE).map(|_| Token(rng.random())).collect();
    let directory = tempfile::tempdir()?;
    let entries = reported.iter().map(|&token| {
        let confirmed_unix_s = UNIX_S - rng.random_range(0..50_000_000);
        let amount = Some(rng.random_range(1..10_000_000));
        (
            token,
            Features::from_report(rng.random_range(0..7), confirmed_unix_s, amount),
        )
    });
    Index::build(&directory, entries, Vec::new())?;
    let index = Index::open(&directory)?;
    let scorers = (0..4)
        .map(|member_index| ScorerSettings::new(&ScorerConfig::create_for_member(member_index)));
    let scorers: Vec<ScorerSettings> = scorers.collect::<Result<_, _>>()?;
    let seeds = MemberSeeds::generate(5, rng);

    println!(
        "| tokens | miss, ns (p10, p50, p90) | match, ns (p10, p50, p90) | median difference |"
    );
    let mut unused = reported.iter().copied();
    for (token_count, batch_count) in [(1, 100_000), (10, 40_000), (100, 10_000), (1_000, 2_000)] {
        let labels: Vec<Label> = (0..token_count).map(|_| Label(rng.random())).collect();
        let mut times_ns = [Vec::new(), Vec::new()];
        for scorer in scorers.iter().cycle().take(batch_count) {
            let is_match: bool = rng.random();
            let select_token = |token| [Token(rng.random()), token][usize::from(is_match)];
            let tokens: Vec<Token> = unused
                .by_ref()
                .take(token_count)
                .map(select_token)
                .collect();

            let start = Instant::now();
            let mut features = vec![None; token_count];
            index.lookup_all(&tokens, &mut features);
            let levels = Vec::from_iter(
                features
                    .iter()
                    .map(|&features| scorer.compute_level(features, UNIX_DAY)),
            );
            let mut values: Vec<_> = levels
                .iter()
                .map(|level| encode_level(level.value()))
                .collect();
            seeds.add_masks(&[0; 32], Nonce::generate(rng), &labels, &mut values);
            black_box(values);
            times_ns[usize::from(is_match)].push(start.elapsed().as_nanos() as i64);
            assert!(levels.iter().all(|level| (level.value() > 0) == is_match));
        }
        let [misses, matches] = times_ns.map(|mut times| {
            times.sort_unstable();
            [10, 50, 90].map(|percentile| times[times.len() * percentile / 100])
        });
        println!(
            "| {token_count} | {misses:?} | {matches:?} | {} |",
            matches[1] - misses[1]
        );
    }
    Ok(())
}
