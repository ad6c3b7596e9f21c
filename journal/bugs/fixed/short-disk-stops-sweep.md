# A short disk stopped the sweep that would have freed it.

Status: fixed. Rank C.

**Found by** a model that reviewed the design, and then ran it.

**How it showed.** With one node of three under 256 MiB free, that node removed no unused releases, stale drafts or build caches, and checked no replica. After a restart it also left all but one stack's schedules to the others.

**Cause.** One loop did about ten jobs in turn. One of them fetched each replica's releases, and first waited for room, even for files that it had.

**Fix.** A fetch that finds the disk short is noted and put off, and a loop of its own makes it up within 10 s of the room's return. The sweep, the builds' caches, the replicas' checks, fetches, the releases' checks and compaction each have a loop.
A fetch or a compaction waits at most ten minutes for one replica. `chore_age_seconds` says when each loop last finished.

**Cost.** The loops may now read the disk at the same time.

**Test.** `TestAShortDiskIsSwept`.
