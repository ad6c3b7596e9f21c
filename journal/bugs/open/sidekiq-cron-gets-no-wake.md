# A sleeping app is not woken for sidekiq-cron, and a new job of a Sidekiq behind a proxy can be frozen with no wake.

Status: open. Rank C.

**Found by** a model that listed the manual's limits. [The other cases](../fixed/jobs-without-wake.md) are fixed.

**Cause.** sidekiq-cron stores its rules, not its next time. Behind a proxy, another worker that waits on a list [passes for an idle thread](../fixed/sidekiq-job-hidden.md) until the next heartbeat.

**Not attempted.** The rules may be in Fugit's own dialect or in English, which the node cannot read. A `wake-at` file or a scheduled call serves meanwhile, and an `awake-until` file for the second case.

**Test.** `TestAJobOfSidekiqCronGetsItsWake` in `internal/host`, expected to fail.
