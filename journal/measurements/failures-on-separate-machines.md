# Failures on separate machines

**Questions.** One noisy run suggested that an aggregator's power loss costs more queries than in release 0.5.0 ([limits](limits-on-separate-machines.md#a-failure)). Does it, in alternating runs
in which every aggregator fails once? And does the peak hold with packets of 1,500 bytes and 0.1% loss? One machine can neither cut power nor, without netem, lose packets.

## A first attempt

The layout of that entry, with f858dd56 and release 0.5.0. Without any fault, 17,000 queries/s got 0.9907 and 0.9957 verdicts, so the hosts were too noisy for the question.
In the second half of one run, which was quieter, two power losses cost about 240 and 130 queries. My script then spoiled the other five runs: machines without a load generator
did not wait for the end of one run before they started the next release. Each step that all machines begin together needs a command of its own.

## Small packets and loss, on one machine

The wrong guess was that this needs netem. `scripts/with-packet-loss` drops packets with a netfilter rule in a network namespace, with an MTU of 1,500 bytes and no segmentation offload.
`steady.toml` at 6,000 queries/s on a busy machine, one run of 6 s each:

| loss | lost packets | verdicts | complete |
|---|---|---|---|
| none | 0 | 1.0 | 0.9980 |
| 0.1% of all packets | 2,320 | 0.9983 | 0.9996 |
| 0.1%, except HTTP requests and responses | 2,231 | 1.0 | 0.9999 |

A lone HTTP request or response that is lost waits for TCP's timeout of 200 ms, so the network between a payment service and its own node must not lose packets, or the client must hedge.
**The test is kinder than a real network:** nodes inject their delays themselves, so TCP sees a round trip near 0, and repairs a loss as soon as the next packet follows.

The [runs of the release](release-0.6.0-on-separate-machines.md) repeated the comparison.
