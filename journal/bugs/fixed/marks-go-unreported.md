# The bounds on number dropped marks and ways back before automatic points, and said nothing

Status: fixed. Rank A.

**Found by** a tester of plain use, a model.

**How it showed.** After 32 `env set`, a `before restore` point was gone, and `history` said only that points stay for 7 days.

**Cause.** `beyondBounds` spared only 15 labels, and what it dropped passed for outlived.

**Fix.** Automatic points go first. `History.Thin` is the one place that drops points, and notes any that goes early.

**Cost.** An app whose marks name 29 releases keeps only its latest automatic points. Its state can hold 40 releases.

**Test.** `TestManyDeploysAndLabelsPushOutNeitherARecentLabelNorItsRelease`.
