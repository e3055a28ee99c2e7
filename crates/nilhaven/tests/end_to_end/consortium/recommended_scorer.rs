//! A manifest recommends a scorer.

use nilhaven_config::NodeConfig;

use super::{Operators, list_nodes};
use crate::harness::{TestCluster, wait_until};

#[test]
fn status_shows_another_scorer_until_the_member_adopts_the_recommended_one() {
    let cluster = TestCluster::start_with(|spec| spec.nodes_per_member = 1);
    let operators = Operators::for_cluster(&cluster);
    cluster.save_report("m01-0", "case-1", &["mule"]);
    let document = "[scorer]\nkind = 'category_weights'\nweights = { mule_account = 2 }\nthresholds = [1, 2, inf]";
    std::fs::write(operators.root.join("scorer.toml"), document).unwrap();
    operators.change_manifest(
        &cluster,
        "--recommend-scorer scorer.toml",
        &[],
        &list_nodes(&cluster),
    );
    let node = cluster.file.find_node("m01-0").unwrap();
    let token = cluster.file.get_api_token("m01-0").unwrap();
    let wait_for_status = |is_different: bool, score_sum: u32| {
        wait_until("the expected status and level", || {
            let arguments = format!("status --url {} --token {token}", node.url);
            let output = operators.build_command("m01", &arguments).output().unwrap();
            let text = String::from_utf8(output.stdout).unwrap();
            let verdict = cluster.wait_for_flags("m00-0", "mule", 6, 1).json;
            let is_expected = output.status.success()
                && text.contains("recommends: { kind = \"category_weights\"") == is_different
                && verdict["identifiers"][0]["score_sum"] == score_sum;
            is_expected.then_some(()).ok_or((text, verdict))
        });
    };
    wait_for_status(true, 1);

    operators.run_command("m01", "manifest accept");
    operators.run_command(
        "m01",
        "config generate --node-dir new --node 0 --store-peers 127.0.0.1:1",
    );
    let paths = [&operators.root.join("new/node.toml"), &node.config];
    let [
        NodeConfig::Member(generated),
        NodeConfig::Member(mut config),
    ] = paths.map(|path| NodeConfig::load(path).unwrap())
    else {
        panic!("expected the configurations of member nodes");
    };
    config.scorer = generated.scorer;
    NodeConfig::Member(config).save(&node.config).unwrap();
    cluster.kill_member("m01");
    cluster.restart_member("m01");
    wait_for_status(false, 3);
}
