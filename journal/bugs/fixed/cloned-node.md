# Two running copies of one disk both voted.

Status: fixed. Rank A10.

Found at `5369cf9` by the tester of the cluster, a model, as `cloned_node`.

**How it showed.** After a split of two and two, both halves acknowledged writes, and one half's were lost.

**Cause.** An idle node's copy has the very counter that was last witnessed. Each twin then overruled the other's record in gossip, for ever.

**Fix.** A node that starts first calls its listed address, and exits if another process answers with its ID. A running node exits when gossip shows a later start of its own, or a neighbour has seen a higher counter.
Neither sets its data aside, since it cannot know which is the original.

**The first fix did harm.** It skipped the call when the advertised address was unchanged. A tester cloned three machines, flags and all: the clones started, the originals exited,
and at their restart took their own disks for older copies and set them aside. The call is now always made.

**The rest.** A clone on whose machine that address is local too called only itself, and so counted as the node's next start. A fixer showed it with network namespaces: the original exited.
Now each neighbour that is asked to vouch also calls the listed address, and turns the caller away if another process answers there. That covers a clone that has no route to its original, or no list, too.
It could have weakened the check for rollbacks, which gives some neighbours only 400 ms, so one that knows of a higher counter answers at once. Restarts and moves were tried, by the package's tests.

If no neighbour can reach the original either, the clone cannot be told from a move, and counts as one. Both vote until one of the signs above arrives, which takes one probe of any neighbour that has met both.

**Cost.** A start can wait 6 s for a listed address that does not answer, and costs each neighbour one more connection. The request has one more field, which earlier releases ignore.

**Test.** `TestACloneOfARunningNodeDoesNotStart`, `TestNeighboursStopACloneThatDoesNotFindItsOriginal` and `TestANodeStopsWhenItHearsOfATwin`.
