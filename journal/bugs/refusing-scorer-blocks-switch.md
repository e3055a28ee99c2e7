# A first sweep never ended if the service refused every identifier

**Found by** a review of the manual's limits.

**Symptom.** A switch to such a service never took effect, and a member that was upgraded from 0.2.0 stayed out of verdicts.

**Cause.** A failure counted as a refusal only if the service scored some other identifier.

**Fix.** In a first sweep, `INVALID_ARGUMENT` for a single identifier is a refusal by itself, since that status blames the request. Any other failure of every call still means that the service is broken, and
the previous levels stay until it works. Later sweeps keep the old rule, so that a node with a working service takes over.

**Cost.** A service that wrongly calls everything invalid replaced the previous scorer's levels by provisional ones, until [a later fix](service-level-falls-back.md). The status names the refusals.

**Test.** `first_sweep_ends_although_the_service_calls_every_identifier_invalid`.
