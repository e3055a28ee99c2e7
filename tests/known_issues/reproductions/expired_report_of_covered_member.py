"""Reports that expire while their member is down count in complete verdicts until midnight UTC.

In the control, the member keeps running.
"""

from support.consortium import IS_CONTROL, run_scenario
from support.expiry import expire_reports
from support.levels import get_sums, wait_for_verdict


def find_violation(consortium):
    expire_reports(consortium, stops_owner=not IS_CONTROL)
    sums = get_sums(wait_for_verdict(consortium.members[0], complete=True))
    if any(sums):
        return f"a complete verdict has the sums {sums} after every report has expired"


run_scenario(find_violation)
