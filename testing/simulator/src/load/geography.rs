//! The loads on the `network.sites` of workload files.

use std::sync::LazyLock;

use nilhaven_protocol::time::{MILLISECOND, Micros};

use super::{Load, Region};
use crate::RoundTrips;

pub(super) static EUROPE: LazyLock<Vec<Vec<Micros>>> =
    LazyLock::new(|| parse_matrix(include_str!("../../../../workloads/europe.toml")));
pub(super) static UNITED_STATES: LazyLock<Vec<Vec<Micros>>> =
    LazyLock::new(|| parse_matrix(include_str!("../../../../workloads/us.toml")));
pub(super) static UNITED_STATES_REGIONS: LazyLock<Vec<Region>> = LazyLock::new(|| {
    parse_regions(
        include_str!("../../../../workloads/us-regional.toml"),
        include_str!("../../../../workloads/us.toml"),
    )
});

/// Returns the regions of `workload`, which extends `base`.
fn parse_regions(workload: &str, base: &str) -> Vec<Region> {
    let [workload, base] = [workload, base]
        .map(|text| (text.parse::<toml::Table>()).expect("a bundled workload is TOML"));
    let list_items = |array: &toml::Value| array.as_array().cloned().expect("it is an array");
    let sites = list_items(&base["network"]["sites"]);
    let find_sites = |names: &toml::Value| {
        let find_site = |name| sites.iter().position(|site| site["name"] == name);
        list_items(names)
            .into_iter()
            .filter_map(find_site)
            .collect()
    };
    let parse_region = |region: toml::Value| Region {
        member_sites: find_sites(&region["member_sites"]),
        aggregator_sites: find_sites(&region["aggregator_sites"]),
    };
    let regions = list_items(&workload["consortium"]["regions"]);
    regions.into_iter().map(parse_region).collect()
}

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
