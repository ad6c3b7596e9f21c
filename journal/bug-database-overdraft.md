# PostgreSQL can pass `--disk` and fill its nodes' disks, through `NOTIFY` or many small tables.

Status: open. Rank B13.

Found at `5369cf9` by the tester of storage, a model.

**How it showed.** Under `--disk 128M`, the queue of notifications reached 585 MB and a neighbour's write got 502. 8,000 tables reached 490 MB.

**Cause,** from reading. `PostgresOverdraft` in `host/service/postgres_room.go` sets no limit on files that are not relations, and gives every small file the
catalogs' 1 GiB.

**Test.** `storage/notify_fills_disks.py` and `storage/small_tables_pass_quota.py` in `test/known`, expected to fail.
