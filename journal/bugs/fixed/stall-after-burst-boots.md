# A disk that stood still for 5 s, after the node's own saves, made its awake stacks boot.

Status: fixed. Rank B.

**Found by** [the run on 48 machines](../../runs/fleet-share-of-67b46f6b.md): six stacks left one machine, and 82 requests got 502. [The run before](../../runs/fleet-share-of-d6f80b0b.md) had 122 in the same way.

## What stalls the disk

The machines' timelines have 23 stalls of a second or more: a disk that is busy all the time, and moves under 20 MB a second.

| Suspect | Evidence |
|---|---|
| **Writes** | 22 of the 23 came within 10 s of 450 MB or more of that node's traffic. 20 fell in the 73 s and the 25 s in which the whole fleet was saving |
| The size of one node's burst | It decides nothing. The 5 s followed 5.2 GB, and machines that moved 12 GB in 10 s never stalled |
| A host that several machines share | Two machines stalled three times within a second of each other |
| Deletions and discards | One stall followed the removal of a used app's replica. It was the long one, but the other 298 removals were followed by none |

On a loop device mounted with `discard`, 1.6 GB of first saves discarded 1 MB at most. Neither they nor the deletion of those apps delayed six neighbours' commits by over 73 ms.
So the likely cause is the fleet's writes, which a host takes into its cache and then makes its guests wait for. A guest cannot see that cache, and already flushes after each 8 MB. The host's side was not measured.

## Why a stall cost boots

The node's own bulk work excused a slow disk for 3 s after its last progress. A stall stops that work too, so the excuse had always just run out when the stack's 4 s were over.

**Fix.** There are two parts.

- The excuse lasts for as long as a disk of 100 MB a second would need to store what the node has moved, up to 10 s.
- Time in which the log stands still counts two thirds. So any stall is borne for 6 s, while a disk that is merely slow is still left after 4.

Six apps with ten commits a second each, on three real nodes. The home's disk was capped at two requests a second; one run each.

| Stall | Before: 502s; boots | Now |
|---|---|---|
| 8 s, after 1.6 GB of saves | 187; 6 | 0; 0 |
| 5 s, after nothing | 47; 6 | 0; 0 |
| 12 s, after nothing | 48; 6 | 48; 6, and 126 held requests were refused |

**Rejected.** To commit on the two followers alone would hide a stall of the log altogether. But Raft here applies only what the leader has stored, and the app's reads would still wait. A slower pace for all saves would cost every sleep, and no guest knows which pace is safe.

**Cost.** A disk that hangs for good is left 2 s later: `TestSlowDiskOnTheHome` is answered after 7.6 s. Straight after a burst of a gigabyte it is left after 10 s, as beside a build.

**Tests.** `TestABurstExcusesTheDiskForAsLongAsStoringItMayTake`, and `TestEachStallGetsItsWholePatience` in the simulation.
