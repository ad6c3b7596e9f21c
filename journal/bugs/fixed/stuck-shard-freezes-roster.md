# One shard without a quorum kept all revocations out of the archive.

Status: fixed. Rank A.

**Found by** a tester, a model, at `4dda90e5`.

**How it showed.** A restore brought back tokens that had been revoked since the shard was lost.

**Cause.** The roster was read from all shards or not at all. Only the first shard's nodes wrote it.

**Fix.** It is written from the shards that answer. The others' entries stay as they were, and so does a token with an app there, unless it is revoked. The lag still shows the gap. Any shard's node can take the work over.

**Limit.** A lineage's first roster still needs every shard, since an app that it lacked would be left out of a restore.

**Tests.** `TestTheArchiveGoesOnWithoutAShardAndAfterItIsMadeAgain` in `internal/cluster`, and `TestARosterKeepsWhatWasNotReadAsItWas`.
