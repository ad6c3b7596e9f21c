# A running or sleeping app reads a damaged file of its release until the daily check or its next boot.

Status: open. Rank B.

**Found by** the developers, who are models.

**How it shows.** The disk changes a byte of a release's file without an error, and the app serves it. Releases that [share the file](../../design/shared-release-files.md) all have it.

**Cause.** Apps read these files straight from the node's file system.

**Done.** Sites check what they serve, and [a boot is checked](../fixed/damaged-release-boots.md). So are a deploy's trial boot and a command (`TestACommandAndARollbackHaveTheirFilesChecked`), and [what enters a persisted folder](../fixed/rollback-persists-damaged-file.md). Wakes are not, and a boot or command does not wait over a second for its check.

**Tried.** Only a check of each read closes the gap.

| Way | Result |
|---|---|
| fs-verity, or dm-verity | The kernel that the tests run on has neither, so the code could not be run once |
| Check the release at each wake | Measured on four busy cores, with warm caches: 0.24 s for Express with two drivers (3,553 files, 23 MB), and 1.7 s for Next.js (12,466 files, 351 MB). A wake has 0.5 s in all, and an app that stays awake would gain nothing |
| Serve releases through the node, with the sums that sites have | Not built. Apps would no longer share their packages' pages, and images know mapped files by their place on the disk |
| A compressed image for each release, whose blocks have sums | Not built. It would undo both borrowing and the pool |

Damage to a shared package now [ends for all apps once it is found](../fixed/pooled-damage-waits-for-sweep.md), also by any deploy that brings the same file.

**Plain Linux does the same.** ext4 serves a changed byte too, as it would of `/usr` or of `tidewell` itself. A file system that keeps sums of its data gives an error in its place.

**Tests.** `TestAnAppCannotReadAFileThatHasChangedOnTheDisk` is expected to fail. `TestDamageIsMendedInPlace` covers the check.
