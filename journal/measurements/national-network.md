# 200 members at 20,000 queries/s on separate machines

## Do home committees gain, and why do queries time out without stalls?

**Question.** One noisy pair of runs gave .884 verdicts with home committees, against .917 with registers that a hash of the query ID assigns. Is that a real loss?
And where do the 3.5% time out that are lost even without scoring stalls? One machine cannot run 620 nodes at this rate, and has no network thread for each node.
