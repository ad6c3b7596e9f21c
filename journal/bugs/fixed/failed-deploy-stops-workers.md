# After a failed deploy of an app with a fixed `PORT`, its workers stay stopped until a request comes.

Status: fixed. Rank C8.

Found at `5369cf9` by the tester of backups, a model.

**How it showed.** A job was still unrun after 30 s, and `status` showed no failure.

**Cause.** `Candidate.Abandon` only stepped down, and left the boot to the next request.

**Fix.** It starts the app again if it had stopped a running one. So does a restore that is called off. It costs nothing.

**Tests.** `TestAnothersListenerDoesNotAnswerForARelease` in `internal/host`, and `TestBackupsBesideOtherWork/cancel` in `test/e2e`. The script is `backups/failed_deploy_stops_workers.py`.
