# The reload of a large revocation list made queries late

**Found by** the independent tester of the clients, a model.

**How it showed.** With 100,000 entries in `client_crl`, and 200 connections that sent 200 queries/s, each of 6 reloads gave 9 to 213 late answers and 123 to 256 refusals. With 10 entries it gave none.

**Cause.** After a reload each connection verifies its chain again, on the thread that serves queries. The library verifies the list's signature at every lookup, and so hashed all of it for each connection.

**Fix.** A list remembers whether it covers the leaves of one issuer with the same distribution points. The leaf's serial number is still looked up every time.

**Cost.** The first request after a reload still hashes the list once, and so does each connection of a revoked client.

**Tests.** `a_list_is_verified_once_for_all_leaves_of_its_issuer` and `a_list_that_covers_one_leaf_covers_none_of_another_key_or_distribution_point`.
The tester's script then had no late answer and no refusal in 3 reloads, with a debug build. The slowest answer took 136 ms.
