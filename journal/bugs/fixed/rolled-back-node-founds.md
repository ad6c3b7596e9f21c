# A first node on an old copy of its disk could found a second cluster, just after its neighbours had found it out.

Status: fixed. Rank B.

**Found by** a developer, a model, while repeating the unit tests on a busy machine. It was not tried on the real programs.

**How it showed.** `TestADiskFromWhenTheNodeWasAloneIsCaught` failed once in about 250 runs. The node set its disk aside, as it should, and then ran as a cluster of one.
Such a node answers 404 for every app, until a former neighbour reaches it and it stops.

**Cause.** The node has no seed but itself, and its old list names nobody. It had just spoken to the neighbours that knew better, but forgot their addresses with its identity.
As an empty node it then listened for 1.2 s, and nobody called in that time.

**Fix.** The new node keeps its witnesses' addresses. A node that knows of a cluster founds none.

**A wrong guess.** Keeping only the addresses of those who had called left 1 run in 8 failing: the node can also learn of its witnesses by gossip.

**Cost, and what it could harm.** If all witnesses go down in that instant, the node waits for one of them, as it does when its list names them. The addresses are in memory, so a crash in that instant leaves it as before.

**Test.** `TestANodeThatSetsItsDiskAsideRemembersWhereItsClusterIs`, which holds the neighbours' calls back. It failed 3 of 3 runs without the fix, and passed 200 with it.
