# After a catch-up was cut, `recover` gave a new `/data` with an old database, and lost later writes

Status: fixed. Rank A9. It was never released.

**Found by** the tester of the core, a model, who cut a returning replica's diff in its second volume by losing the other two nodes.

**How it showed.** A row was back whose file had been deleted. And if `/data` had first been written while the survivor was away, a write that was synced after the recovery vanished at the next move.

**Cause.** To save room, [an earlier fix](bug-catch-up-fills-disk.md) checkpointed each volume as soon as its part had come. That is harmless while the log can catch up, and `recover` ends that.
The ledger still called the volume unwritten, so the partner's copy left it out, and the two applied later batches to different contents.

**Fix.** Volumes are checkpointed together again, once the whole diff is in. A salvage also counts every volume that holds anything as written.

**Left.** A crash between the two checkpoints, followed by the loss of both other replicas, still leaves `/data` newer than the database. Each is whole, and all replicas agree.

**Cost.** A diff needs room for the old blocks of both volumes at once. A replica without it falls back to a copy.

**Tests.** `TestADiffThatIsCutInItsLastVolumeChangesNone` and `TestASalvagedReplicaPassesOnVolumesThatWentAheadOfItsLog`.
