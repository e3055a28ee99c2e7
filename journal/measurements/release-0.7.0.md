# Release 0.7.0 against 0.6.0

Release builds alternated on virtual machines with 32 EPYC cores, with a new machine for each comparison. A cell lists the runs with the seeds 7100, 7101 and 7102, to which nothing was tuned. No run had a violation.

```sh
scripts/measure_noise.py target/release/nilhaven --duration-s 6 --seed 7100 peak high overload slow-nodes
scripts/measure_noise.py target/release/nilhaven --duration-s 6 --seed 7100 high --set queries.rate=38000
```

## A disturbed host

The first comparison of 3a15eb02 with 0.6.0 (974f3208) was far worse for both than any earlier one. From the second run on, the load generator itself lagged by thousands of queries, although at most 0.7 cores were
stolen. The cause is unknown; the host's other tenants are the likely one.

| queries/s | 3a15eb02: verdicts | complete | CPU, µs | 0.6.0: verdicts | complete | CPU, µs |
|---|---|---|---|---|---|---|
| 17,000 | .9955, .879, .943 | .99, .90, .91 | 1100, 1214, 1201 | .99999, .9958, .922 | .97, .90, .80 | 904, 985, 1000 |
| 30,000 | .9969, .650, .693 | .98, .65, .76 | 722, 752, 775 | .9997, .865, .852 | .68, .54, .58 | 637, 715, 737 |
| 38,000 | .959, .544, .522 | .84, .62, .84 | 611, 606, 603 | .991, .754, .841 | .68, .35, .47 | 552, 613, 609 |
| 70,000 | .24, .21, .23 | .65, .69, .62 | | .49, .28, .21 | .21, .22, .17 | |
| 12,000; every node loses 15% | .645, .882, .733 | .32, .44, .39 | 1779, 1774, 1809 | .910, .700, .400 | .24, .24, .16 | 1416, 1576, 1590 |

Stolen cores were 0 to 0.3 for 3a15eb02, and 0 to 1.5 for 0.6.0.

**On this host, the new code gave fewer verdicts than 0.6.0 in 11 of 15 pairs, and in all six at 30,000 and 38,000 queries/s.** More of its verdicts were complete in every pair. Most of its losses at those rates were refusals as `overloaded`.

## Is it the later admission rules?

To find out, ffd3193b alternated with 47ce9564, which precedes those rules, on another machine.

| queries/s | ffd3193b: verdicts | complete | 47ce9564: verdicts | complete |
|---|---|---|---|---|
| 30,000 | 1, 1, .9995 | .986, .992, .991 | .949, 1, 1 | .83, .996, .997 |
| 38,000 | .9994, .99996, .9997 | .93, .97, .99 | .868, .99995, .9925 | .64, .95, .99 |
| 70,000 | .57, .51, .53 | .72, .75, .84 | .30, .56, .55 | .42, .81, .73 |
| 70,000: late answers of 420,000 | 1,404; 913; 685 | | 2,019; 196; 615 | |
| 12,000; every node loses 15% | .980, .985, .990 | .56, .62, .65 | .911, .989, .987 | .50, .67, .68 |

The first run of 47ce9564 had 0.6 to 1.8 stolen cores, and all others at most 0.2. On a quiet machine the later rules cost nothing clear, apart from perhaps more late answers in the overload.
That does not show how they behave on a disturbed one.
