# With Yarn 1, a redeploy ran the old code of a local archive that had changed.

Status: fixed. Rank B.

**Found by** the seeded test of redeploys.

**How it showed.** After `lib.tgz` changed under the same version, the app kept the old library. A clean build had the new one.

**Cause.** Yarn 1 takes such a package from its cache without reading the archive, and we keep that cache as downloads.

**Fix.** The cache is emptied first, unless a lock file names only downloads.

**Cost.** Such projects download everything at each build.

**Test.** `TestARedeployGivesWhatACleanBuildGives` (long), `TestYarnsCacheIsKeptOnlyForLockedDownloads`.
