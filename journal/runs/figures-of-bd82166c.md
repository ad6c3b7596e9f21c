# Full-size storms of `bd82166c`, and its peers

Topic: Tests and measurements. At full size the mixed storm misses 500 ms: its p99 is 965 against `193cba1`'s 908, and one run refused 20 next requests. Its p50 and p90 are about a quarter lower. With large heaps alone, a fifth of the wakes miss it. Stands: yes.

The [quick forms](storms-of-ff301f88.md) gave a p99 of 344 ms, with smaller heaps and no idling. These runs have the target's own form. **The quick form was no guide to its tail.**

## `mixed-storm`

`193cba1` ("old") and `bd82166c` ("new") ran in turn, old first, both driven by the new `tidelab`. Each pair shared a fresh seed: 62101, 62102 and 62103.

    bin/tidelab bench mixed-storm --floor 0 --seed $seed --dir $fresh --binary $tidewell

A run takes eight minutes. It deploys 46 stacks and wakes them in eight storms, with 15 s of idling before each sleep. Their heaps are 21 of 32 MB, 11 of 64, 6 of 128, 4 of 512, 3 of 1,024 and one of 2,048.
So no image had been through more than eight cycles. Shared programs were warm.

Three nodes had 8 cores each of a virtual machine with 32 (AMD EPYC), 125 GiB and Linux 6.18, which ran nothing else. Every run is listed, in ms.
Every wake was answered from its image, no answer was wrong, and every acknowledged row was there. **The new code refused 20 next requests.**

| | Old | New | Pooled, old | Pooled, new |
|---|---|---|---|---|
| **Wakes**, 368 a run: p50 | 131, 142, 121 | 107, 98, 101 | 130 | 102 |
| p90 | 342, 347, 264 | 236, 249, 213 | 307 | 226 |
| Fourth slowest; pooled, the p99 of 1,104 | 887, 1,047, 587 | 654, 2,125, 433 | 908 | **965** |
| Slowest | 1,362, 1,121, 1,265 | 965, 2,385, 632 | 1,362 | 2,385 |
| Over 500 ms | 12, 20, 6 | 4, 14, 3 | 38 | 21 |
| **Next requests**, 44,459 in all: p50 | 14, 15, 12 | 8, 8, 8 | 14 | 8 |
| p90 | 36, 61, 31 | 22, 22, 20 | 40 | 21 |
| p99 | 142, 460, 143 | 79, 123, 72 | 285 | 85 |
| Slowest | 1,309, 1,274, 700 | 359, refused, 446 | 1,309 | Refused |
| Over 500 ms, with the refused | 14, 130, 12 | 0, 58, 0 | 156 | 58 |
| Refused | 0, 0, 0 | 0, 20, 0 | 0 | **20** |
| **A wake:** faults on the disk | 193, 179, 182 | 145, 141, 121 | 185 | 136 |
| … in the tenth that has most | 634, 551, 570 | 683, 654, 543 | 587 | 629 |
| CPU, with its 10 s of traffic | 1,073, 1,071, 925 | 997, 937, 905 | 1,023 | 946 |
| … of which the nodes' | 782, 792, 681 | 769, 716, 696 | 752 | 727 |
| MB read, with that traffic | 133, 131, 121 | 110, 115, 105 | 128 | 110 |
| MB resident a stack | 77, 75, 72 | 119, 125, 118 | 75 | 121 |
| **The machine:** s that its cores waited for their host | 7, 128, 2 | 2, 51, 5 | | |
| s of steal in a storm | 0.6, 11.6, 0.1 | 0.2, 0.7, 0.4 | | |
| Disk: GB/s read | 2.3, 2.0, 2.0 | 2.8, 3.0, 2.9 | | |
| µs for a read of 4 KiB | 109, 119, 89 | 107, 84, 81 | | |
| µs for a sync | 191, 222, 205 | 245, 163, 152 | | |
| µs for a round trip | 50, 90, 50 | 63, 64, 61 | | |

