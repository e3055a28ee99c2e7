# The lifetime of node certificates

## Problem

Node certificates were valid until 4096, because expiry would have made the links depend on wall clocks (P7). A bank's review requires a lifetime.

## Options

These were compared by argument.

| option | result |
|---|---|
| each peer's wall clock | rejected: one clock that is ahead cuts a node off, and the node then cannot learn the time |
| a cut-off time in the manifest | rejected: a new manifest format, and a signed version for every step of the time |
| an alert without enforcement | rejected: a stolen certificate would work for ever |
| a time that has passed by both the wall clock and the observed time ([agreed-time](agreed-time.md)) | chosen. An aggregator uses the members' median. |

Chains are still validated at a fixed time, now in 2000, so signatures on standby tables outlast their certificate. The start of the validity is never checked.

Only a handshake checks the expiry. Closing open links would interrupt a renewed node when its previous certificate expires. A peer that has just started does not know the time and accepts every
certificate, so it checks its open links once it does.

A node polls the file every 2 s. SIGHUP was rejected, because an updated Kubernetes secret sends none.

## Limits

- Certificates of earlier releases do not expire, until their CA is retired. They were issued without a date, so a peer cannot give them a lifetime.
  A fixed last day would cut off every node that is not renewed by then, and only its organization can renew it.
  The test is `known_issue_a_node_certificate_of_release_0_5_0_never_expires`.
- Retiring a CA still closes the links that were opened under it, so that procedure keeps its restarts.
- Nothing renews a certificate automatically, because the CA's key is not on the nodes.
