# After a rolling upgrade, one node gave 409 or 422 for a retry that its siblings answered

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** A node of 0.3.0 gave a final verdict for identifiers that later releases normalize differently, over two minutes after a sibling's upgrade. That sibling never repeated the verdict.

**Cause.** A node tried the earlier rules only for IDs up to 120 s after its own start, although any sibling may have decided later ones.

**Fix.** It tries them for every ID that the client has supplied.

**Cost.** A 422 for an identifier that 0.3.0 accepted always takes one round of the protocol, and is a provisional refusal while the committee is unreachable.

**Not fixed.** If both releases skip an identifier for different causes, a retry's `detail` differs. The stored answer does not say which release gave it.

**Test.** `the_newest_possible_id_gets_its_earlier_answer_long_after_the_start`.
