# A screening made its member's live queries fail

**Found by** the independent tester of overloads, a model.

**Symptom.** With the aggregators on one core, a screening cost its member 3% of its live queries, two thirds of them as `overloaded`. Three screenings cost 9%.

**Cause.** Slow background verdicts started a window. It was sized for the live queries, but the background ones filled it. The background rate also rose until a queue had stood for 80 to 160 ms.

**Fix.** Only live queries count as slow, and against the window. The background rate falls once a queue has stood for 20 to 40 ms.

**Test.** `background_queries_take_no_room_in_the_window`.

**Cost.** A screening is slower on machines that pause often. That was not measured.
