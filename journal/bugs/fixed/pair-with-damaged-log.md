# While a node has lost its vote, one damaged log stops a stack until `recover`, even after that node returns.

Status: fixed. Rank C.

**Found by** the simulation: `TestRebootsAndDemotions` fails for seed 36, one of its first 300. Node 1 goes back to an old disk, and gives its log up, between the two steps that promote node 3.

**Cause.** Until a [demoted voter](../../design/reboot-beside-dead-node.md) has its vote again, each election needs both of the pair, and a replica without a log gives no vote. With three voters, the other two would have gone on.
No write is lost: the partner has every commit. By reading, `recover` then goes on from it, with an empty cache; that was not tried.

**Fix.** Outside a change, the partner already gave the damaged replica a copy. In the middle of one, repair now has that replica forsake its log, and the better of the other two logs goes on with the other as its witness. [The design](../../design/seats.md) has the rule.

**Cost.** It waits 15 s before it asks whether a log is lost.

**Tests.** `TestAVoterIsOutlivedInTheMiddleOfAChange`. `TestRebootsAndDemotions` passes its first 1,000 seeds.
