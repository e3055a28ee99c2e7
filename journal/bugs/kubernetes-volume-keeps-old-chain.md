# A pod that was down during a share refresh never started again

**Found by** an independent tester of membership changes, a model, in 0.4.0.

**Symptom.** After the repair and a new secret, the init container failed for ever: the key share did not belong to the volume's manifest.

**Cause.** The secret's manifests were copied only to a volume that had none.

**Fix.** The init containers of both roles copy each version that the volume lacks, atomically and in order, and leave its other files alone.

**Test.** `test_volume_gains_the_versions_of_a_renewed_secret` in `tests/deploy/test_kubernetes.py`.
