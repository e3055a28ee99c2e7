# Renewed TLS files, and rejected files and clients, went unnoticed

**Found by** the independent reader of the dependencies, a model, by reading, and the last by the independent checker of release 0.6.0.

| bug | fix |
|---|---|
| Only SIGHUP loaded `[http.tls]`, which an updated Kubernetes secret does not send. | The node polls the files, and loads them once they have been stable for 2 s. |
| `systemctl reload` succeeded although a new revocation list was rejected. | It runs `config check` first. A failed load sets a metric, which has an alert. |
| An expired cross-certificate made the node reject its renewed chain. | Only the leaf and its issuer count. |
| A rejected client certificate was logged only at the level `debug`. | It has a warning, a counter and an alert. |
| The command line blamed the key for a certificate of X.509 version 1. | The error names the version. |

**Only documented.** The supplied scrape configuration needs a certificate at a node with `client_ca`. A CA in `client_ca` is a trust anchor, whose own period is not checked. The systemd unit runs `keys.command` more than once, in its sandbox.

**Cost.** The expiry of a needed CA above the leaf's issuer is no longer reported.

**Tests.** `changed_files_are_loaded_without_a_signal_and_a_failure_has_a_metric`, `test_rejected_certificate_is_counted`, `test_certificate_of_version_1_is_named` and the alerts' tests.
