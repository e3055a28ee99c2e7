# An ordinary fault of a scoring service left levels wrong without end

Found by independent testers of scoring and of the clients, both models. In each case complete verdicts kept provisional or outdated levels.

| trigger | cause | fix | test |
|---|---|---|---|
| a call takes over 8 s | A gRPC server with default options closed the connection because of the node's keep-alive pings, and the same batch was sent again. | No pings. A timeout discards the connection instead. | `silent_connection_gets_no_ping_and_is_replaced_after_a_timeout` |
| the leader's service is down, and one full batch waits | The leader committed an empty reply for the range after that batch, which the followers took for progress. | Outside a sweep, an empty batch commits nothing. | `follower_takes_over_exactly_one_full_batch` |
| the service hangs on one new identifier | Its three timeouts came between any two batches of a sweep, which ran 500 times slower. | A refused identifier waits for a growing delay, and a failure delays only its own cursor. | `identifier_on_which_the_service_hangs_is_not_sent_between_the_batches_of_a_sweep` |
| the service resets the stream, or exits, on one identifier | That counted as unreachable, so the call was never bisected. | Only a failure to connect does. A bisection waits up to 10 s for a restart. | `identifier_on_which_the_service_resets_the_stream_does_not_block_others` |
| nearly all reports have expired, and one identifier is refused | The sample of 16 hashes rarely held a live control. | The sample reads on until it has enough. | `refused_identifier_is_isolated_among_expired_reports` |

**Cost.** A silently dead connection is noticed after `timeout_ms`, not after 4 s; the other nodes still take over after 3 s. A bisection can make a service that exits on one identifier do so about a dozen times.
