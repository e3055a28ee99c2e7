# A share repair gave the refreshed share to whoever had copied the node's old files

**Found by** an independent tester of privacy, a model, in 0.4.0.

**Symptom.** After a refresh with `--exclude` and the documented repair, the node's old `encryption-key.json` decrypted the sums in the
public exchange, which add up to the new share.

**Cause.** The helpers' sums were encrypted to the target's long-term key, and their parts to each other's. The old keys of t helpers,
leaked at any times, thus also gave every helper's current share.

**Options.** A temporary key in the request protects the sums. For the parts:

| option | outcome |
|---|---|
| a further round in which helpers publish temporary keys | correct, but it changes the documented four commands |
| encrypt to a helper's verification share, whose secret a refresh replaces | broken: the OPRF server multiplies any point by that secret, so every member could decrypt |
| blind each contribution with a value that only the target learns | the target, with the helpers' old keys, still gets their shares |
| pairwise masks from Diffie-Hellman, in place of parts | chosen |

**Fix.** `split` publishes a Diffie-Hellman key, and `sum` encrypts the helper's Lagrange term, with pairwise masks that cancel, to the
request's temporary key. A helper's exponent is a hash of its share and the request, so it has no state to lose or to erase, and both
steps can be repeated. The masks cover all helpers' keys, so a helper that publishes a second key gets unrelated terms. `finish` deletes
the target's temporary key.

**Cost.** The repair no longer uses FROST's functions, and its messages have a new format. A repair that is unfinished at the upgrade starts
again. A share that an earlier release repaired stays readable with the old key until the next refresh.

**Tests.** `no_key_that_outlives_a_repair_decrypts_its_messages` in `crates/setup/tests/steps/repair.rs`. The test of inconsistent parts
there became one of sums from different requests, because a repeated `split` now gives the same key; `sums_from_different_mask_keys_store_no_share`
in `crates/setup/src/repair.rs` signs a second key, and so reaches the check of the share.
