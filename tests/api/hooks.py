"""Schemathesis hooks. Random identifiers are rarely valid, and would leave most routes at 422."""

import schemathesis

# Fields with rules that span several fields or depend on the clock.
DEPENDENT_FIELDS = [
    "query_id",
    "payment_id",
    "created_at",
    "amount_minor",
    "currency",
    "expires_at",
    "after",
]


def make_request_valid(request):
    searched = [request["identifier"]] if "identifier" in request else []
    for identifier in request.get("identifiers", searched):
        identifier.update(type="device", value=f"d-{len(identifier['value'])}")
    for field in DEPENDENT_FIELDS:
        request.pop(field, None)
    if "confirmed_at" in request:
        request["confirmed_at"] = "2025-01-05T09:30:00Z"


@schemathesis.hook
def map_case(context, case):
    """Makes about half of the queries and reports that match the schema fully valid."""
    is_positive = case.meta is not None and case.meta.generation.mode.is_positive
    if is_positive and case.method == "POST" and len(str(case.body)) % 2 == 0:
        for request in case.body.get("reports", [case.body]):
            make_request_valid(request)
    return case
