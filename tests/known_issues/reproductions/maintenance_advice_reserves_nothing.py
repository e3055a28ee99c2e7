"""Two members both see `safe` and stop, after which fewer than k members are live.

In the control, only one stops.
"""

from support.consortium import IS_CONTROL, run_scenario, stop_nodes, wait_until
from support.levels import IDENTIFIERS, wait_for_verdict


def find_violation(consortium):
    consortium.start_cluster(min_responders=5)
    querier, stopping = consortium.members[0], consortium.members[5 if IS_CONTROL else 4 :]
    wait_for_verdict(querier, responders=6)
    consortium.wait_safe(stopping)
    stop_nodes([node for member in stopping for node in member.nodes])

    def get_final_answer():
        answer = querier.nodes[0].send_query(IDENTIFIERS)
        return answer.get("final") and answer

    if wait_until(get_final_answer, "a query has a final answer")["status"] != "verdict":
        return "a query gets a final refusal, although each member that stopped had the advice safe"


run_scenario(find_violation)
