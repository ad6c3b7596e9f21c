# A crash or a move left writes out of the archive, with no lag shown

Status: fixed. Rank A.

**Found by** a tester of the archive, a model, on real nodes.

**How it showed.** A restored app took 20 rows and its home crashed: no point was ever made of them. A point that waited for the store during a `move` was not uploaded for ten minutes. After any move, `status` named no point.

**Cause.** The archiver left every crashed stack to the boot ahead, which skips some. It heard only of new points, not of new homes, and counted only points as lag.

**Fix.** The start and end of each epoch note the stack, and so does the loss or return of a node. Writes that the log has and no point holds count as lag, unless a running app is still within its minute. The archiver makes their point after 75 s, or after 15 minutes where a boot ahead is due.

**Test.** `TestAWaitingPointIsUploadedByTheNextHome`, `TestWritesThatACrashLeftWithoutAPointCountAsLag`, and with the tag `long` `TestWritesThatACrashLeftWithoutAPointAreArchived`.

**Cost.** The log has no time for a write, so `status` counts such a lag from the last point, which overstates it.
