# A drain beside a restart or another drain can boot a stack and empty its cache, although whole images exist.

Status: fixed. Rank C5.

Found at `5369cf9` by the tester of a stack's life cycle, a model. It covers known bugs 25 and 27.

**How it showed.** In each case the stack woke on a node without images. A boot after a change of replicas, and a standby copy that failed on a missing layer,
were each seen without a script and may share the cause.

**Cause.** A leaving standby declines a wake without waiting for its copy (`stack/leaving.go`). `pushOrder` in `stack/push.go` prefers the former
home, which accepts copies although it has left. `planLeaving` can name a leaving node as successor.

**Fix.** Three changes, one for each cause.

- A leaving standby holds requests until its successor has the images, as a leaving home does. Both ask the others by a call that waits for nothing, so two leavers cannot wait for each other.
- A node that is leaving or stopping takes no copies, so the sender goes on to the next replica.
- A surplus replica hands over to a node that is not draining.

Known bug 27, the missing layer, was never reproduced. One way to it is closed: a receiver read the state and then asked whether the stack was idle, so it could prune the images of a session that had sealed in between.

**Cost.** When all nodes stop at once, none takes the others' copies. They are made after the restart.

**Test.** `TestALeavingStandbyHoldsRequestsForItsSuccessorOnceTheHomeIsGone`, `TestAStoppingHomeLeavesNoImagesWithAReplicaThatIsLeaving` and `TestASecondDrainHandsOverToANodeThatStays`. The finds were `drain_beside_restart`, `restart_after_hand_over` and `two_drains_boot`.
