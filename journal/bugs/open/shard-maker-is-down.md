# A shard with no copy left cannot be made again while the node with the lowest ID is down.

Status: open. Rank C.

Found by the tester of quorums, a model, as `shard_maker_is_down`.

**How it shows.** `recover directory/N` fails and names that node, until it is started, drained or removed.

**Cause.** Every such order goes to that node, so that two at once cannot make two shards.

**Not attempted.** The lowest node that is up will not do, as two sides of a partition would choose two. The maker needs the consent of a majority of the nodes.

**Test.** `TestAShardIsMadeAgainWhileTheLowestNodeIsDown`, an expected failure.
