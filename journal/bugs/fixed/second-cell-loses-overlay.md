# An app that started beside a command could see new device numbers on its release's files after a wake.

Status: fixed. Rank C.

**How it showed.** In five minutes of planned steps a node warned once that it could not keep an app's overlays: "invalid argument". That stack had had a deploy and a command in the same second.

**Cause.** The cells of a stack share one overlay over a release that other stacks use too. Only the first cell's mount was remembered, and Linux copies a mount only from within its own namespace.
So a later cell's could not be kept for the wake. And once the first cell had ended, a third got a new overlay, whose file locks the second would not see.

**Fix.** Each cell's own mount is remembered, at the cost of one descriptor for each later cell.

**Test.** `TestAReleaseKeepsItsNumberAfterTheCellThatMountedItHasEnded` failed with the same error.
