//! Times one query's cryptography, summed over all parties, without network or storage.

mod libraries;
mod nilhaven;

use std::time::Duration;

use anyhow::ensure;
use nilhaven_bench::workload::{Traffic, Workload};
use nilhaven_identifier::NormalizedIdentifier;
use rand::RngExt;
use rustix::time::{ClockId, clock_gettime};
use serde::Serialize;

use self::libraries::Libraries;
use self::nilhaven::Nilhaven;
use crate::history::normalize_key;

const MAX_LEVEL: u32 = 4;

/// Times are mean microseconds of CPU time per query.
#[derive(Serialize)]
pub struct Costs {
    queries: u32,
    identifiers_per_query: f64,
    /// One server, without proofs.
    voprf_us: f64,
    /// Two aggregators, one `Prio3Sum` report per member and identifier.
    prio_sum_us: f64,
    /// Two aggregators, one `Prio3SumVec` report per member.
    prio_sum_vec_us: f64,
    /// `voprf_us` plus the cheaper of the two Prio3 variants.
    cpu_us_per_query: f64,
    /// A majority of servers.
    nilhaven_oprf_us: f64,
    /// Sealing, masks, shares and opening, with each query in a batch of its own.
    nilhaven_sharing_us: f64,
    nilhaven_cpu_us_per_query: f64,
    nilhaven_curve_backend: &'static str,
}

/// Each member's level and flag for one identifier, packed so that their sums do not overlap.
struct Contributions {
    /// By member, then by identifier.
    values: Vec<Vec<u32>>,
    sums: Vec<u32>,
}

fn pack_level(level: u32, member_count: u16) -> u32 {
    level * (u32::from(member_count) + 1) + u32::from(level > 0)
}

impl Contributions {
    fn generate(member_count: u16, identifier_count: usize) -> Self {
        let rng = &mut rand::rng();
        let values: Vec<Vec<u32>> = (0..member_count)
            .map(|_| {
                (0..identifier_count)
                    .map(|_| pack_level(rng.random_range(0..=MAX_LEVEL), member_count))
                    .collect()
            })
            .collect();
        let sums = (0..identifier_count)
            .map(|index| values.iter().map(|row| row[index]).sum())
            .collect();
        Self { values, sums }
    }
}

fn read_thread_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("CPU time is not negative")
}

fn add_cpu_time<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let start = read_thread_cpu_time();
    let result = operation();
    *total += read_thread_cpu_time() - start;
    result
}

/// Runs the first `query_count` queries of `workload` through every implementation in turn, and
/// checks every result.
pub fn measure_costs(workload: Workload, query_count: u32) -> anyhow::Result<Costs> {
    let member_count = workload.consortium.members;
    let libraries = Libraries::new(pack_level(MAX_LEVEL, member_count))?;
    let nilhaven = Nilhaven::new(member_count, workload.consortium.aggregators)?;
    let traffic = Traffic::new(workload, 0);
    let mut totals = [Duration::ZERO; 5];
    let (mut queries, mut identifier_count) = (0, 0);
    for arrival in traffic.iter_arrivals(0).take(query_count as usize) {
        let identifiers: Vec<_> = traffic
            .plan_query(arrival)
            .get_identifiers()
            .iter()
            .copied()
            .map(normalize_key)
            .collect();
        let inputs: Vec<&[u8]> = identifiers
            .iter()
            .map(NormalizedIdentifier::as_bytes)
            .collect();
        let Contributions { values, sums } = Contributions::generate(member_count, inputs.len());
        let [voprf, prio_sum, prio_sum_vec, oprf, sharing] = &mut totals;

        let outputs = add_cpu_time(voprf, || libraries.run_oprf(&inputs))?;
        ensure!(
            outputs == libraries.evaluate_directly(&inputs)?,
            "voprf returned a wrong output"
        );
        ensure!(
            add_cpu_time(prio_sum, || libraries.run_prio_sum(&values))? == sums,
            "Prio3Sum returned a wrong sum"
        );
        ensure!(
            add_cpu_time(prio_sum_vec, || libraries.run_prio_sum_vec(&values))? == sums,
            "Prio3SumVec returned a wrong sum"
        );
        let tokens = add_cpu_time(oprf, || nilhaven.run_oprf(&inputs))?;
        ensure!(
            tokens == nilhaven.evaluate_directly(&inputs),
            "the threshold OPRF returned a wrong token"
        );
        ensure!(
            add_cpu_time(sharing, || nilhaven.run_sharing(&tokens, &values))? == sums,
            "the shares opened a wrong sum"
        );
        queries += 1;
        identifier_count += inputs.len();
    }
    ensure!(queries > 0, "the workload has no queries");
    let [
        voprf_us,
        prio_sum_us,
        prio_sum_vec_us,
        nilhaven_oprf_us,
        nilhaven_sharing_us,
    ] = totals.map(|total| total.as_secs_f64() * 1e6 / f64::from(queries));
    Ok(Costs {
        queries,
        identifiers_per_query: identifier_count as f64 / f64::from(queries),
        voprf_us,
        prio_sum_us,
        prio_sum_vec_us,
        cpu_us_per_query: voprf_us + prio_sum_us.min(prio_sum_vec_us),
        nilhaven_oprf_us,
        nilhaven_sharing_us,
        nilhaven_cpu_us_per_query: nilhaven_oprf_us + nilhaven_sharing_us,
        nilhaven_curve_backend: nilhaven_crypto::get_backend_name(),
    })
}
