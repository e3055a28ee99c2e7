# The Python client avoided a node after one `overloaded` refusal

**Found by** the independent tester of the clients, a model.

**How it showed.** With the default retries, a node that refused as `overloaded` got no more first attempts, and its share
went to its siblings. The manual promises equal shares, and the Rust client keeps them.

**Cause.** Every retry marked its node as suspected. The tests of the rotation had retries turned off.

**Fix.** A retry after an `overloaded` refusal leaves the node healthy.

**Test.** `test_a_retried_overload_refusal_leaves_its_node_in_the_rotation` fails without the fix. The tester's script was not run again.
