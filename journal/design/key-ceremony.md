# A ceremony over files

## Problem

FROST's key generation assumes a broadcast channel for round 1 and private, authenticated channels for round 2. Before
the first manifest there is no trusted list of peers, so the node transport cannot provide either.

## Options

| option | result |
|---|---|
| An online ceremony over mutual TLS | All operators must be present at once, and the signing keys must be on a reachable machine. Not built. |
| Files named on the command line | Every step takes n − 1 paths, and a forgotten one is a late error. Not built. |
| One shared directory with conventional file names | A command can name whose file is missing. Chosen. |

Every message is signed over a *session* hash of the sender's inputs. In round 1 that is the list of participants. In
round 2 it is all round 1 files, so a participant that shows different commitments to different recipients is detected
before any share is stored, and not only when operators compare hashes. The comparison is still needed against an
exchange that shows one aggregator an entirely invented committee. Share repair uses the same messages, with a random
nonce in the session so that files of an earlier repair are refused.

Round 2 is deterministic given the round 1 secret, so one state file is enough, and every step can be repeated. The file
records the transcript before any share leaves, so a polynomial is never used with two transcripts.

## Local clusters

Local clusters run these steps for every organization, with synced writes, in parallel: 0.2 s for 40 members and 0.7 s
for 200 (development profile, single runs), which did not justify a shortcut. They differ in one way. The manifest is
hard-linked into each directory instead of verified and copied, because 200 members with 5 nodes each would otherwise
hold about 1,200 copies of 1.2 MB. Each node still verifies it when it starts.
