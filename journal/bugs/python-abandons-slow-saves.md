# The Python client abandoned saves on slow disks

**Found** by the independent tester of the store's fixes, a model. With two of three disks at 2.3 s for a sync, plain HTTP saved 30 of 30 reports, and the Python client none.

**Cause.** A node now gives a write [up to 12 s](slow-store-disks.md), and Python ended each attempt after 5 s. The other clients have no such limit.

**Fix.** The default `attempt_timeout_s` of calls other than queries is 12 s. They are still hedged after 2 s.

**Cost.** It delayed calls on [dropped connections](python-waits-on-dropped-connections.md), until hedges used new ones.

**Test.** `test_a_write_is_awaited_as_long_as_a_node_with_a_slow_disk_may_take`.
