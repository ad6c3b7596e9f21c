# The whole fleet, on strict terms

Topic: Tests and measurements. On 3,003 nodes, 15,015 stacks woke within a minute at a p99 of 988 ms. With 5% of the machines silent, 170 wakes missed, and every replica kept every write. Stands: yes.

## The question

Do 15,000 stacks wake within a minute on 3,000 nodes with 400,000 apps, and at what p99, when 5% of the machines fall silent in the storm, one loses power and three pause in mid-sleep?
Does repair still make wakes slower, and does every replica keep every acknowledged write?

One machine cannot say: it holds 500 nodes, on one disk and one kernel. [The first run](whole-fleet.md) cannot either: its dead machines sent resets, and its terms hid misses.

The rehearsal asks what 12 machines can answer. Do one machine's share and the timetable still fit? Do the faults come on time, and reach the apps' processes? What does repair cost a wake, with and without turns?

## The terms

| | The first run | Now |
|---|---|---|
| Lost machines | Killed their own nodes, and sent resets | Are cut off, and run on unheard |
| A loss of power, and a pause | Not in a storm | With the silence, a third into the storm. Other machines wake, load and audit the victims' stacks |
| A request lost with its entry | Sent again with a new clock | A miss. Clients go to a silent machine for 5 s, by their own checks of it, and wait there for 10 |
| A sleep that is not cold in time | Only counted | Its wake is a miss, `warm`, and the run goes on |
| Phases | By the timetable | By when each machine saw the faults |

All victims are in one zone. Four stacks of each paused machine keep falling asleep until the pause catches them. `fleet check` ends with each phase's p50, p99 and steps, and the machines' processors, steal, disk and network.

## The shape

250 machines of four cores with 12 nodes each, and one with three, whose data fits the small disk that can lose power. Beyond 256 machines the network delays first packets, and five cores would cost too much.
Each machine has 60 stacks with heaps of 16 to 64 MB, and registers 1,570 apps.

    --seeds-first 15s --join-for 2m --make 2m --register 8m --settle 3m --storms even --window 60s --lull 45s --calm 25s
    --outage 20s --slack 15s --repair-after 20s --audit 3m --each-replica 6m --destroy 13-HOSTS --pause 3-HOSTS --power-loss HOST
    --nodes 12 --nodes-on HOST=3 --stacks 5 --apps 1570 --parallel 10 --heap-mb 32 --db-mb 2 --cache-mb 1 --rate 4 --node-flag=--sandbox-pool=4

The default pool suits a machine's only node: twelve had 1,170 idle processes between them.

## The result

One run of `b2802a1e`. It held 251 machines for 26 minutes, or 440 core-hours. 392,892 apps were only registered; 15,015 stacks woke in each storm, and 702 test stacks ran under the checker.
The pause came 19.2 s into the second storm. The 13 machines fell silent 2 to 3 s later, and the power went at 23 s. The paused machines resumed after 20 s, and the other was reconnected 2 s after them.

**No write was lost and no answer was wrong. The 500 ms is missed, with and without faults.**

| ms | Wakes | p50 | p90 | p99 | Misses |
|---|---|---|---|---|---|
| Each stack's first wake | 15,015 | 180 | 396 | **988** | 0; 866 took over 500 |
| … in its last 19 s | 5,193 | 193 | 432 | 1,052 | 0 |
| With the faults | 15,015 | 235 | 716 | **A miss** | 170, or 1.1% |
| … lost with their entry | 162 | | | | All |
| … all others | 14,853 | 233 | 684 | 1,814 | 4 cold, 1 failed, 3 refused |
| … of those, before the faults | 4,006 | 160 | 297 | 602 | 0 |
| … after them | 5,670 | 230 | 598 | 1,553 | 4 cold, 1 failed |
| … once repair was due | 5,177 | 357 | 992 | 2,204 | 3 refused |
| … whose home had failed, in both phases | 756 | 550 | 1,295 | About 4,300 | 3 cold, 1 failed, 1 refused |
| Next requests: the first storm | 360,679 | 45 | 146 | 579 | 5 refused |
| … with the faults | 360,843 | 73 | 358 | 4,332 | 1,514 lost with their entry, 879 met a boot, 329 refused, 23 failed |

