# After a fault had cut `destroy` short, every repeat failed

Status: fixed. Rank C.

**Found by** a tester, a model, in the record of [the last check](../../runs/last-check.md). It showed in three of four runs with faults. The checker reports it under `orders`, but not for a fork. `193cba1` has it too.

**How it showed.** All nodes were killed 43 ms into the `destroy` of a fork. For the 5.5 minutes until the run ended, each further try failed after 10 s, nearly all with "this node does not hold the stack; see `tidewell nodes`, and try again".
All three replicas had been deleted, so nothing was lost that the user wanted. That run made no more forks.

Two plain apps followed: one in a partition of the directory, and one whose home was killed. Such a name goes on listing its former replicas, retired ones too, so `tidelab chaos` gives up waiting for repair.

**Cause.** `destroyApp` deletes the data and then frees the name, so that a failure can be repeated. But the verb is forwarded to the stack's home, and there is none any more.
A node that lives through the failure names `--lost` in its error. One that crashes cannot, and the later error advises what does not help.

**Fix.** The called node first asks the replicas. If one has the marker of a destruction, and the checks of `--lost` pass, it frees the name itself.

**Cost.** One more round trip in each `destroy`.

**Test.** `TestADestroyThatWasCutShortIsFinishedByTheNext`.
