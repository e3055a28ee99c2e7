"""Reports that expire while their member is down."""

import time

from .consortium import VISIBILITY_DELAY_S, SetupError, stop_nodes
from .levels import LEVELS, save_levels, wait_for_sums

OWNER_LEVELS = LEVELS[5]
# The set-up must end before the expiry. It takes about 8 s.
EXPIRY_DELAY_S = 60
DAY_S = 86_400
# The time after the expiry in which a script reads its verdicts.
CHECK_DURATION_S = 30


def format_time(unix_s):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_s))


def wait_past_near_midnight():
    """Covers apply an expiry at midnight UTC, which would end the bugs that the scripts expect."""
    remaining_s = -time.time() % DAY_S
    if remaining_s < EXPIRY_DELAY_S + CHECK_DURATION_S:
        time.sleep(remaining_s + VISIBILITY_DELAY_S)


def expire_reports(consortium, stops_owner):
    """Gives only the last member reports, and returns VISIBILITY_DELAY_S after their expiry."""
    consortium.start_cluster()
    owner = consortium.members[-1]
    consortium.wait_safe([owner])
    wait_past_near_midnight()
    expiry_s = int(time.time()) + EXPIRY_DELAY_S
    save_levels(owner, OWNER_LEVELS, expires_at=format_time(expiry_s))
    wait_for_sums(consortium.members[0], OWNER_LEVELS)
    time.sleep(VISIBILITY_DELAY_S)
    consortium.wait_safe([owner])
    if stops_owner:
        stop_nodes(owner.nodes)
    if time.time() >= expiry_s:
        raise SetupError(f"the set-up took longer than EXPIRY_DELAY_S = {EXPIRY_DELAY_S}")
    time.sleep(expiry_s + VISIBILITY_DELAY_S - time.time())
