# Recovering relays while one is missing

## Problem

A read of the minimums needed a majority of recovered relays, or all of them. A restarted relay recovers 1.5 s after its start, but
`/readyz` reported only the acceptor, which votes after about 0.4 s. With one of five aggregators gone, the documented rolling restart
thus took down a second relay before the first had recovered. Two recovered relays remained, no read completed, and no member was covered
until the missing aggregator returned. All four nodes said that they were ready.

## Options

| option | result |
|---|---|
| readiness includes the relay | built. Enough for the rolling restart, even with empty disks, but not for two crashes |
| a marker on the relay's files alone | rejected on paper: a node that ran on a second machine and returns has a true marker and a stale disk |
| run numbers that relays store for each other | rejected on paper: a new disk format, new messages, and no help from peers of 0.3.0 |
| trust the acceptor's attestation alone | rejected on paper: it says nothing about the two files of minimums |
| the relay's marker, and the acceptor's finding that no peer knows of a later run | built. An attested relay replies as a recovered one, so there is no new message |

## Rules that the last option needs

- **A relay confirms no minimum until its acceptor's epoch is on a majority.** Otherwise it could confirm one on a second machine in a run
  that no peer has recorded. This takes three round trips in an ordinary restart.
- **If the acceptor finds its own disk unattested, the relay's marker is revoked at once.** The acceptor's recovery then erases the only
  sign that the marker is superseded.
- **Either file may match the marker.** A process can end between a sync and the marker's update.
- **One `nilhaven attest` serves both.** The relay has its own incarnation only for the case that the acceptor has recovered without it.

Attestation remains a last resort, 1 s after an ordinary recovery could have started.

## Cost

An aggregator is ready 1.5 to 2 s after its start instead of 0.4 s, and after 2.5 to 3 s if it needs attestations. These follow from the
timers. Queries do not wait for it. Each sync adds a 512-byte write to a tmpfs.
