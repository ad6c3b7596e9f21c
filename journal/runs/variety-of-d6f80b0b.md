# `variety`, in a short form

Topic: Tests and measurements. Over 13 kinds of app the median wake is 0.85 to 0.91 of the release's, and 4 of 117 wakes took over 500 ms, against 7. The target of the time awake plus 300 ms is missed in two runs of three. Stands: yes.

`53947997` ("old") and `d6f80b0b` ("new") ran in turn, old first, which tends to flatter the new. The new `tidelab` drove both, with the seeds 410201 to 410203. The virtual machine had 32 AMD EPYC cores and one disk for three nodes. Shared programs were warm.

    bin/tidelab bench variety --quick --wakes 39 --long-rest 0s --seed $seed --binary $tidewell

**This is not the target's form.** Heaps are a third of their size, stacks idle for 3 s, none rests for minutes, and a storm has 13 wakes in 4 s. The counts give no p99, so the slowest wait stands in for it.

| In ms | Old | New |
|---|---|---|
| 39 wakes: p50 | 161, 153, 133 | 138, 130, 121 |
| p90 | 1,278, 361, 276 | 524, 331, 274 |
| Slowest | 1,730, 627, 451 | **738, 408**, 396 |
| Over 500 | 5, 2, 0 | **4**, 0, 0 |
| The first storm's 13 again, awake: slowest | 115, 62, 118 | 96, 69, 109 |
| The slowest wake beyond that; it must be 300 | 1,615, 565, 333 | **642, 339**, 287 |
| 325, 298 and 315 next requests: p99 | 1,356, 310, 688 | 190, 239, 122 |
| Slowest; over 500, with the refused | 2 refused, 349, 757; 7, 0, 6 | 718, 243, 163; 1, 0, 0 |
| A wake: faults on the disk | 131, 164, 148 | 115, 171, 163 |
| CPU, with its traffic | 867, 971, 799 | 827, 872, 727 |
| MB read | 148, 177, 154 | 133, 147, 163 |
| s of steal in a storm | 0.65, 0.38, 0.04 | 0.62, 0.10, 0.01 |
| s that the cores waited for their host | 5.0, 2.4, 2.4 | 10.4, 3.1, 0.1 |
| The disk: GB/s; µs for 4 KiB | 2.5, 2.6, 2.5; 103, 128, 113 | 3.0, 2.4, 2.9; 149, 96, 105 |
| µs for a round trip | 73, 109, 109 | 52, 102, 70 |

No wake missed and no answer was wrong. The new code refused nothing.

| New, the slowest tenth | Wait | `rebuild` | `pages` | `late-servers` | `app-faults` | `running` | The two slowest |
|---|---|---|---|---|---|---|---|
| First run | 642 | 109 | 334 | 53 | 0 | 128 | Redmine, six at once; Gitea |
| Second | 367 | 82 | 57 | 0 | 127 | 75 | Go with text, 1,447 faults; Node, six at once |
| Third | 332 | 36 | 39 | 13 | 124 | 100 | Redmine, six at once; Go with text, 2,384 faults |

With the first seed both versions' slowest wakes waited for their working sets, the old code's for 1,261 ms. Why was not recorded.
The same Go stack took more faults than with the old code, which had 936 and 1,159, and less time: 408 and 382 against 627 and 436.
