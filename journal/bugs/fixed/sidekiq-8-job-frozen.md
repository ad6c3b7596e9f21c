# Since Sidekiq 8.1.2, a job that has just begun is frozen with no wake.

Status: fixed. Rank B.

Found at `193cba1` by a tester, a model. It hit 2 jobs of 4.

**Cause.** Sidekiq moved the number of its threads out of its heartbeat's `info`, so the node expected none to wait.

**Fix.** Both places are read.

**Test.** `TestSidekiqsThreadsMayBeAFieldOfTheHeartbeat`.
