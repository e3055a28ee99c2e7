# An outage of the aggregators ended an approved `backup --follow`

**Found by** the independent tester of the operator's tools, a model: after a joint restart of the member's nodes, a few seconds without aggregators gave 403 `approval_required`, and the follower exited.

**Cause.** A store that could not rule out old disks omitted the approvals of earlier generations, and the route took them for missing.

**Fix.** The store returns them as unverified, and the request gets 503. A store that is behind still omits them.

**Tests.** `inherited_approval_is_unverified_without_the_aggregators` and `approval_that_cannot_be_verified_gives_a_transient_error`.
