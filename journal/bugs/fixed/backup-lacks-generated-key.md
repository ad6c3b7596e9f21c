# A backup lacked the key that `deploy` had made, so restored data could not be read.

Status: fixed. Rank A.

**Found by** a tester, a model.

**How it showed.** An `app.json` asked for a generated `ENCRYPTION_KEY`, which the owner never saw. After `backup`, `destroy`, `deploy` and `restore`, all of which succeeded, the app had a new key and could not decrypt its notes.

**Cause.** The key lived only in the release. So did Rails' `SECRET_KEY_BASE`, and the list of persisted folders.

**Fix.** `backup` saves all variables and that list, in files of mode 600, and says that it holds secrets. `restore` names each difference. If either value of a variable has the form of a key that `deploy` makes, it refuses unless it is given `--keep-env`.

Setting the key by itself was the other option. That is a release of its own, so the app would run for a while on data and a key that do not match. It would also bring back a key that was replaced after a leak. A field that marks generated keys would miss those of all existing apps, which their form does not.

**Cost.** A script that restores one app's backup into another needs `--keep-env` if they have such keys. Earlier backups have no variables, and nothing can be said of them.

**Tests:** `TestABackupOutlivesTheKeyThatADeployMade` in `test/e2e`, and `TestARestoreRefusesAnotherGeneratedKey` in `internal/user/cli`.
