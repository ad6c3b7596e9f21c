# PostgreSQL could pass `--disk` and fill its nodes' disks, through `NOTIFY` or many small tables.

Status: fixed. Rank B13.

**Found by** the storage tester, a model: `storage/notify_fills_disks` and `small_tables_pass_quota`.

**How it showed.** Under `--disk 128M`, the queue of notifications reached 585 MB and a neighbour's write got 502. 8,000 small tables reached 490 MB.

**Cause.** So that a full database can still be emptied, some files may pass the limit. Any name that was not a relation's had no bound, on the belief that the server bounds
itself; for `pg_notify` that bound is 8 GB. And every file of up to 32 KiB shared the catalogs' 1 GiB.

**Fix.** The rule now sees a file's path, since `pg_notify/0001` and `pg_xact/0001` have one name. Only `pg_wal` is unbounded, `pg_notify` gets 16 MiB (at first nothing, which a tester found to refuse a `DELETE` whose trigger notifies), and small relations share 32 MiB.
All allowances draw on one account of what has been granted past the limit; [the other half](../fixed/full-database-stuck.md) says why. An account in the mount's memory would
start afresh at every wake, which a tenant can order, so it is stored with the volume. It lives in the root folder's time of access: that needs no new format, older nodes replicate it, and nothing reads it.

**What remains.** A tenant who bloats the catalogs can pass the limit by 256 MiB, and the server's own records by 1 GiB. The WAL is bounded only by its checkpoints.

**Cost.** None while the volume has room.

**Tests.** `TestOnlyTheTenantsDataStopsAtTheLimit`, rewritten for paths, and `TestAnOverdraftIsGrantedOnceFromWhereTheVolumeBecameFull`.
