"""A process for each client library, so that one suite tests all of them.

A driver reads lines of `{"operation", "arguments"}`, and answers each with `{"result"}` or with
`{"error", "message", "field"}`. Arguments and results have the form of the HTTP API, but pass
through the library's own types. `error` is a problem's code, `unavailable`, `unexpected_response`
or `invalid_argument`. The operation `connect` replaces the driver's client.
"""

import json
import subprocess

# Longer than any test runs, so that a slow machine causes no hedge.
NEVER_MS = 600_000
DEFAULT_SETTINGS = {
    "token": "token",
    "timeout_ms": 30_000,
    "hedge_delay_ms": NEVER_MS,
    "probe_delay_ms": NEVER_MS,
    "provisional_refusal_retries": 1,
}


class Driver:
    def __init__(self, language, command):
        self.language = language
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8"
        )

    def send_command(self, operation, arguments):
        command = {"operation": operation, "arguments": arguments}
        print(json.dumps(command), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())

    def run_operation(self, operation, **arguments):
        answer = self.send_command(operation, arguments)
        assert "result" in answer, answer
        return answer["result"]

    def expect_error(self, expected_error, operation, **arguments):
        answer = self.send_command(operation, arguments)
        assert answer.get("error") == expected_error, answer
        return answer

    def connect(self, urls, **settings):
        self.run_operation("connect", urls=urls, **DEFAULT_SETTINGS | settings)
