# After a restore, views, checks and indexes gave other answers

Status: fixed. Rank B8.

**Found by** the backups tester, a model: `backups/matview_settings.py`, `role_settings_not_saved.py` and `view_rebound.py`.

**How it showed.** Materialized views came back filled under UTC and English. A sale changed its day after a restore to a new app. A view that had used the built-in `concat` used the app's own. The restore remarked on none of it.

**Cause.** The loader ran everything in one kind of session, with the default search path and none of the app's settings. And `pg_dump` leaves out `ALTER ROLE` settings.

**Fix.** A dump wants two kinds of session. Its definitions are spelled for an empty search path. Its rows, indexes and refreshes run the app's functions, which want the app's path, time zone and so on.
The loader switches between the two. Only settings that shape values are applied: a timeout or a read-only default would end the load. A lifted check is added `NOT VALID` in the first kind, and validated in the second.
Role settings travel beside the dump, in `role-settings.json`.

Some definitions compute too: a generated column inlines its SQL function, which then cannot find its helpers. So a definition that the empty path refuses is tried again with the app's.

**The rest.** One statement that both needed the app's path and used a built-in that the app had overloaded bound to the overload. Such a statement now runs in a transaction, and what it made is printed again.
If that names an overload more often than the statement did, it is undone, and made under the empty path while its functions have `SET search_path`. If that fails too, so does the load, and with it the backup, naming the overload.
A first draft suspected every bare name that has an overload. With `citext`, that is every `=`.

**The first fix did harm,** which a fixer found by asking what else the empty path hides. `IS DISTINCT FROM`, `NULLIF`, `CASE x WHEN` and `JOIN ... USING` look up an `=` that SQL gives no way to qualify.
On `citext` they silently became comparisons of `text`, in views, checks, indexes, triggers and policies. `pg_restore` does the same, but `5369cf9` did not. They are now made under the app's path, if the database has an `=` of its own.

What this could harm: definitions that mix an extension's operators with built-in ones of the same name, an app's function that has a path of its own, and checks that are lifted for the load. The test has each.
One definition that needs both an unspelled `=` of the app's and an overloaded built-in is refused.

A tester of that fix found three more. Comparisons of rows spell only their first operator, and now count too. An inherited default was taken for a mistaken overload, and failed the backup.
And with `pg_catalog` late in the app's path, a bare type found the app's; it now comes first for such definitions. [What a dump does not say](../fixed/restore-guesses-operator.md) was fixed later.

**Cost.** A backup may have a third file, and `/restore` has a new parameter. The previous release ignores both. Each definition that is made under the app's path costs a scan of `pg_depend`, and an index that met an overload is built twice.

**Tests.** `TestWhatIsSavedRestores/answers` in `test/e2e`, and `TestARestoreTellsBuiltInsFromTheAppsOverloads` in `internal/host`.
