# A signal whose handler lacks `SA_RESTART` can make `syncfs` or `sync_file_range` fail with `EINTR`.

Status: open. Rank C.

Found at `193cba1` by a tester, a model: 93 of 3,000 calls under a timer of 500 µs, with no sleep. Plain Linux never does that.

**Cause.** FUSE [does not pass these calls on](../../design/volume.md#syncs-that-fuse-does-not-pass-on), so seccomp holds them, and a signal ends a held call until the node has received it.

| Option | Why not |
|---|---|
| Receive the call sooner | Tried in C, under that timer. An ordinary listener let 4,589 of 100,000 calls fail. A real-time one with `SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP` still let 275, and 232 on the caller's processor: a signal can come before any listener is woken. The others were not built |
| Refuse them, like [the memory calls](../fixed/held-calls-interrupted.md) | They have no fallback. PostgreSQL's recovery and `sync -f` would always fail |
| Let them through | They would report as durable what is not |
| `FUSE_SYNCFS` | Only `fuseblk` mounts get it, from Linux 6.18, and go-fuse 2.12 has no handler for it. With both, it is the cure for `syncfs` |
| Let them through, and count them by a tracepoint for the gate | That puts every system call of the machine on the slow path |

**Why it is still open.** The error is loud, a retry is right, and the node completes the sync before the stack's next output even so.

**Tests.** `TestHeldCallsAreServedWhileTheNodeGetsSignals` shows that none fails with `SA_RESTART`. The way `cut-short` in `test/faults/sync_test.go` shows that one that is cut short loses nothing.
`TestNoSignalFailsASync` is expected to fail.

**It is a loud failure, and no wrong answer:** the call is safe to repeat, and never succeeds falsely.
