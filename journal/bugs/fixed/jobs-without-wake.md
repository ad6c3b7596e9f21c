# Jobs under a namespace, in another database or behind a rate limit slept with no wake.

Status: fixed. Rank C.

**Found by** a model that listed the limits in the manual and the journal. Each was shown with keys planted in a real Redis.

| The job | Cause | Fix |
|---|---|---|
| In a database other than 0 | Only the first was read | Each that has keys is |
| Of Sidekiq under a namespace | Only the plain names were read | Namespaces are found by a scan, as BullMQ's prefixes are |
| Behind BullMQ's rate limit | After a minute it passed for one that no worker takes | The end of the limit is a wake |
| Queued, and over 8 MiB | The error of its read was dropped | It counts as due while the workers start |
| Due while the app does not boot | The wake was dropped, so as not to repeat for ever | The app is woken again after an hour, as is any failed app with workers |

**Left.** [Two cases](sidekiq-cron-gets-no-wake.md) were fixed later. In an earlier release's image that has a password, only database 0 is read.

**Cost.** Three scans of the keys in place of one, [later made one again](large-cache-never-sleeps.md). A broken app with work to do wakes each hour.

**Tests.** `TestAJobGetsItsWakeWhereverItWaits`, `TestAQueuedJobThatIsTooLargeToReadCounts` and `TestAnAppThatFailedAtItsWakeIsWokenAgainLater` in `internal/host`.
