# An orderly stop cut downloads that had only to leave the node's sockets.

Status: fixed. Rank C.

**Found by** a tester, a model: 4 of 12 files of 5 to 7 MiB when the home stopped, and 4 of 4 over HTTP/2 when the entry did.

**Cause.** A response was over for the node once it was in the socket's buffer, so the node exited. The entry then gave the home up, or the client's next frame brought a reset.

**Fix.** Within the stop's 10 s, a home waits until its entries have taken the last bytes, and an entry for its closed connections that still deliver.

**Cost.** A stop beside slow downloads takes those 10 s.

**Tests.** `TestAStoppingHomeWaitsUntilItsEntryHasTheLastResponse`, `TestAClosedConnectionDeliversItsTailToAClientThatSendsAsItReads`.
