# A deploy or restart lost a running Sidekiq job

Status: fixed. Rank A12.

**Found by** the tester of jobs, a model: `jobs/sidekiq_job_lost_in_deploy.py`.

**How it showed.** A job of 20 s began once and never ended. It was in no queue, retry set or dead set.

**Cause.** A stopping version had 10 s. Sidekiq takes a job off its list as it begins, and puts unfinished ones back only when its own timeout of 25 s has passed. It was killed first.

**Fix.** A version that has workers gets 35 s at every clean stop: Sidekiq's timeout, and slack for a busy node. A longer timeout, or a Sidekiq in the `web` line, took [a second fix](stop-cuts-sidekiq-short.md).

**Cost.** A stop that waits for a job takes up to 25 s longer. In a deploy the new version serves meanwhile, unless it needs the same port.

**Test.** `TestAWorkerHasTimeToPutItsJobBack` in `internal/host`.
