# `PORT=70000` or `PORT=abc` was accepted and ignored.

Status: fixed. Rank C.

**Found by** a tester, a model, at `5ca15c95`.

**How it showed.** The app got 8080.

**Cause.** A value that did not parse counted as none.

**Fix.** A change that brings one is refused. An app that has one already can still be deployed and rolled back. A blank and 0 still mean any port.

**Cost.** A home that is not yet upgraded still accepts it.

**Test.** `TestAPortThatWouldBeIgnoredIsRefused`.
