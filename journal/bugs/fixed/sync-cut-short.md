# A signal could end `sync()` before it had done anything, and C's `sync` does not say so.

Status: fixed. Rank A5, known 1.

**Found by** a developer, a model, who measured one lost call in 200 under a 100 ms timer. The manual carried it as a caveat.

**Cause.** FUSE tells its server nothing of `sync`, so a seccomp filter holds the call for the node. Until the node has received it, a signal without `SA_RESTART` takes it off the queue. No flag closes that window.

**Fix.** The node learns that a call began, and finishes the sync before the app can tell anyone: at the gate, and before each write to the database's volume.
It learns by an AIO poll of the listener, which the calling thread itself completes. `poll` and `epoll` do not serve, since they look again when their caller runs and the call is gone by then.
Receiving sooner only narrows the window, and a preloaded `sync` misses static programs. On a machine with no AIO context left, every output syncs.

A call that came while the poll was being armed [could still hide a later one](sync-unseen-while-arming.md).

**Cost.** One system call at each gate and database write. A call that was served cannot be told from a lost one, so it costs a second sync, usually of nothing.

**Tests.** `TestWhatWasSyncedSurvivesAKill` (`cut-short`), `TestASyncThatWasCutShortEndsBeforeTheNextCommit`.
