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
| The audit log, the benchmark summary and the promise check's history had a version but no fixture. | Fixtures and tests. [Formats](../../docs/formats.md) lists them all. |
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

Every dependency between crates points down the table in [Architecture](../../docs/architecture.md#crates), and every
declared library is used. The script's two reports of unused libraries were wrong: `rustls-webpki` is imported as
`webpki`, and `hex` is named only in a serde attribute.

## Second review: the changes after `53a2609`

The review above covered that commit. This one read every later change of the code, up to `15a7bdb`, with the same scripts,
and compared the manual with the code. The clone detector found 5 new pairs. Dependencies still point down, and every journal
entry and commit that a file names exists.

| finding | change |
|---|---|
| The simulator checked a query's deadline at the timeout that the gateway reported. Before the load mode it used its own 191 ms, so a gateway that reported a later timeout had begun to pass. | The check runs at the earlier of the two. A new mutation extends the timeout by 5 ms. |
| No test pinned the name of a data directory's owner marker. With another name, a node would take any existing directory for unowned. | Fixtures and a test. |
| `collection.rs` had 427 lines, and both hedged requests and closed queries. The end-to-end privacy tests had 485. | Split by job. |
| The request for huge code pages logged `ENOMEM` even where it worked. | One request for each page ([build settings](build-settings.md)). |
| Two tests of the benchmark's client built the same listener, and the simulator's load mode had its node count in four places. | One function, and one constant. |
| `spare_share_senders` and `preferred_coordinator_count` did not say when to change them. | Notes. |
| An unused dependency of the fuzz targets; outdated comments; 20 blank lines left by edits, which rustfmt keeps. | Removed or rewritten. |
| The manual had the old failure detection time and phone cost, and lacked shared OPRF requests, three workloads and two metrics. | Rewritten. |

### Edits to existing tests

Each was compared with its earlier form. Only the simulator's deadline had become less strict.

| edit | assessment |
|---|---|
| `04f843e` set `spare_share_senders = 1` in the test of the senders' order. | It restored the test's precondition, and changed no assertion. That assertion ignored one acceptor; it now compares all five, with 0 and 1 spare senders. |
| The fault driver replaces a disk by renaming directories. | The node is killed at the same time and restarts from the same bytes. The other nodes' syncs are no longer disturbed, so losses in `faults.toml` before and after `6dc679c` are not comparable. |
| Index tests reopen the directory after a snapshot, and no longer call `Index::clear`. | The methods that they used are gone. They still assert that an invalid stream changes neither the files nor the entries. |
| The generator's tests select HTTP/2. | That was the default that they tested. The mixed mode has its own test, and the end-to-end benchmarks use it. |
| Sample reports are confirmed in 2025 instead of 2027. | A `confirmed_at` far in the future is now refused, which has its own tests. |
| Two mutations name `select_outbox`, the wire fixture is of version 2, and a link reset also reaches the committee's peers. | The same rules and messages, and one more fault. |

At `e39df19` every mutation still applies. The 16 of Paxos, shares, sets, moved keys and the deadline were run again, and all were
detected; opening across ballots now shows as a panic, which was not traced. The 21 others, of recovery and handover, were not run.

### Kept

| finding | why |
|---|---|
| `proposer.rs` and the coordinator's `mod.rs` have about 415 lines. | Each is one state machine, and the proposer's safety argument needs its phases in view together. |
| `StoredReport` lists its fields in both directions of its serde code. | That is the disk layout, which must not follow `ValidReport`. It replaced two conversions in `member`, and the first review's objection to nesting. |
| The HTTP backend traits now provide the methods that benchmarks do not support. | It removed three copies of the stubs. The cost is that a node's backend which omits a method still compiles; the end-to-end tests call each. |
