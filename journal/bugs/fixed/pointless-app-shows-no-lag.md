# On a full disk `status` showed no lag for an app whose writes the archive lacked.

Status: fixed. Rank C.

**Found by** a model, as a lead: `lag_ns` was 0 beside "the app has no point to upload".

**Cause.** The lag went by the app's points, and [the disk had taken them all](../fixed/short-disk-holds-archive-back.md). By reading, it was also 0 for up to 75 s after a running app was refused a point.

**Fix.** With no point, the lag counts from the point that the archive has, or from the release if that is later. That is an upper bound, as the log does not say when something was written. A point that was refused is late at once.

**Test.** `TestAnAppWhosePointsAFullDiskTookIsBehindInTheArchive`, with the tag `long`, shows the first case.
