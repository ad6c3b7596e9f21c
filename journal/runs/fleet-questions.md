# Five questions for real machines

Topic: Tests and measurements. What one machine cannot say of the fleet, and the smallest set of machines for each question.

One machine holds 500 nodes, but they share its disk, its page cache and its kernel, and no packet between them is late or lost.

| | Question | Why one machine cannot say | Machines, cores each |
|---|---|---|---|
| 0 | Does one machine's share of the whole fit its disk, its memory and the timetable? What do its slow wakes wait for? | 30 busy nodes stall its one disk | 12, 4 |
| 1 | What is the p99 of full-size wakes, at 15 a minute on each machine? | Replicas' syncs and the wakes' reads meet on one disk there | 6, 8 |
| 2 | Do wakes survive repair on real disks? | A copy there is read from and written to the same disk, and crosses no network | 12, 2 |
| 3 | What do lost packets, a slow machine and zones 80 ms apart do to a storm, in a fleet that is large enough for gateways? | Its kernel has no `netem`; `far` delays quiet wakes only, and drops nothing | 12, 2, with 72 nodes |
| 4 | Do 3,000 nodes join, take 400,000 names, and repair the loss of 5% of the machines? | It holds 3,000 member lists, but only 500 whole nodes | 100, 4 |
| 5 | Do 15,000 stacks wake within a minute on those, at what p99, and with every acknowledged write kept when machines die at the peak? | All of the above | 250, 4 or 5 |

Questions 0 to 3 are four separate clusters, which run side by side. The study's first question also asked for HTTPS. That adds round trips and no work for the disk, and `far` has [counted them](../design/round-trips.md), so it is left out.
The last runs only if 0 and 4 say that it will work. [The recipe](fleet-recipe.md) has the commands, and [its own page](whole-fleet.md) the result.

## The machines

They are virtual, with AMD EPYC processors, 4 GB of memory for each core and 24 GB of free disk. Their network is a tunnel that runs on their own cores, with a round trip of 2 ms.
**Processors differ by up to a factor of two between them, and the tunnels' speed from run to run.** Their hosts took away 1 to 4% of a median machine's time in a storm, and up to 43% of the worst one's.
Each figure is from one run. Times are in ms, and ~ marks a p99 of under 1,000 wakes. No run lost or doubled a write, or gave a wrong answer.

Runs 2 and 4, and run 0's second, had [a weak check of cold sleeps](whole-fleet.md#what-went-wrong). It passed 33 sleeps in run 0, 52 in run 2 and 593 in run 4.
Requests that were lost with a doomed entry, and replaced with a new clock: 99 and 120 in run 0, 21 in run 2, and 944 in run 4.

## 0. One machine's share

`aae27048`: 144 nodes, 720 stacks with heaps of 16 to 64 MB, and 16,603 registered apps. One machine was killed and cut off.

| | Wakes | p50 | p90 | p99 | Refused or cold | The slowest tenth waited for |
|---|---|---|---|---|---|---|
| Each stack's first wake | 720 | 111 | 221 | ~482 | 0 | Of 329: `pages` 117, `rebuild` 69, `late-servers` 53, `route` 34, `running` 34 |
| With the kill, and the test load | 720 | 175 | 600 | ~2,219 | 0 | Of 1,221: `pages` 406, `rebuild` 202, `running` 193, `late-servers` 137, `route` 132 |

The share fits: at least 5.0 GB of memory and 5.7 of disk were left. Two machines, whose hosts took 13 and 17% away, had 60 of the late wakes. The run found:

- **Repair did nothing.** A new replica leaves a tenth of the disk free. These file systems call themselves 252 GB and hold back all but 44, so every node with under 16 GiB free was full. A disk's size now leaves such blocks out.
  148 stacks could not be audited on their dead replica's successor, as it had none.
- A new replica that lacks room [is tried every second for ever](../bugs/fixed/cramped-learner-spins.md).
- `sleep` on a stack that had died awake said that "its home keeps moving". It now says that the home does not answer.
- The driver prepared for the reboot only after repair, so 69 more stacks woke from images in their audit, which rightly refused to count them.

Again at `ff5fe329`, with five cores each and all the fixes on this page: p50 137 and p99 ~682, and with the kill 151 and ~973. None of the 1,440 wakes was refused or cold, repair was done within 79 s,
and all 2,261 replicas had every write. The hosts took more away this time, 7% of the median machine. Evening out made 1,461 moves for 57,000 replicas before the first storm, or one in 40, where run 4 had made one in four.

