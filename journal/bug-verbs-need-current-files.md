# If the current release's files are lost, a deploy, a rollback, a backup and `psql` all fail

Status: open. Rank C.

**Found by** the tester of the operator's tools, a model: `recover_without_files.py`.

**How it showed.** After `recover` from a replica that had been too short of disk for the release, only `deploy --no-start` helped. The rows are not lost, and every verb works after that.

**Cause,** from reading. `session.instanceFor` fetches the current release's files before it starts an instance, though only a boot of the app needs them.

**Fix.** None was tried. The instance would have to ask for the files when the app starts, and not take a folder in its spec. Starting it on the new release instead would boot an unrecorded release if the deploy failed.

**Test.** `backups/verbs_need_current_files.py` in `test/known`, expected to fail.
