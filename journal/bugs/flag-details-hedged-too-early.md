# Clients repeated a request for flag details that was still running

**Found** by the independent tester of the store's leads, a model, in 0.6.0. While another member was down, Python's `get_flag_details` called healthy nodes unavailable after 15 s, and had made eight requests.

**Cause.** A node awaits the members for 8 s. All clients hedged after 2 s, and Python ended each attempt after 5 s.

**Fix.** In all three clients, this route's attempt gets 9 s before the next node is asked. So the call ends with the node's `details_incomplete`.

**Cost.** A paused node delays this call by 9 s instead of 2.

**Test.** `test_an_inquiry_is_not_hedged_while_its_node_may_await_members`, for each client.
