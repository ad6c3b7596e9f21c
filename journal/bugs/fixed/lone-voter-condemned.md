# A lone node gave up its replica for the empty one of a node that had just joined.

Status: fixed. Rank A.

Found by the tester of quorums, a model, as `old_point_condemns_present`.

**How it showed.** One bad byte in an old point took the app down for good once other nodes joined.

**Cause.** A damaged replica waited for a better copy whenever its group had another member, even a learner that it was itself filling.

**Fix.** The only voter is reloaded instead. [The copy failed for longer.](../fixed/damaged-point-stops-copies.md)

**Cost.** Each failed copy interrupts the app.

**Test.** `TestALoneVoterIsNotGivenUpForALearnerThatHasNoCopy`.
