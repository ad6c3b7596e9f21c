# Pointers of Git LFS were deployed as the files.

Status: fixed. Rank B.

**Found by** a tester, a model, at `62b2aab3`.

**How it showed.** From a client without LFS, a picture was served as 129 bytes of text.

**Cause.** Git passes over a filter that is not set up, without an error.

**Fix.** `deploy` refuses a pointer among the files to upload, if a `.gitattributes` above it names LFS. That covers a URL, the user's own clone and an unpacked archive, but not a Dockerfile's build.

**Test.** `aCheckoutIsWholeOrRefused`, a case of `TestBuilds`.
