# The fault of a wrong protocol version omitted the peer's address

**Found by** CI, before any release had it.

**How it showed.** `status_names_another_wire_version_and_a_duplicate_node` timed out. Load played no part: the status showed the fault, with another text.

**Cause.** When the fault began to require a certificate, the node ID replaced the address in its detail. An ID alone does not locate a forgotten process of an old release on another host.

**Fix.** The detail has both, on the accepting and the dialing side: `a node at 127.0.0.1 (member-0-node-1) does not support nilhaven-store/6`.

**Test.** That test, unchanged. `only_an_authenticated_peer_raises_the_fault_of_a_wrong_version` now requires the address too.

**Cost.** None.
