# `roll` restarts a node beside a disk that has filled in the last few seconds, and so stops the writes of the apps that they share.

Status: fixed. Rank C.

**Found by** [a run](../../runs/rolls-meet-faults.md) that a model wrote, at its first full disk.

**Cause.** A node went by its last probe of each other disk. That is seconds old, and a replica's node that is no neighbour is not probed at all.

**Fix.** Asked whether it can be spared, a node first asks each node that it shares a group with for its room. That costs one call to each.

**Tests.** `TestANodeIsNotSparedBesideADiskThatHasOnlyJustFilled`, and `TestARollMeetsAFaultAtEveryStep` under the tag `long`.
