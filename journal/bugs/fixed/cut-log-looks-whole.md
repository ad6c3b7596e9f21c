# A replica's log whose read failed halfway looked whole, and gained an empty line.

Status: fixed. Rank C.

**Found by** a tester, a model, who traced the nodes' "superfluous response.WriteHeader" lines to it by reading.

**Cause.** The error was written as JSON behind the lines, in a response that had begun with 200. The node that had asked took it for one more line, and the clean end for the log's.

**Fix.** Such a response is broken off, so `logs` says that this node's lines may be missing.

**Test.** `TestALogWhoseReadFailsHalfwayDoesNotLookWhole` in `internal/front/api`.
