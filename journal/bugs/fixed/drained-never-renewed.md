# A sleeping stack that a drain has moved misses package updates, and `ls` does not say so.

Status: fixed. Rank B15.

Found at `5369cf9` by the tester of the cluster, a model.

**How it showed.** It was never marked or renewed, and its next wake ran the old program.

**Cause.** `survey` in `stack/renewal/renewal.go` looks only at stacks that the node owns. After a hand-over the owner is still the node that
left.

**Fix.** The rule that decides who makes up for a missing standby now decides this too (`AnswersFor`): the owner, or any holder of the images once the replicas have changed since the seal.
Two holders may both try; the second is told that the home is elsewhere. `ls` prefers a replica that knows the stack to be outdated when the owner gives no word.

Having the successor adopt the stack would have covered drains, but not the repair of a lost home, and it costs an epoch for each stack that moves.

**Cost.** None.

**Test.** `TestADrainedAppKeepsItsImagesWithoutAStandbyAndIsStillRenewed`. The find was `drained_never_renewed`.
