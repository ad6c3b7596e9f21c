# A fork ran its parent's pg-boss jobs again, if the server took them itself.

Status: fixed. Rank B.

**Found by** [a tester](../../runs/testers-of-12867e1b.md), a model.

**Cause.** A fork has the parent's tables, and its switch for workers holds back only the `Procfile`'s lines.

**Fix.** While the workers are off, the node moves each waiting or running job 10,000 years ahead before the server boots. A boot with them on moves the jobs back.

| Option | Verdict |
|---|---|
| Cancel the jobs | A fork that rescues an app would lose them |
| Hold their rows locked, which pg-boss skips | Needs an open transaction for as long as the fork is awake |
| **Move their times** | Chosen. No state changes, so no unique index objects, and a backup or a fork of the fork gets them back too |

**Cost.** Each boot of an app with pg-boss scans its jobs once. A job that the fork has sent itself is put off too, if it still waits at a boot.

**Not covered.** pg-boss's own schedules, and other libraries in a server, still run while a fork is awake. Its outbound switch keeps them from the outside.

**Test:** `TestTheJobsOfPGBossWaitWhileTheWorkersAreOff` in `internal/host`.
