# `full-storm` after the first changes to the wake

Topic: Tests and measurements. Late wakes fell from 20 to 7 of 126, and late next requests from 33 to none. The target is still missed, and the first full-size run of `fleet-share` failed.

`c1282c40` has the fixes since `53947997`, the split of `host`, and the changes for [records](../design/records-and-streams.md) and [chores](../design/chores-at-a-wake.md). It lacks the later ones for platforms.
The two ran in turn on a virtual machine with 32 AMD EPYC cores, Linux 6.18 and one disk for three nodes, with seeds 110401 to 110403. The new code always ran second, which may flatter it.

    bin/tidelab bench full-storm --floor 0 --wakes 42 --seed $seed

| ms | `53947997` | `c1282c40` |
|---|---|---|
| p50 | 200, 221, 206 | 141, 190, 183 |
| p90 | 459, 721, 583 | 331, 402, 417 |
| Slowest | 658, 2,023, 625 | 476, 930, 658 |
| Over 500; over 250, of 42 | 4, 8, 8; 15, 20, 19 | 0, 3, 4; 8, 15, 16 |
| Next requests, of about 340: p99 | 913, 1,008, 385 | 339, 386, 218 |
| … over 500 | 10, 22, 1 | 0, 0, 0 |
| Processor time a wake | 1,129, 1,433, 1,157 | 879, 1,290, 1,040 |
| MB read a wake | 292, 254, 213 | 142, 179, 140 |
| MB resident a stack | 292, 208, 200 | 142, 137, 126 |
| The disk: GB/s; µs for 4 KiB | 1.7, 2.3, 2.7; 175, 120, 100 | 3.2, 2.6, 2.4; 90, 159, 104 |
| … µs for a sync; for a round trip | 314, 273, 222; 87, 70, 91 | 175, 300, 168; 68, 117, 69 |

No request was missed, no answer was wrong, and steal was at most 0.1 s in a mean storm. The first pair flatters the new code, as the old met a slower disk and a busy host. Without it, late wakes are 16 against 7 of 84.

## What the slowest now wait for

The six slowest wakes were all six requests at once, five of them to Node.

| Stack | ms | Faults | In the app's faults | Running |
|---|---|---|---|---|
| Node, 2 GB | 930 | 1,547 | 579 | 166 |
| Node, 512 MB | 804 | 1,389 | 508 | 195 |
| Node, 512 MB | 658 | 1,437 | 330 | 201 |
| Node, 2 GB | 604 | 1,378 | 303 | 204 |
| Node, 2 GB, on a quiet node | 599 | 1,412 | 305 | 188 |
| Go, 512 MB | 520 | 3,133 | 431 | Under 20 |

The Node wakes read only 32 to 87 MB. So what is left is one thread's chain of 1,400 faults at 0.2 to 0.4 ms each, and 200 ms that the trace does not break down.

## `fleet-share` failed

It ran once at full size, on three nodes of that machine, with `--idle 30s --rounds 3 --renew-within 1m --time-limit 9m`. It was cut off after 860 s and one round, so there was no audit.
**Of the 15 wakes, 13 were cold starts and 2 were refused.** It also reported that a stack was not renewed. The slowest answer took 3,187 ms. Awake stacks had a p99 of 26 ms over 5,138 requests, but waited up to 3.2 s in their renewal.
Only the end of the output was kept, and [the cause was found later](../bugs/fixed/usr-overlay-gets-no-image.md).
