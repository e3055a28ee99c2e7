# Does faults.toml lose more than in 0.5.0?

**Problem.** After the work on wrong answers, one run gave 98.2% verdicts and 84% complete, against 99.0% and 91% for 0.5.0. The holders' new disk syncs were the suspect, and [were removed](member-scale.md).

**Runs.** Commit 729dc1d9 alternated with the release on 32 otherwise idle EPYC cores: seed 8412, 110 s, 1 million identifiers.

| | 0.5.0 | 729dc1d9 |
|---|---|---|
| stolen cores | 1.94, 0.03, 0.02 | 0.02, 0.02, 0.01 |
| verdicts in time | .9490, .9967, .9966 | .9954, .9956, .9984 |
| complete | .794, .947, .954 | .940, .943, .951 |
| late at a running node | 4,295, 32, 21 | 49, 420, 10 |
| CPU, µs | 1,292, 1,203, 1,194 | 1,245, 1,206, 1,185 |
| violations | 1, 0, 0 | 0, 0, 0 |

**Result.** The large difference did not recur, and the ranges overlap. The code with the syncs did not run here, so they are not shown to be the cause: two stolen cores cost the release more than the whole difference.
The release's violation has two ballots with a majority each. Its export lists copied values as votes, which gives that pattern; this case was not traced.
