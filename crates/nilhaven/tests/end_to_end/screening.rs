//! `nilhaven screen` on a running cluster.

use std::fs;
use std::process::Stdio;

use crate::harness::{BackgroundProcess, TestCluster, VISIBILITY_DELAY, build_command, wait_until};

#[test]
fn screening_outlasts_an_absent_member_and_lost_nodes_and_finds_every_mule() {
    let cluster = TestCluster::start();
    let devices = Vec::from_iter((0..400).map(|index| format!("abcdef01{index:016x}")));
    cluster.save_report("m02-0", "case-1", &[&devices[17], &devices[399]]);
    std::thread::sleep(VISIBILITY_DELAY);
    // Nobody covers the flagger while all of its holders are down too.
    let absent_members = ["m01", "m02", "m03", "m04", "m05"];
    absent_members
        .iter()
        .for_each(|member| cluster.kill_member(member));

    let directory = cluster.processes.get_prepared().spec.directory.clone();
    let [input_path, output_path, log_path] =
        ["devices.csv", "result.csv", "screen.log"].map(|name| directory.join(name));
    fs::write(&input_path, format!("device\n{}\n", devices.join("\n"))).unwrap();
    let urls = Vec::from_iter(cluster.file.members[0].nodes.iter().map(|node| &*node.url));
    let mut command = build_command(&["screen", "--url", &urls.join(",")]);
    command.arg(&input_path).arg("--output").arg(&output_path);
    command.env(
        "NILHAVEN_TOKEN",
        cluster.file.get_api_token("m00-0").unwrap(),
    );
    command
        .stdout(Stdio::null())
        .stderr(fs::File::create(&log_path).unwrap());
    let mut process = BackgroundProcess::spawn(&mut command);
    wait_until("the cause of the retries", || {
        let log = fs::read_to_string(&log_path).unwrap();
        log.contains("0 of 400 rows, 0 flagged, retrying: ")
            .then_some(())
            .ok_or(log)
    });

    cluster.processes.kill_node("m00-1").unwrap();
    cluster
        .processes
        .kill_node(&cluster.file.aggregators[2].node.name)
        .unwrap();
    absent_members
        .iter()
        .for_each(|member| cluster.restart_member(member));
    let status = wait_until("the screening to end", || {
        process.0.try_wait().unwrap().ok_or("running")
    });
    assert!(status.success(), "{:?}", fs::read_to_string(&log_path));
    let result = fs::read_to_string(&output_path).unwrap();
    let verdicts = Vec::from_iter(
        result
            .lines()
            .skip(1)
            .map(|line| line.split(',').nth(2).unwrap()),
    );
    let mut expected = ["clear"; 400];
    (expected[17], expected[399]) = ("suspicious", "suspicious");
    assert_eq!(verdicts, expected);
}
