# After `restore-cluster`, an app's workers, jobs and timed work did not run until its first visit.

Status: fixed. Rank C.

**Found by** a tester, a model, at `12867e1b`.

**How it showed.** A pg-boss job was due 45 s after the archived point. The restored app was still `stopped` 40 s after that, and ran the job when a request came. A `clock:` line stayed silent too.
An app that only does nightly work has no visitor, so after the loss of a cluster it would never have run again.

**Cause.** A restore records its release as `--no-start` does, and the archive holds no next wake.

**Fix.** The seal that ends the restore names a wake, if the release has workers or timed work. The app then boots as for a job, and its next sleep reads its queues.

| Option | Verdict |
|---|---|
| Boot the app in the restore's call | Not built. An app that does not boot would fail or hold up its own restore, and a suspended one would need the wake later |
| Archive the next wake | Not built. A point of an awake app has none, and a `clock:` line never has one |
| Name a wake in the seal | Chosen. Every replica has it, it waits out a suspension, and nothing new is stored |

A copy under another name still waits for a request, since it would do its original's jobs a second time. So does an app whose node dies in the moment between the release and that seal.

**Tests.** `TestAnAppWithWorkersRunsAgainAfterARestoreThoughNobodyVisits`.
