# On a node of under 1.5 GiB, an app whose `--memory` is over two thirds of the node is killed below it, with no warning at its deploy.

Status: open. Rank C.

**Found by** a tester, a model: an app with `--memory 900M`, alone on a node of 1 GiB, was killed before it had 720 MB.

**Cause.** It is the price of [keeping memory for the node](../fixed/memory-storm-stalls-nodes.md), which takes a third, or 512 MiB of a larger one, whether or not the node needs it just then. The app's log says so.

**To try.** Let the tenants' limit follow what the node's process really uses, or refuse a limit that no replica could grant. To keep only a quarter did worse in one run of the storm.

**Test.** `TestALoneAppMayUseWhatAnIdleNodeDoesNotNeed` is expected to fail.
