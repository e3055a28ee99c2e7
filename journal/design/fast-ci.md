# Running the tests in parallel

## Problem

CI took 1,526 s on 32 cores. It ran three lint passes, the build, the builds of two old releases, 71 test executables and eight pytest directories in series.

| part, measured alone on a busy machine | cost | bound by |
|---|---|---|
| a cold build | 54 minutes of CPU time, 129 s | CPU |
| the simulator's tests | over an hour of CPU time | CPU |
| 158 end-to-end tests | 1,782 s in sum | waiting |

With about two hours of CPU time in all, the floor on 32 cores is about four minutes.

## Steps

| step | result |
|---|---|
| Upgrades start from stored directories of about 230 kB. | No old release is built, and 0.2.0 and 0.5.0 are covered too. A preloaded library sets the wall clocks, so stored answers never expire. The first run found a wrong answer of 0.5.0: other forms of a device were `clear` until its scan ended. |
| Every suite at once, and the simulator under `nice` | Tests with real deadlines failed, and a console showed syncs of 134 ms. Other builds ran too, so the cause is not isolated. |
| One process for each test, with nextest | Good for 1,287 small tests, which take 53 s. But the simulator's load tests share their runs through statics, and repeated them: two tests took 14 minutes of CPU time each. Those two executables use `cargo test` again. |
| Optimization level 3 for the simulator and the protocol | No visible gain in one noisy comparison, and the profile is flat. Not kept. |
| The store's tests end before the cluster suites start, and the simulator gets only idle cores. | Every suite passed. `tests/api` alone then took over five minutes, which made ten in all. |
| The files of `tests/api` are separate suites, and schemathesis starts first. | Kept. |

Not tried: one test executable for each crate. Linking was not among the 25 longest steps of the build.
