# A rebooted node waited for one that had come back empty.

Status: closed. Rank C.

Found by the tester of [the rule for old disks](../../design/old-disks.md), a model, as `reboot_and_lost_disk_stay_down` and `made_while_off_then_lost_disk`. It was never released.

**How it showed.** With all nodes up and two whole disks, apps answered 503 until the old ID was removed. In the second case `status` named no node.

**Cause.** Only a removed node counted as given up.

**Tried, and undone.** A node that another had succeeded at its address counted as given up. A second tester, a model, then lost an acknowledged write with one old disk: the node that had it booted once without its data disk, or another got its address.

So the wait stays, as a cost of the rule. `status` names the node, and `remove` ends it.

**Test.** `TestARebootedNodeWaitsForTheRemovalOfOneThatCameBackEmpty`.
