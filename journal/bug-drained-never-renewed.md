# A sleeping stack that a drain has moved misses package updates, and `ls` does not say so.

Status: open. Rank B15.

Found at `5369cf9` by the tester of the cluster, a model.

**How it showed.** It was never marked or renewed, and its next wake ran the old program.

**Cause,** from reading. `survey` in `stack/renewal/renewal.go` looks only at stacks that the node owns. After a hand-over the owner is still the node that
left.

**Test.** `cluster/drained_never_renewed.py` in `test/known`, expected to fail.
