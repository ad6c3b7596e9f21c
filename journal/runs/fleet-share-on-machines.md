# `fleet-share` on separate machines: where the time goes

Topic: Tests and measurements. With the true timers, 23 of 300 wakes missed 500 ms, against 20 of 90 before this round's work on the wake. The target is not met, and the tail is the hosts' steal.

## The questions

Each was written down before its run.

1. On one machine three nodes share a disk, and `fleet-share` all but fills it. Does a nearly lone, full-size wake meet 500 ms on a node's own disk, through another node, over a network, and what do the slowest wait for? Six machines are the fewest with two in each zone. They also show whether a node's share fits its disk.
2. Is steal the price of waking a halted core, which a node could avoid, or a share of the host that it cannot get? [That has its own entry](../design/stolen-processors.md).
3. Does it help to give a wake to the standby while the home has steal? Nine machines, with the rule on in every other 7 s.
4. Does that hold with the true timers, the rule always on, and the new pacing of saves and copies?
5. With [escorts](../design/one-core-for-a-chain.md), [a head start](../design/hello.md), [leading in](../design/leading-in.md) and [a better choice of node](../design/choosing-a-node.md), how many of 1,200 wakes miss, and how many of those ran on a calm host? Only so many wakes give a p99. 48 machines with five rounds take as many machine-hours as 30 with eight, in two thirds of the time. [That run has its own page](fleet-share-of-1200.md).
6. That run had 26 misses that were not slow wakes: boots after the update of libc, sleepers that were not cold, and moves that failed. Each has had a fix since. Are they gone on separate machines, with standbys and evening out at work, and what is left? Fourteen machines give 350 wakes, in which 7 or 8 such misses would be expected otherwise. [They are gone.](fleet-share-of-d6f80b0b.md)
7. With the working set carried over a boot, and faults that pass copies and interrupts, do at most 6 of 1,200 wakes miss, at the true sizes and timers? As in the fifth, that takes 48 machines and five rounds. [Seven did.](fleet-share-of-67b46f6b.md)

## The runs

Each node had its full share of the fleet, but the fleet was 6 to 15 machines and not 3,000. No run has the 1,200 wakes that a verdict needs.
The machines were virtual, on shared hosts: 8 cores of AMD EPYC, 31 GiB, Linux 7.3, and a disk of their own with 24 GB free (1.5 to 3.3 GB/s; 38 to 83 µs for 4 KiB). Their traffic went through tunnels that use the same cores, with a round trip of 1.2 to 1.8 ms. None was dropped for steal.

| | A | B | C |
|---|---|---|---|
| Commit | `9a43125f` | `f6635f5d`, its rule on half the time | `1d7092e5` |
| Machines; rounds | 6; 3, stopped before the audit | 9; 12 | 15; 4 |
| Other flags | | `--idle 30s --window 40s --follow 5s` | |
| Steal in a machine's round: median, most | 22, 329 s | 3, 97 s | 17, 333 s |
| Wakes | 90 | 540 | 300 |
| p50, p90, slowest, in ms | 253, 1,163, 4,317 | 135, 277, 1,004 | 200, 452, 4,521 |
| **Missed 500 ms** | **20** | **12** | **23** |
| … after a renewal | 12 of 30 | 1 of 45 | 7 of 75 |
| Next requests: p99; refused | 1,363; 19 | 187; 0 | 401; 0 |
| Awake stacks: p50, p99 | 18, 172 | 14, 82 | 23, 217 |

No answer was wrong, and the audits of B and C found every row. The runs met different hosts, so they are no paired comparison. B flatters: its hosts were calmer, and only a sixth of its wakes followed a boot, against half of C's.
Five of A's misses were the scenario's own fault: the cluster had moved a sleeper's replica, and the client could not bring it back. One of those five also took over 500 ms.

## Where the time goes

This is run C, over the 292 wakes whose slowest answer had its phases. The steps follow each other, and add up to the wait. After the app starts, its faults are upper bounds and "running" is what is left.

