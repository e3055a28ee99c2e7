//! Compares seed-compressed with explicit shares (`journal/design/share-compression.md`).
//!
//! Both variants take one batch from the members' levels to the gateways' sums, with the production
//! cohort rule and postcard encoding, and every opened sum is checked. TLS and disk time are not
//! included; they follow from the byte counts.

mod compressed;
mod explicit;

use std::time::{Duration, Instant};

use nilhaven_crypto::Label;
use nilhaven_crypto::sharing::{FieldElement, derive_zero_share, reconstruct};
use nilhaven_manifest::MemberId;
use nilhaven_privacy_model::{create_consortium, list_contributors};
use nilhaven_protocol::cohort_rule::{ResponderSet, WholeCohorts};
use nilhaven_protocol::consortium::Consortium;
use nilhaven_protocol::member_set::MemberSet;
use nilhaven_protocol::query::{Fingerprint, QueryId, QueryKey};
use nilhaven_protocol::tally::encode_level;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

const AGGREGATOR_COUNT: u8 = 5;
const THRESHOLD: u8 = 3;
const IDENTIFIERS_PER_QUERY: usize = 2;
const REPETITION_COUNT: usize = 41;

/// The inputs of one batch. Its tokens are in query order.
struct Batch<'a> {
    consortium: &'a Consortium,
    digest: [u8; 32],
    zero_seed: [u8; 32],
    queries: Vec<(QueryKey, Fingerprint)>,
    labels: Vec<Label>,
    answered: MemberSet,
    /// Each member's plaintext contributions.
    values: Vec<Vec<FieldElement>>,
}

impl<'a> Batch<'a> {
    fn generate(consortium: &'a Consortium, query_count: usize, rng: &mut StdRng) -> Self {
        let member_count = consortium.manifest.members.len();
        let token_count = query_count * IDENTIFIERS_PER_QUERY;
        let generate_query = |_| {
            let member = MemberId(rng.random_range(0..member_count as u16));
            (
                QueryKey {
                    query_id: QueryId(rng.random()),
                    member,
                },
                Fingerprint(rng.random()),
            )
        };
        let queries = (0..query_count).map(generate_query).collect();
        let mut generate_value = || encode_level(rng.random_range(0..=4));
        Self {
            consortium,
            values: (0..member_count)
                .map(|_| (0..token_count).map(|_| generate_value()).collect())
                .collect(),
            digest: rng.random(),
            zero_seed: rng.random(),
            queries,
            labels: (0..token_count).map(|_| Label(rng.random())).collect(),
            answered: (0..member_count)
                .filter(|member| member % 20 != 7)
                .collect(),
        }
    }

    /// Returns the querier of each token.
    fn list_queriers(&self) -> impl Iterator<Item = usize> {
        (self.queries.iter())
            .flat_map(|(key, _)| [usize::from(key.member.0); IDENTIFIERS_PER_QUERY])
    }

    /// Adds, by the cohort rule, the values that `read_member` writes for each answering member. It
    /// is given the member's position among them, and its index.
    fn add_members(
        &self,
        mut read_member: impl FnMut(usize, usize, &mut [FieldElement]),
    ) -> Vec<FieldElement> {
        let cohorts = WholeCohorts::new(self.consortium, &self.answered, []);
        let sets: Option<Vec<ResponderSet>> = self
            .list_queriers()
            .map(|querier| cohorts.select_set(querier))
            .collect();
        let sets = sets.expect("19 of 20 members answer");
        let mut values = vec![FieldElement::ZERO; sets.len()];
        let mut sums = vec![FieldElement::ZERO; sets.len()];
        for (position, member) in self.answered.iter().enumerate() {
            read_member(position, member, &mut values);
            cohorts.add_member(member, values.iter().copied(), &sets, &mut sums);
        }
        sums
    }

    fn add_zero_shares(&self, aggregator: u8, shares: &mut [FieldElement]) {
        for (share, label) in shares.iter_mut().zip(&self.labels) {
            *share += derive_zero_share(&self.zero_seed, label, aggregator, THRESHOLD);
        }
    }

    /// Panics unless each `THRESHOLD` consecutive aggregators' `shares` open the plaintext sums.
    fn assert_opens(&self, shares: &[Vec<FieldElement>]) {
        for (slot, querier) in self.list_queriers().enumerate() {
            let members = list_contributors(self.consortium, &self.answered, &[], querier).unwrap();
            let expected: FieldElement = members
                .iter()
                .map(|&member| self.values[member][slot])
                .sum();
            let points: Vec<_> = (0..)
                .zip(shares.iter().map(|shares| shares[slot]))
                .collect();
            assert_eq!(points.len(), usize::from(AGGREGATOR_COUNT));
            assert!(
                points
                    .windows(THRESHOLD.into())
                    .all(|points| reconstruct(points) == expected)
            );
        }
    }
}

/// The cost of one batch, over all parties.
#[derive(Default)]
struct Cost {
    /// The time of the members, the coordinator and the acceptors.
    times: [Duration; 3],
    response_bytes: usize,
    /// The accept messages to the four other aggregators.
    accept_bytes: usize,
    /// The bytes that one acceptor stores.
    stored_bytes: usize,
}

fn measure_time<T>(time: &mut Duration, work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let result = work();
    *time = start.elapsed();
    result
}

fn print_median(name: &str, member_count: u16, query_count: usize, costs: &[Cost]) {
    print!("| {member_count} | {query_count} | {name} ");
    let mut total_us = 0.0;
    for party in 0..3 {
        let mut times: Vec<Duration> = costs.iter().map(|cost| cost.times[party]).collect();
        times.sort_unstable();
        let time_us = times[times.len() / 2].as_secs_f64() * 1e6 / query_count as f64;
        total_us += time_us;
        print!("| {time_us:.1} ");
    }
    let [response, accept, stored] = [
        costs[0].response_bytes,
        costs[0].accept_bytes,
        costs[0].stored_bytes,
    ]
    .map(|bytes| bytes / query_count);
    println!("| {total_us:.1} | {response} | {accept} | {stored} |");
}

fn main() {
    let rng = &mut StdRng::seed_from_u64(1);
    println!("Per query: CPU time in microseconds, then bytes.");
    println!(
        "| members | queries | shares | members | coordinator | acceptors | total | hop 5 | hop 6 | stored |"
    );
    for member_count in [40, 200] {
        let consortium = create_consortium(member_count, 2, member_count / 2);
        let seeds = compressed::Seeds::generate(member_count, rng);
        let keys = explicit::Keys::generate(member_count, rng);
        for query_count in [1, 10, 50, 200] {
            let mut costs = [Vec::new(), Vec::new(), Vec::new()];
            for _ in 0..REPETITION_COUNT {
                let batch = Batch::generate(&consortium, query_count, rng);
                let results = [
                    seeds.run_batch(&batch, rng),
                    keys.run_batch(&batch, explicit::Routing::WholeValue, rng),
                    keys.run_batch(&batch, explicit::Routing::OwnShare, rng),
                ];
                for (costs, (cost, shares)) in costs.iter_mut().zip(results) {
                    batch.assert_opens(&shares);
                    costs.push(cost);
                }
            }
            for (name, costs) in ["seeds", "explicit", "explicit, own share"]
                .iter()
                .zip(&costs)
            {
                print_median(name, member_count, query_count, costs);
            }
        }
    }
}
