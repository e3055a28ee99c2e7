# Timing tests that passed by their seeds

## Problem

After messages grew for flags and log positions, `short_pauses_of_noisy_coordinators_lose_few_queries` failed at 0.9989 against 0.999, and the test of the noisy load passed or failed
from one commit to the next. One more byte in a frame reorders every later event of a run, so it acts like a new seed.

## Measurement

Verdict fractions in six groups of eight seeds. The tests run the first group.

| load | limit | code | 0-7 | 8-15 | 16-23 | 24-31 | 32-39 | 40-47 | all |
|---|---|---|---|---|---|---|---|---|---|
| short pauses | 0.999 | 0.5.0 | .99912 | .99857 | .99943 | .99861 | .99712 | .99853 | .99856 |
| | | dba0cc56 | .99865 | .99856 | .99888 | .99853 | .99639 | .99903 | .99834 |
| noisy | 0.9999 | 0.5.0 | 1 | .99981 | .99996 | .99982 | .99993 | .99997 | .99991 |
| | | dba0cc56 | .99993 | .99994 | .99990 | .99962 | .99968 | .99991 | .99983 |

Release 0.5.0 misses its own limits in four and two of six groups. The new code sends a quarter more bytes, and loses 56 queries in a run instead of 49, and 6 instead of 3.
Both differences are within the noise of 48 seeds, but they point the same way, so a small real loss is likely.

## Attempts to lose fewer

Lost queries in a run with short pauses, each change alone:

| change | seeds | before | after | price |
|---|---|---|---|---|
| a fourth OPRF server | 0-47, before flags | 53 | 41 | 15% more CPU time |
| a cut-off 12 ms earlier | the same | 53 | 36 | 3.6% incomplete instead of 1.2% |
| both | the same | 53 | 42 | |
| a cut-off 4 ms earlier | 8-31 | 46 | 36 | 1.5% incomplete instead of 1.0% |
| no slack for the spare acceptors' shares | 8-31 | 46 | 38 | 3% more frames |
| both | 8-31 | 46 | 52 | |
| a successor prepares after 8 ms instead of 20 | 8-31 | 46 | 43 | |

The limit allows 34. None reaches it, and each combination is worse than its parts, so most of these gains are noise too. Picking the one under which seeds 0 to 7 pass would only have hidden that.
Most traced losses had a late accept, which a backup coordinator addresses and a constant does not. Nothing was merged.

## Decision

A check that fails keeps its load, seeds and limit, and is a known issue that is expected to fail. Its other assertions stay in the regular test.

That was first done for short pauses. An independent reviewer, a model, found the proposed regression limit of 0.997 too loose, preferred 0.998 over all 48 seeds, and advised to
list the noisy load as a probable regression and not to lower it by the same rule. Then one more field in a status reversed both results: short pauses pass their original test, which was restored,
and the noisy load gives 0.99988.

So the noisy load's 0.9999 is now the expected failure. **Its regular test requires 0.9998, which is less than before**; the alternative was no regular limit at all.
The passes of short pauses and of `a_high_load_does_not_congest_the_network` are luck: other seeds give the latter 0.986 against its 0.995. All three need enough seeds to mean something,
at ten minutes of CPU time for 48, and a query path that meets their limits on average.

## Later

[Fewer false takeovers](takeovers-after-a-lost-packet.md) moved packet loss well inside its limit. Short pauses still pass by their seeds.

The noisy load has its limit of 0.9999 again. Its mean on other seeds is 0.99994 to 0.99996, with or without those changes, so a group of eight can still miss it.
The first eight seeds then happened to lose nothing, although 5 of 32 others did. The expected failures of the noisy load and of packet loss therefore go on to 48 seeds, until a group misses the target.

The overload tests checked lateness and the rate in one assertion, so late responses could pass as the known issue of a low rate. They are now two checks.
The overload with retries must be in time in each run, and a small gateway's late responses are an expected failure of their own.

## Two more tests lost their lucky seeds

The fixes for false takeovers and for lost logs each passed every test alone. Together they drew anew, and two tests failed: the high load with 0.99494 and a recall of 0.9915, and the load after a burst
with `Overloaded` refusals of 0.005% of its queries. On seeds that no test uses, release 0.6.0 fails both too, the high load in one of two groups and in their mean:

| load, seeds | figure | 0.6.0 | before the takeover fixes | with them |
|---|---|---|---|---|
| high load, 100-135 | verdicts, recall | .9967, .9964 | .9940, .9959 | .9947, .9954 |
| high load, 200-235 | | .9871, .9940 | .9898, .9952 | .9862, .9949 |
| after a burst, 100-131 | `Overloaded` | .00007 | | .00001 |

The command was the example `load` with `--scale 4`, and `--duration-ms 800` for the high load. Its means are .9919, .9919 and .9904. Single seeds range down to .80, so that shows no regression, and does not exclude a small one.
Without the fourth takeover fix, seeds 100 to 135 gave .9955 and .9962.
On those seeds most losses are `Overloaded` refusals below the capacity, which points at the [admission window](../design/admission-window.md). On the test's own six they were `Unavailable`, at .0048, which that
does not explain, and which nobody has traced. No fix of either was tried.

Both checks keep their limits and loads, and are now expected failures, which go on to 48 seeds if the first pass by chance. **So CI enforces less than before:** the high load needs 0.98 instead of 0.995,
with its recall of 0.993 and without lateness, on 48 seeds; and the load after a burst only its limits on verdicts and recall. Undoing the takeover fixes would have passed again, but only by the draw.
An independent reviewer, a model, accepted this as an open bug and not as a fix, and asked for the recall to stay enforced.

## After the new admission controller

The refusals came from windows that a cold start or the burst had begun, and that outlived their cause. [The new controller](../design/admission-by-queue-and-harm.md) ends them sooner.
The `Unavailable` losses were queries that closed at their cut-off at one coordinator whose interface had a queue, so that their opening took 30 to 45 ms.
The load after a burst has no refusal in 48 seeds, and is a normal test again. So is the high load on its original six seeds, at its original limits.

**On 48 seeds the high load still misses 0.995,** with 0.9948 and one seed at 0.875, so that check stays an expected failure, and the enforced limit rises from 0.98 to 0.99.
Neighbouring versions of the controller fell on either side of 0.995, and had refusals after a burst in up to two seeds. Any change of a schedule can therefore flip these tests.
