# A new job of a Sidekiq behind a proxy could be frozen with no wake.

Status: fixed. Rank C.

**Found by** the model that fixed [the same without a proxy](../fixed/sidekiq-job-hidden.md).

**Cause.** Behind a proxy the node cannot tell whose connection waits, so another client that waits on a list passed for an idle thread until Sidekiq's next heartbeat.

**Fix.** If Sidekiq has no connection of its own and another process's is counted, the app stays awake, and `status` says why.

**Cost.** Such an app sleeps only with `--sleep-anyway`.

**Test:** `TestAnotherProcessDoesNotPassForAnIdleSidekiqThread` in `internal/host`.
