# A slow reader that still sent lost what its peer had sent before closing

Status: fixed. Rank B6.

**Found by** a tester of clients and connectors, a model: `clients3/clients_last_words_lost.py` and `clients3/outbound_answer_lost.py`. `5369cf9` has both.

**How it showed.** A client sent 1 MB on an upgraded connection, saw it acknowledged, and closed. An app that read slowly and sent pings got a sixth of it.
An outside server answered 413 in mid-upload and closed, and the app missed the answer in 81 of 500 calls. With no node between, it missed none.

**Cause.** Three loops copied between two sockets: `duplex.Splice`, the gateway's for outbound connections, and the relay for connections that reach a database before it has booted.
When a write failed, each reset both sockets, with the other direction's bytes unread or unsent. [An earlier fix](../fixed/goodbye-is-cut.md) mended one direction of one loop, and nobody looked for the others.
The relay's case was found by reading.

**Fix.** There is one loop now, `duplex.Splicer`, and it treats both sides alike. After a failed write the closed side is read to its end, that is delivered, and only then is the other side closed.
What it sends meanwhile is dropped, so that a program which writes before it reads gets to its read.

**A design that was dropped.** The earlier fix went on dropping the survivor's bytes for a minute. For outbound connections that would have let an app log into a closed socket for that long with no error.
Now its writes fail as soon as it has all the last words, as they would with no node between.

**A first version fell short.** It gave each write of the last words a minute. A second tester, a model, read 8 KB/s and was cut with megabytes unread (`break-front2/slow_reader_loses_last_words.py`):
the kernel lets a write go on only when a third of its buffer is free. The minute now counts from the last acknowledgement.

**So did the second.** Through a second node, a reader at 8 KB/s got about half of 9 MB, in either direction. That node takes nothing for minutes while its own write is blocked, so the first one saw no progress.
Acknowledgements are a coarse sign of reading: a full receiver is silent until it has read much of what it holds. So while its window is closed it now gets, beyond the minute, the time to read
all that it has taken at 1 KB/s, up to an hour. That needs no word between the nodes, and serves a reader behind a tunnel or somebody else's proxy too.

Reading the loop showed two more ways to the same loss. A reader that had said nothing for a minute after the other's clean end was closed with bytes unsent, and its next ping reset them.
And TLS gives its farewell 5 s, which a full buffer made look like a stalled reader. Both now wait for the delivery.

**Not chosen.** With no limit at all, an app that sends and never reads would stay awake for ever for a client that has left. Smaller buffers between nodes would cost every fast transfer, and only move the rate at which it shows.

**What it could harm.** A side that is alive, has bytes waiting and never reads again now keeps its connection, and so its stack awake, for up to an hour. One that has vanished with its window open keeps it for two minutes at most.
That was wrong for [commands and tunnels](../fixed/command-outlives-caller.md), which now end with their caller.
A reader of under 1 KB/s can still be given up, and then gets a reset. Outbound connections are reset, not ended, when the node is killed.

**Tests.** `TestASideThatStillSendsGetsTheLastWordsOfOneThatHasClosedAndThenFails`, `TestWhatTheNodeHasTakenArrivesThoughItsSenderHasClosed`, `TestAReaderThatIsFullHasTimeToReadWhatItHolds`,
`TestLastWordsThatAreUnsentOutlastTheLimitsOfAnEnd` and `TestARelayDeliversTheLastWordsOfAServerToAClientThatStillSends`. With the tag `long`, `TestASlowReaderGetsAllTheLastWordsForAsLongAsItReads`
and `TestASlowReaderBehindASecondNodeGetsAllTheLastWords`.
