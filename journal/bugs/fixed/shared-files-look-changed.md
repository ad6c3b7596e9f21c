# A deploy makes a running app's files look changed, and locks on a runtime's files cross apps.

Status: fixed. Rank B.

**Found by** a tester, a model, from the author's note. One refused redeploy called the listener of `fs.watchFile` in the version that served on. `193cba1` shares no files.

**Cause.** Releases share files as hard links, and a link changes `ctime`. All apps with one fetched runtime had its very inodes, since each was the first user of its own release.

**Fix.** [Masks](../../design/shared-release-files.md#masks) give each release inodes of its own.

**Tests.** `TestBuilds/shares`, `TestMasksAreMendedWithTheirFilesAndAnUploadLendsNothing`.
