# An image with Node 12 could not boot.

Status: fixed. Rank C.

**Found by** a tester, a model, at `3674944e`.

**Cause.** The shim that every Node loads used `?.` and `??`.

**Fix.** It is written in the syntax of Node 8, and does nothing below 12. It was run on 10 and 12.

**Test.** `TestNodesShimHasNoSyntaxThatAnOldNodeRefuses`.
