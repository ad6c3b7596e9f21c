# A full database could refuse the `TRUNCATE` or `VACUUM` that would make room.

Status: fixed. Rank C10.

**Found by** the storage tester, a model: `storage/full_truncate`, `full_after_vacuum_full` and `far_over_limit_truncate`.

| Case | Cause | Fix |
|---|---|---|
| Over 1 GiB past a lowered limit, nothing could be truncated | Allowances counted from the limit | They count what has been granted since the volume became full. The WAL and a lowered limit use none of it, and deleting pays it back |
| `TRUNCATE` with a hash index | A new relation got 32 KiB, and an empty hash index is larger | 128 KiB |
| `VACUUM` with a BRIN index | It extends the index | Any relation may grow by 512 KiB |
| Both, after `VACUUM FULL` | Catalogs were known by file numbers below 16384, which that changes | `pg_class` and its kin are looked up in `pg_filenode.map`; the rest have the 512 KiB |

One allowance for all relations does not work: the inserts that filled the database would use it up before the owner came to truncate. Hence the bound for each file, and tiers on the shared
account: 12 MiB for growth, 20 MiB for new indexes, 32 MiB for files of one page. Telling indexes from tables by content fails too, as a relation is extended with zeros.

**What remains.** A tenant who goes on making tiny tables in a full database can use all 32 MiB. `DROP` and `DELETE` still work then, and `TRUNCATE` does after them.

**Cost.** Inserts go on for up to 12 MiB after `status` says full.

**Tests.** `TestOnlyTheTenantsDataStopsAtTheLimit`, `TestAnOverdraftIsGrantedOnceFromWhereTheVolumeBecameFull`.
