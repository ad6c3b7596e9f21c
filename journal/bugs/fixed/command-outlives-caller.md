# Through a second node, a command with unread input outlived its caller by up to an hour

Status: fixed. Rank C. It was never released.

**Found by** CI: `TestOperate/unread` gave up waiting.

**How it showed.** A `run` client was killed while its command did not read its input. If it had called a node other than the app's home, the command went on, and kept the app awake.

**Cause.** The home pings the caller, since behind unread input only a failed write shows that it has left. Since [an earlier fix](../fixed/last-words-lost.md), the node between them swallowed those pings
while it tried to deliver the dead caller's last bytes: at first for a minute, and then for up to an hour. That suits an app's own connections, but a command has no use for the input of a caller that is gone.

**Fix.** The API's streams are joined by `duplex.SpliceSession`, which resets both sides 2 s after the caller has failed. It is used by the node that was called, by one on a detour, and at both ends of a tunnel.
The reset keeps a cut input from looking whole. What the server sent last still waits for a slow caller, and a caller that only ends its sending side has not failed.

**Not chosen.** Undoing the longer wait would have left a minute for each node, and brought back the lost bytes.

**What it could harm.** A program that writes much into a tunnel and closes without reading the replies loses what has not been taken 2 s after the first reply fails.
With no node between, PostgreSQL and Redis end such a session at that reply too.

**Tests.** `TestOperate/unread`, `TestASessionEndsWithItsCallerAndItsCutInputFails`, `TestASessionOutlastsTheFailureOfItsServerWhileTheCallerHasMoreToRead`
and `TestASessionOnADetourEndsWithItsCallerThoughItsInputIsUnread`.
