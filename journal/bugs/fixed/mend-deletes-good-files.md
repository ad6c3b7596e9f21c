# The mending of a release deleted good files.

Status: fixed. Rank A.

Found at `193cba1` by a tester, a model.

**How it showed.** A start failed while visitors held all of the node's descriptors. Afterwards the app answered 404 for some of its own files.

**Cause.** A file that could not be opened counted as damaged. It was removed, and its successor could not be made.

**Fix.** Damage needs proof, and the successor is whole before it takes the name. See [giving-up](../../design/giving-up.md).

**Tests.** `TestAMendThatIsShortOfDescriptorsRemovesNothing`.
