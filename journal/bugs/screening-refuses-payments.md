# A screening made its member's live queries fail (partly open)

**Found by** the independent tester of overloads, a model.

**Symptom.** With the aggregators on one core, a screening cost its member 3% of its live queries, two thirds of them as `overloaded`. Three screenings cost 9%.

**Cause.** Slow background verdicts started a window. It was sized for the live queries, but the background ones filled it. The background rate also rose until a queue had stood for 80 to 160 ms.

**Fix.** Only live queries count as slow, and against the window. The background rate falls once a queue has stood for 20 to 40 ms.

**Test.** `background_queries_take_no_room_in_the_window`.

**Cost.** A screening is slower on machines that pause often. That was not measured.

**What stays open.** The tester's script still fails. In one run beside a build, one and three screenings cost 6 and 9% of the live queries, nearly all as timeouts instead of refusals.
Two further runs were inconclusive, since they lost queries without a screening too. Live and background requests share one queue at the OPRF server; serving live ones first was not tried.
