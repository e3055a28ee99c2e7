# An organization with both roles became a holder unless it thought of declaring that

**Found by** a reading of the threat model, by a model, in 0.4.0.

**Cause.** A holder and an aggregator together can learn an owner's levels. Nothing links an organization's two enrolments, and `--runs-aggregator` was false by default.

| option | outcome |
|---|---|
| a member that declares nothing is no holder | no existing member has declared `false`, so an upgrade would end all cover, and nodes of two releases would assign different holders |
| `org init` always requires the option | every set-up script that follows an earlier release's manual fails at its first step |
| detect it from names, addresses or CAs | each enrolment has its own keys, and the rest is only a guess |
| `org init` requires it at a terminal, and warns otherwise | built first; a script still enrolled a holder |
| `manifest draft` or `manifest sign` refuses a member that has not declared it | needs a third value in the signed enrolment, which 0.4.0 cannot read, and the scripts fail too |
| a script that omits it enrols with `true` | chosen |

**Fix.** Such a member is nobody's holder until it declares `false`. No format changes, and nodes of 0.4.0 assign the same holders. The default stays `false` if at least three aggregators
are enrolled and all have loopback addresses: one machine then has every key share, so the declaration protects nothing.

**Cost.** If an old script enrols every member, nobody is covered until they declare it. `org init`, `manifest assemble` and `config check` say so.

**What remains.** The enrolments of earlier releases do not show whether `false` was stated or omitted, so those members stay holders. So does one that lies, and one
that enrolled while all aggregators had loopback addresses, which the known issue `undeclared_aggregator_becomes_holder` shows. That matters if those addresses are tunnels, or change later.

**Tests.** `a_member_is_no_holder_until_it_declares_that_it_runs_no_aggregator` and `an_operator_at_a_terminal_must_declare_whether_it_runs_an_aggregator`.
