"""Reports that expire while their member is down."""

import time

from .consortium import VISIBILITY_DELAY_S, SetupError, stop_nodes
from .levels import LEVELS, save_levels, wait_for_sums

OWNER_LEVELS = LEVELS[5]
EXPIRY_DELAY_S = 20


def format_time(unix_s):
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_s))


def expire_reports(consortium, stops_owner):
    """Gives only the last member reports, and returns VISIBILITY_DELAY_S after their expiry."""
    consortium.start_cluster()
    owner = consortium.members[-1]
    consortium.wait_safe([owner])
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
