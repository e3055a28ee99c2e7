# Retiring a CA erased the member's witness

**Found by** three independent testers (of standby answers, membership and the operator's tools), all models.

**Symptom.** A member lost its machines, retired its CA and started on empty disks. Its store counted as current, complete verdicts said
`clear` for its reports, and `backup` replaced the only backup with an empty one.

**Cause.** Relays deleted each minimum that the newest manifest did not verify, also when they loaded their disk. The minimum holds the
only witness, and a member without one counts as new.

**Fix.** A relay keeps the highest minimum of every listed member. Relays pass it on,
verified against every CA that the chain has listed for its owner. A relay accepts it from a peer only while its own reads do not complete,
so one relay with a stolen key cannot push a new minimum to running peers. The member trusts it once a majority has it. Its witness read used
to ignore a minimum that fewer relays had; it now waits until a quorum lacks that minimum or a majority has it.

A first attempt kept the minimum as a witness only. The member was then uncovered, and in a small consortium every query was refused.

**Cost.** A relay of release 0.4.0 still deletes such a minimum, and is not sent one. So upgrade all aggregators before a
member that is down retires its CA. What a thief published before the retirement now outlives it, until the member publishes again. A dishonest
relay that also has the stolen key can give a restarting peer a forged minimum.

**Tests.** `ca_rotation` in crates/publishing/tests/simulation.
