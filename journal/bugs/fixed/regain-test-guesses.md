# The test of regained device numbers failed beside thousands of other mounts.

Status: fixed. Rank C.

**Found by** a model, in [a run of the long tests](../../runs/long-tests-again.md).

**Cause.** The test took numbers 1,000 to 3,000 above its own for free. A mount gets the lowest gap, which says nothing of those above. The node was right not to get them.

**Fix.** The test finds free numbers by mounting, and asserts the same within the same minute. Beside 3,500 mounts above a gap the old one failed, and the new one passed at its fourth try.

**Test.** `TestARestartedNodeRegainsTheNumbersThatAreFree`.
