# A tenant can pass `--disk` with PostgreSQL's catalogs, transaction records and WAL, or briefly in a build.

Status: partly fixed. Rank C.

**Found by** the developers, who are models, by reading.

**Causes.** A full database gets [an overdraft](../fixed/database-overdraft.md), without which it could not be emptied. Only checkpoints bound its WAL.
A build is [measured at intervals](../fixed/build-not-measured.md), now [with its deleted files](../fixed/build-hides-bytes.md).

**Fixed.** [Uploads were counted](../fixed/releases-fill-disk.md) in memory, so a restart gave a token new room, and refused the deploy of what it had just sent. Each now leaves an empty file.

**Left.** PostgreSQL already checkpoints at a quarter of the limit. Refusing its WAL would stop it, and its recovery writes WAL too.

**Test.** `TestTheOverdraftOfTheWALHasABound` is expected to fail. It shows only the rule for the WAL. `TestARestartForgetsNoUploadOfALimitedToken` covers the fixed part.

**It is a quota's slack, and no wrong answer.**

## An attempt at the WAL and the catalogs

One node ran an app with `--disk 128M` and 44 MiB of data. Each row is one run on four busy cores, and shows the volume's peak.

| Load | Before | With the change |
|---|---|---|
| One session writes 1 GB of WAL | 89 MiB in 8 s | 83 MiB in 8 s |
| Eight sessions do | 243 MiB in 21 s | 247 MiB in 118 s |
| One session, in records of 200 MB | 242 MiB in 24 s | 433 MiB, and not done in 120 s |
| Functions with large bodies | 405 MiB | 200 MiB |

**Failed: slowing the WAL.** Past the limit, each write to it slept for longer the further past the volume was, down to 8 MiB a second. The hope was that checkpoints would catch up.
But a checkpoint waits for the same WAL, so it slows by as much, and the peak stays or grows. The change was dropped. The excess goes at the next checkpoint, and a tenant cannot hold it with a replication slot, which its role may not make.

**Fixed in part: the catalogs.** One that has grown by 512 KiB on a full volume now stops at 48 MiB past the limit, and not 256. A tenant who wakes the database again and again can still creep up to the old bound, by 512 KiB a file each time.
A lower bound would let `TRUNCATE` work after such a load, where only `DROP` does now. But a large truncation needs the catalogs to outlast its own 32 MiB. The test is `TestACatalogThatKeepsGrowingStopsEarly`.