The disk's probe, at the start of each run, read faster in all three new runs. Why is not known.

| Pooled | Wakes | Old: p50, p90, slowest | Over 500 | New: p50, p90, slowest | Over 500 |
|---|---|---|---|---|---|
| Heap of 32 MB | 504 | 115, 263, 1,047 | 6 | 88, 155, 2,239 | 6 |
| 64 MB | 264 | 124, 291, 1,121 | 5 | 103, 218, 2,187 | 2 |
| 128 MB | 144 | 149, 351, 887 | 7 | 126, 249, 1,583 | 2 |
| 512 MB | 96 | 176, 444, 1,053 | 7 | 127, 328, 2,385 | 4 |
| 1,024 MB | 72 | 159, 513, 1,265 | 8 | 130, 319, 897 | 3 |
| 2,048 MB | 24 | 225, 750, 1,362 | 5 | 264, 576, 965 | 4 |
| Node | 384 | 144, 340, 1,362 | 17 | 108, 262, 2,239 | 10 |
| Python | 360 | 114, 297, 1,114 | 7 | 100, 229, 2,385 | 7 |
| Go | 360 | 133, 301, 1,265 | 14 | 99, 184, 2,031 | 4 |
| On the hot node | 960 | 132, 323, 1,362 | 37 | 103, 227, 2,385 | 19 |
| Six requests at once | 336 | 219, 487, 1,362 | 30 | 141, 326, 2,385 | 15 |

The main steps of the mean critical path:

| | Wait | `route` | `rebuild` | `pages` | `servers` | `timers` | `app-faults` | `server-faults` | `running` |
|---|---|---|---|---|---|---|---|---|---|
| Old, all wakes | 175 | 4 | 8 | 11 | 6 | | 82 | 18 | 41 |
| New, all wakes | 144 | 6 | 13 | 31 | 5 | 6 | 46 | 10 | 26 |
| Old, slowest 1% | 1,097 | 11 | 13 | 65 | 4 | | 831 | 88 | 65 |
| New, slowest 1% | 1,868 | 271 | 14 | 556 | 57 | 13 | 644 | 263 | 48 |
| … of its first run | 824 | 4 | 10 | 23 | 0 | 155 | 474 | 57 | 100 |
| … second | 2,234 | 6 | 18 | 1,056 | 126 | 20 | 770 | 178 | 59 |
| … third | 524 | 4 | 13 | 10 | 3 | 11 | 382 | 33 | 67 |

- **The body is quicker in every pair,** at 0.78 of the old p50 and 0.74 of its p90, for 1.6 times the memory.
- **The second new run decides the p99.** Its refusals were 503s that may be sent again, all 2 to 3 s into its first storm. The first had been held for 1,008 ms, which is what [the door](../design/pacing.md) does on a slow disk.
  Its slowest wakes waited for pages, though most were small. A guess is that the disk stalled for two seconds, just after the crowd's first images had been written and copied.
  **That is not shown:** the nodes' logs and those wakes' times were not kept. Nor can it be put down to the host, since the storms themselves saw little steal, and the old code refused nothing with far more.
- **The other two runs do not meet the target with any room:** 7 of their 736 wakes took over 500 ms, against 18 in their pairs. Their slowest wait mostly for the app's faults, and the tenth with most faults has no fewer than before.

## `full-storm`

Only `bd82166c` ran, since there was no time for pairs, on another such machine with the seeds 62201 to 62203.

    bin/tidelab bench full-storm --floor 0 --seed $seed --dir $fresh --time-limit $limit    # 152s, 143s, 126s

The stacks have their full size and idling: eight heaps of 512 MB, four of 1,024 and two of 2,048. The time limit left three storms of the usual 18, so first wakes weigh far more than in a whole run.
**The third run was stopped for time after one storm, so its rows were not audited.** The others' were all there. No request was refused, failed, wrong or a cold start.

