//! Loading, overriding and rejecting workload files.

use std::fs;
use std::path::{Path, PathBuf};

use nilhaven_bench::create_cluster_spec;
use nilhaven_bench::workload::{
    Disk, EventKind, EventPlan, Workload, WorkloadError, load_workload,
};
use nilhaven_manifest::MemberId;
use nilhaven_transport::LinkDelays;
use nilhaven_transport::Organization::{Aggregator, Member};

fn get_workloads_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")
}

fn load_named(name: &str, overrides: &[&str]) -> Result<Workload, WorkloadError> {
    let overrides: Vec<String> = overrides.iter().map(|text| text.to_string()).collect();
    load_workload(&get_workloads_directory().join(name), &overrides)
}

#[test]
fn every_bundled_workload_loads() {
    for entry in fs::read_dir(get_workloads_directory()).unwrap() {
        let path = entry.unwrap().path();
        if path
            .extension()
            .is_some_and(|extension| extension == "toml")
        {
            let result = load_workload(&path, &[]);
            assert!(result.is_ok(), "{}: {result:?}", path.display());
        }
    }
}

#[test]
fn extends_merges_tables_and_replaces_events() {
    let workload = load_named("faults.toml", &[]).unwrap();
    assert_eq!(
        (
            workload.consortium.nodes_per_member,
            workload.consortium.members
        ),
        (5, 40)
    );
    assert_eq!(workload.events.len(), 7);
    assert!(load_named("quiet.toml", &[]).unwrap().events.is_empty());
}

#[test]
fn overrides_set_numbers_arrays_bare_words_and_tuning() {
    let overrides = [
        "queries.rate=24_000",
        "network.rtt_ms = [30, 60]",
        "events.1.disk=old",
        "tuning.a.b=1",
    ];
    let workload = load_named("faults.toml", &overrides).unwrap();
    assert_eq!(workload.queries.rate, 24_000.0);
    assert_eq!(workload.network.rtt_ms, [30.0, 60.0]);
    assert!(matches!(
        workload.events[1].kind,
        EventKind::Kill {
            disk: Disk::Old,
            ..
        }
    ));
    assert_eq!(workload.tuning["a"]["b"].as_integer(), Some(1));
}

#[test]
fn errors_name_the_key() {
    for (assignment, expected) in [
        ("queries.rte=1", "rte"),
        ("colour=1", "colour"),
        ("events.0.rate=1", "rate"),
        ("events.0.kind=flood", "flood"),
        ("events.7.rate=1", "length 2"),
        ("events.0.members=41", "events[0].members"),
        ("events.0.whole_run=true", "events[0].at_s"),
        ("queries.rate=fast", "queries.rate"),
        ("queries.rate=nan", "queries.rate"),
        ("queries.rate=-1", "queries.rate"),
        (
            "queries.identifier_count_weights=[0]",
            "identifier_count_weights",
        ),
        ("network.rtt_ms=[40, 10]", "network.rtt_ms"),
        ("consortium.min_responders=41", "consortium.min_responders"),
        ("seed.x=1", "no key `x`"),
        ("seed", "KEY=VALUE"),
    ] {
        let message = load_named("peak.toml", &[assignment])
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{assignment}: {message}");
    }
}

#[test]
fn extends_cycle_is_rejected() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cycle.toml");
    fs::write(&path, "extends = \"cycle.toml\"").unwrap();
    assert!(matches!(
        load_workload(&path, &[]),
        Err(WorkloadError::ExtendsTooDeep(_))
    ));
}

#[test]
fn serialized_workload_loads_unchanged() {
    let workload = load_named("faults.toml", &["tuning.x=1"]).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("resolved.toml");
    fs::write(&path, toml::to_string(&workload).unwrap()).unwrap();
    assert_eq!(load_workload(&path, &[]).unwrap(), workload);
}

#[test]
fn from_members_selects_members_for_a_partition_of_aggregators() {
    let plan = EventPlan::new(&load_named("partial-partition.toml", &[]).unwrap());
    let sizes = (plan.events.iter()).map(|event| (event.nodes.len(), event.members.len()));
    assert_eq!(sizes.collect::<Vec<_>>(), [(1, 27), (2, 27)]);
    for assignment in [
        "events.0.from_members=0",
        "events.0.from_members=41",
        "events.0.role=member_node",
    ] {
        let error = load_named("partial-partition.toml", &[assignment]).unwrap_err();
        assert!(
            error.to_string().contains("events[0].from_members"),
            "{error}"
        );
    }
}

