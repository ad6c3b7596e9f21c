# A clean stop could take an older Redis snapshot for the final one.

Status: fixed. Rank B7.

Found by a developer, a model, by reading. It is known bug 8; ten tries on real nodes did not show it, and a test that forces the order does.

**Cause.** An app can turn snapshots on with `CONFIG SET save`, which no ACL can refuse alone. One could land just after a stop had removed the last, and the app's own `SHUTDOWN NOSAVE` could then overtake the node's request.
Status 0 and a file were taken for a save, and the next boot served older values.

**Fix.** Redis writes a snapshot to `temp-PID.rdb` and renames it. Before a stop the node creates that file for the main process's pid and keeps it open. The result counts only if it is that same file, which no forked child writes.
Redis also takes writes after a snapshot has failed.

The first fix trusted the file if the request's connection ended without a reset. That says nothing once [a signal](../fixed/redis-refuses-shutdown.md) may do the asking.

**Cost.** It rests on the name of Redis's draft. If that changed, every clean stop would report lost keys, and the tests would fail.

**Test.** `TestAStopNeverKeepsTheAppsOwnSnapshot` and `TestTheCacheTakesWritesAfterASnapshotHasFailed`.
