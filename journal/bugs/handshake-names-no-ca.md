# A Java client with two certificates sent the wrong one

**Found by** the independent reader of the dependencies, a model. With a second certificate from another CA in its key store, each attempt failed with `unknown_ca`.

**Cause.** The node's certificate request named no CA. rustls borrows those names from the verifier, whose trust a reload replaces.

**Fix.** Each trust has its own verifier and TLS configuration, which names its anchors. Above 16 KiB it names none, since Java limits a handshake message to 32 KiB.

**Cost.** A handshake shows the names of `client_ca` to anybody who connects. After a reload, earlier TLS sessions are not resumed.

**Test.** `test_handshake_names_the_cas_in_use`.
