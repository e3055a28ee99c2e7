# Responses that are not a node's, and Python's other runtimes

## A proxy's response

**Problem.** With one of the URLs at a proxy that had dropped its route, every call that started there failed, although the other nodes were
healthy. The clients decided on a retry by the HTTP status alone, and 404 is permanent. But a status means something only if a node sent it.

**Rule.** A response is a node's own if it is a 2xx with the route's document, or a problem document whose `type` starts with
`urn:nilhaven:problem:`. Anything else is retried like a connection error, and counts as a miss, so the URL leaves the rotation. Before, Python
took any JSON with `code` and `detail` for a node's problem, and any object with `outcome` for a saved report.

| Option | Why not |
|---|---|
| Add 403 and 404 to the transient statuses | misses redirects and 200 pages, and retries a node's own `report_not_found` |
| A marker header on every response | a proxy may strip it, or keep it while it replaces the body; and it costs bytes in each query |
| Retry until the timeout, always | a mistyped URL would take 15 s to report. The call now ends once every URL's latest response is foreign and not transient |
| Mark the URL unhealthy when `/readyz` gives 4xx | a working proxy may forward only `/v1` |

`ClientError::is_transient` is now true for every unexpected response: another node's attempt may still have taken effect.

## gevent and eventlet

**Problem.** `Client` runs an event loop in a thread. Patched, that thread is a greenlet, and asyncio records the running loop per operating
system thread. So a second client's loop refused to start and its caller hung, and Django saw a running loop in every request.

**Choice.** If the standard library is patched, the loop runs on a real thread, and a caller waits on a socket pair, which both libraries make
cooperative. Unpatched programs keep the queue, which needs no descriptors. Not built: one loop shared by all clients (Django still fails), and
a second, blocking implementation of hedging (twice the failover code).

**What failed.** `eventlet.patcher.original("selectors")` imports the module again over the patched `select`, and raises `TypeError` on first
use; eventlet's own selector works in a real thread. Each closed client then leaked one epoll descriptor, that of its thread's hub.

## Several event loops

An `AsyncClient` kept connections of a closed loop. A clear error would have been allowed, but Celery tasks and `async_to_sync` create a loop
for each call, so it now keeps a pool for each loop. A suspended asynchronous generator closes the pool, since `asyncio.run` has no other
shutdown hook. The loops do not share the nodes' health: a probe that a loop's end cancels would look like a silent node to the next.
