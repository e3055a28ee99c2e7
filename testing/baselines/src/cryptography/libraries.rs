//! A query with `voprf` and `prio`, in their cheapest configurations: one OPRF server, two aggregators.

use anyhow::{anyhow, bail};
use nilhaven_bench::workload::MAX_QUERY_IDENTIFIERS;
use prio::vdaf::prio3::{Prio3, Prio3Sum, Prio3SumVec, optimal_chunk_length};
use prio::vdaf::{Aggregatable, Aggregator, Client, Collector, VerifyTransition};
use voprf::{OprfClient, OprfServer, Ristretto255};

const AGGREGATOR_COUNT: u8 = 2;
const CONTEXT: &[u8] = b"peer";

pub struct Libraries {
    server: OprfServer<Ristretto255>,
    sum: Prio3Sum,
    /// By identifier count, from 1.
    sum_vectors: Vec<Prio3SumVec>,
    verify_key: [u8; 32],
}

fn convert_error(error: voprf::Error) -> anyhow::Error {
    anyhow!("voprf failed: {error}")
}

impl Libraries {
    pub fn new(max_value: u32) -> anyhow::Result<Self> {
        let bit_count = max_value.ilog2() as usize + 1;
        Ok(Self {
            server: OprfServer::new(&mut voprf_rand::thread_rng()).map_err(convert_error)?,
            sum: Prio3::new_sum(AGGREGATOR_COUNT, max_value.into())?,
            sum_vectors: (1..=MAX_QUERY_IDENTIFIERS)
                .map(|length| {
                    Prio3::new_sum_vec(
                        AGGREGATOR_COUNT,
                        max_value.into(),
                        length,
                        optimal_chunk_length(length * bit_count),
                    )
                })
                .collect::<Result<_, _>>()?,
            verify_key: rand::random(),
        })
    }

    /// Blinds, evaluates and finalizes each input, with the encoding that a network requires.
    pub fn run_oprf(&self, inputs: &[&[u8]]) -> anyhow::Result<Vec<Vec<u8>>> {
        let run_protocol = |input: &&[u8]| {
            let blinded = OprfClient::<Ristretto255>::blind(input, &mut voprf_rand::thread_rng())?;
            let request = voprf::BlindedElement::deserialize(&blinded.message.serialize())?;
            let response = voprf::EvaluationElement::deserialize(
                &self.server.blind_evaluate(&request).serialize(),
            )?;
            Ok(blinded.state.finalize(input, &response)?.to_vec())
        };
        inputs
            .iter()
            .map(run_protocol)
            .collect::<Result<_, _>>()
            .map_err(convert_error)
    }

    pub fn evaluate_directly(&self, inputs: &[&[u8]]) -> anyhow::Result<Vec<Vec<u8>>> {
        inputs
            .iter()
            .map(|input| Ok(self.server.evaluate(input).map_err(convert_error)?.to_vec()))
            .collect()
    }

    pub fn run_prio_sum(&self, values: &[Vec<u32>]) -> anyhow::Result<Vec<u32>> {
        let sum_column = |index: usize| {
            self.aggregate_measurements(&self.sum, values.iter().map(|row| row[index].into()))
        };
        (0..values[0].len())
            .map(|index| Ok(sum_column(index)?.try_into()?))
            .collect()
    }

    pub fn run_prio_sum_vec(&self, values: &[Vec<u32>]) -> anyhow::Result<Vec<u32>> {
        let measurements = values
            .iter()
            .map(|row| row.iter().copied().map(u128::from).collect());
        let sums =
            self.aggregate_measurements(&self.sum_vectors[values[0].len() - 1], measurements)?;
        sums.into_iter().map(|sum| Ok(sum.try_into()?)).collect()
    }

    /// Shards, verifies, aggregates and unshards `measurements`.
    fn aggregate_measurements<V>(
        &self,
        vdaf: &V,
        measurements: impl ExactSizeIterator<Item = V::Measurement>,
    ) -> anyhow::Result<V::AggregateResult>
    where
        V: Client<16> + Aggregator<32, 16> + Collector<AggregationParam = ()>,
    {
        let measurement_count = measurements.len();
        let mut aggregates = vec![vdaf.aggregate_init(&()); AGGREGATOR_COUNT.into()];
        for measurement in measurements {
            let nonce = rand::random();
            let (public_share, input_shares) = vdaf.shard(CONTEXT, &measurement, &nonce)?;
            let (states, verifier_shares): (Vec<_>, Vec<_>) = input_shares
                .iter()
                .enumerate()
                .map(|(index, share)| {
                    vdaf.verify_init(
                        &self.verify_key,
                        CONTEXT,
                        index,
                        &(),
                        &nonce,
                        &public_share,
                        share,
                    )
                })
                .collect::<Result<_, _>>()?;
            let message = vdaf.verifier_shares_to_message(CONTEXT, &(), verifier_shares)?;
            for (state, aggregate) in states.into_iter().zip(&mut aggregates) {
                let VerifyTransition::Finish(output_share) =
                    vdaf.verify_next(CONTEXT, state, message.clone())?
                else {
                    bail!("Prio3 verification did not finish in one round");
                };
                aggregate.accumulate(&output_share)?;
            }
        }
        Ok(vdaf.unshard(&(), aggregates, measurement_count)?)
    }
}
