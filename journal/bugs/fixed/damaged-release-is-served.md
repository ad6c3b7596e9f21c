# A running or sleeping app reads a damaged file of its release until the daily check or its next boot.

Status: closed. Rank B.

**Found by** the developers, who are models.

**How it shows.** The disk changes a byte of a release's file without an error, and the app serves it. Releases that [share the file](../../design/shared-release-files.md) all have it.

**Cause.** Apps read these files straight from the node's file system.

**Done.** Sites check what they serve, and [a boot is checked](../fixed/damaged-release-boots.md). So are a deploy's trial boot and a command (`TestACommandAndARollbackHaveTheirFilesChecked`), and [what enters a persisted folder](../fixed/rollback-persists-damaged-file.md). Wakes are not, and a boot or command does not wait over a second for its check.

**A way.** Only a check of each read closes the gap: fs-verity where the file system has it, or a mount that the node serves. The kernel that the tests run on lacks the first, and the second is a redesign.

**Closed: plain Linux does the same.** ext4 serves a changed byte too, as it would of `/usr` or of `tidewell` itself. It belongs with disks that lie.

**Tests.** `TestDamageIsMendedInPlace` in `internal/stack/bundle`.
