# Every backup on a node failed while its disk was within about 300 MiB of making some app's volume full.

Status: fixed. Rank C.

**Found by** a tester of the storage fixes, a model.

**Cause.** A backup is [tried out](../fixed/backup-does-not-restore.md) on the node's disk, and the trial [must not make another app's writes fail](../fixed/trial-crowds-volumes.md). So it leaves a margin of 256 MiB, however small it is.

**Fix.** Where the disk cannot spare 512 MiB, the trial gets a tmpfs of that size. That is more than the disk had, and within the memory that a trial could take before. A dump that fits in neither is still kept as untried.

| Dropped | Why |
|---|---|
| Nodes report a trial's bytes as free | The count lags the trial by a second, and the report by more |
| Look at the disk more often, with a smaller margin | It only narrows the range, and a starved node misses its looks |

**Cost.** Up to 512 MiB of memory for each backup that runs on such a node.

**Test.** `TestADumpIsTriedInMemoryIfTheDiskHasNoRoom` in `internal/host`. The two tests of a trial without room now deny it memory too.
