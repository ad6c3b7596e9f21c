# A home that came back at once with a damaged log left the app's workers down until a visitor came.

Status: fixed. Rank C.

**Found by** the core's tester, a model, with one flipped bit. `62b2aab3` has it too.

**Cause.** The other replicas left the boot to an owner that was up. That one could not read that it had workers.

**Fix.** They ask the owner which of its open stacks it does not run, and boot one if a quorum confirms that the same epoch is still open. That needs nothing of the owner's disk.

**Cost.** One call every 10 s from a node to each owner of its awake stacks with workers. An owner of an earlier release does not answer, and is trusted as before.

**Test.** `TestWorkersAreRevivedThoughTheirHomeIsBackAndUnaware`.
