# `db upgrade` began transaction numbers anew, so an outbox's reader could take new rows for old ones.

Status: fixed. Rank B.

**Found by** a tester, a model, [by reading](../../runs/breaking-pool-and-head-start.md). The upgrade then refused columns of such types, but could not find numbers in a plain `bigint`.

**Cause.** The copy is a new cluster.

**Fix.** Once it is stopped, `pg_resetwal` moves its next number above the old server's, to the start of a status file. From 2^30 on it raises the epoch instead, since the loaded rows would seem too old. Below that the numbers still fit an `integer`. The refusal is gone.

**Cost.** `pg_xact_status` of a number from before the upgrade means nothing, as before. A `restore` still begins anew, as `pg_restore` does.

**Test:** `TestAnUpgradeLosesNoWrite` in `test/faults`.
