# Every scenario at `68dcb90`

Topic: Tests and measurements. The last runs of all scenarios, on one, three and four machines, beside `c14f7b6`; most targets were missed.

## Machines

All figures are of `68dcb90`, shortly before the release `5369cf9`.
"Before" is the release `c14f7b6`, run in turn with it on the same machines by the same driver.

All machines are Firecracker guests with Linux 7.3, on AMD EPYC hosts that they share with others. One machine can be twice as slow as the next, or as itself ten minutes later,
so compare only within a row. Memory that a guest has not used lately costs it 3 to 6 ms a MB, which every installed page can meet.

| Name | Nodes | Disk: read, 4 KiB read, 4 KiB sync | Round trip |
|---|---|---|---|
| One | Three, with the client, on 8 vCPUs and 32 GiB | 2.3–4.0 GB/s, 44–64 µs, 84–150 µs | 0.1 ms |
| Three | One each on 8 vCPUs and 32 GiB, with the client beside one that is not hot | 1.8–3.0 GB/s, 52–159 µs, 128–181 µs | 1.5–3.8 ms, tunnelled |
| Small | Three each on four machines of 2 vCPUs and 8 GiB, with a client on each | 0.7–2.2 GB/s, 59–152 µs, 130–177 µs | 3 ms, tunnelled |

## Against the targets

| Scenario | Must | Result of `68dcb90` |
|---|---|---|
| `storm` | p99 ≤ 500 ms, for next requests too, and 0.6 of before | **Missed**, and no gain over before has repeated. The mixed crowd's next requests meet it |
| `variety` | p99 ≤ 500 ms for each app | **Missed** by 12 of 13 apps. No better than before, and next requests are worse |
| `small` | No refusal, p99 ≤ 800 ms | No refusal. The wait is **missed** |
| `cycle` | 0.6 of before | **Missed**, at 0.73 by the medians |
| `sweep` | Twice the streaming time | **Missed** |
| `lone` | No slower than before | **Missed**: it is slower, by up to two thirds in these runs |
| `unseen` | p99 at 0.7 of before | **Not shown** |
| `burst` | 500 ms at 32 wakes | **Missed** |
| `slow-disk` | Right answers, nothing past 5 s | Met |
| `failover`, `cold` | Answers within 10 s | Met in these scenarios, but [not under every fault](../bugs/open/slow-takeover.md) |
| `awake`, `sleep`, `idle` | No worse than before | Met for `sleep`. One client's empty requests are slower. `idle` is too noisy to tell |

The goal of 150 ms at p99 in a storm is far off. What bounds the waits is in [the journal](../design/wake-roofline.md).

## Storms

In ms; `~` marks a p99 of under 1,000 samples. Every crowd is newly deployed, and every wake counts from its first, so most routes are new to their stacks.
No answer was wrong, no acknowledged row was missing, and there were no misses but those named.

![Share of first requests answered within each time](figures-of-68dcb90.svg)

| Work | Code | n | p50 | p90 | p99 | Max | p99 of each run | Next requests: p99 |
|---|---|---|---|---|---|---|---|---|
| Mixed crowd | `68dcb90` | 1,104 | 123 | 299 | 686 | 1,838 | 646, 665, 801 | 307 |
| Full-size crowd | `68dcb90` | 112 | 212 | 608 | | 3,379 | 3,379, 1,105 | ~1,370 |
| | Before | 168 | 284 | 787 | | 2,593 | 724, 2,593, 2,247 | 30 of 1,322 refused |
| `variety` | `68dcb90` | 709 | 183 | 520 | ~1,373 | 2,174 | 1,557, 1,150, 1,582 | 1,251 |
| | Before | 710 | 171 | 503 | ~1,380 | 2,120 | 677, 1,410, 1,509 | 704 |
| `small` | `68dcb90` | 240 | 654 | 1,687 | ~3,080 | 4,491 | | 4,354 |
| | Before | 240 | 962 | 2,689 | 10 refused | | | 418 of 5,790 refused |
| `slow-disk` | `68dcb90` | 184 | 270 | 656 | ~1,551 | 2,141 | | 122 of 7,215 refused; none waited over 1.6 s |

All but `small` ran on Three. Each of three sets of machines ran `c14f7b6` and then, about half an hour later, `68dcb90`. `small` ran on Small, twice each in turn.

