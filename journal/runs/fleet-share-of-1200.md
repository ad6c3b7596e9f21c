# `fleet-share` with 1,200 wakes: where the time goes

Topic: Tests and measurements. On 48 machines 60 of 1,200 wakes missed, where 6 may. 34 were slow, 28 of them on a host that was short of processors; the others booted or were not cold.

**The question** is [the fifth of the earlier runs'](fleet-share-on-machines.md#the-questions): with this round's changes, how many of 1,200 wakes miss, and how many of those ran on a calm host?

One run of `62e80cdc`, by `scripts/fleet-share` with `--rounds 5` and the true sizes and timers. Two of five rounds follow a boot, against two of eight in the standard form, so it is harder. It took 55 minutes, or 357 core-hours.
The 48 machines were virtual, on shared hosts: 8 cores of AMD EPYC, 31 GiB, Linux 7.3, and a disk with 24 GB free (1.4 to 3.6 GB/s). A machine had 28 s of steal in a round at the median, and up to 362. None was dropped.
Each node had its full share of the fleet, but the fleet was 48 machines and not 3,000. No answer was wrong, and the audit found every row.

## The result

| In ms | Count | p50, p90 | Missed |
|---|---|---|---|
| **Wakes** | 1,200 | 185, 385 | **60** |
| … after the deploy; after a renewal | 240 each | 192, 396; 242, 481 | 14; 20 |
| … after an earlier wake | 720 | About 170, 315 | 26 |
| … six requests at once | 360 | 252, 473 | 29 |
| Next requests | 48,055 | 40, 100; p99 242 | None failed; the slowest took 1,713 |
| Awake stacks, during the rounds | 403,397 | 25, 82; p99 186 | None failed; the slowest took 1,035 |

[Run C](fleet-share-on-machines.md#the-runs) had 23 slow wakes of 300, and this one has 34 of 1,200. This run's hosts had more steal at the median, but the two are no pair.

| The 60 misses | Count | Cause |
|---|---|---|
| Slow, on a node with steal of 0.5 or more meanwhile | 28, of 177 such wakes | The host. The slowest took 1,932 ms |
| Slow, on a calmer node | 6, of 1,023 | Not looked into one by one. One took 1,053 ms, after a renewal |
| Booted, in 0.6 to 4.2 s | 6 | After libc's update, [a node did not see the libc that the image had](../bugs/fixed/renewed-image-meets-old-library.md) |
| Not cold: a node still held its files after 2 minutes | 6, all in the first round | [Evening out](../design/evening-in-flight.md) was moving their replicas, and was changed after this run. The client also kept a verdict that was over three minutes old at the round's start, so some may have been cold by then. It now looks again |
| The client could not move it back to its first home | 14 | Four sleepers of one machine, round after round. The images did not arrive there, presumably for lack of disk, and the move was rightly refused. These woke in 90 to 435 ms, but were not checked to be cold. [The client now wakes such a sleeper where it is](../design/fleet-share.md) |

So even the calm hosts alone are at the allowed rate, and no better.

## Where the time goes

Over the 1,143 wakes whose slowest answer had its phases. The app's faults are upper bounds, and "running" is what is left.

| Step, in ms | p50 | p90 | Most | Mean of the quickest 90% | Mean of the slowest 1% | It waits for |
|---|---|---|---|---|---|---|
| TLS, and the way to the home | 20 | 56 | 201 | 25 | 85 | The network, and other machines' cores |
| Rebuilding the processes | 10 | 24 | 129 | 11 | 62 | Processors |
| Their working set | 14 | 36 | 398 | 15 | 130 | The disk and processors |
| The claim, beyond those | 0 | 2 | 101 | 2 | 11 | A second replica's sync |
| PostgreSQL and Redis | 0 | 6 | 47 | 3 | 14 | The same steps, for them |
| The app's due timers | 8 | 22 | 350 | 11 | 80 | Its own work and faults |
| The app's faults | 51 | 152 | 1,353 | 59 | 454 | Reads in a row |
| The servers' faults | 6 | 23 | 245 | 9 | 54 | The same |
| Running, committing, answering | 44 | 105 | 331 | 46 | 119 | Processors, a quorum, the network |
| **The wake** | **181** | **361** | **1,932** | **181** | **1,010** | |

| Medians | Awake + TLS + bytes + faults | Limit | Measured | Ratio | In run C |
|---|---|---|---|---|---|
| One request | 25 + 6 + 18 (39 MB) + 13 (248) | 62 | 157 | 2.5 | 3.0 |
| Six at once | 55 + 6 + 33 (72 MB) + 41 (767) | 135 | 257 | 1.9 | 2.1 |

The report's own ratios, 1.8 and 1.6, flatter. Its probe gave a round trip of 16 ms, which cannot be true beside a whole way of 20. The table takes the network's least, 3 ms.

**The machines mostly wait.** While one of the quickest 90% ran, its machine's cores computed 26% of the time, waited for the host 5% and for the disk 2%, and idled 67%. The disk was busy 23% of the time, at 154 MB/s, and the network carried 1.4 MB/s.
For the slowest 1% those were 28, 9, 2 and 61%, and the disk did less: 69 MB/s. Neither cores nor bandwidth are used up. A wake is one chain of small steps.

**Why the last were last: a slower machine.** Medians by machine ran from 115 to 754 ms. The two worst ran only three wakes between them, having given the others away.

| Steal of the node that ran it, during the wake | Wakes | p50 | p90 | Slow |
|---|---|---|---|---|
| Under 0.25 | 876 | 152 to 190 | 271 to 385 | 6, with the next row |
| 0.25 to 0.5 | 147 | 221 | 388 | |
| 0.5 to 1 | 118 | 259 | 544 | 10 |
| 1 to 2 | 48 | 379 | 654 | 8 |
| More | 11 | 734 | 1,060 | 10 |

364 wakes were offered to a standby. 279 stayed on a busy home because the standby was no better, and those had 25 misses. Homes with steal of 2 or more had 130 wakes, of which at most 24 ran on such a node.

## With a node silent

| In ms | Run C | Now |
|---|---|---|
| Wakes: p50, slowest; missed | 252, 7,297; 18 of 75 | 170, 2,078; 16 of 240, four of them not moved back |
| … of the silent node's sleepers: slowest | 2,867 | **2,078**, on a standby with steal of 5 |
| Next requests refused | 26 | 0 |
| Awake stacks: the longest wait | 12,000 | 5,535 |

## Between the rounds

- Evening out filled one disk. That node stopped its awake stacks cleanly, so 97 requests met a boot. [Such a home now stays](../bugs/fixed/short-home-empties-cache.md) while it can write.
- 23 requests to awake stacks were refused, all in the same ten seconds. The cause was not traced.
- Renewing the awake apps refused nothing, and held a request for up to 2.0 s.

## What stands in the way

| | Next |
|---|---|
| Both holders of the images are on busy hosts | [A third holder](../design/choosing-a-node.md) would spare about a third of those, by a model. In several of the slowest, the third replica was calm. Or give the nodes cores of their own |
| Six requests after a boot: p50 309 and 363 ms | Their own records are [most of their faults](../design/one-core-for-a-chain.md#what-a-chain-is-made-of), and a fault still costs three times the disk's latency |
| 26 misses that are not slow wakes | Mend the old library, and run the new evening out and the new client on machines |
