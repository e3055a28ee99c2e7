# Security review

A model that wrote none of the code read the cryptography, the protocol and the nodes against the threat model, and then
the code's assumptions against its libraries' source. It is not an external audit. The findings come from reading. The
fixes have tests of the new rule, except for the order of verification, the escaped log text and the stored size limit. No
attack was run against a cluster.

## Found and fixed

| finding | who could use it | fix |
|---|---|---|
| Acceptors open a value under the manifest version that the coordinator names, and seeds usually outlive a version. The digest covers the manifest's hash, but acceptors take the digest on trust. Current responses could be opened under the cohorts and k of any earlier version. | a coordinator with one member | Nodes derive a subkey of each seed for each version. Hashing the version into every mask's context would also work, but costs a hash for each proposal. |
| No signature covers a manifest's signature list, and repeats were skipped unverified. A valid version padded with 75,000 copies is under 12 MiB on the wire and over it when stored indented. The node stored it, and could then neither install another version nor start. | any member or aggregator that has a new version first | Repeats are refused, and so is a stored form over the limit. |
| A node had one fetch slot, which any peer could hold by announcing a high version. It also dropped files while it checked one, and it opened a file's secrets before verifying signatures. A member could delay its own removal. | one member | Signatures are verified first. A node takes one file for each request, and waits 5 s before asking the same organization again. |
| A fetch of 3 bytes made a node copy and queue a whole manifest, without limit. A parser's error put the peer's text in the log. | one member | A peer gets each version once in 4 s. The text is escaped and cut. |
| Canaries were described as indistinguishable, but have a fixed period and no deadline. A server could pass them and corrupt every query. After failing a checked request, it was reinstated by the next canary. | one aggregator | 1 in 64 query requests is checked, and a failure excludes the server for 10 minutes. Checking all costs 75 us for each identifier, against 117 for the whole OPRF. |
| A restarted aggregator took the longest outage that any peer claimed, and passed it on. After a rolling restart during an outage, a majority could repeat one false length, which puts the mate's whole history in its fresh lane. | one aggregator, with any querier | A length needs t peers. Where fewer know it, the member's own record of the window applies. |
| A gateway kept shares of any number of ballots, and searched them for each new one: quadratic in a 16 MiB frame. | one aggregator | 16 ballots for each acceptor, 8 shares for each query. |
| A frame is decoded before its role is checked, and some types take about 50 times their encoded size. A member could also issue itself 256 node certificates, each with 64 MiB of buffers. | one member | 1 MiB on member links, 8,192 entries in an accept, 16 nodes. |
| A store's port completed handshakes with every organization, and then ignored their frames. | any organization | Only the configured peers pass the handshake. |
| A member could seal seeds for another aggregator or committee size. | one member | Refused when the manifest is opened, so before an aggregator signs. |
| Outside systemd, data directories had the umask's mode, although reports hold plaintext identifiers. | a local user | Mode 0700. |

### `fjall`

The store relied on the engine to report corruption. In 3.1.14 it does not in these cases. The node now does, and so
quarantines the data and fetches a copy.

| behaviour | consequence | check |
|---|---|---|
| It writes each manifest's checksum to the `current` file, but never verifies it. | An abort at every start, which needed an operator. | The store verifies the checksum before opening, under the engine's lock. |
| It deletes a keyspace that lacks `current`, and the store then created an empty one. | Without the `changes` keyspace, the index silently lacked every token since its last checkpoint. | A missing file or keyspace is corruption. |
| It cuts its journal at an entry that it cannot parse, with no error. Keyspaces are flushed separately. | Records could be ahead of `changes`, with the same result. | Both keyspaces record their last log index, and must agree. |
| After a failed sync, a reopened journal is read from pages that the disk never got. | The node could count as a durable copy of them. | Journals are evicted from the page cache first, as decision segments already were. No test produces such a sync. |

Treating a crash during start-up as corruption would need no knowledge of the file layout, but cannot tell a kill from an
abort, and could discard good disks. A checksum mismatch is proof. The layout is pinned by the stored data directory that
the tests open. With the manifests no longer excluded, 1,500 random byte flips in it gave no abort and no wrong state.

## Checked and found sound

- **Blinding.** B is uniform. The known attack on additive blinding needs a server that chooses K, which comes from the
  manifest. The check element is uniform and independent of the weights, so errors cancel with probability 2^-252.
- **Labels.** They cover the member, query ID, keyed fingerprint, version and position. A repeated IV therefore seals the
  same token under the same key, unless a faulty server changed the token, and then only an XOR with a random value shows.
- **Masks.** CBC-MAC on exactly two blocks is a PRF. Responders refuse repeated labels, and choose the nonce after the
  digest. Whatever sets and nonces a coordinator proposes for one label, a unit's history lanes enter together.
- **Zero shares.** The seed is fresh for each accept and is not stored. Labels are distinct within one.
- **Ceremony and repair.** Messages are signed over the transcript or the request. Repeating a repair step gives the target
  no new combination of the helpers' shares.
- **Times and counts from peers** saturate, or are widened from 32 bits. Shifts by a node number are bounded by the
  certificate check. No log statement formats a message, token, identifier or score.
- **`rustls` 0.23.49.** Both verifiers check the handshake signature, the CA of the named organization, and the dialled
  name. Resumption is off on both sides. Writes go through `Writer`, which updates keys at the cipher's record limit, and a
  peer gets 32 key update requests without data. `ring` is deprecated only for lacking post-quantum key exchange.
- **`openraft` 0.10.2.** The leader's entry in `replication` advances only on its own flush, which the count of three
  copies needs. A read with a zero acknowledgement age uses no leader lease.
- **`fjall` 3.1.14.** `SyncData` flushes and syncs the active journal, rotation syncs the old one, and a failed write or
  sync poisons the database. The journal is synced before a keyspace is flushed, so batches stay atomic in a power loss.
  That is a bug fix in the engine, so 3.1.14 is now the minimum.
- **`curve25519-dalek` 5.1.1.** The vector backends select table entries in constant time for single and multiscalar
  multiplication. Batch compression accepts the identity without a panic.

## Left as it is

- **The curve backend of `cargo install --git`.** The library's build script compiles IFMA in only for a `cfg` flag or a
  target feature. It has no Cargo feature, a dependent crate cannot set a `cfg` for it, and `rustflags` in a profile is
  unstable. Vendoring a patched curve library is a worse risk than an evaluation that is 1.6 times slower. The README
  installs with `--path`, which reads `.cargo/config.toml`, and gives the flag for `--git`.
- **Cheating aggregators and members** can falsify verdicts or stop the service. Preventing that needs range proofs and
  Byzantine agreement. The threat model now lists what each can do.
- **A journal batch's sequence number** is outside the checksum that `fjall` computes. Corrupting it can reorder writes,
  which the store notices only if the two keyspaces then disagree.
- **An accept's `Debug` output** includes its zero seed. Nothing prints it.
- Not read: the console's JavaScript, the gRPC scorer's client, the importer, and the index's lock-free tables.
