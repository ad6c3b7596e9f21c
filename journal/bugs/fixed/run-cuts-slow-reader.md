# `run` and `backup` were cut off for a reader that never paused, but took under about 50 kB/s.

Status: fixed. Rank B.

**Found by** a tester, a model: 4 MB of 30, and "lost the node".

**Cause.** Each write had 30 s. The kernel lets a write go on only when a third of a buffer of megabytes is free, and a second node on the way has such buffers too.

**Fix.** The client says each second that it has passed output on, and that renews the 30 s. Behind input that the command has not read, those receipts cannot pass, so there the socket's own progress counts, as for a WebSocket's last words.

A node asks for the receipts. We first meant to send them always, but an earlier node closes 10 s after the command's end, and a receipt would then bring a reset and lose the tail. For the same reason the node now waits until the tail has been taken.

| Other option | Why not |
|---|---|
| Only the socket's progress | It must allow a millisecond for each byte in the buffers, so a stopped `backup` would hold its locks for up to an hour |
| Small buffers | 256 KiB over 50 ms is 5 MB/s for every backup |
| The client keeps the 30 s | One that is suspended keeps nothing |

**Left.** An earlier client sends no receipts, and is cut as before.

**Tests.** `TestASlowReaderGetsAllOfACommandsOutput`, `TestACommandDiesIfItsOutputIsLeftUnread`.
