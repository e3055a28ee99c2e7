# A store group in virtual time

**Problem.** 194 tests of the store ran in real time, so a stalled test process could fail them, and no failure could be replayed. The only seeded test of recovery ran a model of Raft, without `openraft`, snapshots or any state.

| option | verdict |
|---|---|
| a store without I/O, around `openraft` | Not built. It is a rewrite of the crate, and `openraft` starts its own tasks anyway. |
| one paused runtime for each node, advanced in steps | Not built. It needs no change to `spawn`, but every node pays for every step, and a test could not simply await a store. |
| **one paused runtime, whose tasks belong to simulated processes** | Chosen. |
