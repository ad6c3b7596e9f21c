# An app with hundreds of megabytes of shared memory can take over 500 ms to wake, since all of it is loaded.

Status: open. Rank C9.

Found by a tester of the engine's fixes, a model. It came with [a fix](../fixed/held-calls-interrupted.md), and is not in `5369cf9`.

**How it showed.** With 600 MiB, wakes took 0.5 to 1.0 s, against 0.02 s. At `ab82834d`, five took 0.19 to 0.22 s on 32 cores.

**Cause,** from reading. All shared anonymous memory of an app is loaded before it runs, so that no call on it need be held.

**Test.** `images/shared_memory_slow.py` in `test/known`, expected to fail. It counts the pages that a wake has loaded.

**Not fixed,** since paging it means refusing `mremap` and `MADV_REMOVE` on it, which any app may call. It is streamed only after the rebuild and the working set; the disk alone needs 0.2 s for 600 MiB.
