# A folder whose packages were left out of the upload was not built.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** With `node_modules` in `.tidewellignore`, the deploy succeeded and ran an old `dist/`.

**Cause.** Detection looked at the disk, and did not know the patterns.

**Fix.** Whether a folder brings its packages or its program is judged by what is uploaded.

**Test.** `TestPackagesThatAreNotUploadedAreInstalled`.
