# The loss of one shard split the archive in two.

Status: fixed. Rank B.

**Found by** a tester, a model, at `4dda90e5`.

**How it showed.** Once the shard was made again, a restarted node began a new lineage, while the others kept to the old one for up to 10 minutes. Before that, a restarted node archived nothing.

**Cause.** Only that shard had the lineage's name.

**Fix.** Gossip keeps a copy, which stands in for the shard and is put back into it. Asking more often would not do: the new roster would still lack what was lost.

**Limit.** A node of `62b2aab3` that asks first still makes up a name, and the others follow it.

**Test.** `TestTheArchiveGoesOnWithoutAShardAndAfterItIsMadeAgain` in `internal/cluster`.
