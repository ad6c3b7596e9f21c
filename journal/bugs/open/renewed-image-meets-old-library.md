# After a package update, a stack that was renewed can boot at its next wake, with an empty cache.

Status: open. Rank C3.

From [a run on 48 machines](../../runs/fleet-share-of-1200.md), by a model.

**How it showed.** Six of the 720 wakes after libc's update booted one or more parts: "libc.so.6 has changed since it was saved". Every node had the same new file, and had had it for over six minutes.
Five of the six had been offered to a standby. Two came in later rounds. Each node's `/usr` was an overlay.

**Cause.** Not traced. Presumably an overlay that the node keeps for sandboxes still showed the old file. `609500a5` mended one such case, and the run had that.

**Test.** None.
