# Journal

Each entry records one decision, measurement or bug: the problem, the options with their numbers, and what failed. An entry describes the
code as it was when the entry was written; the [manual](../docs/README.md) describes the present.

| directory | entries |
|---|---|
| [design/](design/) | one for each design decision |
| [measurements/](measurements/) | benchmarks, profiles, reviews and independent tests |
| [bugs/](bugs/) | one for each bug, with its cause, fix and test; [known issues](../docs/known-issues.md) lists the open ones |
| [patches/](patches/) | prototypes that were measured and are not in the product |

`grep -m1 '^# ' journal/*/*.md` lists every entry with its title. These are the main ones:

| topic | entries |
|---|---|
| query protocol | [overview](design/query-protocol.md), [timing](design/timing-model.md), [intervals](design/wake-pacing.md), [batches and ticks](design/rotation.md), [admission](design/admission-by-queue-and-harm.md), [hedges](design/hedge-schedule.md), [uplink node](design/uplink-selection.md), [noisy aggregators](design/noisy-aggregators.md), [takeover](design/takeover.md), [spare requests](design/spare-requests.md) |
| national network | [runs on separate machines](measurements/national-network.md), [home committees](design/home-committees.md), [slow aggregators](design/slow-aggregators.md), [hop trace](design/hop-trace.md), [the lock-out](bugs/admission-locks-member-out.md), [admission by measured wait](design/admission-by-measured-wait.md) |
| cryptography | [OPRF](design/oprf.md), [curve kernel](design/curve-kernel.md), [masks](design/masks.md), [share compression](design/share-compression.md), [flags](design/flags-that-cannot-be-cancelled.md) |
| privacy | [cohorts](design/cohorts.md), [manifest trust](design/manifest-trust.md), [security review](measurements/security-review.md) |
| standby answers | [encoding](design/standby-encoding.md), [publishing](design/standby-publishing.md), [holders](design/standby-holders.md), [expiry](design/levels-by-day.md) |
| aggregators | [decision store](design/decision-store.md), [recovery](design/aggregator-recovery.md), [lost logs](design/lost-decision-logs.md), [attestation](design/attestation.md) |
| report store | [recovery](design/store-recovery.md), [fence](design/fence.md), [agreed time](design/agreed-time.md), [lagging time](design/lagging-time.md), [simulation](design/store-simulation.md), [tenants](design/tenants.md), [mapping files](design/import-mapping-file.md), [token index](design/token-index.md), [bulk import](design/bulk-import.md), [provenance](design/report-provenance.md), [encryption](design/encryption-at-rest.md) |
| features | [disputes](design/disputes.md), [outcomes](design/outcomes.md), [flag details](design/flag-details.md), [staged members](design/staged-membership.md), [following backups](design/following-backups.md) |
| network | [transport](design/transport.md), [HTTP server](design/http-server.md), [congestion control](design/congestion-control.md) |
| speed | [where the time goes](measurements/where-the-time-goes.md), [release 0.7.0](measurements/release-0.7.0.md), [release 0.6.0](measurements/release-0.6.0.md), [CPU time by layer](measurements/cpu-time-by-layer.md), [baseline](measurements/baseline.md), [peers](measurements/peers.md), [separate machines](measurements/scale-runs.md), [what limits the rate](measurements/limits-on-separate-machines.md), [load amplification](design/load-amplification.md), [two billion reports](measurements/two-billion-reports.md), [failures](measurements/failures-on-separate-machines.md), [release 0.6.0](measurements/release-0.6.0-on-separate-machines.md), [rejected prototypes](measurements/rejected-prototypes.md) |
| testing | [simulator](design/simulator.md), [load generator](design/load-generator.md), [history checker](design/history-checker.md), [promise check](measurements/promise-check.md), [check of 0.6.0](measurements/independent-check-of-0.6.0.md), [checks of the fixes since](measurements/checks-of-the-fixes-after-0.6.0.md), [check of 0.7.0](measurements/independent-check-of-0.7.0.md), [reproductions](measurements/reproductions-on-0.7.0.md), [mutation check](measurements/mutation-check-of-0.7.0.md), [review of the open bugs](measurements/review-of-open-bugs-in-0.7.0.md), [leads without a reproduction](bugs/open-finds.md) |
