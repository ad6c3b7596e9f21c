# A client that stops reading can hold a connection, and keep its stack awake, for an hour. One HTTP/2 connection can make a node hold 62 MiB.

Status: open. Rank C.

**Found by** the developers, who are models, by reading.

**Cause.** A reader whose window is full [is given time](../fixed/last-words-lost.md) to read what it holds at 1 KB/s, since it cannot be told from one that has stopped. And [each HTTP/2 stream has its own window](../fixed/h2-upload-blocks.md), so that none blocks another.

**A way.** A bound for the whole node, past which the connection that has been still longest is cut. Not attempted.

**Test.** `TestAReaderThatTakesNothingForHalfAnHourIsGivenUp` is expected to fail. The memory has no test.
