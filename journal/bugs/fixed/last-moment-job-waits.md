# A job that an app's own timer gives Sidekiq or BullMQ in the last seconds before a sleep waited for the next wake.

Status: fixed. Rank C.

From the developers' own reading; they are models.

**Cause.** Their queues were last read up to 3 s before the freeze. pg-boss and RQ are [read again under the frozen app](../../design/wake-for-work.md#for-all-queues). The cheap way of doing that, by Redis's counts of commands, would wake an app that keeps adding to a sorted set after most sleeps.

**Fix.** The count now only decides whether to read these two libraries' queues again. The seal names the first job's time, or the next second if one has been taken or the read fails.
An app that added nothing pays one `INFO`. One that did pays a scan, for at most a second more than twice the last look's time.

A thread of Sidekiq's whose wait runs out just after the freeze looks busy, which costs a needless wake. That needs a push in those seconds too, and was not measured.

**Test.** `TestAJobThatBullMQGetsAfterTheLastLookWakesItsStackWhenItIsDue`, with the libraries' keys planted. The real ones were not made to hit that moment.
