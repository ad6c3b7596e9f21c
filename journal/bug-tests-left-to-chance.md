# Two groups of tests failed by chance, or by the machine's load

Status: fixed. Rank C11.

**Found by** the lead developer, a model, in full runs beside other work.

| Tests | How it showed | Cause | Fix |
|---|---|---|---|
| `TestASaveAndItsCopyWriteOnlyWhatChanged` | It passed its limit of bytes in 11 of 240 runs, and at `5369cf9` too | Each page drew one of three sizes, so a save's total varied | The sizes take turns. The limit is unchanged, and 420 runs passed |
| Those of `internal/cluster`, such as `TestDirectory` | Up to twenty at once found the directory "too slow" | Thirty clusters started and spread their shards together in one process, under the race detector | One runs for every eight cores, and one more. Three copies of the package then passed side by side |

**A wrong guess.** The second was first put down to the shared disk, and the folders moved to memory. It failed again there. They stay in memory: the first failure came while
all tasks waited for that disk a tenth of the time, and `test/faults` and `test/chaos` run the same code on real disks.

**A second reader,** a model, found both acceptable, though each changes a workload. The image tests share that helper, so none of them gets saves of lopsided sizes any more.
