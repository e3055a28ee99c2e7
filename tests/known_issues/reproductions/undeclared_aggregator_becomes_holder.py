"""A member that does not say whether it runs an aggregator can become a holder.

That needs aggregators with loopback addresses, as here, or an enrolment by release 0.4.0.
Nothing links an organization's two enrolments, so one with both roles can then learn its owners'
levels alone. In the control, the member declares its aggregator.
"""

import re

from support.consortium import IS_CONTROL, run_scenario


def find_violation(consortium):
    consortium.create_genesis(last_member_options=["--runs-aggregator=true"] if IS_CONTROL else [])
    path = next((consortium.exchange / "manifests").glob("*.json"))
    summary = consortium.run_command("manifest", "show", path)
    if "bank5" in re.search(r"holders of bank0: (.*)", summary)[1]:
        return "bank5 is a holder of bank0 without any declaration on aggregators"


run_scenario(find_violation)
