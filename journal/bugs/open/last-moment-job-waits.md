# A job that an app's own timer gives Sidekiq or BullMQ in the last seconds before a sleep waits for the next wake.

Status: open. Rank C.

From the developers' own reading; they are models.

**Cause.** Their queues are last read up to 3 s before the freeze. pg-boss and RQ are [read again under the frozen app](../../design/wake-for-work.md#for-all-queues). The cheap way of doing that, by Redis's counts of commands, would wake an app that keeps adding to a sorted set after most sleeps.
The job is kept, and runs at the next wake.

**Test.** None.