| Step, in ms | p50 | p90 | Most | Mean of the quickest 90% | Mean of the slowest 1% | It waits for |
|---|---|---|---|---|---|---|
| TLS, and the way to the home | 17 | 60 | 250 | 24 | 79 | The network, and other machines' cores |
| Rebuilding the processes | 10 | 23 | 144 | 10 | 27 | Processors |
| Their working set | 13 | 36 | 354 | 14 | 178 | The disk and processors |
| The claim, beyond those | 1 | 3 | 61 | 3 | 1 | A second replica's sync |
| PostgreSQL and Redis | 3 | 10 | 48 | 4 | 10 | The same steps, for them |
| The app's due timers | 14 | 47 | 208 | 18 | 78 | Its own work and faults |
| The app's faults | 57 | 176 | 3,778 | 66 | 1,933 | Reads in a row |
| The servers' faults | 7 | 24 | 136 | 9 | 40 | The same |
| Running, committing, answering | 57 | 149 | 546 | 60 | 182 | Processors, a quorum, the network |
| **The wake** | **199** | **457** | **4,521** | **208** | **2,527** | |

**The limit** is what the same request takes on an awake stack in that run, and two round trips for TLS, and the bytes that the wake read at the disk's bandwidth, and its faults at the disk's latency. For six at once, five more handlers of 6 ms are added.
It takes today's bytes and faults as needed, so a better prediction could go below it.

| Medians | Awake + TLS + bytes + faults | Limit | Measured | Ratio | In B | In A |
|---|---|---|---|---|---|---|
| One request | 23 + 3 + 15 (35 MB) + 18 (310) | 59 | 176 | 3.0 | 115 / 42 | 216 / 53 |
| Six at once | 53 + 3 + 29 (69 MB) + 52 (905) | 137 | 293 | 2.1 | 192 / 103 | 435 / 160 |

**The machines mostly wait.** In the seconds in which one of the quickest 90% ran, by each home's own counters, its cores computed 16% of the time, waited for the host 12% and for the disk 1%, and idled 71%.
The disk was busy 16% of the time, at 54 MB/s, and the network carried 1.5 MB/s. A wake is one chain of small steps, so no more cores or bandwidth would shorten it.

**By machine,** half had a median of 191 ms or less, 90% of 284, and the last 365. Their slowest wakes ran from 352 to 4,521.

**Why the last were last: a slower machine.** 14 of the 23 late wakes began on a home whose cores had lately waited for the host longer than they had worked, as 67 of all did. At times four or more machines were like that at once, so the standby was often no better.
The slowest began on a calm machine, whose steal rose in that second, and took 10 ms a fault. Five began with little steal at home. The client does not record which node answered, so we cannot tell whether those ran there.
In B, 1 of 446 wakes was late whose home had little steal.

## With a node silent

One more round ran while a node was paused.

| | B | C, with much steal on most machines |
|---|---|---|
| Wakes: p50, slowest | 137, 577 (45 wakes) | 252, **7,297** (75) |
| … of the silent node's sleepers | 346, 451 (5) | 1,898, 2,867 (3) |
| Next requests refused | 0 | **26**, all to one stack on a machine with 5 cores of steal |
| The silent node's awake stacks: the longest wait | 4.6 s | 6.4 to 9.2 s for six, and **12.0 s** for one, past the promised 10 |

## What else the runs showed

- **A:** five sleepers' saves and the incoming copies wrote 1 GB/s for 2 s. The virtual disk then slowed, and stood still for 5 s, and five awake stacks were given up and booted elsewhere. Copies also took that disk's last byte. [Both were changed](../design/bulk-beside-wakes.md), and C lost no awake stack that way.
- **A:** a sleeper slept by a clean stop after its renewal, because a connection waited to be accepted. Such a sleep is now tried again.
- Stacks that are made in the same second are placed by stale loads: one node got twice as many bytes as the other of its zone. Evening out mended that within minutes.
- The disk is tight: down to 3 GB were free in B. In C it refused some replicas that evening out offered it.

## What stands in the way

| | Measured | Next |
|---|---|---|
| Hosts that are short of processors | The same six requests take twice the processor time there, and 716 ms at the median. A request to an awake stack took up to 976 ms | Choose among more than two nodes, and move awake stacks off such a host. Record the node that answered, with its steal |
| Six requests after a boot | 380 to 470 ms on calm machines, with 950 to 1,550 reads in a row | Only a prediction of the app's own records would cut those |
| The median, at three times the limit | "Running" is 57 ms, where an awake request takes 23 | [Traces](../design/beside-the-faults.md) put most of that in the way into and out of each fault |
