# A database gets no backup if it has `CONNECTION LIMIT 0`, truncates a table without pause, or indexes a function that needs a search path which only its sessions set.

Status: open. Rank C.

**Found by** testers of backups, models. All three were reproduced.

**How it showed.** The backup fails, and says why. Nothing is lost.

**Cause.** Only a superuser passes a database's limit, and a login for one could be used by the app too. `pg_dump` takes its snapshot before its locks, so a table that is truncated in between looks empty. A dump does not record a session's path.

**Not attempted in code.** These ways were weighed:

| Way | Why not |
|---|---|
| Lift the limit for the dump | It lets in what the owner has shut out, and for good after a crash |
| Pause the app until `pg_dump` has its locks | A paused session may hold one of them, and tunnels are not paused |
| Try each schema on the path | It may find another function of that name, and save a wrong index |

**Meanwhile.** Raise the limit, use `DELETE`, or give the function its path with `ALTER FUNCTION ... SET search_path`.

**Test.** `TestDatabasesThatGetNoBackup` in `internal/host`, expected to fail.
