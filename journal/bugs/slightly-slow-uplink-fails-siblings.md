# A slightly slow uplink node took nearly all complete verdicts from its healthy siblings

**Found by** the independent tester of histories, a model.

**How it showed.** Round trips were 36 to 40 ms, and node 0 had 7 ms of extra delay in each direction. For as long as that lasted, 1 to 2% of a healthy sibling's
queries got a complete verdict, against 73 to 93% at other members.

**Cause.** The [earlier fix](slow-uplink-blocks-member.md) tolerated 16 ms of round trip, or 48 on contended cores, whatever the deadline left. A query pays that excess
twice. It also pays the link between the siblings, which nobody measured. The compared round trips were minima over up to 16 s, with a dead zone of another 16 ms.

**Fix.** Nodes compare the time that a whole query takes through each of them, and tolerate a quarter of the spare time, at most 16 ms. A small increase of a round trip counts after four pings.
See [uplink selection](../design/uplink-selection.md). The tester's script then gave 96% against 84% on a busy machine, and later 100% at both.

**Tests.** `siblings_replace_a_slightly_slow_uplink_node_where_the_links_leave_little_spare_time` in the simulator, and
`a_slow_link_to_a_sibling_counts_against_it_and_shortens_its_deadline`.
