# Drains that started together all passed the check for three other nodes, and new apps got one copy.

Status: fixed. Rank A9.

Found at `5369cf9` by the tester of the cluster, a model (`cluster/drains_at_once.py`).

**How it showed.** Three of four nodes drained for ever, and an app deployed then acknowledged writes on one disk.

**Cause.** Each node checked once, against gossip, before the others' flags had arrived. Placement then took the one node that was left.

**Fix.** A draining node checks again at each scan. If too few would stay, those with the higher IDs undo their drains, and their verbs fail. An empty node never does, as it may have been
told that it can stop. For the moment in between, placement refuses a single copy unless the node is alone.

**Tried and dropped.** Filling up with draining nodes. Their load is up to 3 s old, so a replica could land on one whose drain had just succeeded.

**Tests.** `TestOfDrainsThatStartTogetherOnlyThoseWithRoomGoOn`, `TestANodeWhoseNeighboursAllDrainMakesNoSingleCopy`.
