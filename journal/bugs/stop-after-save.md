# A complete verdict lacked a report whose member had just stopped

A script saved reports at one of eight members, stopped that member, and expected them in the first complete verdict. That failed in 1 of 8 runs.

In 18 further runs with a query every 20 ms, three had complete verdicts without the reports. The last of them came about 1.2 s after the acknowledgement, and none followed in the next 14 s.

This is the designed delay, within the 5 s of P4. A write is acknowledged once the relays have its minimum, but a coordinator learns of the holders' new version from
their next inventory, and may use its previous read for 3 s. Coordinators switch at different times, so one run alternated between both sums for 0.2 s. Nothing was changed.
