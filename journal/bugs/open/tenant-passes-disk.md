# A tenant can pass `--disk` with PostgreSQL's catalogs, transaction records and WAL, or briefly in a build. A restart forgets a token's recent uploads.

Status: open. Rank B.

**Found by** the developers, who are models, by reading.

**Causes.** A full database gets [an overdraft](../fixed/database-overdraft.md), without which it could not be emptied. Only checkpoints bound its WAL.
A build is [measured at intervals](../fixed/build-not-measured.md), which misses deleted files that are open. [Uploads are counted](../fixed/releases-fill-disk.md) in memory.

**Ways.** Force a checkpoint at a bound, build on a volume, and store the counts. Not attempted.

**Test.** `TestTheOverdraftOfTheWALHasABound` is expected to fail. It shows only the rule for the WAL; builds and uploads have no test.
