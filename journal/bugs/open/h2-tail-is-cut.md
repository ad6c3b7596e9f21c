# An HTTP/2 client that needs over two minutes to read what is already in its own socket can fail before the end of a download.

Status: partly fixed. Rank C.

**Found by** a tester of the clients and connectors, a model: `clients4/h2_tail_is_cut.py`. `5369cf9` has it too.

**How it showed.** A client with a window of 4 MB read 8 KB/s, and was cut with 1.0 of 1.5 MB.

**Cause.** The whole response was in the kernel's buffers, so the connection counted as idle and was closed. The client's next window update brought a reset, which dropped the rest. It is the loss of [the last words](../fixed/last-words-lost.md) in another place.

**Fix.** A client's connection that is closed with bytes unsent lingers, whatever closed it. What the client sends is dropped until it has taken them all, by the same measure of a slow reader, and for a minute more.

The tester's script was not rerun, for want of its `h2` package. A client that does the same without TLS got 1.06 MB before the fix, and all of it after.

**What it could harm.** A client that has stopped reading keeps a descriptor for up to an hour more, though no stack awake. A connection that is cut for a failure does not linger, so that it still ends with a reset.
Nothing lingers once the node has stopped.

**What remains.** A second tester, a model, gave the client a buffer that holds the whole tail. With nothing unsent the connection does not linger, so a later window update fails, and the client gives up with an error.
The node cannot see what a client has read. To linger after every close would hold a descriptor for each, and change how refused uploads end. That was not tried.

**Test.** `TestAClosedConnectionDeliversItsTailToAClientThatSendsAsItReads`. `proxy/h2_tail_in_own_buffer.py` in `test/known` shows what remains, and is expected to fail.
