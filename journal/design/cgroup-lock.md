# Nodes take turns to remove dead nodes' cgroups

Topic: Tests and measurements. On a machine with many nodes, starts queued on the kernel's one cgroup lock, and takeovers missed their 10 s with idle processors.

**Problem.** Two chaos tests saw stacks silent for 12 to 21 s after all three nodes lost power, with under 2 s of that starved. The load was 260, as other clusters ran beside CI. One of them had failed like that before, and the cause was not found.

**Wrong guesses.** First a change to elections of the same day, and then the disk. But the logs showed that the nodes themselves had needed 12 s to start, and the disk's pressure was under 8%.

**How we knew.** Most threads that were blocked on the machine waited in `cgroup_kn_lock_live` or `filename_rmdir`. To make and remove one empty cgroup took 0.7 s. There were 9,000 cgroups, and about half of the nodes' trees belonged to nodes that had been killed.
Each start swept all such trees in the background. So dozens of nodes removed the same folders at once, and each stood in the queue ahead of every new sandbox. Slow starts left more trees, which kept the sweepers at work.

The tests [excuse only time without a processor](excusing-starvation.md), so they rightly counted this against the product.

| Option | Verdict |
|---|---|
| Excuse the wait in the tests | No: a fault test is not loosened |
| Skip the sweep if another node is at it | A tree that died after the other's listing would stay until the next start |
| **Wait for a lock on the parent folder** | Chosen. One sweeper stands in the kernel's queue, and those after it find little to do |

**Measured** with a stand-in: 16 processes swept the same 156 cgroups, while another made one in three hierarchies. That took 27, 0.7 and 19 ms in the mean without turns, and 0.6, 8 and 7 with them, alternately on a noisy machine. So the gain is likely, and not shown.
In the next run of CI, with nothing beside it, no test failed, and the slowest of 70 probes took 0.24 s. That is no pair either.

**The price** is a backlog. While the fault tests killed nodes by the dozen, the one sweeper fell behind, and the machine had up to 29,000 cgroups of each kind. They were down to 4,300 two minutes later.

The lock is still shared with whatever else makes cgroups, so a hundred nodes that start together are slow. A machine with one node never had the problem.
