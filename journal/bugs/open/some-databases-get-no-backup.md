# A database gets no backup if it has `CONNECTION LIMIT 0`, or if a generated column or an ambiguous name needs a search path that only its sessions set.

Status: partly fixed. Rank C.

**Found by** testers of backups, models.

**How it showed.** The backup failed, and said why. Nothing was lost. It also failed for a table that was truncated without pause, and for any index whose function needed such a path.

**Causes.** Only a superuser passes a database's limit. `pg_dump` takes its snapshot before its locks, so a table that is truncated in between looks empty. A dump does not record a session's path.

**Fixed: truncation.** After five attempts the dump locks the tables first. Locks in a second session would hang it: `pg_dump` queues behind the `TRUNCATE` that waits for them. So the node hands `pg_dump` the very session that has the locks.

**Fixed: an index's path.** An index that lacks a name is built again with the other schemas on the path, but for any that shares a name with another. There the wrong one might be found, so the backup still fails. `ALTER FUNCTION ... SET search_path` cures that.

**Left: the limit.** A superuser's login could be used by the app too. Lifting the limit lets in what the owner has shut out, and for good after a crash.
A second look found no better way, and built none. A password would keep the app from a superuser's login, but the check of generated columns runs the app's functions, which could then take that role back. The [detour through `template1`](../fixed/database-runs-against-frozen-app.md) serves a flush, and cannot read another database's rows. A second server on a snapshot of the volume would work, at the cost of a copy and a recovery.

**Cost.** The rows of such a dump pass through the node twice.

**Tests** in `internal/host`: `TestATableThatIsTruncatedWithoutPauseIsDumpedWithItsRows`, `TestAnIndexThatNeedsItsSessionsPathRestoresUnlessItsNamesAreInDoubt`, and `TestADatabaseThatAllowsNoConnectionIsBackedUp`, which is expected to fail.
