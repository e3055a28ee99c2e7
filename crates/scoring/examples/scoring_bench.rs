//! Measures the scorers: `cargo run --release -p nilhaven-scoring --example scoring_bench`.

use std::hint::black_box;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use clap::Parser;
use metrics::{
    Counter, Gauge, Histogram, HistogramFn, Key, KeyName, Metadata, Recorder, SharedString, Unit,
};
use nilhaven_crypto::Token;
use nilhaven_index::Features;
use nilhaven_scoring::messages::ScoreBatchRequest;
use nilhaven_scoring::testing::TestService;
use nilhaven_scoring::{BuiltInScorer, Scorer, ScorerConfig, ServiceConfig};
use rand::RngExt;

#[derive(Parser)]
struct Arguments {
    /// A scoring service to measure, instead of an in-process one.
    #[arg(long)]
    url: Option<String>,
}

/// Collects the scorer's only histogram: the service's reply times, in seconds.
#[derive(Clone, Default)]
struct ReplyTimes(Arc<Mutex<Vec<f64>>>);

impl HistogramFn for ReplyTimes {
    fn record(&self, value: f64) {
        self.0.lock().unwrap().push(value);
    }
}

impl Recorder for ReplyTimes {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn register_counter(&self, _: &Key, _: &Metadata<'_>) -> Counter {
        Counter::noop()
    }
    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }
    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::from_arc(Arc::new(self.clone()))
    }
}

fn find_median(mut samples: Vec<f64>) -> f64 {
    samples.sort_by(f64::total_cmp);
    samples[samples.len() / 2]
}

fn create_features(item_count: usize, match_fraction: f64) -> Vec<Option<Features>> {
    let mut rng = rand::rng();
    (0..item_count)
        .map(|_| Features::from_bits(rng.random()).filter(|_| rng.random_bool(match_fraction)))
        .collect()
}

fn measure_built_in_scorers() {
    for member_index in 0..4 {
        let scorer = BuiltInScorer::new(&ScorerConfig::create_for_member(member_index)).unwrap();
        let mut samples = [0.0, 0.5, 1.0].map(|match_fraction| (match_fraction, Vec::new()));
        for _ in 0..2000 {
            for (match_fraction, samples) in &mut samples {
                let features = create_features(1000, *match_fraction);
                let started_at = Instant::now();
                black_box(scorer.score_all(&features, 20_000));
                samples.push(started_at.elapsed().as_secs_f64() * 1e6);
            }
        }
        let medians = samples.map(|(_, samples)| find_median(samples));
        println!(
            "scorer {member_index}: ns per token with no, half and all matches: {medians:.2?}"
        );
    }
}

/// Compares injected delays with their nominal values, at `concurrency` batches at a time.
async fn measure_timer_bias(concurrency: usize) {
    let scorers = (0..concurrency).map(|_| Scorer::new(&ScorerConfig::default(), None).unwrap());
    let tasks = scorers.map(|scorer| async move {
        let mut errors_ms = Vec::new();
        for _ in 0..600 {
            let [normal, jitter] = [
                rand::rng().sample(rand_distr::StandardNormal),
                rand::random::<f64>(),
            ];
            // Requests arrive at any phase of the timer's tick.
            tokio::task::spawn_blocking(move || {
                std::thread::sleep(Duration::from_secs_f64(jitter / 1e3))
            })
            .await
            .unwrap();
            let delay = Duration::from_secs_f64(3e-3 * (0.7 * normal).exp());
            scorer.set_extra_delay(delay);
            let started_at = Instant::now();
            scorer.score_batch(&[], &[], 0).await.unwrap();
            errors_ms.push((started_at.elapsed().as_secs_f64() - delay.as_secs_f64()) * 1e3);
        }
        errors_ms
    });
    let errors_ms = tasks
        .collect::<tokio::task::JoinSet<_>>()
        .join_all()
        .await
        .concat();
    let mean_ms = errors_ms.iter().sum::<f64>() / errors_ms.len() as f64;
    println!(
        "injected delay error, {concurrency} at a time: mean {mean_ms:+.2} ms, median {:+.2} ms",
        find_median(errors_ms)
    );
}

async fn measure_service(url: String, reply_times: &ReplyTimes) {
    let scorer = Scorer::new(&ScorerConfig::Grpc(ServiceConfig::new(url)), None).unwrap();
    for item_count in [1, 30, 1000, 5000] {
        for match_fraction in [0.0, 1.0] {
            let tokens: Vec<_> = (0..item_count).map(|_| Token(rand::random())).collect();
            let features = create_features(item_count, match_fraction);
            let (mut release_times, mut error_count) = (Vec::new(), 0);
            for _ in 0..100 {
                let started_at = Instant::now();
                error_count += usize::from(
                    scorer
                        .score_batch(&tokens, &features, 1_800_000_000_000)
                        .await
                        .is_err(),
                );
                release_times.push(started_at.elapsed().as_secs_f64());
            }
            let [reply_ms, release_ms] = [
                std::mem::take(&mut *reply_times.0.lock().unwrap()),
                release_times,
            ]
            .map(|samples| find_median(samples) * 1e3);
            println!(
                "{item_count} items, match fraction {match_fraction}: reply {reply_ms:.2} ms, release {release_ms:.2} ms, {error_count} errors in 100"
            );
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let reply_times = ReplyTimes::default();
    let _guard = metrics::set_default_local_recorder(&reply_times);
    if let Some(url) = Arguments::parse().url {
        return measure_service(url, &reply_times).await;
    }
    measure_built_in_scorers();
    measure_timer_bias(1).await;
    measure_timer_bias(4).await;
    let service = TestService::start(|request: ScoreBatchRequest| async move {
        Ok(request
            .items
            .iter()
            .map(|item| item.features.is_some().into())
            .collect())
    });
    measure_service(service.get_url(), &reply_times).await;
}
