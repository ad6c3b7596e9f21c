# The whole fleet

Topic: Tests and measurements. 15,000 stacks woke within a minute on 3,000 nodes with 400,000 apps: no write was lost with 13 machines killed, and p99 was 923 ms, or 1,755 with the kill. Stands: yes; fleet-strict is a later run, on stricter terms.

One run of `7103f8ea`, by [the recipe](fleet-recipe.md), after [four smaller questions](fleet-questions.md). [Its figures](#the-figures-in-full) are below. It held 250 machines for 22 minutes, or 450 core-hours; the smaller runs took 197.
**Only 15,711 apps had started:** 8,250 stacks with a heap of 16 MB, 4,500 with 32 and 2,250 with 64, and 711 test stacks. Processors differ by up to a factor of two between machines, and the tunnels' speed between runs.

## What the wakes waited for

The mean critical path, in ms.

| | Wait | `route` | `claim` | `rebuild` | `pages` | `timers` | `late-servers` | Faults | `running` |
|---|---|---|---|---|---|---|---|---|---|
| First storm: all | 187 | 22 | 3 | 38 | 48 | 7 | 27 | 5 | 35 |
| Its slowest 1% | 1,277 | 152 | 21 | 247 | 411 | 35 | 156 | 59 | 180 |
| With the kill: all | 268 | 38 | 5 | 52 | 76 | 10 | 35 | 6 | 43 |
| Its slowest 1% | 2,475 | 318 | 46 | 397 | 814 | 94 | 253 | 43 | 494 |

Every step grows by about the same factor, so the tail is a lack of processors and no one wait. The first storm, by what the host took away from the machine that made and called the stack:

| Taken away | Wakes | p50 | p99 |
|---|---|---|---|
| Under 5% | 5,040 | 118 | 502 |
| 5 to 14% | 6,960 | 145 | 757 |
| More | 3,000 | 207 | 1,467 |

The fleet's size adds little: twelve such machines had a p50 of 137 with an earlier build. **Repair costs more than the kill does.** Wakes whose home lived had a p99 of 739 ms before the kill, 1,002 in the next 15 s, and 2,842 once 62,379 copies were due.
The default `--repair-after` would have kept those out of this storm, but not out of a later one. Copies yield to the wakes of their own node only, and here twelve nodes share five cores; that is the likely cause, and was not tested.

## What went wrong

- **One test stack booted, with an empty cache, 20 s after the kill,** and had been silent for 10.1 s. Its home lived, and logged that it no longer owned the stack. That breaks three verdicts once each: `takeover`, `memory-kept` and `cache-kept`.
  It fits [a starved node's boot](../bugs/open/starved-node-boots.md), but was not traced. It lost no write.
- **The driver's check of a cold sleep was too weak in this run** (`09eef117`). After 15 s it went on though a stack still had an open file, a cached page or a process, and only counted that: 333 sleeps. It is an error again.
  249 were on machines that met it before the first storm, for which every machine was ready over two minutes early. No machine failed to empty its page cache of resting stacks' files 5 s before a storm.
- 1,589 of the 9,299 requests that entered at a doomed machine were lost. Each was replaced by one with a new clock, which may have found its stack awake. How many were wakes was not recorded.
- 684 next requests were refused, 319 of them for stacks of the killed machines. The nodes' commonest reason, 496 times, was "the app gets more requests than it can answer".
- 8 answers in the storms and 15 in the first audit lacked `Tidewell-Wake`, though their stacks had been put to sleep. They were right, and count as misses. Whether something woke those stacks early, or the header was lost, is not known.
- Of 293 requests to stacks that had died awake, three got no answer in 30 s. Two followed a 503, and the driver's retry can enter at a dead machine. The third is unexplained. All three stacks passed both audits.
- A node logged one image as unusable, for a missing file, in the second after the kill. Its stack had been made on a killed machine.
- Evening out made 47,971 moves for 1.2 million replicas before the kill, and had fallen to 3 a minute before the first storm. After the kill it made 21,194, and rested again within five minutes. The survivors then held 344 to 670 replicas, with a mean of 422.
  **29 of 2,844 held over 1.3 times that mean.** A zone that has lost 13 of 83 machines must hold 1.13 times the mean. Why those rest higher was not found.

## What is shown of the fleet, and where

| | State |
|---|---|
| Repair does not fill the disks | [Shown](../design/repair-brake.md#measured) for the outage. After it, the six-node case refused 9 inserts of 16, before placement was evened |
| A crawler, the ports, certificates and systemd | [The testers' scripts](earlier-finds.md) say so, but for [the overloading app's own downloads](../bugs/fixed/full-link-cuts-downloads.md). That page does not name `tenant_spends_orders` |
| `overload` | [Met](../design/overload.md), in the short form on a quiet machine |
| `far` | [Met](../design/round-trips.md) for wakes. An awake app takes 1.9 to 2.1 round trips, and 4.3 after a second's pause |
| Two zones' outages in turn, on 66 nodes | [Shown](../design/repair-brake.md#measured) |
| The balance at 250 nodes, and after a doubling | [Shown](../design/even-placement.md#measured), but stopped before it rested. At `7103f8ea`, 12 nodes with 1,920 apps were doubled: after 183 s no replica moved for a minute, and the fullest had 1.10 times the mean |
| The fleet's run and its audit | Here. The 500 ms is missed |
| A node's idle cost at 40,000 replicas | [Not shown](../bugs/open/many-replicas-idle-cost.md) |

## The figures in full

One run of `7103f8ea`, by `tidelab fleet run`: 3,000 nodes in three zones, twelve on each of 250 virtual machines with five cores and 20 GB. The clients and the network's tunnels ran on those cores too.
In a storm the hosts took away 7% of the median machine's time, and 43% of the worst one's.

Of 400,211 apps, **384,500 were only registered**. The 15,000 that woke were Node and Python, with heaps of 16, 32 and 64 MB, 2 MB in PostgreSQL and 1 in Redis. The other 711 were test stacks under the [checker](../../docs/guarantees.md).
Each storm woke every stack once, evenly over a minute, through any node. In the middle of the second, 13 machines of one zone were killed and cut off. Times are in ms.

| | Wakes | p50 | p90 | p99 | Refused | Cold or failed |
|---|---|---|---|---|---|---|
| Each stack's first wake | 15,000 | 141 | 328 | **923** | 3 | 0 |
| With the kill | 15,000 | 170 | 530 | **1,755** | 6 | 2 |
| … before it | 6,218 | 133 | 273 | 739 | 0 | 0 |
| … whose home was killed | 430 | 455 | 961 | about 2,400 | 0 | 2 |
| … during repair, with `--repair-after=15s` | 4,215 | 299 | 934 | 2,842 | 6 | 0 |

**Two things flatter these figures.** After 333 of the run's 45,000 sleeps the stack still had an open file, a cached page or a process 15 s later, and the run went on.
And 1,589 of the 9,299 requests that entered at a doomed machine were lost with it: a new one, with a new clock, stands for each. Eight more wakes count as misses because their answers did not say that they had woken.

| | |
|---|---|
| Next requests, 360,000 in each storm | p99 384, with 127 refused. With the kill 1,982, with 557 refused, 251 that met a boot and 1 failure |
| Until every app had three replicas again | At most 98 s. None lost its quorum |
| Audit, in the files of each replica | All 47,143 replicas had every acknowledged write: 811,271 rows, and the test stacks'. It found all 237 planted losses |
| The checker | No lost or doubled write, stale read or late refusal. One test stack was silent for 10.1 s, and booted though its home lived |
| An idle node: the median, and the worst | 1.9% of a core (5.7), 102 MB (171), 80 connections (670), 6 messages a second (13) |
| Joining, 15 s after the seeds | 9 s |
| Registering | 229 s |
| Replicas on a node at the end | 344 to 670, with a mean of 422 |

## The next limits, on paper

- **Two of three.** Losing a random 5% of the machines leaves 2,900 of 400,000 stacks waiting for the operator. No placement of three replicas [changes that share](../design/placement.md#can-placement-save-more-quorums).
- **Connections for look-ups.** A wake looks its app up at any replica of the shard, so in a fleet-wide storm each of those can hear from a seventh of the nodes.
- **The list of nodes.** Every node holds all of it, and each join reaches every node about five times. At 30,000 nodes that would pass the 50 MB of an empty node.
- **64 shards.** Each is held in memory and checkpointed whole. At 4 million apps a shard would be about 6 MB.
