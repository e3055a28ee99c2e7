# An organization with both roles became a holder unless it thought of declaring that

**Found by** a reading of the threat model, by a model, in 0.4.0. It is fixed only for operators who type the command.

**Cause.** A holder and an aggregator together can learn an owner's levels. Nothing links an organization's two enrolments, and `--runs-aggregator` was false by default.

| option | outcome |
|---|---|
| a member that declares nothing is no holder | no existing member has declared `false`, so an upgrade would end all cover, and nodes of two releases would assign different holders |
| `org init` always requires the option | every set-up script that follows an earlier release's manual fails at its first step |
| detect it from names, addresses or CAs | each enrolment has its own keys, and the rest is only a guess |
| `org init` requires it at a terminal, and warns otherwise | chosen |

**What remains.** A script that omits the option still enrols a holder, as the known issue `undeclared_aggregator_becomes_holder` shows. Signers must still check it.

**Test.** `an_operator_at_a_terminal_must_declare_whether_it_runs_an_aggregator`.
