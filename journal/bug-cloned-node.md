# Two running copies of one disk both voted.

Status: fixed. Rank A10.

Found at `5369cf9` by the tester of the cluster, a model, as `cloned_node`.

**How it showed.** After a split of two and two, both halves acknowledged writes, and one half's were lost.

**Cause.** An idle node's copy has the very counter that was last witnessed. Each twin then overruled the other's record in gossip, for ever.

**Fix.** A node that starts at a new address first calls its old one, and exits if another process answers with its ID. A running node exits when gossip shows a later start of its own, or a neighbour has seen a higher counter.
Neither sets its data aside, since it cannot know which is the original.

**Left.** Twins that cannot reach each other both vote until one of those signs arrives, which takes one probe of any neighbour that has met both.

**Cost.** A start at a new address can wait 4 s for the old one.

**Test.** `TestACloneOfARunningNodeDoesNotStart` and `TestANodeStopsWhenItHearsOfATwin`.
