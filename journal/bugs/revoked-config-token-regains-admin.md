# The revoked token `config` was valid again on older disks

**Found by** the independent tester of the queries' leads, a model: on snapshots from before its revocation, `config` accepted the loss, exported every report and created a lasting `admin` token.

**Cause.** It was designed so. The fence's tag for `config` named a history, so that a member without any disk could run its restore with it, and the restore then repeated the revocation.
Nothing limited the token to that restore, and `accept-loss` started a history without the tag.

**Fix.** `config` has the same tag as every other token, and the tags that earlier releases wrote for any history count too. The check for unverified histories and the restore's second revocation are gone.
Limiting a tagged `config` to the restore's routes was rejected: a restore can add tokens, so that is `admin` by another way.

**Cost.** A member that has revoked `config` and lost `manifests/api-tokens.json` on every node needs `http.recovery_token` for its restore, and cannot query until then.

**Tests.** `revocation_applies_in_every_history_and_before_any_check`, and `config_stays_revoked_without_any_disk_and_after_the_restore_of_an_earlier_backup`.
