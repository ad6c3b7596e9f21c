# With forced row security, a backup was saved whose restore changed a generated column

Status: fixed. Rank B8.

**Found by** the second tester of operations, a model: `generated_behind_rls.py`. A total of 119 came back as 121.

**Cause.** The [check of generated columns](../fixed/backup-does-not-restore.md) ran as the app, from which the policy hid every row. It also went on after an error, so a table that it could not read passed too.

**Fix.** Such tables are read as `backup`. Row security is off, so a policy that still applied would be an error, and any error now fails the backup. It costs nothing.

**Test.** `TestWhatIsSavedRestores` in `test/e2e`.
