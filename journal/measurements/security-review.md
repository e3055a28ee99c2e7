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
  which the store noticed only if the two keyspaces then disagreed. The [chain of batches](../bugs/journal-gaps.md) has since detected it.
- Not read: the console's JavaScript, the gRPC scorer's client, the importer, and the index's lock-free tables.

## Second review: `53a2609` to `86698c9`

Again by a model that wrote none of the code, and from reading. It covered takeovers, repeated accepts, merged OPRF requests,
acceptor rounds, recovery pages, the packed encodings, and the changes to the store, the index and phone numbers. Each fix
has a test. No attack was run against a cluster.

### Found and fixed

| finding | who could cause it | fix |
|---|---|---|
| Excluding a faulty OPRF server cleared the token cache, but requests that already held its evaluation finished afterwards. Their wrong tokens were cached with no expiry, so that gateway answered `clear` for those identifiers until eviction. | a server whose key share goes bad while it runs | The cache has a generation. A request that started in an earlier one is evaluated again. |
| Statuses carried the exact query rate of the last 100 ms, and a member can ping at will. With the token counts of its batches, a responder learned how many queries they held, and so at low rates which tokens belong together. | any member | The rate is rounded down to the steps of the wake interval, its only use: 0 below 14,260 a second. No interval changes. |
| A takeover admitted all orphans and then sent one batch. Above 8,192 tokens every member refuses it and closes its link to the successor, just after the first coordinator has failed. Only the gateways' path checked the size, after each query. | a failure with over 1,024 queries of 8 identifiers in flight, or 3,600 of 2.3 | Batches are split where they are built. |
| A recovery page was limited to 65,536 values, but not in bytes. A value that was proposed alone carries 8 bytes for each member, so with 40 members about 40,000 such values in one second of IDs exceed a frame. The page was dropped, and no aggregator could recover until that second expired. | a client that reuses one timestamp in its query IDs, or 1,000 members at a low rate | A page is halved until it is under 8 MiB. |
| A request for values could repeat a bucket, or list those before its first key, and none of them counted toward the page. The source read them all into memory. | one aggregator | Buckets must ascend, and earlier ones are skipped. |
| Each disconnected node had its own schedule of repeated accepts, which every reconnection restarted. 15 nodes could have each accept repeated about 150 times, at no cost in quota. | one member | A member's nodes share one schedule: at most ten repetitions. |
| Empty handoffs did not count toward a successor's limit, and a status could hold a million round trips. | one aggregator | Both are refused. |

### Checked and found sound

- **Takeovers and ties.** Each takes a new ballot and runs phase 1, and a query leaves the proposer with its one accept, so P2
  does not depend on any suspicion. Members use a fresh nonce for the second batch, and acceptors derive the set again (P3, P5).
  A handoff gives an aggregator nothing that it could not do as a coordinator. A member cannot send one, and the first
  coordinator has charged the query to its quota.
- **Repeated accepts and shares from all acceptors.** A repetition has the same ballot, zero seed and labels, so it gives the
  same shares. An acceptor votes on it by the usual rule, and holds the shares until its last write is synced. The zero
  sharing makes every coefficient but the sum uniform, so n shares say no more than t.
- **Recovery pages.** A snapshot is a list of immutable records. A bucket reads as empty only below a synced watermark, which
  the last round then reports. That round also detects a source that reopened its disk while a page was being read.
- **The decision index.** Replacing a superseded slot is safe for two keys with one hash in one record, since each has a slot.
- **Masks and encodings.** The unreduced product stays below 2^64, and 126 folded terms below 2^41. Only byte arrays are cast
  from the wire; field elements are range-checked first. The stored types and their fixtures are unchanged.
- **Phone numbers.** I extracted every `nationalPrefixForParsing` from the metadata of `rlibphonenumber` 2.2.22. The fast path
  declines every match in a calling code's main region, and for a number with `+` the parser uses no other region's pattern,
  whatever the default region.
- **The index.** Bucket positions are not stored. A received snapshot is no longer loaded first, but each file is compared with
  its checksum before the catalog is written.
- **`fjall` 3.1.14.** A flush that `rotate_memtable` requests syncs the journal first, like any other. The flush test now reopens
  the store.
- **`openraft` 0.10.2.** A heartbeat's acknowledgement counts from when it was requested, so the longer timeout cannot extend a
  read lease. The library never cuts a heartbeat short, which the replacement of a leader that cannot receive relies on.

### Left as it is

- **A cheating OPRF server evades sampling.** The first review's fix assumed that a checked request looks like any other, but
  it has one more element. A request of one element is never checked. Padding every request would cost three more evaluations
  each. Sending the check element afterwards is as sound and hides the choice, but needs a rule for a server that then stays
  silent. The same aggregator can already replace a token as a coordinator, so I corrected the threat model instead.
