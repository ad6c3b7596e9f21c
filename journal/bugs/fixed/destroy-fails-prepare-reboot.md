# `prepare-reboot` failed if an app was destroyed while it ran.

Status: fixed. Rank C.

**Found by** a model, by reading, and then shown in the simulation.

**Cause.** The verb lists the node's stacks, and then stops each. One that had gone in between counted as a failure.

**Fix.** Excusing one error would not do, since it depends on the step that the destruction overtakes. After any failure the verb asks whether the stack is gone, and so does a node's stop before it warns.
Of the other walks over all stacks, by reading, a drain counts what is left, and the sweeps put their deletions off to the next round.

**Test.** `TestAStackThatIsDestroyedMeanwhileFailsNoPreparationForAReboot`.
