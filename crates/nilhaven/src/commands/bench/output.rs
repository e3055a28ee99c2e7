//! Prints and saves the results of a run.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use nilhaven_bench::{LostQuery, RunHistory, Summary};

/// A tenth of the query deadline.
const MAX_GENERATOR_LAG_MS: f64 = 20.0;

#[derive(clap::Args)]
pub(super) struct OutputArgs {
    /// Write the summary and the per-second timeline to this file
    #[arg(long, value_name = "FILE")]
    pub(super) json: Option<PathBuf>,
    /// Write every response and decision to this file, for `bench check`
    #[arg(long, value_name = "FILE")]
    pub(super) history: Option<PathBuf>,
    /// Write the nodes' hop traces to this file, for `bench check`
    #[arg(long, value_name = "FILE")]
    pub(super) trace: Option<PathBuf>,
    /// Write each lost query's coordinator and last step to this JSON Lines file
    #[arg(long, value_name = "FILE")]
    pub(super) lost_queries: Option<PathBuf>,
}

impl OutputArgs {
    /// Fails before the run, instead of after it, if an output file cannot be written.
    pub(super) fn check_writable(&self) -> anyhow::Result<()> {
        for path in [&self.json, &self.history, &self.trace, &self.lost_queries]
            .into_iter()
            .flatten()
        {
            fs::File::options()
                .create(true)
                .append(true)
                .open(path)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }

    /// Saves and checks `history`, and prints its violations and its one-line summary.
    pub(super) fn summarize_run(&self, mut history: RunHistory) -> anyhow::Result<Summary> {
        if let Some(path) = &self.history {
            history.write_file(path)?;
        }
        if let Some((path, trace)) = self.trace.as_ref().zip(history.trace.as_ref()) {
            trace.write_file(path)?;
        }
        let summary = history.summarize_run()?;
        if let Some(table) = &summary.time_table {
            print!("{table}");
            self.write_lost_queries(&table.lost_queries)?;
        }
        for (kind, examples) in &summary.violation_examples {
            for example in examples {
                eprintln!(
                    "violation {kind:?} (one of {}): {example}",
                    summary.violations_by_kind[kind]
                );
            }
        }
        for failure in &summary.node_failures {
            eprintln!("node failure: {failure}");
        }
        let lag_ms = summary.measurements.generator_lag_p999_ms;
        if lag_ms > MAX_GENERATOR_LAG_MS {
            eprintln!(
                "warning: the load generator was short of CPU time and lagged by {lag_ms:.0} ms at p99.9; \
                 the latencies include that"
            );
        }
        if summary.measurements.minutes.len() > 1 {
            for minute in &summary.measurements.minutes {
                println!("{minute}");
            }
        }
        for variant in &summary.variants {
            println!("{variant}");
        }
        println!("{summary}");
        Ok(summary)
    }

    fn write_lost_queries(&self, queries: &[LostQuery]) -> anyhow::Result<()> {
        let Some(path) = &self.lost_queries else {
            return Ok(());
        };
        let lines = queries
            .iter()
            .map(|query| Ok(serde_json::to_string(query)? + "\n"));
        fs::write(path, lines.collect::<anyhow::Result<String>>()?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub(super) fn write_json(&self, value: &impl serde::Serialize) -> anyhow::Result<()> {
        let Some(path) = &self.json else {
            return Ok(());
        };
        fs::write(path, serde_json::to_string_pretty(value)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))
    }

    pub(super) fn finish_run(&self, history: RunHistory) -> anyhow::Result<()> {
        let summary = self.summarize_run(history)?;
        self.write_json(&summary)?;
        check_summaries(&[summary])
    }
}

pub(super) fn check_summaries(summaries: &[Summary]) -> anyhow::Result<()> {
    let violations: u64 = summaries.iter().map(|summary| summary.violations).sum();
    let failures: usize = summaries
        .iter()
        .map(|summary| summary.node_failures.len())
        .sum();
    ensure!(
        violations == 0 && failures == 0,
        "the run had {violations} violations and {failures} node failures"
    );
    Ok(())
}
