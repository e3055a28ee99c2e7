# `config check` ignored the modes of two secret files

**Found by** an independent tester of privacy, a model, in 0.4.0.

**Symptom.** A staged key share and a scoring service's client key passed with mode 0666.

**Cause.** Neither was in the list of files whose mode is checked.

**Fix.** Both are checked like the other secrets.

**Test.** `the_check_finds_an_open_mode_of_a_staged_share_and_of_a_scorer_key` in `crates/setup/tests/steps/nodes.rs`.