#[test]
fn sites_determine_the_round_trips_of_a_local_cluster() {
    let workload = load_named("us.toml", &["network.rtt_ms=[1, 1]"]).unwrap();
    let delays = create_cluster_spec(&workload, Path::new(""), Path::new(""), None).link_delays;
    for (first, second, expected_ms) in [
        (Aggregator(0), Aggregator(4), 65.0),
        (Member(MemberId(15)), Aggregator(4), 66.0),
        (Aggregator(1), Member(MemberId(9)), 3.0),
        (Aggregator(1), Aggregator(1), 0.0),
    ] {
        let round_trip = delays.get_round_trip(first, second);
        assert_eq!((round_trip.as_secs_f64() * 1e3).round(), expected_ms);
    }
}

#[test]
fn members_declare_their_rates_and_the_regions_of_their_sites() {
    let workload = load_named("us-regional.toml", &[]).unwrap();
    let (directory, executable) = (
        tempfile::tempdir().unwrap(),
        std::env::current_exe().unwrap(),
    );
    let spec = create_cluster_spec(&workload, directory.path(), &executable, None);
    let cluster = nilhaven_cluster::prepare(&spec).unwrap();
    let manifest = cluster.manifest.manifest();
    for (member, committee) in [(0, 0), (2, 1), (12, 1), (15, 0)] {
        let home = manifest.get_home(MemberId(member), 0);
        assert_eq!(home.get_share(committee), 1.0, "member {member}");
    }
    let [first, last] = [0, 31].map(|index| manifest.members[index].declaration.get_daily_volume());
    assert_eq!((first as f64 / last as f64).round(), 16.0);
    let path = directory.path().join("nodes/a0-1/node.toml");
    let config: toml::Table = std::fs::read_to_string(path).unwrap().parse().unwrap();
    let delays: LinkDelays = config["injection"]["link_delays"]
        .clone()
        .try_into()
        .unwrap();
    let round_trip = delays.get_round_trip(Aggregator(0), Member(MemberId(4)));
    assert_eq!(round_trip.as_millis(), 25, "from DEN to SFO");

    for (assignment, expected) in [
        ("consortium.committees=1", "consortium.regions"),
        ("consortium.regions.1.member_sites.0=LAX", "no site \"LAX\""),
        ("consortium.aggregators=3", "must have 3 names"),
    ] {
        let error = load_named("us-regional.toml", &[assignment]).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn invalid_matrix_is_rejected_with_the_site_name() {
    for (assignment, expected) in [
        ("network.sites.1.rtt_ms.0=13", "from site LON to FRA is 13"),
        (
            "network.sites.7.rtt_ms=[1]",
            "site WAW is [1.0]; expected 8",
        ),
        ("network.sites.2.rtt_ms.2=-1", "site AMS"),
        ("network.sites.2.rtt_ms.2=nan", "site AMS"),
    ] {
        let error = load_named("europe.toml", &[assignment]).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn variants_take_turns_and_queries_around_a_change_count_for_none() {
    let mut overrides = vec![
        "warmup_s=2",
        "duration_s=13.1",
        "variants.old={}",
        "variants.new.switches.depth=2",
    ];
    let workload = load_named("steady.toml", &overrides).unwrap();
    assert_eq!(workload.variants["new"].switches["depth"], 2.0);
    let names: Vec<&str> = workload
        .iter_variant_periods()
        .map(|period| period.name)
        .collect();
    assert_eq!(names, ["new", "old", "new"]);
    let times_ms = [1_999, 2_999, 3_000, 5_799, 5_800, 7_000, 13_799, 15_000];
    assert_eq!(
        times_ms.map(|time_ms| workload.find_variant_period(time_ms * 1000)),
        [None, None, Some(0), Some(0), None, Some(1), Some(2), None]
    );
    overrides.push("duration_s=5");
    let error = load_named("steady.toml", &overrides)
        .unwrap_err()
        .to_string();
    assert!(
        error.ends_with("before a period of variant \"old\""),
        "{error}"
    );
}

#[test]
fn rolling_restart_stops_every_node_once_and_never_two_of_one_organization_or_committee() {
    let plan = EventPlan::new(&load_named("rolling-restart.toml", &[]).unwrap());
    let mut nodes = Vec::from_iter(plan.events.iter().flat_map(|event| &event.nodes));
    assert_eq!(nodes.len(), 40 * 3 + 5);
    nodes.sort();
    nodes.dedup();
    assert_eq!(nodes.len(), 40 * 3 + 5);
    for [event, next] in plan.events.array_windows() {
        assert!(matches!(event.kind, EventKind::Stop { count: 1, .. }));
        assert!(event.interval.end_us < next.interval.start_us);
    }
    assert_eq!(plan.iter_outages().count(), 0, "clients get no notice");
    for (assignment, expected) in [
        ("events.0.first_node=5", "expected 0 to 4"),
        ("events.0.first_member=0", "not allowed"),
        ("events.5.first_node=3", "expected 0 to 2"),
        ("events.5.first_member=40", "expected 0 to 39"),
    ] {
        let error = load_named("rolling-restart.toml", &[assignment]).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}
