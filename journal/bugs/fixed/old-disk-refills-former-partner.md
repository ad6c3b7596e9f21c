# A replica on an old disk gives a copy to a node that has left its group, which later vouches for it, and acknowledged writes are lost.

Status: fixed. Rank A.

**Found by** the simulation: seed 838 of `TestRebootsAndDemotions`, the first time that it ran 1,000 seeds. The same rule is in `3674944e`. It has not been seen on real nodes.

**How it showed.** Nodes 1 and 2 were a pair, and later 1 and 3. Node 1 went back to a disk from the first time, and heard from 3 how far it was behind. Before it had caught up, it gave 2 a copy. After one more reboot 2 vouched for it, and the two went on without 91 writes.

**Cause.** One of a pair may refill the other without a quorum, since it has every commit. That was allowed as soon as the doubt about its disk had a bound, and not only once its log had reached that bound.
An app's entry in the directory would have stopped the second reboot. A shard has only gossip for that.

**Fix.** A log that is short of what its replica may have forgotten gives no such copy. A rebooted replica whose partner has no log also asks the pair's learner.

Reading the rule showed a second hole. Between the two steps of a demotion, the leader can have committed entries with the third voter that its partner lacks. The partner now gives a copy only once it has the second step.

**Cost.** None measured.

**Test.** `TestAnOldDiskGivesNoCopyToItsFormerPartner`.
