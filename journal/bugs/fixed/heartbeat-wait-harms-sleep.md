# The wait for Sidekiq's heartbeat lost wakes, froze work, and made a stopping node lose caches

Status: fixed. Rank A. It was never released.

**Found by** a tester of the proxy's fixes, a model: `break-proxy/sidekiq_wait_loses_wake.py`, `sidekiq_wait_freezes_work.py` and `sidekiq_waits_block_stop.py`.

**How it showed.** A job wrote `wake-at` just as a sleep was ordered, and 4 apps of 4 missed that time. Work that had run for seconds was frozen as idle.
A node with 72 apps that kept adding jobs took 93 s to stop, and 29 of their caches were lost.

**Cause.** A fix for [a hidden job](../fixed/sidekiq-job-hidden.md) made each look at the queues wait up to 15 s for a heartbeat. The app's wishes and its use of the processor were read before that wait.
The last look also held one of the node's few turns to save, and the stacks that waited for a turn could not hear the order to stop.

**Fix.** The wait is undone, and the smaller bug is open again. The wishes are now read after the queues, since a scan of a large cache takes time too.

**What it could harm.** Only what the wait had mended.

**Tests.** `TestALookAtTheQueuesAwaitsNoHeartbeat` and `TestAWishThatIsWrittenWhileTheQueuesAreReadCounts`.
