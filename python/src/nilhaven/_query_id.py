"""Query IDs. The standard library has `uuid.uuid7` only from Python 3.14."""

import secrets
import time
from uuid import UUID


def create_query_id() -> UUID:
    """Return a UUIDv7 (RFC 9562) with the current time.

    Store it with the payment to get the same answer again later.
    """
    unix_ms = time.time_ns() // 1_000_000
    version, variant = 7, 0b10
    high_bits = unix_ms << 16 | version << 12 | secrets.randbits(12)
    return UUID(int=high_bits << 64 | variant << 62 | secrets.randbits(62))
