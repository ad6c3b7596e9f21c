# Hundreds of downloads on a full link got more of their number broken off than on a plain server.

Status: fixed. Rank C.

**Found by** a tester, which is a model, at `193cba1`: with 400 downloads on a link of 200 Mbit/s and a plain queue of 20 ms, up to 304 were cut, and 15 of a neighbour's 20 WebSockets.

**Fixed:** the node no longer cuts streams itself. See [overload](../../design/overload.md). In 13 runs since, the neighbour lost no WebSocket and no write.

**What the kernel still cuts.** The first three of those runs cut nothing. The other ten, on a busier machine, each cut 2 to 14 of about 1,100 downloads.
In the four that were traced, the home's `write` failed with `ETIMEDOUT`, towards clients as well as towards entries.

**Its cause.** The machine's own queue refuses every packet of an unlucky connection, and the kernel gives it up after `tcp_retries2` tries.
That could hit a neighbour's large response too. A fair queue such as `fq_codel` should prevent it, but was not tried.

**Test.** `proxy/full_link_cuts_downloads.py` in `test/known`. On a link of 20 Mbit/s with a plain queue of 20 ms, three runs cut 147 to 194 of 400 downloads in 40 s. Each time the kernel's `TCPAbortOnTimeout` was the same number, which supports that cause.
A queue that refuses no packet cut none, and nor did one run at 200 Mbit/s. The kernel of these runs has no fair queue.

**Twin.** The script now also puts the same load on the same app with no node in front. That lost 251 of 400 downloads, and the node 178, of which the kernel accounts for all. It fails if the node cuts more than the kernel gave up, or twice the twin's number.
