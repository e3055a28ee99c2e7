# A request's wait in its socket did not count against its deadline

**Found by** the project's benchmarks: late answers at running nodes, under pauses and in an overload.

**Cause.** A query's 196 ms began when the node read its request. A node that was paused for 15 ms read it that much later, so a query that closed at its cut-off was late.
Only a pause of over 25 ms past a timer was noticed, and that shortened the timeout without moving the cut-off.

**Fix.** The API's sockets have `SO_TIMESTAMPNS`, and a wait of 3 to 200 ms counts. The cut-off moves with it. A query is still forwarded and held for a tick after such a wait.

**Gain and cost.** One run each, at 17,000 queries/s with every node paused 15% of the time: 41 late answers instead of 105, and .9983 verdicts instead of .9980.
Complete verdicts fell from .93 to .91, and the median rose by 2 ms. A read is still one system call.

**What remains.** A pause between the answer and its write is still late. So is a wait before the kernel takes the timestamp, as when a whole virtual machine stops.
The timestamp is that of the last byte of a read, so several HTTP/2 requests share the shortest wait. A request that has waited over 200 ms gets a new deadline.

**Test.** `a_request_starts_at_its_arrival_unless_it_is_pipelined_or_already_late` in `crates/http/src/socket_wait.rs`.
