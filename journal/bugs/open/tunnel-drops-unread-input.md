# A client that writes much into a tunnel and closes without reading loses what the server has not taken 2 s after a reply fails.

Status: open. Rank B.

**Found by** the developers, who are models, by reading.

**How it shows.** The server gets a part of the input, and then a reset. None of the rest had been answered.

**Cause.** Tunnels [end with their caller](../fixed/command-outlives-caller.md), as commands do.

**A way.** Join tunnels as an app's own connections are joined. A dead client could then [keep its stack awake](../open/stalled-client-holds-much.md), and its locks, for an hour. Not attempted.

**Test.** `TestASlowServerGetsAllThatASessionsCallerSent` is expected to fail.
