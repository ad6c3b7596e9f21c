# An app sleeps by a clean stop if it has a long reply unread on a connection that it opened while its database or cache was booting.

Status: open. Rank C6.

**Found by** a model that [ran the earlier finds again](../../runs/all-finds.md). `half_sent_reply_hangs` leaves a reply of 20 MB unread. Its app lost its memory in 17 of 17 runs, and kept it in both runs of `193cba1`.
The cache was kept, and `status` and the log said "bytes are still moving on a connection".

**Cause.** The node relays such a connection until the next sleep. `awaitDrained` in `host/link/relay.go` joins its ends only once no byte is left between them, so the reply must fit in the app's receive buffer.
That used to need a server's crash. Now that [a server is made at its first connection](../../design/idle-stacks.md), it can meet the first sleep after a server's first use. If the cache runs first, the script is right.

**Not built.** The save could read the relay's four queues and the piece that it is copying. But a send queue is read in TCP's repair mode, in which a write by the relay would put bytes in the wrong place, so the relay would have to stand still.
Its buffers would also need a bound, as a seal holds 4 MiB. A mistake there gives wrong bytes, where today's fault costs one boot.

**Test.** `images/relayed_reply_boots.py` in `test/known`, expected to fail.