| In ms | Each run | Pooled |
|---|---|---|
| **Wakes** | 42, 42, 14 | 98 |
| p50 | 195, 253, 318 | 265 |
| p90 | 666, 625, 1,026 | 702 |
| Slowest of each storm | 1,242, 921, 384; 924, 1,064, 589; 1,457 | 1,457 |
| Over 500 ms | 8, 6, 5 | **19** |
| **Next requests** | 305, 331, 130 | 766 |
| p50 | 56, 38, 148 | 49 |
| p90 | 410, 177, 1,003 | 419 |
| Slowest | 1,268, 598, 1,749 | 1,749 |
| Over 500 ms | 22, 2, 33 | **57** |
| **A wake:** faults on the disk | 514, 553, 896 | 585 |
| CPU, with its 2 s of traffic | 1,261, 1,280, 3,018 | 1,520 |
| … of which the nodes' | 1,095, 1,108, 2,781 | 1,341 |
| MB read | 243, 203, 505 | 263 |
| MB resident a stack | 222, 193, 247 | 213 |
| **The machine:** s that its cores waited for their host | 6, 6, 0.5 | |
| s of steal in a storm | 0.14, 0.10, 0.04 | |
| Disk: GB/s read; µs for 4 KiB | 2.6, 2.0, 3.2; 106, 212, 95 | |
| µs for a round trip | 60, 79, 52 | |

| Pooled | Wakes | p50, p90, slowest | Over 500 |
|---|---|---|---|
| Heap of 512 MB | 56 | 272, 543, 1,242 | 7 |
| 1,024 MB | 28 | 222, 921, 1,457 | 5 |
| 2,048 MB | 14 | 337, 747, 924 | 7 |
| On the hot node | 84 | 253, 654, 1,457 | 13 |
| Six requests at once | 28 | 490, 1,064, 1,457 | 14 |

The slowest tenth waits 971 ms: 686 in `app-faults`, 97 `running`, 80 in `timers` and 74 in `server-faults`.
Of the 19 slow wakes, 14 were six requests at once, and 6 were among the 14 wakes on the two quiet nodes. That points to a stack's own chain of faults more than to the crowd.

## Peers

One wake at a time, on machines of the same kind, three runs each. The stack is Node with 512 MB of heap, 50 MB in PostgreSQL and 25 in Redis, and does not idle.
At `ab82834d` that was:

    bin/tidelab bench lone peers --runtimes node --heap-mb 512 --db-mb 50 --cache-mb 25 --stacks 3 --wakes 100 --time-limit 25s --rest 300ms --idle 0s

At `2d196383`, which wakes as `bd82166c` does, each run of `lone` was followed on the same machine by CRIU 4.1.1, built from Debian's source.
**CRIU's work is not the same.** It restores one Node process with 512 MB of heap and no servers, and its request hashes 300 random objects, where `lone`'s has 200 fixed and 32 drawn ones.

| Machine | In ms | A run | Median | Slowest |
|---|---|---|---|---|
| First | Wake, `ab82834d` | 30, 28, 29 | 50, 53, 53 | 611, 88, 76 |
| | … with whole images | 5 | 230, 195, 239 | 253, 218, 270 |
| | … a cold boot | 5 | 1,462, 1,425, 1,750 | 1,669, 1,705, 1,777 |
| Second | Wake, `2d196383` | 10 | 47, 44, 55 | 59, 47, 62 |
| | CRIU, lazy | 4 | 276, 368, 330 | 287, 388, 341 |
| | CRIU, eager | 4 | 416, 477, 400 | 438, 520, 441 |
| | A boot of that process | 4 | 929, 1,006, 987 | 936, 1,090, 1,010 |

The first row's p90 was 66, 63 and 62. Its wake of 611 ms spent 578 in `timers`. These counts give no p99, so the goal of five times the best peer's speed there is not shown.

Two comparisons failed. Debian 12's own CRIU 3.17.1 gave no restore on that kernel. `05eb3e7`, the first version that did the job, cannot start parts on it, and lacks the `home` field that today's driver needs.
