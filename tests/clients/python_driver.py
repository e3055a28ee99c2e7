"""Runs the commands of the conformance suite. drivers.py describes them."""

import json
import sys
from dataclasses import asdict
from datetime import date, datetime
from uuid import UUID

import nilhaven
from nilhaven import Identifier, LevelChange, OutcomeRecord, Report, _failover

CONVERSIONS = {
    "identifiers": lambda items: [Identifier(**item) for item in items],
    "identifier": lambda item: Identifier(**item),
    "query_id": UUID,
    **dict.fromkeys(["created_at", "confirmed_at", "expires_at"], datetime.fromisoformat),
}
FLAGS_OMITTED_IF_FALSE = (
    "tampered",
    "may_include_expired",
    "may_use_former_report_age",
    "suspended_identifiers",
)


def convert_fields(fields):
    return {name: CONVERSIONS.get(name, lambda same: same)(value) for name, value in fields.items()}


def describe_fields(items):
    return {
        name: value
        for name, value in items
        if value is not None and (value or name not in FLAGS_OMITTED_IF_FALSE)
    }


def describe_response(response):
    fields = asdict(response, dict_factory=describe_fields)
    if isinstance(response, nilhaven.Refusal):
        return fields | {"status": "not_enough_members"}
    entries = [{"error": entry} if "code" in entry else entry for entry in fields["identifiers"]]
    return fields | {"status": "verdict", "final": True, "identifiers": entries}


def format_scalar(value):
    return value.isoformat().replace("+00:00", "Z") if isinstance(value, datetime) else str(value)


class PythonDriver:
    client = None

    def replace_client(self, timeout_ms, hedge_delay_ms, probe_delay_ms, **settings):
        # The default policy for queries probes, and has no parameters for these two delays.
        _failover.QUERY_HEDGE_DELAY_S = hedge_delay_ms / 1000
        _failover.SILENCE_LIMIT_S = probe_delay_ms / 1000
        timeout_s = timeout_ms / 1000
        self.client = nilhaven.Client(
            query_policy=nilhaven.RetryPolicy(timeout_s, timeout_s),
            report_policy=nilhaven.RetryPolicy(timeout_s, timeout_s, hedge_delay_ms / 1000),
            **settings,
        )

    def run_operation(self, operation, fields):
        client = self.client
        match operation:
            case "connect":
                return self.replace_client(**fields)
            case "query":
                return describe_response(client.query(**fields))
            case "save_report":
                return client.save_report(Report(**fields))
            case "save_reports":
                return client.save_reports(
                    [Report(**convert_fields(item)) for item in fields["reports"]]
                )
            case "amend_report":
                revision = fields.pop("revision")
                return client.amend_report(Report(**fields), revision)
            case "change_level":
                return client.change_level(LevelChange(**fields))
            case "change_levels":
                return client.change_levels([LevelChange(**item) for item in fields["levels"]])
            case "get_report":
                saved = asdict(client.get_report(**fields), dict_factory=describe_fields)
                return saved.pop("report") | saved
            case "retract_report":
                return client.retract_report(**fields)
            case "list_reports" | "list_recent_reports":
                return [saved.report.report_id for saved in getattr(client, operation)()]
            case "search_reports":
                return [
                    saved.report.report_id for saved in client.search_reports(Identifier(**fields))
                ]
            case "get_flag_details":
                return asdict(client.get_flag_details(Identifier(**fields)))
            case "open_dispute" | "get_dispute" | "decide_dispute":
                return asdict(getattr(client, operation)(**fields), dict_factory=describe_fields)
            case "list_disputes" | "list_incoming_disputes":
                disputes = getattr(client, operation)(**fields)
                return [asdict(dispute, dict_factory=describe_fields) for dispute in disputes]
            case "record_outcomes":
                records = [OutcomeRecord(**convert_fields(item)) for item in fields["outcomes"]]
                return client.record_outcomes(records)
            case "get_false_alarms":
                day = date.fromisoformat(fields["day"])
                statistics = client.get_statistics(day, day)
                total, rate = statistics.false_alarms, statistics.false_alarm_rate
                return [total.count, total.amounts_minor["EUR"], round(100 * rate)]
            case "list_audit_actions":
                return [entry.action for entry in client.read_audit_page(**fields).entries]
        raise NotImplementedError(operation)

    def answer_command(self, operation, arguments):
        try:
            return {"result": self.run_operation(operation, convert_fields(arguments))}
        except nilhaven.ProblemError as error:
            return {"error": error.code, "message": str(error), "field": error.field}
        except nilhaven.UnavailableError as error:
            return {"error": "unavailable", "message": str(error)}
        except nilhaven.UnexpectedResponseError as error:
            return {"error": "unexpected_response", "message": str(error)}
        except ValueError as error:
            return {"error": "invalid_argument", "message": str(error)}


if __name__ == "__main__":
    driver = PythonDriver()
    for line in sys.stdin:
        print(
            json.dumps(driver.answer_command(**json.loads(line)), default=format_scalar), flush=True
        )
