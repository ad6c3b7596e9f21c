# The bounds on number dropped marks and ways back before automatic points, and said nothing

Status: fixed. Rank A.

**Found by** a tester of plain use, a model.

**How it showed.** After 32 `env set`, a `before restore` point was gone, and `history` said only that points stay for 7 days.

**Cause.** `beyondBounds` spared only 15 labels, and what it dropped passed for outlived.

**Fix.** Automatic points go first. `History.Thin` is the one place that drops points, and notes any that goes early.
At first only `history` told of that, afterwards. Now the `mark`, deploy, restore or rewind that crowds a mark out names it.
The first fix also left the last 10 releases out of the count, so a state could hold 40 and only 2 automatic points. They count again.

**Cost.** An app whose marks name 20 older releases keeps automatic points only for its last 10.

**Test.** `TestManyDeploysAndLabelsPushOutNeitherARecentLabelNorItsRelease` and `TestNoBoundOnNumberDropsAMarkThatNoVerbHasNamed`.
