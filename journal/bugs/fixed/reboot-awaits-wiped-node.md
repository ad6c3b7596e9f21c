# A rebooted node waited for one that had come back empty.

Status: fixed. Rank C.

Found by the tester of [the rule for old disks](../../design/old-disks.md), a model, as `reboot_and_lost_disk_stay_down` and `made_while_off_then_lost_disk`. It was never released.

**How it showed.** With all nodes up and two whole disks, apps answered 503 until the old ID was removed. In the second case `status` named no node.

**Cause.** Only a removed node counted as given up.

**Fix.** So does one that a new node has succeeded at its address. `status` also names the node that a voter without a log waits for.

**Cost.** A rollback with a reboot, while the only replica that knows better loses its disk, goes unseen. That is two lost disks.

**Test.** `TestARebootedNodeDoesNotWaitForOneThatCameBackEmpty`.
