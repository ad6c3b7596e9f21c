# A reverted file was older than the one that it replaced, and a copied package was dated 2000.

Status: fixed. Rank B.

**Found by** a tester, a model, at `3674944e`.

**How it showed.** A revert was deployed while the bad change still built. The page got its time of two releases ago, so a server that goes by `If-Modified-Since` answered 304 to all who had the bad page.
And where a folder took the place of a link to equal files, as from pnpm to npm, those were dated 1 January 2000.

**Causes.** A build borrows unchanged files from the release that was current as it began. And a file behind a link has no mask, so the pool's time was taken for its own.

**Fix.** If the app has got a release since a deploy began, the home compares the new files with the current ones, and dates each that differs and is not newer a second after. Nothing is borrowed from behind a link.

**Cost.** Such a deploy, and each of an earlier client, lists both releases, and packs the new one again if it finds a file. A rollback still brings back its release's own times.

**Tests.** `TestARevertThatWasBuiltBesideItsDeployIsNewerThanIt`, `TestAFileIsNotBorrowedFromBehindALink`.
