# A directory shard that has lost every copy cannot be made again, so `ls` and a 64th of all names fail for good.

Status: open. Rank C1.

Noted by the developers, and reproduced at `5369cf9` by the tester of the cluster; all are models. It is known bug 36.

**How it showed.** With three of six nodes lost, `recover --all` succeeded and `ls` still failed.

**Cause,** from reading. Recovery goes on from a surviving replica, and has no way to found a shard anew.

**Test.** `cluster/known36_shard_lost.py` in `test/known`, expected to fail.
