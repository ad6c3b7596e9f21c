# A durable Redis exits at each write while there is no room for its file.

Status: closed. Rank C.

**Found by** the model that designed [the durable cache](../../design/durable-cache.md).

**Plain Redis does the same.** Redis 7.0.15 ran without Tidewell, with `appendfsync always`, on a disk of 256 KiB. At the first write that did not fit, it closed the connection and exited. It has changed its memory by then, and can neither confirm nor undo that.

**Test.** `TestADurableCacheOnAFullDiskRefusesWritesAndLosesNone` in `test/e2e` shows that no acknowledged write is lost, and that writes resume with room.
