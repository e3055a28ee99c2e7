# A pod did not get the approval in its renewed secret

**Found by** an independent tester, a model, who read the Kubernetes example.

**Symptom.** After `config renew` had approved a weaker version, a pod with an existing volume still did not score.

**Cause.** The init container copied only the numbered manifests to such a volume.

**Fix.** It copies the secret's approvals to a second file, and the node reads both. Replacing the volume's own file would lose the approvals
that `manifest approve` has stored there.

**Tests.** `test_volume_gains_the_approvals_of_a_renewed_secret` and `provisioned_approvals_add_to_those_of_the_node`.
