# `full-storm`, `mixed-storm` and `small` at `67b46f6b`

Topic: Tests and measurements. In short forms on a noisy host, `full-storm` is quicker than at `3674944e`. `mixed-storm` and `small` are not shown to be no worse: one run of the first refused 11 requests while reads were slow, and one of the second was slower. Stands: yes.

`3674944e` ("old") and `67b46f6b` ("new") ran in turn, old first, three times each, on a virtual machine with 32 AMD EPYC cores. None was dropped. The new `tidelab` drove both, with the seeds 660301 to 660303. Times are in ms.

    bin/tidelab bench full-storm --db-mb 32 --cache-mb 16 --wakes 42 $rest
    bin/tidelab bench mixed-storm --quick --wakes 138 $rest
    bin/tidelab bench small --window 12s --follow 3s --wakes 30 $rest

`$rest` is `--floor 0 --idle 0s --seed $seed --binary $tidewell`. **These are short forms.** `full-storm` has its heaps at full size, but small databases and caches. No stack idles before it sleeps, so pools keep their connections. The slowest tenth of a run is 5, 14 and 3 wakes. `lone` did not run.

**The host was not calm**, though no steal was emulated. In the first pair the old code lost up to 54 s of processor time to real steal in a storm of `full-storm`, 21 to 38 s in each of `mixed-storm`, and 5 s in each of `small`. The new code lost at most 0.3 s.
In the second pair's `full-storm` they lost up to 7.2 and 1.2 s. So the pooled figures favour the new code, and only the third pair is free of steal. The disk read 1.5 to 2.9 GB/s.

## The waits

"Late" is over 500 ms, or refused. A refused wake ranks last, and counts in the mean with its time to the refusal. No answer was wrong.

| Runs 1, 2, 3; **pooled** | Old | New |
|---|---|---|
| **`full-storm`**, 42 wakes: p50 | 228, 223, 210; **225** | 132, 150, 139; **148** |
| p90 | 954, 487, 353; **683** | 373, 320, 293; **320** |
| Mean of the slowest tenth | 1,157, 574, 691; **1,009** | 553, 392, 344; **450** |
| Slowest | 1,414, 646, 1,939 | 1,085, 534, 409 |
| Late | 14, 4, 1 | 1, 1, 0 |
| Next requests: p99 | 1,132, 316, 226; **766** | 338, 229, 258; **294** |
| Late | 27, 0, 0 | 0, 0, 0 |
| **`mixed-storm`**, 138 wakes: p50 | 270, 86, 78; **116** | 86, 74, 73; **78** |
| p90 | 543, 151, 154; **324** | 4,825, 131, 144; **164** |
| Mean of the slowest tenth | 693, 191, 209; **505** | 2,976, 165, 204; **1,885** |
| Slowest | 944, 391, 399 | 5,327, 382, 338 |
| Late (refused) | 17, 0, 0 | 23 (10), 0, 0 |
| Next requests: p99 | 1,221, 120, 98; **869** | 2,893, 72, 82; **916** |
| Late (refused) | 28, 0, 0 | 38 (1), 0, 0 |
| **`small`**, 30 wakes: p50 | 367, 265, 229; **289** | 215, 185, 267; **215** |
| p90 | 1,244, 407, 413; **527** | 436, 376, 548; **474** |
| Mean of the slowest tenth | 1,519, 486, 435; **1,063** | 517, 468, 748; **608** |
| Slowest | 1,533, 527, 452 | 628, 535, 1,067 |
| Late | 9, 2, 0 | 1, 1, 6 |
| Next requests: p99 | 600, 197, 240; **410** | 330, 143, 233; **233** |
| Late | 7, 0, 0 | 0, 0, 0 |

## Is each no worse?

**`full-storm`: yes.** Its slowest tenth takes 0.48, 0.68 and 0.50 of the old code's time. In the third pair its next requests' p99 is a little higher.

**`mixed-storm`: not shown.** The second and third pairs give 0.86 and 0.98. But the first storm of the new code's first run answered 10 wakes and one next request with 503, "Too many requests are waiting". The old code refused nothing.
During that run's slowest wakes the disk was always busy, read 55 MB/s and wrote 5, and a read took 29 ms, against 0.5 in the second run. The hot node was idle for the disk 84% of the time.
That looks like a stall of the host's disk. It was not traced or repeated, and the old code met no such stall, so the new code is not cleared.

**`small`: its next requests are no worse, and its wakes are not shown to be.** No next request was late. The slowest tenth takes 0.34, 0.96 and 1.72 of the old code's time, and the last is the pair without steal: 6 wakes were late, against none.
The slowest was a first wake of Python with 64 MB, which spent 216 in the rebuild and 729 on 106 MB of pages. The cause was not traced.
