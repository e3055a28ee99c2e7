# Late answers in an overload with retries

**Open.** `an_overload_with_three_immediate_retries_leaves_most_verdicts` fails: seed 0 has .00128 late answers, against a limit of .001 for each seed.

78 of its 105 late answers are in the first 300 ms, and most are at the largest member's nodes 1 and 2. They are refusals that leave after 200 to 232 ms, in groups. That suggests that the
gateway's steps grow faster than its reply margin, which follows the shorter of the last two. Other seeds have theirs in the third second, under a window. The load has no slots.

The simulator at scale 4, on the test's seeds 0 to 3 and the fresh seeds 100 to 107:

| reply margin | mean late fraction | seeds above the limit |
|---|---|---|
| three steps (kept) | .00069 | 0 and 107 |
| four steps | .00054 | 0 |
| the longer of the last two steps, in a flood without a window | .00060 | 3 |
| both | .00053 | none, but two fresh seeds have .0009 or more |
| the longer step, and six steps | .00048 | 107 |

So about one seed in six exceeds the limit, and no variant is clearly better. With both changes the test still failed, and its seeds' verdicts fell from .42 to .35. The run ended before it printed the assertion.
They also broke `a_starved_thread_answers_earlier_but_a_paused_one_does_not`, since one long step then counts as starvation. None was kept.
