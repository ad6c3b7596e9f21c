# A sleeping app is not woken for a sidekiq-cron rule in English or in Rails' own time zone, and a new job of a Sidekiq behind a proxy can be frozen with no wake.

Status: partly fixed. Rank C.

**Found by** a model that listed the manual's limits. [The other cases](../fixed/jobs-without-wake.md) are fixed.

**Cause.** sidekiq-cron stores its rules, not its next time. Behind a proxy, another worker that waits on a list [passes for an idle thread](../fixed/sidekiq-job-hidden.md) until the next heartbeat.

**Fixed** for rules of five or six plain fields. The stack wakes when one is due, and stays up until the gem has enqueued it, or has given up after its minute.
We ran the gem's 1.8, and only read its 2.

A tester, a model, found no wake for the days `7-2`, which are now read, and one at the wrong hour under `TZ=:Asia/Tokyo`. We could not install the gem to see how it reads that form, so such an app is woken both in that zone and in UTC.

**What failed.** Rules stay in Redis when the gem is removed, so we rested one that had missed a time. A tester showed that a new rule or a pause then cost 30 minutes of runs. The guess is gone.

**Cost.** An app with a rule for every minute hardly sleeps. A rule whose gem is gone wakes its app until it is deleted.

**What remains.** English, Fugit's `L` and `#`, and the gem's own namespaces are not read. Rails' `config.time_zone` is not in Redis, so a rule that names no zone is read in `TZ`.
Staying awake for a rule that is not understood would end the sleep of apps that use `wake-at` for it. An `awake-until` file serves behind a proxy.

**Tests.** `TestAJobOfSidekiqCronGetsItsWake` and `TestARuleOfSidekiqCronIsDueUntilItIsEnqueued`. The end of `TestARuleOfSidekiqCronIsRead` is expected to fail.
