"""Schemathesis hooks. Random identifiers are rarely valid, and would leave most routes at 422."""

from urllib.parse import unquote

import schemathesis
from schemathesis.openapi.checks import EnsureResourceAvailability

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

# The report IDs whose save had the outcome "retracted", and so created nothing.
unsaved_report_ids = set()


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


@schemathesis.hook
def after_call(context, case, response):
    if (case.method, case.path, response.status_code) == ("POST", "/v1/reports", 200):
        receipt = response.json()
        if receipt["outcome"] == "retracted":
            unsaved_report_ids.add(receipt["report_id"])


@schemathesis.hook
def filter_failure(context, failure, case, response):
    """Accepts a 404 after a save only if the save's outcome was "retracted"."""
    if not isinstance(failure, EnsureResourceAvailability):
        return True
    return unquote(str(case.path_parameters.get("report_id"))) not in unsaved_report_ids
