# A shard with no copy left could not be made again while the node with the lowest ID was down.

Status: fixed. Rank C.

Found by the tester of quorums, a model, as `shard_maker_is_down`.

**How it showed.** `recover directory/N` failed and named that node, until it was started, drained or removed.

**Cause.** Every such order went to that node, so that two at once could not make two shards.

**Fix.** It goes to the lowest node that is up. That alone would let two sides of a partition choose two. So the maker first has most nodes save a row of gossip that names it, and reads theirs.
Every other maker that these name must be removed, or be idle and answer the census.

**Cost.** Over half of the listed nodes must answer, or half with the lowest. Two makers at once may both refuse. A node that has once tried is awaited at that shard's next loss too. While a node runs `62b2aab3`, the old rule holds.

**Tests.** `TestAShardIsMadeAgainWhileTheLowestNodeIsDown` and `TestOnlyOneOfSeveralNodesMakesAShardAgain` in `internal/cluster`.

**A second reader,** a model, found that the test had been eased: it waited until the node was listed as down. It has its first form again, but for a wait before the fault until former replicas are gone, and the order now goes on to the next node if one cannot be reached.
