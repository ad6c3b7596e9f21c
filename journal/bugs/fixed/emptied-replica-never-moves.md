# A follower that had given up its copy for lack of room was not replaced when a larger node joined, and its node could not be drained.

Status: fixed. Rank C.

**Found by** [a tester of the rules for short disks](../../runs/testers-of-cc730220.md#short-disks), a model.

**How it shows.** An app outgrows one follower, which gives up its copy after two minutes. The operator adds a large node. The app stays on two copies, and `nodes` no longer says `short`. It showed in 2 runs of 2. A node that joins sooner gets the replica in 34 s.

**Cause.** The short node moves its own replica, and `supplyReleases` and `dataBytes` in `node/replicas.go` need that replica whole.

**Fix.** A replica whose fetch runs out of room although it has no old copy asks the other voters, every 10 s, to replace it. They count it as lost while both are up, so it also shows in `stacks_short`.
Having them ask it was dropped: they would have to ask of every large app on a well-filled disk, for ever.

**Test.** `TestAReplicaWithNoRoomForItsCopyIsReplacedOnceANodeJoins`.
