# A client that writes much into a tunnel and closes without reading loses a part of its input, as it does with no tunnel.

Status: closed. Rank B.

**Found by** the developers, who are models, by reading.

**How it shows.** The server gets a part of the input, and then a reset, 2 s after a reply has failed. None of the rest had been answered.

**The twin.** A client sent 2,000 commands of 4 KB straight to a plain server on loopback. All of its writes succeeded.

| It then | Rows in PostgreSQL 15 | Items in Redis |
|---|---|---|
| Closed without reading, three runs | 923, 952, 903 | 932, 932, 932 |
| Ended its sending side, and read to the end | 2,000 | 2,000 |

A close with replies unread is a reset, at which the client's own kernel drops what it has not sent. No tunnel can deliver that.
Waiting longer for the rest would only run a dead client's statements later, and hold its locks.

**Tests.** `TestASlowServerGetsAllThatASessionsCallerSent` read 32 MiB from a caller that had closed, which no socket does. In its place are the twin,
`TestACallerThatClosesOnUnreadRepliesLosesInputWithNoSessionToo`, and `TestASlowServerGetsAllFromACallerThatWaitsForItsEnd`.
