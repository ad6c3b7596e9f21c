# A client that was sent a signal said that it had lost the node.

Status: fixed. Rank C.

**Found by** a model, as a lead.

**Cause.** Every call without an end counted as lost, also one that the client had given up.

**Fix.** It says "interrupted", and still whether the app may have been changed.

**Test.** `TestAnInterruptedClientDoesNotBlameTheNode`.
