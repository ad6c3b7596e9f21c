# A `sync()` that a signal cut short went unseen, if another had come while the node's poll was being armed.

Status: fixed. Rank A.

**Found by** the developer of [the first fix](sync-cut-short.md), a model, by reading the kernel. A test of the poll alone now repeats it within a second.

**Cause.** Arming holds a lock that the caller needs to complete the poll. The kernel then leaves it to a worker, and later calls too. The worker looks again, and finds none.

**Fix.** The poll watches an epoll, and the listener is put into that only once the poll is armed. So no call can meet the lock. One that comes before is covered by the sync that follows each arming.

**Cost.** One more descriptor for each program, and one needless sync when a program ends.

**Test.** `TestACallDuringTheArmingHidesNoLaterOne`.
