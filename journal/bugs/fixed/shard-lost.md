# A directory shard that had lost every copy could not be made again, so `ls` and a 64th of all names failed for good

Status: fixed. Rank C1.

Noted by the developers, and reproduced at `5369cf9` by the tester of the cluster, as `cluster/known36_shard_lost.py`; all are models. It is known bug 36.

**How it showed.** With three of six nodes lost, `recover --all` succeeded and `ls` still failed.

**Cause.** Recovery found groups through their replicas, and went on from one of them.

**Fix.** It now judges all 64 shards. One with no whole copy, whose last known voters all answer or are removed, is made again, empty. Every such order goes to [one node](shard-maker-is-down.md),
which takes the census again, so two cannot make two. Damaged copies are [forsaken](../fixed/recover-refuses-damage.md) first. The new log begins 2^40 after the last known members, so no version is used twice.
The apps then get their names back from their replicas, as after any recovery of a shard.

An empty shard would count each name's owners from zero again, and a first owner's old token would fit the present app. So its tenures begin above all earlier ones.

**Cost.** The shard's domains, tokens and certificates are gone, and limited tokens for its apps must be made again.

**Test.** `TestAShardWithNoCopyLeftIsMadeAgain` in `internal/cluster`.
