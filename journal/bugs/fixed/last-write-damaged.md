# Damage to a log's last write and to its echo read as a torn write, and the replica still voted

Status: fixed. Rank A10.

**Found by** the developers, who are models, by reading. It is known bug 4.

**How it showed.** In a test of the log alone: cut the power after an acknowledged append, spoil the frame and its echo, and the log opens without that entry and without an error.
With one more replica down, the entry is then lost. No run of the whole system has shown it.

**Cause.** A frame was acknowledged after one sync, and the header's mark reached the disk later. The [echo](../../design/log-storage.md) made the loss need two hits, but could not make it visible.

**Fix.** Every append syncs the frame, then the mark, and only then returns. A log that ends short of its mark is damaged, and a frame beyond the mark was promised to nobody.
Echoes are no longer written. They are still read, since a log that an earlier release left at a power loss may need one. The format is unchanged.

**Cost.** A second sync in each small commit, and in each write of a wake. Medians of three alternating runs of `BenchmarkCommit`, 500 commits each, on 32 cores under a load of 23:

| p50 | `5369cf9` | Now |
|---|---|---|
| 8 KiB, one caller | 0.77 ms | 1.12 ms |
| 8 KiB, 16 callers | 2.6 ms | 3.3 ms |
| 1 MiB, 8 callers, which synced twice already | 28 ms | 30 ms |

On a disk with slow syncs a small commit takes twice as long. Also, one hit on the last frame now costs a copy from the others, where the echo mended it in place.

**Tests.** `TestDamageAfterAPowerLossLosesNothingSilently` and `TestAnEarlierReleasesLastWriteIsRestoredFromItsEcho` in `internal/store/group/wal`.
