# A storm that needed more memory than there was stalled whole nodes.

Status: fixed. Rank B.

**Found by** a tester, a model. Sixteen sleepers of 200 MB got steady visitors on three nodes of 1 GB, beside one small app on each.

**How it showed.** Nodes stood still for tens of seconds. The small apps got 502, 504 or no answer, and lost their memory.

**Cause.** Tenants could take all of a node's memory, and the kernel evicted the node's own files long before it killed anything. And no stack was ever idle for the 200 ms that would have let it be put to sleep.

**Fix.** The tenants' cgroup has a limit that leaves the node a seventh of its memory, and while several stacks grow, pacing leaves it a third. Neither is more than 512 MiB.
When others wait for memory and no stack is idle, the largest one over 128 MiB that is between two requests is put to sleep. Its next requests are held, and it wakes with only the pages that it needs.

Each row is one run on a busy machine.

| Change | Small apps: failed; p99 | Large apps that booted, of 16 | Their 502s |
|---|---|---|---|
| The limit alone, keeping 3/8 | 0; 3.8 s | 16 | 724 |
| With admission and the sleep, keeping 3/8 | 0; 0.06 s | 1 | 13 |
| The same, keeping 1/4 | 5 refused; 2.2 s | 3 | 6 |
| **The limit keeps 1/7, and pacing 1/3** | 0; 0.04 s | 0 | 0 |

At first the older margins were taken off the tenants' room again. A tester showed that a lone app of 620 MB then slept after each request, and waited 12 s for room that nobody could make. They now apply only while several stacks grow.

Admitting a wake by the stack's whole size was rejected: the same apps, asked seldom, all fit since they wake in a fraction of it.

**Cost.** One app on a small node can have less: 878 MiB of 1 GiB. A limit that kept a third [was too much](small-node-kills-within-limit.md). One whose `--memory` is more than that is killed there, and `deploy` does not warn of it. Its log says that the node ran out, where at first it blamed the app's limit. The limit follows the node's memory within 4 s. A large app can still be killed in such a storm, as the manual says.

**Tests.** `TestAllTenantsTogetherLeaveMemoryToTheNode`, `TestWhatIsKeptForTheNodeIsNotFreeForWakes` and `TestALargeStackThatIsNeverIdleMakesRoomForThoseWhoWait`.
