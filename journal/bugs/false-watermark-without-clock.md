# A recovery copied a false watermark while the committee's clock was unknown

**Found by** an independent tester of the recovery fixes, a model, by reading.

**How it showed.** In the acceptor's tests, a node restarted without a quorum of clock readings. It copied a peer's watermark of decades ahead, which deletes its values and ends its voting.

**Cause.** The [limit on a source's watermark](false-ballots.md) was skipped without the clock. A source could cause that by sending no heartbeats while another node was down.

**Fix.** Without the clock, the reply is compared with the local watermark alone. The recovery repeats its request each second.

**Cost.** A recovery that reaches its last round without a quorum's heartbeats waits for them. The node could not coordinate a query before that either.

**Test.** `recovery_copies_no_false_watermark_while_the_clock_is_unknown`. No false message was sent to real processes.

## What stays open

While one of three aggregators is down, a source that falsifies both its clock and its watermark passes the limit. The recovering node gets the same messages
if [its own clock is behind](clock-behind-blocks-recovery.md), and must then recover. That node does not vote again until its decision log is emptied.
`known_issue_the_only_source_passes_on_a_false_watermark_with_a_false_clock` is expected to fail.
