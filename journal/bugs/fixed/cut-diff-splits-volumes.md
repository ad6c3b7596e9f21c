# After a catch-up was cut, `recover` gave a new `/data` with an old database, and lost later writes

Status: fixed. Rank A9. It was never released.

**Found by** the tester of the core, a model, who cut a returning replica's diff in its second volume by losing the other two nodes.

**How it showed.** A row was back whose file had been deleted. And if `/data` had first been written while the survivor was away, a write that was synced after the recovery vanished at the next move.

**Cause.** To save room, [an earlier fix](../fixed/catch-up-fills-disk.md) checkpointed each volume as soon as its part had come. That is harmless while the log can catch up, and `recover` ends that.
The ledger still called the volume unwritten, so the partner's copy left it out, and the two applied later batches to different contents.

**Fix.** Volumes are checkpointed together again, once the whole diff is in. A salvage also counts every volume that holds anything as written.

**The rest.** A crash between the two checkpoints still left one volume newer than the other. A fixer showed it on real nodes by making the database's folder immutable for a while: after `recover`, a row named a file that was gone.
Now both block files are synced first, and both checkpoints go into one file, `checkpoints`, whose saving decides. Each volume then gets its own, and a replica that opens and finds that file finishes the job.
That could harm a diff that comes again, and an old such file that a power cut brings back. The first is tested; a volume that is further on is left alone.

**Cost.** A diff needs room for the old blocks of both volumes at once. A replica without it falls back to a copy. It takes two more syncs, and opening a replica looks for one more file. Earlier releases ignore that file.

**Tests.** `TestADiffThatIsCutInItsLastVolumeChangesNone`, `TestADiffThatIsCutBetweenItsCheckpointsChangesBothVolumes` and `TestASalvagedReplicaPassesOnVolumesThatWentAheadOfItsLog`.
