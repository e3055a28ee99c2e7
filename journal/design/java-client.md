# The Java client

## Problem

Banks' authorization services run on the JVM. A trial by a model, acting as such a bank, wrote the obvious client with a retry on errors. While
each node paused for 2 s, 430 of 3,000 payments had no verdict in 200 ms: a paused node causes no error until the deadline has passed.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Failover | a port of the Rust client's probes, hedge budget and outliers, with its constants | always asking two nodes left 24 of 3,000 in that trial, but doubles the load; JNI needs a native library for each platform |
| Concurrency | one event loop thread owns all failover state, behind an interface that tests replace with virtual time | a lock for each node and call |
| HTTP | the JDK's client, with HTTP/1.1 like the other clients | HTTP/2 puts every query on one connection, which a firewall can drop |
| JSON | a parser and a writer of about 200 lines | a library, whose version would conflict with the application's |
| Identifier types | a record with constants | an enum would fail a whole export once nodes add a type |

The design avoids three properties of the JDK 17 HTTP client:

- The future of `sendAsync` completes in the common pool, which the application may fill. The client takes the response from its own body
  subscriber instead. Connection errors still pass through that pool, and the probes cover them.
- The request timeout ends with the response's header. The call cancels its attempts itself.
- It cannot be closed, so replacing dead connections leaves a thread behind until a garbage collection. Replacements [become rarer](../bugs/java-stops-replacing-connections.md)
  while many wait for one, and a client that never got a response is not replaced.

## Measurement

`python scripts/measure_client_failover.py target/debug/nilhaven`: 6 members of 5 nodes, round trips of 10 to 30 ms, 200 payments a second. Each
node of the querying member pauses once for 2 s. Latency counts from a payment's scheduled time. Every tenth payee is flagged, the others are new, and
every verdict is checked: none was wrong. The variants alternated on 32 cores that other builds shared.

Payments without a verdict in 200 ms, of 3,000:

| Load average | Plain retry | Java client | Java client, no pauses |
|---|---|---|---|
| 118 to 127 | 412 | 35 | 1,041 |
| 99 to 117 | 461 | 163 | 0 |
| 90 to 95 | 401 | 11 | 0 |
| 20 to 25 | 393 | 1 | 0 |
| 16 to 21 | 393 | 0 | 0 |
| 25 to 27 | 415 | 1 | 0 |

The plain retry loses the expected 400: a fifth of the payments for 10 s. The control's 1,041 shows that the machine alone can cost more than the
pauses, so the last three rows repeat the measurement after the builds had ended. In virtual time, with queries of 125 ms, the client loses none.

## The conformance suite

One pytest suite drives a process for each language. Its first run found that the Rust client reported any undecodable 2xx response as
HTTP 200, and that a merge had broken Python's `amend_report`. Writing it showed that Python retried a problem with `needs_operator`.

Of four mutations of the failover code, one survived the unit tests: removing the rule that a majority stays in rotation. Two equally late nodes
of three are never outliers anyway. The test now uses two nodes, and fails on that mutation.

Debian's checkstyle 8.36 cannot parse `sealed`, so only `javac` checks the two sealed interfaces.

## Payments and traces

`explain --payment-id` uses a `POST`, since proxies log paths. It needs the scope `query`, although explaining by ID takes any token: the answer
links a payment to the ID that aggregators see, which so far only a querying token could do.

A `traceparent` is handled in the HTTP layer alone. Keeping trace IDs in the explanation buffers would add 16 bytes to each of 172,032 entries,
and a field to the query path. The log line has the level `debug`, because a service that samples everything would write one for each payment.
