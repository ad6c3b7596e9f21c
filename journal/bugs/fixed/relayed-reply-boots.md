# An app sleeps by a clean stop if it has a long reply unread on a connection that it opened while its database or cache was booting.

Status: fixed. Rank C6.

**Found by** a model that [ran the earlier finds again](../../runs/all-finds.md). `half_sent_reply_hangs` leaves a reply of 20 MB unread. Its app lost its memory in 17 of 17 runs, and kept it in both runs of `193cba1`.
The cache was kept, and `status` and the log said "bytes are still moving on a connection".

**Cause.** The node relays such a connection until the next sleep. The save joined its ends only once no byte was left between them, so the reply had to fit in the app's receive buffer.
That used to need a server's crash. Since [a server is made at its first connection](../../design/idle-stacks.md), it could meet the first sleep after a server's first use.

**Fix.** In `host/link/relay.go`, each read and write is one call that does not block, under a lock, and notes the piece that is in neither socket. The save takes that lock.
It reads each half as it reads any connection, and puts the piece between them. It takes no byte out, so a thaw finds the relay as it was. The saved form is the same.

| Option | Result |
|---|---|
| Stand the relay still and read its queues, with the kernel's buffer sizes | The app still booted, in 2 of 2 runs. The likely cause, not read from a log, is the 4 MiB that a seal holds |
| **The same, with the relay's four buffers fixed at 128 KiB** | Chosen. Right in 16 of 16 runs. In the 12 that were counted, 3.02 to 3.11 MB were saved, against 2.86 MB with no relay |
| Enlarge the receiver's buffer, and wait for the bytes to drain | Not built. It changes the program's socket, which a thaw must undo, and depends on when the kernel opens the window |
| Join the ends as soon as the server is up | Not built. The kernel cannot give a connection another peer, and both programs hold their sockets |

**Cost.** `BenchmarkRelay`, alternately on four cores of a busy machine, gave 1,520, 1,326 and 1,776 MB/s before, and 1,709, 1,369 and 1,342 after. That cannot tell them apart.
A full relay adds about 0.25 MB to a direction, so such a connection meets the seal's limit that much sooner. A relay of which one side has finished writing is still not joined.

**Test.** `TestAFullRelaySurvivesSleepsAndThaws` compares random bytes in both directions, and fails without the fix. `TestASaveFindsEachByteOnceWhileARelayCopies` saves while bytes move.
It found wrong bytes in its 22nd round when the save's lock was taken out. Both fail if the piece is left out.
