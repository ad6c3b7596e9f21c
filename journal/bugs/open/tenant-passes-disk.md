# A tenant can pass `--disk` with PostgreSQL's catalogs, transaction records and WAL, or briefly in a build.

Status: partly fixed. Rank C.

**Found by** the developers, who are models, by reading.

**Causes.** A full database gets [an overdraft](../fixed/database-overdraft.md), without which it could not be emptied. Only checkpoints bound its WAL.
A build is [measured at intervals](../fixed/build-not-measured.md), which misses deleted files that are open.

**Fixed.** [Uploads were counted](../fixed/releases-fill-disk.md) in memory, so a restart gave a token new room, and refused the deploy of what it had just sent. Each now leaves an empty file.

**Left, and not attempted in code.** PostgreSQL already checkpoints at a quarter of the limit. Refusing its WAL would stop it, and its recovery writes WAL too. A build needs a volume of its own.

**Test.** `TestTheOverdraftOfTheWALHasABound` is expected to fail. It shows only the rule for the WAL; builds have none. `TestARestartForgetsNoUploadOfALimitedToken` covers the fixed part.

**It is a quota's slack, and no wrong answer.** A build's deleted files have no bound, so builds should get a volume.
