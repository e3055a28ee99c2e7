# Unauthenticated clients could delay a node's links and queries

**Found by** the developers of the privacy model and of single sign-on, both models, by reading.

| cause | fix | test |
|---|---|---|
| With 2,048 silent connections, a link's port accepted nothing for 3 s at a time. | A new connection closes the oldest pending one of the address that has the most. | `busiest_source_evicts_only_its_own_oldest_connections` |
| Any ClientHello with another version raised `wrong_protocol`. | The handshake goes on without ALPN, and the fault needs the peer's certificate. Both sides then reject the connection. | `only_an_authenticated_peer_raises_the_fault_of_a_wrong_version` |
| Each forged access token took 0.3 ms of a query thread. | After a failure, the new tokens of unauthenticated connections go to the background threads for 100 ms. At most 256 wait there, and as many for a fetch. | `forged_tokens_of_unauthenticated_connections_leave_the_calling_thread` |
| So did each TLS handshake of the HTTP API. | Handshakes have one thread of their own. | `handshake_leaves_the_connections_thread` |

**Cost.** New HTTPS connections are limited to what one core can sign. Neither that nor a flood was measured.

**What remains.** A query thread still accepts each connection, and reads and rejects each request. Handshakes on a link's port use its runtime's CPU time. A flood can delay or refuse the first token of a new connection.

Only its first request shows whether a client has a token, so every new connection would have to start on another thread and then move. That adds two wake-ups to the first query of each connection,
and the flood then delays new connections there. It was not built. The test is `known_issue_an_unauthenticated_request_takes_time_of_the_query_thread`.
