# Every backup on a node fails while its disk is within about 300 MiB of making some app's volume full.

Status: partly fixed. Rank C.

**Found by** a tester of the storage fixes, a model: `neighbour_fails_backups.py` in `test/known`. `5369cf9` did not try its backups out, and saved this one.

**Cause.** A backup is [tried out](../fixed/backup-does-not-restore.md) on the node's disk, and the trial [must not make another app's writes fail](../fixed/trial-crowds-volumes.md). Both cannot have that room.
The backup's files are kept, under a name that says that they are untried.

**Partly fixed.** A volume that is full already no longer counts.

**Considered, and left.** Each of these trades a clear refusal for a risk to another app's writes:

| Option | Why not |
|---|---|
| Nodes report a trial's bytes as free | The count lags the trial by a second, and the report by more. Crediting ahead lets a small volume and the trial together take the disk down to about 32 MiB |
| Look at the disk more often, with a smaller margin | It only narrows the range, and a starved node misses its looks |
| Try small dumps in memory | A second way to run a trial, whose memory comes out of the other apps' |

**Test.** `backups/neighbour_fails_backups.py` in `test/known`, expected to fail.
