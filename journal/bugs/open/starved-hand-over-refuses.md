# On a machine that is short of processor time, a drain, a restart or `prepare-reboot` can refuse or break off requests, and boot a stack that it should have handed over

Status: open. Rank C9.

**Found by** a tester, a model, in [the check of `0cdd2975`](../../runs/mid-round-check.md), at a load of 150 to 240 on 32 cores.

| How it showed | Cause |
|---|---|
| 675 of 228,223 calls beside planned steps were refused, in 13 bursts | By reading, in part that the entry [asks about a hand-over](refusals-without-fault.md) after 2 s, and a starved one refuses after 2.25 s. Asking sooner showed no gain. Eight of the bursts also met a deploy, which holds requests while the app boots |
| During `prepare-reboot` and the stop after it, two stacks lost their caches, and the verb failed | The node logged that its disk was far slower than the others', and gave the stacks up. All disks were in memory, and its last cap had ended over 2 minutes before. By reading, `pace.syncs` takes the wait for a processor out of a finished sync's time, but not out of one that is under way. That was not confirmed. A later run, on a plain tmpfs with no fault at all, lost a cache with the same message |
| Nine requests got a 502 as their stack's former home ended its stop | They had been held for 3 s. It fits [an entry that stalls](../fixed/stopping-home-drops-request.md) between choosing the home and writing, but was not traced |
| Two apps lost their memory, and kept their caches, while one node was drained and another restarted | The new replica claimed each stack while the app's image, which is copied last, was on its way. Why it did not wait was not traced. Both `declineOnceCopied` and a second's silence end that wait |

The manual counts such a node as having a fault. But it was only slow, and nothing was gained: the boots were as slow as the copies.

**Test.** `scripts/check-promises DIR planned`, on a busy machine. No short script shows it yet.