## 1. Full-size wakes

`aae27048`: six nodes and 24 stacks, with heaps of 0.5, 1 and 2 GB, 200 MB in PostgreSQL and 100 in Redis. Each machine's four woke within 16 s, in eight storms.

| Storm | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| p50 | 211 | 166 | 110 | 136 | 130 | 127 | 108 | 122 |
| Slowest of 24 | 1,243 | 1,028 | 522 | 360 | 796 | 960 | 470 | 441 |

**Nine of 192 took over 500 ms,** five of them on one machine whose host took 10 to 17% away. No wake was refused, but 10 of 7,592 next requests were, in the first two storms, because "earlier requests still wait for the disk".
The first storm's slowest tenth spent 459 of 1,002 ms in the app's faults and 413 running. The way to the home cost 6 to 11 ms, and the claim 1 or 2: real disks and a network add little.

## 2. Wakes during repair

`ff5fe329`: 36 nodes and 180 stacks, with heaps of 32 to 128 MB and 100 MB in PostgreSQL. One machine was killed in the storm, with `--repair-after=5s`.

| | Wakes | p50 | p90 | Slowest |
|---|---|---|---|---|
| Before the kill | 80 | 169 | 310 | 556 |
| Their home was killed | 11 | 260 | 494 | 955 |
| Once repair was due | 77 | 375 | 1,116 | 3,432 |

**They survive, at twice the wait, and over three times at p90.** None was refused or cold, repair was done within 71 s, and all 639 replicas had every write. The slowest tenth spent 705 of 1,257 ms in `pages`.
Tasks waited for a core up to 51% of the time and for the disk at most 10%, so copies and their tunnel probably took the two cores.
The first try, at `aae27048`, said nothing of this: repair was blocked as in run 0, and the driver, waiting for one stack's files, missed its timetable.

## 3. A bad network

`aae27048`: 72 nodes in three zones, and 216 stacks with heaps of 8 to 32 MB, woken within 40 s. The clients share the network.

| | p50 | p90 | p99 | Next requests: p50, p99 |
|---|---|---|---|---|
| As it is | 167 | 292 | ~434 | 27, 103 |
| Each machine loses 1% of what it sends | 170 | 522 | ~1,134 | 33, 1,036 |
| One machine of 12 is 400 ms away | 181 | 2,432 | ~3,446 | 30, 3,364 |
| The zones are 80 ms apart | 692 | 1,068 | ~2,509 | 542, 1,480 |

None of 864 wakes and 20,545 next requests was refused or booted. The far machine's six nodes called themselves slow, and 13 of its 18 stacks woke on their standbys. A twelfth of the requests still entered there.
Zones that far apart cost seven round trips for each request, so a cluster belongs in one region. All 756 replicas had every write.
One stack answered its audit without saying that it had woken. It had its rows; why was not found.

## 4. 3,000 nodes

`a07b350f`: 30 nodes on each four-core machine, with 3,000 small stacks. Five machines were killed.

| | |
|---|---|
| Until all listed each other, with no head start for the seeds | 38 s on the median machine, 50 s on the last |
| Registering | **232,664 of 397,000** in the four minutes allowed, with no deploy repeated. Each machine made 10 a second, on a flat profile |
| Until every app had three replicas again, with `--repair-after=15s` | 94 s |
| All 2,850 nodes killed and started again | Ready in 8 to 19 s, and listing each other in 21 to 32 s |
| `recover --list`; listing all 235,965 apps | 27 s; 42 s, side by side |
| 3,000 wakes in 20 s | p50 245, p99 4,205; 8 refused, 2 cold, 9 not asleep in time. With the kill: 348 and 5,530; 25 refused |
| The checker | 22 refusals came after 5 s, the latest after 7.2, and one takeover took 16 s |
| The audit | 9,792 replicas had every write. 62 stacks were read on only two of their three |

- **Evening out never rested: 224,182 moves for 708,000 replicas,** of which the kill explains 35,000. Some started stacks moved three times in two minutes, through the storm.
  A node's share of a common disk was its part of the free room plus its own bytes. One that gained a stack thus looked larger, and drew empty replicas. The shares are now equal.
- Those 62 stacks booted on another replica each time. They were mostly on the slowest machines, so presumably their homes gave way to the standby. The audit now enters with a command, which is not handed on.
