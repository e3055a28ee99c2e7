# Two replacements in a row opened query IDs again

**Found by** an independent tester of membership changes, a model. With one of three aggregators down, the other two were replaced. When it
returned, 10 of 10 retries got another sum.

**Cause.** A recovery from all n nodes accepted any number of empty stores, as in a first start.

**Fix.** If fewer than t sources have ever recovered and the committee is not new, the recovery expires every ID up to the committee's clock plus 60 s,
the furthest that a gateway accepts. The committee is not new if an aggregator has been replaced, or if one store has recovered and most have no epoch.
Such a recovery takes an epoch of at least 2^16, so that an attempt which is interrupted does not conceal the loss. Refusing the second
replacement was rejected on paper: the first newcomer may never become ready.

The first version counted every store that had not recovered. Random schedules then took interrupted first starts for losses.

**Cost.** Earlier IDs get `query_expired`, and the committee refuses queries for 60 s. The rule trusts the median clock. [Other rules](unnoticed-loss-of-values.md) notice that all disks are empty,
or that a second machine is replaced during the first one's recovery.

**Test.** `earlier_ids_expire_after_a_majority_has_been_replaced`.
