# The Python client waited 12 s on connections that a firewall had dropped

**Found** by the independent tester of the clients, a model. After a proxy had silently dropped the idle connections, a save took 13 to 14 s of its 15 s, and `get_flag_details` failed with three URLs.
The client of 0.6.0 took 6 s. It was a regression of the [longer attempt timeout](python-abandons-slow-saves.md).

**Cause.** Only the timeout of an attempt replaced a node's connections, and a node had at most one attempt in flight. So every hedge used a dead connection too.

**Fix.** The hedge of a call other than a query replaces the connections to the overdue node and to its own. If no other node is left, one hedge goes to the same node, as in the other clients.

**Cost.** While saves take over 2 s, a node's connections are replaced every 5 s, and a slow save is sent once more.

**Tests.** `test_a_write_is_hedged_on_a_new_connection` and `test_an_inquiry_is_hedged_on_a_new_connection`, in virtual time.
