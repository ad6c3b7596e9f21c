# On an upgraded connection through a node that is not the home, a slow reader that still sends can lose megabytes of what its peer sent before closing.

Status: partly fixed. Rank B6.

**Found by** a tester of clients and connectors, a model: `clients3/clients_last_words_lost.py` and `clients3/outbound_answer_lost.py`. `5369cf9` has both.

**How it showed.** A client sent 1 MB on an upgraded connection, saw it acknowledged, and closed. An app that read slowly and sent pings got a sixth of it.
An outside server answered 413 in mid-upload and closed, and the app missed the answer in 81 of 500 calls. With no node between, it missed none.

**Cause.** Three loops copied between two sockets: `duplex.Splice`, the gateway's for outbound connections, and the relay for connections that reach a database before it has booted.
When a write failed, each reset both sockets, with the other direction's bytes unread or unsent. [An earlier fix](bug-goodbye-is-cut.md) mended one direction of one loop, and nobody looked for the others.
The relay's case was found by reading.

**Fix.** There is one loop now, `duplex.Splicer`, and it treats both sides alike. After a failed write the closed side is read to its end, that is delivered, and only then is the other side closed.
What it sends meanwhile is dropped, so that a program which writes before it reads gets to its read.

**A design that was dropped.** The earlier fix went on dropping the survivor's bytes for a minute. For outbound connections that would have let an app log into a closed socket for that long with no error.
Now its writes fail as soon as it has all the last words, as they would with no node between.

**A first version fell short.** It gave each write of the last words a minute. A second tester, a model, read 8 KB/s and was cut with megabytes unread (`break-front2/slow_reader_loses_last_words.py`):
the kernel lets a write go on only when a third of its buffer is free. The minute now counts from the last acknowledgement.

**Still open.** Through a second node, a reader at 8 KB/s got about half of 9 MB, in either direction. That node takes nothing for over a minute while its own write is blocked, so the first one sees no progress.
The same reader at the home gets everything.

**Cost.** A side that has stopped reading learns of the other's end up to a minute later. Outbound connections are now reset, not ended, when the node is killed.

**Tests.** `TestASideThatStillSendsGetsTheLastWordsOfOneThatHasClosedAndThenFails` and `TestWhatTheNodeHasTakenArrivesThoughItsSenderHasClosed`, and with the tag `long` `TestASlowReaderGetsAllTheLastWordsForAsLongAsItReads`. The relay has no test of its own for this.
`proxy/slow_reader_loses_last_words.py` in `test/known` shows what remains, and is expected to fail.
