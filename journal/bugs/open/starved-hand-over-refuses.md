# On a machine that is short of processor time, a drain, a restart or `prepare-reboot` can refuse requests, and boot a stack that it should have handed over

Status: partly fixed. Rank C9.

**Found by** a tester, a model, in [the check of `0cdd2975`](../../runs/mid-round-check.md), at a load of 150 to 240 on 32 cores.

| How it showed | Cause |
|---|---|
| 675 of 228,223 calls beside planned steps were refused, in 13 bursts | In part that the entry [asked too late](refusals-without-fault.md) about the hand-over, which is fixed. Seven of the bursts also met a deploy, which holds requests while the app boots |
| During `prepare-reboot` and the stop after it, two stacks lost their caches, and the verb failed | The node logged that its disk was far slower than the others', and gave the stacks up. All disks were in memory, and its last cap had ended over 2 minutes before. By reading, `pace.syncs` takes the wait for a processor out of a finished sync's time, but not out of one that is under way. That was not confirmed |
| Two apps lost their memory, and kept their caches, while one node was drained and another restarted | The new replica claimed each stack while the app's image, which is copied last, was on its way. Why it did not wait was not traced. Both `declineOnceCopied` and a second's silence end that wait |

The manual counts such a node as having a fault. But it was only slow, and nothing was gained: the boots were as slow as the copies.

**Test.** `scripts/check-promises DIR planned`, on a busy machine. No short script shows it yet.
