# A follower that has given up its copy for lack of room is not replaced when a larger node joins, and its node cannot be drained.

Status: open. Rank C.

**Found by** [a tester of the rules for short disks](../../runs/testers-of-cc730220.md#short-disks), a model.

**How it shows.** An app outgrows one follower, which gives up its copy after two minutes. The operator adds a large node. The app stays on two copies, and `nodes` no longer says `short`. It showed in 2 runs of 2. A node that joins sooner gets the replica in 34 s.

**Cause.** The short node moves its own replica, and `supplyReleases` and `dataBytes` in `node/replicas.go` need that replica whole.

**Not attempted.** A whole voter should replace one that has no copy and keeps running out of room, as it would a lost one. Until then, give that disk room, or stop the node so that repair replaces it.

**Test.** None yet: the case takes six minutes.
