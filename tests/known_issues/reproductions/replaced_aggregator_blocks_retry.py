"""After one of three aggregators is replaced, an earlier answer needs both of the others.

One of those stops, which the committee tolerates. In the control, the newcomer stops instead.
"""

from support.consortium import (
    IS_CONTROL,
    Organization,
    create_query,
    poll_until,
    run_scenario,
    start_nodes,
    stop_nodes,
    wait_until,
)
from support.levels import IDENTIFIERS, wait_for_verdict


def replace_last_aggregator(consortium):
    *others, replaced = consortium.aggregators
    stop_nodes(replaced.nodes)
    newcomer = Organization(consortium, "agg3", "aggregator")
    for step in (["round1", "--exclude", replaced.name], ["round2"], ["finish"]):
        for aggregator in others:
            aggregator.run_command("refresh", *step)
    for aggregator in others:
        aggregator.run_command("config", "renew", "--node-dir", aggregator.nodes[0].directory)
    consortium.run_command("manifest", "draft", f"--replace-aggregator={replaced.name}=agg3")
    consortium.finalize_draft(contributors=consortium.members, signers=others)
    consortium.aggregators[-1] = newcomer
    consortium.publish_version()
    consortium.accept_version()
    newcomer.run_command("repair", "request", "--helpers=agg0,agg1")
    for step in ("split", "sum"):
        for aggregator in others:
            aggregator.run_command("repair", step, "--target=agg3")
    newcomer.run_command("repair", "finish")
    newcomer.generate_nodes(1)
    start_nodes(newcomer.nodes)


def find_violation(consortium):
    consortium.start_cluster(member_count=2, min_responders=2)
    querier = consortium.members[0]
    wait_for_verdict(querier)
    query = create_query(IDENTIFIERS)

    def has_final_answer():
        return querier.nodes[0].send_request("POST", "/v1/verdicts", query)[1].get("verdict")

    wait_until(has_final_answer, "the query has a verdict")
    replace_last_aggregator(consortium)
    stop_nodes(consortium.aggregators[2 if IS_CONTROL else 0].nodes)
    wait_for_verdict(querier)
    if not poll_until(has_final_answer, 10):
        return "a retry gets no verdict, although new queries do"


run_scenario(find_violation)
