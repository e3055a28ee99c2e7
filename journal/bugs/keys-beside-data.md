# The default keys share a volume with the data, unnoticed

**Found by** the independent reviewer of the manual, a model. A snapshot of a generated node's volume has both the encrypted store and its key.

**Cause.** `config generate` writes one directory. No other volume exists by default that outlasts a reboot.

**Fix.** `config check`, which the systemd units and the Kubernetes manifests run at each start, warns if the key file and `data_dir` have one device number. The manual advises an encrypted volume again. The default layout is unchanged.

**Tests.** `a_generated_node_passes_the_check_and_holds_no_signing_key` and `keys_on_another_volume_than_the_data_get_no_warning`.
