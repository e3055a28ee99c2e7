# Who vouches for what in the manifest

## Problem

The first design had one level of trust: a majority of aggregators signs a file that lists public keys, each member's
encrypted mask seeds, and the encrypted sealing key. Public-key encryption does not authenticate the sender. Whoever
assembles the file can encrypt seeds of its own choosing to a member, and the signers cannot tell, because each of them
sees only a subset. One aggregator that assembled the file would then unmask that member's scores. The same move with
the sealing key lets it link queries. This came from reading the design, not from a failure.

## Options

| option | result |
|---|---|
| Members keep seeds in local files, and the manifest has only the aggregators' copies | A rotation needs new files on every node before the manifest arrives. Nothing is gained for the sealing key. Not built. |
| HPKE's authenticated mode | Only the recipient can verify, so a signer cannot refuse a forged ciphertext for someone else. Not built. |
| The author signs the ciphertexts | Anyone can verify. Chosen. |

A signature over the ciphertexts alone left four gaps. Each has a test in `crates/manifest/tests/verification.rs`.

1. **A substituted recipient.** A member is shown a draft with a wrong aggregator key, and seals real seeds to it. The
   signature now covers the recipients' keys, so those seeds are invalid in any manifest with the true keys. As a result
   members need not check a draft at all: one comparison of the final hash is enough.
2. **A substituted author.** The signers replace a member's signing key and keep its encryption key. Names and keys are
   now immutable along a chain, and `manifest accept` compares them with the organization's own.
3. **Different keys for different members.** If the issuer gives the real sealing key to one member and random keys to
   the others, their tokens score 0 and each sum is one member's score. The signed statement includes a hash of the key,
   which every member checks.
4. **Replay.** Signed seeds that were rotated because they leaked are still validly signed. Secrets name the version
   that introduces them, and enrolments have a serial; a successor may only move both forward.

Adding a member could have reused the sealing key with one more ciphertext. That needs a second kind of statement, and
a rule for keys whose issuer has left. Replacing the key on every change of members costs one encryption per member and
needs neither.

## Cost

Development profile on a shared machine, single runs of `measure_setup`, in milliseconds:

| members, aggregators | KiB | parse | verify genesis | verify successor | aggregator opens seeds |
|---|---|---|---|---|---|
| 40, 5 | 124 | 1.1 | 4.5 | 0.7 | 5.4 |
| 200, 7 | 1,192 | 3.9 | 26.1 | 3.1 | 27.2 |
| 1,024, 7 | 6,062 | 22.5 | 104.1 | 11.0 | 117.3 |

Two signatures per member dominate verification. A successor skips entries that equal the previous version's, and that
alone is the difference between the two verify columns. Ciphertexts are base64, not hexadecimal like the keys, because
they are most of the file. The hash covers the postcard encoding, so there is no canonical JSON to get wrong.

## Left open

- A member can sign a ciphertext that does not decrypt. Its recipient [does not serve](../bugs/unreadable-secret-blocks-chain.md) under that version.
- An aggregator's keys cannot be replaced. It would need new seeds from every member, and its nodes could not open the
  superseded versions that retries depend on.
- Nodes load and open the whole chain at start: about 35 ms per version for an aggregator with 200 members, by the sum
  of the columns above. Hundreds of versions would need a checkpoint, since a retry can name any of them. `known_issue_a_start_opens_the_secrets_of_every_version` shows it.
