# The Debian package lacked the changelog, which its manual says to read before an upgrade.

Status: fixed. Rank C.

**Found by** a tester, a model, at `004b184f`.

**Cause.** Only `docs` was copied.

**Fix.** The package also has the changelog. Links that lead out of `docs`, most of them to the journal, work only in the source.

**Test.** `TestThePackagedBinaryWakesAnAppOutsideTheCheckout` in `test/ops`.
