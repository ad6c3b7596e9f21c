# A node that was short of descriptors could give a stack a sandbox without `/usr`.

Status: fixed. Rank C.

**Found by** `TestAShortageOfDescriptorsCostsNoSavedCache`, in one run of seven: Redis could not be executed.

**Cause.** A folder that could not be opened was taken for one that had been removed. That check had just [moved into the wake](../../design/lasting-device-numbers.md). By reading, the search of `/opt` and the wildcards in `/etc` took a shortage for an empty folder too.

**Fix.** All three fail at a shortage, and change nothing.

**Tests.** `TestAShortageOfDescriptorsLeavesNoViewWithoutTheSystem`, `TestAShortageOfDescriptorsTakesNothingFromEtcOrOpt`.
