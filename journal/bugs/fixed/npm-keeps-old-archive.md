# With npm, a redeploy ran the old code of a local archive that had changed while its lock had not.

Status: fixed. Rank B.

**Found by** a tester, a model, as a lead. npm then showed it outside a node: with the last build's cache it installed the old code, and without it failed with `EINTEGRITY`. pnpm 10 fails either way.

**Cause.** npm looks the lock's sum up in its cache, and never opens the archive. [Yarn did the like](yarn-keeps-old-archive.md).

**Fix.** The cache is emptied first if the lock names a local archive, so the build fails as a clean one does.

**Cost.** Such projects download everything at each build.

**Test.** `TestNpmsCacheIsKeptOnlyForDownloads`.