| Work | Command |
|---|---|
| Mixed crowd: 8 full-size stacks, and 38 that are 16 times smaller | `storm --train 0 --wakes 368 --idle 12s --window 6s --follow 4s` |
| Full-size crowd: 12 wakes on one node in 1.1 s | `storm --train 0 --stacks 14 --hot-wakes 12 --window 1100ms --wakes 56 --idle 11s --follow 2s` |
| `variety` | `variety --wakes 224 --window 6s --follow 4s --idle 12s --long-rest 90s` |
| `small`, two storms a run | `small --window 15s` on each machine |
| `slow-disk`, with each machine's disk capped from outside | `storm --train 0 --wakes 184 --idle 12s` |

A mixed storm's wake reads 34 MB before its answer, and takes 117 faults that go to the disk, at the median. One of `variety` reads 74 MB. Its apps, with 26 to 63 wakes each:

| App | p50 | Max | Awake: p50 | Max |
|---|---|---|---|---|
| Redmine | 422 | 1,582 | 115 | 756 |
| Gitea | 322 | 1,986 | 125 | 275 |
| Miniflux | 99 | 639 | 34 | 243 |
| The ten reference apps | 95 to 221 | 467 to 2,174 | 18 to 29 | 32 to 97 |

In one `failover` storm on Three, the dead node's 21 sleeping stacks answered in 259 ms at the median and 1,440 at most. Its four awake ones answered within 1,945 ms of its death.

## One machine

On One, three runs each in turn. Each figure is one run's median, unless it says otherwise.

| Work | Command | `68dcb90` | Before |
|---|---|---|---|
| `lone`, ms | `lone --stacks 3 --wakes 18 --idle 11s` | 47, 76, 73 | 46, 46, 162 |
| `burst` of 16, slowest, ms | `burst --stacks 1 --heap-mb 512 --db-mb 32 --cache-mb 32 --lighter 32 --node-flag=--no-standby --burst 16,32 --idle 1s --wakes 192` | 731, 437, 504 | 490, 373, 658 |
| … of 32: median | | 511, 475, 423 | 619, 493, 610 |
| … slowest | | 1,317, 940, 865 | 1,170, 787, 1,126 |
| `cycle`, ms of CPU a wake | `cycle --quick` | 420, 634, 542 | 1,041, 738, 726 |
| … until the answer | | 107, 234, 178 | 273, 187, 201 |
| … for the sleep | | 187, 245, 229 | 496, 421, 385 |
| `sweep`, times the streaming time | `sweep --quick` | 2.9, 4.4, 4.8 | 4.9, 3.9, 5.8 |
| `cold`, slowest of six, ms | `cold sleep idle --stacks 3 --heap-mb 512 --wakes 120 --sleepers 20 --idle 0s` | 2,755, 2,270, 2,425 | 2,488, 2,528, 2,411 |
| `sleep`, ms | | 57, 51, 47 | 56, 53, 54 |
| … MB written on all nodes | | 4.4, 4.6, 4.5 | 16.8, 16.9, 16.2 |
| `idle`: images over live data | | 0.94, 0.93, 0.93 | 0.98, 0.99, 0.97 |
| … KB of memory a replica, which 20 stacks cannot resolve | | 272, −1, 293 | −75, 55, 30 |

`unseen` ran only twice each, on a host that was too noisy to compare on: 342 and 264 ms, against 214 and 375. A sleeping stack has no process or descriptor.
Whole images and CRIU have not been timed beside `68dcb90`; [the journal](../runs/figures-before-the-policy.md) has them beside an earlier commit.

### Awake

The rate as a share of the same programs' without Tidewell: nginx, PostgreSQL with one synchronous standby, and Redis. From `awake --runtimes node --heap-mb 256 --follow 1s --idle 0s`.
Requests enter through a random node, and `pgbench` and `redis-benchmark` run inside the stack.

| Work | `68dcb90` | Before |
|---|---|---|
| Empty request, 1 client | 0.38, 0.39, 0.39 | 0.46, 0.46, 0.43 |
| Empty request, 32 clients | 0.40, 0.43, 0.38 | 0.49, 0.38, 0.45 |
| Reference request, 1 client | 0.78, 0.71, 0.82 | 0.73, 0.72, 0.74 |
| Reference request, 32 clients | 0.93, 0.83, 0.91 | 0.93, 0.82, 0.85 |
| `pgbench` load | 0.90, 0.90, 0.81 | 0.73, 0.74, 0.76 |
| TPC-B, 1 client | 0.60, 0.66, 0.96 | 0.75, 0.71, 0.73 |
| TPC-B, 8 clients | 0.62, 0.64, 0.70 | 0.69, 0.62, 0.57 |
| Reads, 8 clients | 0.94, 1.00, 0.91 | 1.10, 1.00, 0.91 |
| `redis-benchmark` GET | 0.91, 0.91, 0.90 | 1.07, 0.87, 1.07 |

With many writers PostgreSQL holds its WAL lock through replication here, and not with a standby.
