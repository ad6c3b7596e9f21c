# If the current release's files were lost, a deploy, a rollback, a backup and `psql` all failed

Status: fixed. Rank C.

**Found by** the tester of the operator's tools, a model: `recover_without_files.py`.

**How it showed.** After `recover` from a replica that had been too short of disk for the release, only `deploy --no-start` helped. The rows were not lost.

**Cause.** `session.instanceFor` fetched the current release's files before it started an instance, though only the app needs them.

**Fix.** An instance that is not started for the app asks for the files when the app starts. That alone was not enough: a verb first wakes an app that is in an image, so a start that gets no files gives the image up.
A request still asks for the files before it claims the stack, and spends nothing if they are missing.

Starting the instance on the new release instead would have booted an unrecorded release if the deploy failed.

**Cost.** If the files are only out of reach, a deploy, a backup or a command costs the app its memory, where it used to fail. `run` still needs the files.

**Test.** `TestADeployAndTheDatabaseNeedNoFilesOfTheCurrentRelease`.
