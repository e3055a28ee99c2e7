//! The manifest version that enables authenticated sums in a consortium of the previous release.

use rustix::process::Signal;

use super::cluster::{MixedCluster, PREVIOUS_RELEASE, Release};
use crate::consortium::Operators;
use crate::harness::{Api, build_query, wait_until};

#[test]
fn enabling_authenticated_sums_keeps_earlier_answers_and_flags() {
    let mut cluster = MixedCluster::start(PREVIOUS_RELEASE);
    let api = &Api::new(cluster.file.clone());
    api.save_report("m02-0", "case", &["mule"]);
    let query_flag = || {
        wait_until("a verdict with the flag", || {
            let query = build_query(&["mule"]);
            let answer = api.query_once("m00-0", &query);
            match answer.json["identifiers"][0]["flagged_by"] == 1 {
                true => Ok((query, answer)),
                false => Err(answer),
            }
        })
    };
    let earlier = query_flag();
    let names = cluster.list_nodes();
    for name in &names {
        cluster.stop_node(name, Signal::KILL);
        cluster.start_node(name, Release::Current);
    }
    cluster.wait_until_ready(api);

    let operators = Operators {
        root: cluster.directory.join("consortium"),
    };
    let names = Vec::from_iter(names.iter().map(String::as_str));
    operators.change_manifest(api, "--authenticate-sums", &[], &names);
    let history = operators.run_command("nobody", "manifest verify");
    assert!(history.contains("authenticated sums"), "{history}");
    // A gateway takes up a version later than it installs it, and a verdict names its k.
    let min_responders = earlier.1.json["min_responders"].as_u64().unwrap() + 1;
    operators.change_manifest(
        api,
        &format!("--min-responders {min_responders}"),
        &[],
        &names,
    );
    let later = wait_until("a verdict under the last version", || {
        let (query, answer) = query_flag();
        match answer.json["min_responders"] == min_responders {
            true => Ok((query, answer)),
            false => Err(answer),
        }
    });
    assert_eq!(later.1.json["identifiers"], earlier.1.json["identifiers"]);
    for (query, answer) in [earlier, later] {
        assert_eq!(api.query_until_final("m00-0", &query).text, answer.text);
    }
}
