# `fleet-share` on 14 machines: only the slow wakes are left

Topic: Tests and measurements. 14 of 350 wakes missed 500 ms, where 1 in 200 may. None booted or broke a rule, and 13 ran on a host that was short of processors.

**The question** is [the sixth](fleet-share-on-machines.md#the-questions): are the misses gone that [were not slow wakes](fleet-share-of-1200.md#the-result), and what is left?

One run of `d6f80b0b`, by `scripts/fleet-share` with `--rounds 5` and the true sizes and timers. Two of five rounds follow a boot, so it is harder than the standard form. It took 49 minutes, or 93 core-hours. 350 wakes are too few for a verdict or a p99.
The machines were virtual, on shared hosts: 8 cores, 31 GiB, Linux 7.3, disks of 1.5 to 3.1 GB/s with 54 µs for 4 KiB, and a round trip of 2 ms. A machine had 27 s of steal in a round at the median, and up to 297. None was dropped. No answer was wrong, and the audit found every row.

## The result

| In ms | Count | p50, p90 | Slowest | Missed |
|---|---|---|---|---|
| **Wakes** | 350 | 172, 359 | 1,169 | **14** |
| … after the deploy | 70 | 193, 396 | 667 | 3 |
| … after a renewal | 70 | 251, 504 | 1,169 | 9 |
| … after an earlier wake | 210 | 119 to 162 by round | 800 | 2 |
| … six requests at once | 105 | 249, 428 | 1,169 | 9 |
| Next requests | 13,772 | 34, 85 | 1,247 | None failed |
| Awake stacks, during the rounds | 117,187 | 21, 57 | 321 | None failed |
| Wakes with a node silent | 70 | 172, 308 | 1,018 | 2, both among the 7 whose home it was |

**The answer is yes.** At the earlier run's rate, 7 or 8 wakes would have booted, been warm or failed to move, and none did. For the [boots after an update](../bugs/fixed/renewed-image-meets-old-library.md) alone that is weak evidence: under 2 were expected.

**The slow wakes are no fewer:** 4.0%, against 2.8%. The hosts differed, so the runs are no pair, and neither a gain nor a loss is shown.

| Steal of the node that ran it, during the wake | Wakes | p50 | Slowest | Missed |
|---|---|---|---|---|
| Under 0.25 | 261 | 138 to 160 | 428 | 0 |
| 0.25 to 0.5 | 36 | 209 | 591 | 1 |
| 0.5 to 1 | 30 | 267 | 667 | 5 |
| More | 23 | 371 to 656 | 1,169 | 8 |

Steal is the wait for the host over the work done.

## What the slowest wait for

The slowest 1% took 923 ms in the mean: 279 in the app's faults, 265 running, 151 for the working set, 69 in the servers' faults and 57 on the way to the home. Meanwhile their machines' cores waited for the host 53% of the time, and computed for 22%.
Thirteen of the 14 ran where the other holder of the images was no better. In six of those, one of the other replicas had steal under 0.3 just before. So [a third holder of the images](../design/choosing-a-node.md) is still the next step, or cores that are the node's own.

The medians are 2.6 times [the limit](../design/storm-roofline.md) for one request (138 ms against 53), and 2.1 times for six (252 against 122).

## Between the rounds

**122 requests to awake stacks failed with 502,** all within 5 s, while libc's update was being renewed. One machine's disk stood still for about 3.5 s: it moved 4 MB in that time. Stacks left that disk, as they are meant to, and 103 requests met their boots, which took up to 3.4 s.
We do not know whether the host stalled the disk, or the renewals' writes did. The other 13 machines renewed as much and failed nothing, and so did all 48 of the earlier run.

With a node silent, one request that was in flight failed, and awake stacks answered again within 5.9 s.