- **The closing time in shares** tells a querier when the slowest member answered. The arrival of the shares nearly did, and P5
  holds for known sets.
- **One aggregator's query rate** sets a member's wake interval, up to six times the configured one.
- **A promise has no size limit.** With about 2,000 already decided keys in one prepare and 1,000 members, it exceeds a frame, and
  those retries time out.
- **`Keyspace::rotate_memtable` is hidden from `fjall`'s documentation**, so a minor release may change it. The flush test would fail.
- **`subtle`'s inline barrier** also applies to `rustls`, `hpke` and `ed25519-dalek`. Only the OPRF's compiled code was checked.

## Third review: the curve kernel and deferred verification

By a model that wrote none of the code. It covered `crates/curve`, `crates/crypto/src/oprf`, the tokenizer and the OPRF server,
up to `5028192`, from reading and from the runs named below. It is not an external audit. No finding was in the arithmetic, and none exposed
a key share, a blind or an identifier.

### Found and fixed

| finding | who could cause it | fix |
|---|---|---|
| A repeated request had new blinds but kept its ID. A correct server's late reply to a hedge of the first attempt then counted as a wrong evaluation of the second, and excluded it for 10 minutes. A server could arrange this by delaying a wrong reply until the hedges were sent. | one aggregator, or a fault together with a slow server | Each attempt has its own ID. |
| Only connected servers were reported after an identification. One that disconnected after a wrong evaluation left no log line, and could repeat that every 10 minutes. | one aggregator | Every identified aggregator is reported. |
| The alert read a gauge that a reconnection resets, so it missed a server that reconnected between two scrapes. | one aggregator | It also reads a counter of exclusions. |
| A failed challenge also repeated the requests that were verified before use. With only t servers connected, the repetition raced with the exclusion, and correct tokens could be lost. | a faulty server | Only unverified requests are repeated. |

The tests of the first two fail when their fixes are reverted. The third has a `promtool` test. An existing test exposed the
fourth once the first fix had moved a repetition to the next step.

### Checked and found sound

- **Uncompressed points.** `Point` has private coordinates, and `decode_points` is the only way from a peer's bytes to one, so
  no caller can skip a guard. With Z = 0 the curve equation still holds for XY = 0; the test of X(8P) Z rejects those and all
  eight points of small order. Coordinates at or above p are accepted, which is harmless: no encoding is compared or used
  as a key. A server's scales are a keyed hash of the whole job, so one repeats only with its point.
- **Limb bounds.** The interval test calls all eleven operations. Its rules are conservative: rounding is monotonic, so the
  corners bound an FMA, and an error term is exact when the accumulator keeps its exponent, which it asserts. Fixed carry
  bounds make one loop iteration stand for any number. It proves exactness, not the formulas, which the differential tests cover.
- **Floating point.** No value is subnormal, so flush-to-zero has no effect. The error bounds need rounding to nearest, which
  Rust assumes and nothing in the project changes. Conversion adds a bias, which removes a negative zero.
- **Unsafe code.** A `Backend` comes only from feature detection, and each `target_feature` list equals the detected one. No
  output of a multi-instruction `asm!` block is `late`, so none can share a register with an input that is read afterwards.
- **Constant time.** Variable-base selection reads every entry, and fixed-base selection permutes registers. The only
  coefficients that reach `combine_rows` are public. In runs before and after the last two optimizations, `check_timing`
  gave |t| of at most 2.8 for its 21 cases, and 7 to 45 for the controls.
  Valgrind passed on `avx2-fma` and `portable`, and detected its control.
- **Blinds.** They leave the pool under its lock, and only a private function turns them into elements. Every attempt takes new
  ones. A node's generator has a fresh 256-bit seed.
- **Challenges.** The weights are drawn after the log is closed, and the sum has its own blind. Sending an unanswered challenge
  again reveals nothing, because its first well-formed answer decides it. A wrong but consistent share fails on the blind's term.
  Blocking a challenge only makes it overdue. Reports never read the queries' cache.
- **Interpolation.** For nine aggregators, the coefficients stay far below 2^31, and each division is exact.

### Left as it is

- **A server can recognize some challenges**: one on an idle gateway has its own request, and a repeated one has the same bytes.
  The 2^-64 bound holds even for a server that recognizes all of them.
- **A share rotation abandons the open logs**, so a wrong evaluation in the second before it is never attributed. The cache is
  cleared. Verifying under the old roster could blame an aggregator's replacement, which has the same index.
- **With exactly t servers connected**, a server can block its identification until another connects. The failed challenge
  has already switched the gateway to verification before use, but is not logged by itself.
- **A repeated identification** can be appended to a full request, which then exceeds 64 elements and gets bulk priority.
- **The pool's vector** keeps used blinds in its spare capacity, and growing it can leave copies in freed memory.
- **`avx512-ifma`** has only the statistical timing test. Power and frequency side channels were not examined.
