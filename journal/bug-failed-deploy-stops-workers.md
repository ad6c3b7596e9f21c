# After a failed deploy of an app with a fixed `PORT`, its workers stay stopped until a request comes.

Status: open. Rank C8.

Found at `5369cf9` by the tester of backups, a model.

**How it showed.** A job was still unrun after 30 s, and `status` showed no failure.

**Cause,** from reading. `Candidate.Abandon` in `host/replace.go` does not boot the old version again.

**Test.** `backups/failed_deploy_stops_workers.py` in `test/known`, expected to fail.
