# A woken app that faulted or moved memory without pause could be killed, with "watch a descriptor: file exists".

Status: fixed. Rank C.

Found by a developer, a model, in 2 of 20 runs of a program that called `mremap` 15,000 times after a wake. It was written for [another bug](../open/mremap-after-wake.md), and we first blamed the change that was being tried. `3674944e` has the same code.

**Cause.** A tree that has used up its urgent time goes on in the ordinary workers' epoll. A descriptor is added there when arming it fails. Two workers could both find it missing, and the second's `EEXIST` was taken for a failure of the pager, which ends the tree.

**Fix.** `EEXIST` means that the other has just armed it, which is all that was wanted. It costs nothing.

**Test.** `TestWorkersMayArmADescriptorInItsNewLaneAtOnce`.
