# Design review

The crates were written in parallel against agreed interfaces, so the expected defects were types defined twice, switches
that nobody calls, and formats without a version. This review looked for those, and changed no behaviour of a query or
a report.

## Method

- A script listed each crate's dependencies, those that its source never names, public items with no caller outside
  tests, and type or function names defined in more than one crate.
- A clone detector compared runs of 6 lines in 536 files. It found 100 pairs, and 82 of them were only alike in shape.
- Every place that creates a file or names a protocol was matched to a version and a fixture.

The list of repeated names found more than the clone detector: two enums with the same variants and different comments
share no run of 6 lines.

## Changed

| finding | change |
|---|---|
| `Store::set_drained` had no caller but its test. A member node drains through its heartbeats. | Removed. Leadership handover is now exercised only through `Store::shutdown`, and no test asserts that it is faster than an election. |
| `api` and `store` each defined the report states and the save outcomes, and `member` converted between them. | The store uses `api`'s. postcard encodes a variant by its index, so the stored fixtures pass unchanged; the enums now say that their order is fixed. |
| `config` and `http` each defined `TlsIdentity`, and `node` copied one into the other. | One type, in `transport`. |
| Two functions, a field and a workspace dependency were unused. | Removed. |
| The `bench` command had 431 lines and three jobs. | Split into local runs, steps on separate machines, and output. |
| The coordinator had 536 lines, and mixed admission, batching and status messages. | Split by job. |
| Names such as `Impostor`, `settle`, `greet_shard`, and the console's `good` and `bad`. | `DialingEndpoint`, `prepare_for_run`, `run_shard_handshake`, `success` and `danger`. |
| `node.toml` and frame captures had no version. | `format_version`. The configuration's is read before the other keys, or a later version would be reported as an unknown key. |
| The audit log, the benchmark summary and the promise check's history had a version but no fixture. | Fixtures and tests. [Formats](../docs/formats.md) lists them all. |
| The alert rules' tests were skipped without `promtool`, which CI did not install. | The setup script extracts it from Debian's package, since installing the package starts a server. The tests no longer skip. |

## Kept

| finding | why |
|---|---|
| `ValidReport` and `StoredReport` share seven fields. | `StoredReport` is a disk format, with the tokens between those fields. Nesting one in the other would let a change of the API change the disk. |
| `http` and `store` each have a `RetractOutcome`. | They differ: the API does not tell a repeated retraction from the first. |
| The cohort rule is written in `protocol` and again in each checker. | A checker that calls the code under test cannot find a mistake in it. |
| `MemberConfig` and `AggregatorConfig` repeat their common fields. | serde's `flatten` does not work with `deny_unknown_fields`. Their validation is already shared. |
| Three examples and peers implement the HTTP backend trait with similar stubs. | The trait dictates the signatures, and a shared stub would be test code in the server's public API. |
| `NodeClient::check_ready`, `get_metrics` and `get_openapi_document` have no caller here. | The client is a library, with one method for each route. |
| `store` depends on `api`. | It needs three enums. A crate for them would cost more than it separates. |

Every dependency between crates points down the table in [Architecture](../docs/architecture.md#crates), and every
declared library is used. The script's two reports of unused libraries were wrong: `rustls-webpki` is imported as
`webpki`, and `hex` is named only in a serde attribute.
