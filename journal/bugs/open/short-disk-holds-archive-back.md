# While a replica's disk is too short for any point, an app's writes are not archived.

Status: open. Rank A.

**Found by** a model that listed the manual's limits. It is what the fix for [apps without history](../fixed/app-without-history-not-archived.md) left.

**How it shows.** The app still takes writes, but the archive stays at its last point until there is room. `status` reports that. If the cluster is lost meanwhile, so are those writes.

**Cause.** An upload is the difference of two points, and `HistoryRoom` allows no new one while any replica's disk is short.

**Not attempted.** A point kept for the archive would pin old blocks, so writes would fail sooner. One that is dropped as soon as it is uploaded would not do so for long, but the next upload would be the whole app.

**Test.** `TestWhatAShortDiskStillTakesIsArchived` in `test/faults` is expected to fail.
