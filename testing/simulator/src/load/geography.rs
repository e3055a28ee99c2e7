//! The loads on the `network.sites` of workload files.

use std::sync::LazyLock;

use nilhaven_protocol::time::{MILLISECOND, Micros};

use super::Load;
use crate::RoundTrips;

pub(super) static EUROPE: LazyLock<Vec<Vec<Micros>>> =
    LazyLock::new(|| parse_matrix(include_str!("../../../../workloads/europe.toml")));
pub(super) static UNITED_STATES: LazyLock<Vec<Vec<Micros>>> =
    LazyLock::new(|| parse_matrix(include_str!("../../../../workloads/us.toml")));

fn parse_matrix(workload: &str) -> Vec<Vec<Micros>> {
    let workload: toml::Table = workload.parse().expect("a bundled workload is TOML");
    let parse_row = |site: &toml::Value| {
        let times_ms: Vec<f64> = site["rtt_ms"]
            .clone()
            .try_into()
            .expect("rtt_ms has numbers");
        let convert_time = |time_ms| (time_ms * MILLISECOND as f64) as Micros;
        times_ms.into_iter().map(convert_time).collect()
    };
    let sites = workload["network"]["sites"].as_array();
    sites
        .expect("sites is an array")
        .iter()
        .map(parse_row)
        .collect()
}

impl Load {
    pub(super) fn with_sites(mut self, matrix: &'static [Vec<Micros>]) -> Self {
        self.delays.round_trips = RoundTrips::Matrix(matrix);
        self
    }
}
