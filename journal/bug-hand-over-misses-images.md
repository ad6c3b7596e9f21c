# A drain beside a restart or another drain can boot a stack and empty its cache, although whole images exist.

Status: open. Rank C5.

Found at `5369cf9` by the tester of a stack's life cycle, a model. It covers known bugs 25 and 27.

**How it showed.** In each case the stack woke on a node without images. A boot after a change of replicas, and a standby copy that failed on a missing layer,
were each seen without a script and may share the cause.

**Cause,** from reading. A leaving standby declines a wake without waiting for its copy (`stack/leaving.go`). `pushOrder` in `stack/push.go` prefers the former
home, which accepts copies although it has left. `planLeaving` can name a leaving node as successor.

**Test.** `lifecycle/drain_beside_restart.py`, `lifecycle/restart_after_hand_over.py` and `lifecycle/two_drains_boot.py` in `test/known`, expected to fail.
