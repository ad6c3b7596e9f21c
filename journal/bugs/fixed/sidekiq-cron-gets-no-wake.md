# A sleeping app was not woken for a sidekiq-cron rule in English, in Rails' own time zone or in one of the gem's namespaces.

Status: fixed. Rank C.

**Found by** a model that listed the manual's limits. [The other cases](jobs-without-wake.md) are fixed.

**Cause.** sidekiq-cron stores its rules, not its next time.

**Fixed** for rules of five or six plain fields. The stack wakes when one is due, and stays up until the gem has enqueued it, or has given up after its minute.
We ran the gem's 1.8, and only read its 2.

A tester, a model, found no wake for the days `7-2`, which are now read, and one at the wrong hour under `TZ=:Asia/Tokyo`. We could not install the gem to see how it reads that form, so that zone now counts as unknown.

**What failed.** Rules stay in Redis when the gem is removed, so we rested one that had missed a time. A tester showed that a new rule or a pause then cost 30 minutes of runs. The guess is gone.

**Cost.** An app with a rule for every minute hardly sleeps. A rule whose gem is gone wakes its app until it is deleted.

**Fixed since.** Rails' `config.time_zone` is not in Redis, so under it a daily job never ran. With no `TZ` and no zone in the rule, the stack now wakes at that time in each of the world's 40 offsets, which can keep it awake for a sixth of the day.
English, Fugit's `L` and `#`, and more than 1,000 rules [keep it awake](../../design/timed-work.md). We had feared for apps that use `wake-at` for those: they now give `--sleep-anyway`. No key lists the gem's namespaces, so a scan finds them.

**Tests.** `TestAJobOfSidekiqCronGetsItsWake`, `TestSidekiqCronIsReadInEachOfItsNamespaces`, `TestARuleOfSidekiqCronIsRead` and `TestARuleOfSidekiqCronIsDueUntilItIsEnqueued`.
