# After a restore, a check can use the app's overload of a built-in function, if a generated column in its table needs the app's search path.

Status: partly fixed. Rank B8.

**Found by** the backups tester, a model: `backups/matview_settings.py`, `role_settings_not_saved.py` and `view_rebound.py`.

**How it showed.** Materialized views came back filled under UTC and English. A sale changed its day after a restore to a new app. A view that had used the built-in `concat` used the app's own. The restore remarked on none of it.

**Cause.** The loader ran everything in one kind of session, with the default search path and none of the app's settings. And `pg_dump` leaves out `ALTER ROLE` settings.

**Fix.** A dump wants two kinds of session. Its definitions are spelled for an empty search path. Its rows, indexes and refreshes run the app's functions, which want the app's path, time zone and so on.
The loader switches between the two. Only settings that shape values are applied: a timeout or a read-only default would end the load. A lifted check is added `NOT VALID` in the first kind, and validated in the second.
Role settings travel beside the dump, in `role-settings.json`.

Some definitions compute too: a generated column inlines its SQL function, which then cannot find its helpers. So a definition that the empty path refuses is tried again with the app's.

**What is left.** One statement that both needs the app's path and uses a built-in that the app has overloaded binds to the overload. The first draft of the test met this, with a generated column and such a check in one table.
Giving every function a `SET search_path` for the length of the load would close it, but stops inlining, on which PostgreSQL's test of an index's immutability depends. That was not tried.

**Cost.** A backup may have a third file, and `/restore` has a new parameter. The previous release ignores both.

**Test.** `TestWhatIsSavedRestores/answers` in `test/e2e`. `backups/restore_binds_overload.py` in `test/known` shows what is left, and is expected to fail.
