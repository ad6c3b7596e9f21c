# An app with a worker never slept if it had many hashes named like `user:ID:meta`.

Status: fixed. Rank C.

**Found by** a tester, a model, on three nodes.

**How it showed.** With 500,000 of them the app was awake after 120 s, and the node had sent Redis 4.4 million commands.

**Cause.** Each was read as a BullMQ queue, in five round trips. The read ran out of time, which counts as a job, and began again.

**Fix.** One `EXISTS` asks whether any of a scan's 10,000 names has a list or set of jobs. Only a batch that has is halved, down to its queues.

**Not chosen.** A scan for those lists themselves would be shorter, but can miss a queue whose only job moves from one to the next meanwhile.

**Cost.** Up to 28 more commands for a queue that has jobs.

**Test.** `TestKeysThatOnlyLookLikeQueuesCostFewCommands` in `internal/host`.
