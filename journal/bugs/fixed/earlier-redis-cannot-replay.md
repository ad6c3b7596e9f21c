# After a takeover by a node with an earlier Redis, an app with a durable cache can stay down until it is moved back.

Status: fixed. Rank C.

**Found by** a tester, a model, with Redis 8.8 on the home and 7.0 on the others, in three runs of three. `193cba1` booted with an empty cache.

**How it showed.** The app had called `HINCRBYFLOAT`, which both have. Redis 8.8 records it as `HSETEX`, at which 7.0 exits. The app answered 503, also once its former home was back. `move` brought it up, and its key was there.

**Cause.** The file holds the commands that Redis chooses to record, and a home does not give way when a part fails to boot.

Since a rewrite [makes a snapshot](../fixed/rewrite-drops-pending-entries.md), a later format of that is enough too.

**Fix.** A home whose Redis refuses the file asks the other replicas, every 2 s, whether they have yet to refuse it. It moves the stack to the first that says so, and has the app woken there. A node remembers its refusal for 10 minutes, so a damaged file comes to rest.

**Left.** While only nodes with an earlier Redis are up, the app is down. Booting without the file would lose acknowledged writes.

**Cost.** An app with a damaged file moves twice in 10 minutes while it is asked for.

**Test.** `TestAnAppFindsTheReplicaWhoseRedisLoadsItsFile` in `test/ops`. A Redis with one command turned off stands in for the earlier version.

**Again.** On a busy machine that test failed: a request cancelled each move's sleep, for two minutes. After a cancelled one the node now hands the stack over as in a drain, and keeps it away for two minutes.
