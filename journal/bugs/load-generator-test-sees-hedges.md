# The load generator's tests failed on hedges that they had disabled

**Found by** CI: `shards_send_each_query_exactly_once` saw a query twice. It was then changed to ignore all but first responses, so it no longer noticed any extra request.

**Cause.** The tests set a hedge delay of a minute, but a node that is silent for 20 ms is probed, and a probe that takes as long advances the hedge. A busy machine delays the mock nodes that much.
The test of retries counts responses exactly too, and had the same race.

**Fix.** A hedge delay above the request timeout also applies to probes. The test counts every response again, and its nodes now take 100 ms.
