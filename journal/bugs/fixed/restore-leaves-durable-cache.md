# After `restore`, a durable Redis still had values from the replaced database.

Status: fixed. Rank B.

**Found by** a model that listed the manual's limits. It is what the fix for [a volatile Redis](../fixed/restore-leaves-stale-cache.md) left.

**How it shows.** An app that caches rows beside its jobs answers with rows that the restore took away, until those keys expire or are deleted.

**Cause.** A restore keeps a durable Redis, since its jobs are confirmed data that no backup has.

**No rule can choose.** Emptying it would lose the jobs. Deleting the keys that expire would take a queue's locks too, and miss values that are cached for good. A backup would have to hold Redis as of the dump.
No rule can do without that. Two apps may both have run `SET k 1 EX 3600`, one to cache a row and one to note that it has sent a mail. Their Redis and their backups are the same, but the first needs the key gone, and the second is promised that it stays.

**Fix.** The owner chooses: the restore is refused until it gets `--redis keep` or `--redis empty`. A failed `FLUSHALL` now fails the restore, where it was a note. A home below level 7 would ignore the flag, so the restore is not sent to one.

**Test.** `TestARestoreDoesNotChooseForADurableRedis` in `test/ops`.
