# After a whole cluster's start, an app can boot instead of waking if a request comes before the only node with its image is ready.

Status: open. Rank C.

**Found by** a developer, a model: 4 of 41 starts of three nodes ended in a boot, and the two that were traced had this cause.

**Cause.** A home that stops last can give its images to nobody. At the next start the other two may form a quorum first. A request then finds the owner silent, and they claim the stack as they would from a dead node.
Committed data is whole. The app's memory is lost, and by reading so is its cache.

**A way.** A replica that has itself just started could bear the owner's silence for longer, at the cost of a slower takeover if the owner never returns. Not attempted.

**Test.** `cluster/late_holder_boots.py` in `test/known`, expected to fail. It starts the home 2 s late, and the app booted in 3 of 3 runs. With the home first it woke.
