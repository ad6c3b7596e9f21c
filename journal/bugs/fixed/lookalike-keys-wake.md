# An app's own keys passed for a Sidekiq namespace.

Status: fixed. Rank C.

**Found by** a tester, a model, that tried the latest fixes. No release had it.

**How it showed.** Sets named `tenant:N:queues` and `tenant:N:schedule` gave the app a wake for each score.

**Cause.** A namespace was known by its keys' names alone.

**Fix.** If something is in its `schedule` or `retry`, one of them must begin with a job: JSON that names a class.

**Cost.** Up to two more commands for each namespace.

**Test.** `TestAnAppsOwnScheduleGetsNoWake` in `internal/host`.
