# A full database can refuse the `TRUNCATE` or `VACUUM` that would make room.

Status: open. Rank C10.

Found at `5369cf9` by the tester of storage, a model.

**How it showed.** It did with a hash or BRIN index, after an earlier `VACUUM FULL`, and when over 1 GiB past a lowered limit.

**Cause,** from reading. `host/service/postgres_room.go` allows a new relation only 32 KiB, knows catalogs by file numbers that `VACUUM FULL` changes, and
counts their overdraft from the limit.

**Test.** `storage/full_truncate.py`, `storage/full_after_vacuum_full.py` and `storage/far_over_limit_truncate.py` in `test/known`, expected to fail.
