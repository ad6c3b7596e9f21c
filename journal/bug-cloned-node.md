# Two running copies of one disk both voted.

Status: fixed. Rank A10.

Found at `5369cf9` by the tester of the cluster, a model, as `cloned_node`.

**How it showed.** After a split of two and two, both halves acknowledged writes, and one half's were lost.

**Cause.** An idle node's copy has the very counter that was last witnessed. Each twin then overruled the other's record in gossip, for ever.

**Fix.** A node that starts first calls its listed address, and exits if another process answers with its ID. A running node exits when gossip shows a later start of its own, or a neighbour has seen a higher counter.
Neither sets its data aside, since it cannot know which is the original.

**The first fix did harm.** It skipped the call when the advertised address was unchanged. A tester cloned three machines, flags and all: the clones started, the originals exited,
and at their restart took their own disks for older copies and set them aside. The call is now always made.

**Left.** A clone that takes that address for its own, and still reaches the cluster, counts as the node's next start; the original then rejoins as a new node, with its replicas in `groups.discarded`.
Twins that cannot reach each other both vote until one of those signs arrives, which takes one probe of any neighbour that has met both.

**Cost.** A start can wait 4 s for a listed address that does not answer.

**Test.** `TestACloneOfARunningNodeDoesNotStart` and `TestANodeStopsWhenItHearsOfATwin`.
