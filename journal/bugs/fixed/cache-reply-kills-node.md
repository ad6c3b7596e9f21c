# One odd reply on an app's cache port crashed its node, and then each node that took the app over.

Status: fixed. Rank B2.

Found at `5369cf9` by the tester of the guards between tenants, a model (`tenants/cache_reply_kills_nodes.py`).

**How it showed.** An app with a worker moved its Redis with `CONFIG SET port`, listened on 6379 itself, and announced an array of 2^60 elements.
At the idle check the node died with `makeslice: len out of range`. Two of three nodes were gone within a minute.

**Cause.** The node reads job queues from that port with go-redis, which trusts its server and allocates an announced length before it reads anything.

**Fix.** A wrapper around the connection reads each reply whole before the library sees a byte of it. It takes RESP2 only, and at most 8 MiB and
100,000 values a reply. So every length that the library meets has bytes behind it.

**What would not do.** A `recover` catches 2^60 but not 10^9, which is a real allocation, and running out of memory is fatal in Go. A limit on bytes read
fails for the same reason: the reply is 22 bytes long.

**Cost.** A queued job of over 8 MiB is not read.

**Tests.** `TestAReplyCannotChooseWhatTheNodeAllocates` and `FuzzReplies`.
