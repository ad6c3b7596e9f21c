# An HTTP/2 client that needed over two minutes to read what was already in its own socket could fail before the end of a download.

Status: fixed. Rank C.

**Found by** a tester of the clients and connectors, a model: `clients4/h2_tail_is_cut.py`. `5369cf9` has it too.

**How it showed.** A client with a window of 4 MB read 8 KB/s, and was cut with 1.0 of 1.5 MB.

**Cause.** The whole response was in the kernel's buffers, so the connection counted as idle and was closed. The client's next window update brought a reset, which dropped the rest. It is the loss of [the last words](../fixed/last-words-lost.md) in another place.

**Fix.** A client's connection that is closed with bytes unsent lingers, whatever closed it. What the client sends is dropped until it has taken them all, by the same measure of a slow reader, and for a minute more.

The tester's script was not rerun, for want of its `h2` package. A client that does the same without TLS got 1.06 MB before the fix, and all of it after.

**What it could harm.** A client that has stopped reading keeps a descriptor for up to an hour more, though no stack awake. A connection that is cut for a failure does not linger, so that it still ends with a reset.
Nothing lingers once the node has stopped.

**A buffer that holds the whole tail,** found by a second tester, a model. With nothing unsent the connection did not linger, so a later window update failed.
The node cannot see what a client has read. So an HTTP/2 connection now lingers until its client closes, or has had the time to read all of it at 1 KB/s, up to an hour. One that has carried under 60 KB does not, nor one of HTTP/1, whose refused uploads end as before.
The connections that linger on a port may take a sixteenth of the node's descriptors. Past that the oldest is closed.

**Tests.** `TestAClosedConnectionDeliversItsTailToAClientThatSendsAsItReads`, `TestAClientThatHoldsAWholeDownloadMayReplyUntilOthersNeedItsPlace`, and `proxy/h2_tail_in_own_buffer.py` in `test/known`.
