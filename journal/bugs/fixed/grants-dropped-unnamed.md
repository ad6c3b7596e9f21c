# A backup and its restore undid an app's `REVOKE`, and neither said so.

Status: fixed. Rank B.

**Found by** a tester, a model, at `a942fbd6`.

**Cause.** `pg_dump` and `pg_restore` ran with `--no-acl`, so the loader, which names the grants that it skips, saw them only in plain dumps.

**Fix.** `restore` now sees them in every format, and `backup` says when it leaves any out. They are still not applied: another database's grants to a role named `app` could shut the app out of its own tables.

**Test.** `TestPrivilegesThatAreLeftOutAreNamed`.