| | |
|---|---|
| The audit, in the files of each replica | All 47,189 replicas of 15,717 stacks had every acknowledged write: 810,519 rows, and the test stacks'. It found all 234 planted losses |
| Sleeps | All were cold in time |
| The checker | No lost or doubled write, stale read or late refusal. The longest takeover took 6.3 s. [Three verdicts were broken](#what-fell-short) |
| 13 stacks whose sleep the pause broke off | All answered, within 4.8 s |
| 276 stacks that were still at home on a victim after the storm | All answered when asked at once, within 9.4 s |
| Repair | 62,663 copies. The median machine saw its apps repaired 125 s after the silence, and the last after 197. None lost its quorum |
| An idle node: the median, and the worst | 1.0% of a core (5.7), 120 MB (283), 81 connections (706), 6 messages a second (29) |
| Joining; making 60 stacks; registering 1,570 apps | 9 s; 92 s and at most 280; 105 s and at most 172 |

## Where the time goes

The median machine, and in brackets the one at 90%. Processors are in % of all four. A wait is the share of the time in which some task had one.

| | Busy | … the nodes' own processes | Steal | Wait for a core | Wait for the disk | Disk, MB/s | Network, MB/s |
|---|---|---|---|---|---|---|---|
| The first storm | 40 (46) | 22 (26) | 5 (24) | 31 (42) | 4 (7) | 92 (104) | 21 (25) |
| Before the faults | 39 (48) | 23 (27) | 4 (26) | 30 (43) | 4 (6) | 86 (120) | 8 (13) |
| After them | 49 (61) | 29 (34) | 4 (26) | 41 (58) | 5 (10) | 82 (108) | 6 (11) |
| Once repair was due | 61 (72) | 34 (40) | 4 (20) | 56 (69) | 7 (13) | 87 (109) | 6 (11) |

The driver took 2 to 3%, and nothing waited for memory. The mean critical path, in ms:

| | Wait | `route` | `claim` | `rebuild` | `pages` | `timers` | Servers | Faults | `running` |
|---|---|---|---|---|---|---|---|---|---|
| The first storm | 229 | 37 | 4 | 40 | 49 | 14 | 29 | 8 | 47 |
| … its slowest 1% | 1,381 | 295 | 18 | 176 | 289 | 88 | 116 | 50 | 348 |
| Before the faults | 187 | 30 | 2 | 36 | 48 | 11 | 27 | 4 | 29 |
| After them | 319 | 65 | 8 | 50 | 69 | 23 | 39 | 8 | 56 |
| Once repair was due | 493 | 86 | 16 | 70 | 106 | 37 | 61 | 16 | 102 |
| … its slowest 1% | 2,901 | 533 | 284 | 218 | 436 | 222 | 248 | 69 | 889 |

**The last were waiting for processors.** Every step grows by a like factor, and `route` and `running`, which hardly use the disk, grow most. The slowest wake of the first storm, 4.0 s, spent 1.0 s on 59 MB of pages and 1.3 s running.
Steal is only a part: machines with under 5% had a p50 of 165 and a p99 of 893, and those with 15% or more 223 and 1,260.

**The limit is the four cores.** A machine had one wake a second. With its 24 next requests and its sleep, each took 1.6 s of processor time, so the cores would be full at 2.5 a second: the first storm ran at 40% of that limit, and the last phase at 61%.
A wake's median of 51 MB, all read before the answer, is 20 ms of a disk that reads 2.5 GB/s. With cores to spare, [a whole load of twice the largest heap](what-whole-loads-cost.md#wakes) answers in 74 ms. So the median is 2.4 times that floor, and the p99 13 times.
At 40% some task still waited for a core in a third of the time, since a wake wants all four at once and twelve nodes share them. [A profile of such a storm](../design/small-wakes-cpu.md) is flat.

**Repair's copies do not explain the last phase.** [Their turns](../design/repair-turns.md) let only 289 of the 62,663 through in its 20 s, about one for each machine, and disk and network stayed level. Most were made 60 to 90 s after the storm.
That phase has a third more wakes a second than the first, on 7% fewer machines, and the nodes' processor time rose by about as much: 1.48 times, for 1.43 times the wakes.
That load alone took the first storm's median only from 166 to 193, so the rest is not explained. A stack that has lost a replica waits for the slower of the other two, and the paused machines had just come back.

**A third of the first storm's wakes ran on their standbys,** 4,917, and a sixth of the second's. They had a p50 of 209 against 167, but they are those whose home was the worse off, so that is not the price of moving.

## What fell short

| What | Cause | Now |
|---|---|---|
| `undisturbed`, once in 434,468: a tunnel was refused | Its stack was moved between the search for the home and the arrival there. A request searches again, and a tunnel did not | [Fixed](../bugs/fixed/tunnel-meets-a-move.md) |
| Five next requests were refused after 2.4 to 2.8 s, with no fault | All entered at one machine, whose steal was 33%. One stall of 240 ms halved a node's hold for seconds. With the faults, a wake and 19 other requests were refused as early | [Fixed](../bugs/fixed/one-stall-halves-the-hold.md) |
| `memory-kept`, once in 12,268 | The checker's mistake. A deploy had entered at a machine that then fell silent. The old version had been [stopped first](../design/stop-first.md), and booted again. The checker knew only of faults at the stack's replicas | It excuses a deploy that failed during a fault |
| `moves`, 6 of 2,331 | The checker's mistake. Six machines had another processor. The four refusals that were kept were of moves onto two of those, which the promise allows | It asks both nodes for their platforms |
| 4 cold wakes and 1 failed | All began within 0.7 s of the fault that took the node on which they ran. Its claim had spent the images | As promised |
| 2 more refused wakes, after the full hold | Both were called by one machine, with a steal of 53%. One stack's home had failed, and the other's was that machine. The second took 5.1 s by that starved client's clock | [Open](../bugs/open/wake-target-missed.md) |
| 84 stacks booted under their next requests, and 23 of those failed | They were awake on a victim. Ten of them, and one cold wake, are not tagged so, since the driver knows only the home before the storm. Victims' logs name four of the eleven, and the silent machines had barely begun to log theirs | As promised, for all that could be traced |
| 299 of the 329 refused next requests | They were for four busy stacks, which stood still for 2 to 3 s soon after their wakes | [Open](../bugs/open/stalled-disk-looks-like-overload.md) |
| While the stacks were made, the nodes logged 44 requests that failed with 502 | Their homes had lost touch with both other replicas, most of them within 20 s of the join, while each machine booted ten stacks at once. The driver repeats such requests | [Open](../bugs/open/refusals-without-fault.md) |

One node logged a stack's three images as missing, 5 s after that stack's home had paused. That fits a takeover of a stack whose last sleep had not reached its standby; no request of the storm met it.
After the storm 62 steps of the audit were repeated, because the stack had gone to another replica meanwhile.

## Beside the first run

| | [The first run](whole-fleet.md) | This one |
|---|---|---|
| First wakes: p50, p99 | 141, 923 | 180, 988 |
| … their mean `route`, `rebuild`, `pages` and `running` | 22, 38, 48, 35 | 37, 40, 49, 47 |
| … their next requests: p99, refused | 384, 127 | 579, 5 |
| Before the faults | 133, 739 | 160, 602 |
| During repair | 299, 2,842 | 357, 2,204 |
| … over the figures before the faults | 2.2 and 3.8 times | 2.2 and 3.7 times |
| Until all was repaired | 98 s | 197 s |
| Sleeps that were not cold | 333 | 0 |

**They are no pair.** Each is one run, on other hosts. This one had four cores to the first's five, smaller pools of sandboxes, silence in place of resets, 17 victims for 13, and other phases.
So it shows neither that the newer build is slower, nor that repair's turns help a wake. Repair took longer, as those turns intend.

## The rehearsals

Three runs on the same 12 machines, with 135 nodes and 675 stacks. One machine met each fault, so **a fifth of the stacks lost their home, against 6.5% in the whole fleet.**
Their zone had six machines, or repair would have waited as for a zone's outage. One machine was two to three times slower than the rest, another lost up to 54% to its host, and a third had another processor.
[Repair's turns](../design/repair-turns.md) has the storms with faults. The third run, on calmer hosts and with half the apps, had a p50 of 181 and a p99 of about 690 in its even storm, and no miss.

| | 1 | 2 |
|---|---|---|
| Making 60 stacks: median, longest | 133 s, cut off at 220 | 117 s, 297 |
| Apps registered in a second, on a machine | 10, through one node | 12, through three |
| The even storm: p50, p90, p99 | 264, 966, a miss | 269, 749, about 1,860 |
| Its sleeps that were not cold | 43, after 80 s to settle | 0, with about 110 s to spare |
| Lost with their entry, in the storm with faults | 17 | 20 |
| The audit of each replica | 2,093 had every write, and 9 of 9 planted losses were found. It took 286 s | Not awaited |

- **In the first two, wakes took twice as long as in the first large run,** also where steal was under 5%: p50 240 against 118. These machines have a core less. A profile of one machine's nodes was flat. The cause was not found.
- Sleeps stayed warm while a node held their image or log for over a minute. Presumably those were copies to the slow machine, which was still saving its own stacks.
- A node with five new awake stacks took 300 to 1,000 MB, and one machine had 1 GB left. Of one such heap, 40% was records of the log and 18% a volume's unwritten blocks.
- The faults came 0.1 to 1.2 s after they were due. Of nine stacks whose sleep the pause broke off, eight answered their next request within 10 s. The ninth took 23 s; the driver's retry could then still enter at a silent machine.
- [Takeovers on the slow machine were late](../bugs/open/takeover-on-a-swamped-machine.md).

**The audit was wrong once.** On one swamped machine it found 87 rows in a replica where its first look had seen 84. The disks were started again: all 84 were there, and the other three were writes that had been answered with "unknown", and took effect later.
The audit now lets such a write appear once, and then demands it of every further replica.
