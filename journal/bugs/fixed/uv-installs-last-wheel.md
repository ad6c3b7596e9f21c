# A deploy with uv ran the last build's wheel, if that had been built again under the same version.

Status: fixed. Rank B.

**Found by** a tester, a model, with a wheel in the app's folder and `find-links`. We then saw the same of one on a web page that gives no sums.

**Cause.** [The cache kept uv's wheels](build-cache-keeps-built-code.md), on the belief that a sum or a server vouches for each. But the lock has no sum for these, and uv installs a wheel whose name and version it knows without asking.

**Fix.** Only the wheels of PyPI are kept, which never gives a name to another file.

**Not taken.** Dropping uv's `.rev` files mended only the local wheel. `--reinstall` mended both, but not for an app's own build command.

**Cost.** Wheels from any other index, also a mirror of PyPI, are downloaded for each build.

**Test.** `TestNothingThatWasBuiltFromADownloadIsKept`.
