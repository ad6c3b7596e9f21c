# Some minutes after a wake, most unread bytes of a closed TCP connection were gone.

Status: fixed. Rank A.

**Found by** the memory tester, a model: `memory/closed_connection_loses_bytes`.

**How it showed.** Of 600,000 bytes in its queue at the sleep, an app that read 380 s after the wake got 128,000 and `ECONNRESET`.

**Cause.** A stand-in peer sends the bytes again and closes. What a new socket's buffer did not take waited in that orphan, which Linux drops if the window stays shut.

**Fix.** The reader's buffer and window are made large enough first, and the stand-in closes only once every byte is in the reader's queue.

**Cost.** The wake waits for those bytes, 4 MiB at most, to cross the loopback.

**Test.** `TestAllBytesFromAClosedPeerComeBackInTheReadersOwnQueue`.
