# A capped disk gets no guesses in bulk

Topic: Speed under load. On a disk under 500 MB/s a wake loads only parts of up to 5 MB whole, makes no early stream, and reads a small skeleton by whole windows. In a short form `slow-disk`'s median is 0.23 to 0.45 of the release's.

## The problem

`slow-disk` allows 250 MB and 3,000 requests a second. We logged its reads. A storm took 600 to 830 MB of the 875 that its time allowed, and 6,200 of 10,500 requests, so **bytes ran out first**. We had assumed requests.

- Whole loads and streams of small parts were over half of those bytes. Such a disk serves at full speed until its allowance is gone, so each looked cheap to its own wake, and the next wake paid.
- Most requests were faults on pages that pack, as a new PostgreSQL backend takes: about 160 a wake, for 2 MB. A window of 64 such pages costs that disk about as much as one request.

## The rules

A disk counts as capped once 32 MB of working sets and streams have taken 2 ms or more for each MB. One stall is not enough.

| | On a capped disk |
|---|---|
| Windows | A fault on a small heap's skeleton brings its whole window |
| Whole loads | None, unless the part [is small](#when-requests-run-out), the working set is half of it, or forked workers would share it |
| Streams | Only once the faults have cost half a second, and as much as the stream would |

## Each one's gain

    tidelab bench slow-disk --stacks 3 --heap-mb 128 --db-mb 32 --cache-mb 16 --idle 0s --rest 200ms --hot-wakes 16 --wakes 38 --train 0 --window 3s --follow 1s

Three nodes shared six cores of a busy machine, so the cap was not the only limit. `fa25500a` has the switches; there the last row made no stream at all. Milliseconds, for two seeds:

| | p50 | p90 | Over 500, of 38 |
|---|---|---|---|
| `53947997` | 319, 221 | 683, 473 | 8, 3 |
| None of the rules | 259, 164 | 658, 400 | 6, 0 |
| Windows | 236, 225 | 522, 434 | 6, 1 |
| … and no whole loads | 258, 129 | 891, 375 | 8, 1 |
| … and no streams | **194, 107** | **491, 325** | 3, 0 |

Only the three together show a gain beyond the noise. In three earlier seeds, paging without the windows had 11, 13 and 6 wakes over 500 ms, and with them 4, 7 and 3.

As built, but before the rule about one stall, in turn with the release on three fresh seeds:

| | p50 | p90 | Slowest | Over 500 |
|---|---|---|---|---|
| `53947997` | 249, 281, 254 | 550, 651, 561 | 754, 1,030, 639 | 7, 11, 5 |
| Now | 149, **285**, 157 | 424, 656, 450 | 519, 1,064, 565 | 1, 7, 1 |

With that rule, and `--heap-mb 512`:

| | p50 | p90 | Slowest | Over 500 | Next requests over 500 |
|---|---|---|---|---|---|
| `53947997` | 615, 648, 442 | 1,223, 1,250, 1,039 | 1,493, 1,487, 1,306 | 21, 24, 16 | 26, 20, 2 |
| Now | 506, 389, 361 | 843, 872, 810 | 1,148, 1,051, 1,125 | 19, 11, 13 | 14, 6, **15** |

No request was missed. "Now" has all changes since the release. Its medians are 0.60, 1.01 and 0.62 of the release's, and 0.82, 0.60 and 0.82 with the larger heaps, so the target of 0.6 was still missed. A node that has just started spends its first second finding out that its disk is capped.

**Not built:** windows for a large heap's records on such a disk. With 512 MB one of 64 pages spares a third of the faults, for the bytes of three requests.

## When requests run out

With those rules a storm made 7,000 to 8,000 reads, up to 3,000 a second, and had bytes to spare. 600 to 1,300 were pieces of working sets, mostly of under 200 KB. About 1,000 were PostgreSQL's faults, one after another through the disk's queue.
We had thrown its whole load out with the apps'.

| Change | Rule |
|---|---|
| Pieces together | On any disk, neighbouring pieces of a working set share a read of up to 512 KB |
| Small parts | A part of up to 5 MB on the disk is loaded whole, unless that would take over 250 ms |

`exp/side.sh slow-disk` of `fd391674` ran five variants side by side on a quiet machine, each with six cores and a cap of its own, in the form with `--heap-mb 512`. Three seeds:

| 36 to 38 wakes a run | p50 | p90 | Slowest | Wakes refused | Next requests refused, of about 150 |
|---|---|---|---|---|---|
| `53947997` | 551, 837, 660 | 1,563, 1,441, 1,988 | 2,356, 1,829, 3,900 | 2, 0, 2 | 2, 16, 2 |
| Before | 451, 321, 499 | 1,570, 827, 1,198 | 4,303, 920, 1,767 | 0 | 36, 0, 0 |
| **Both changes** | **227, 195, 298** | 802, 556, 911 | 957, **1,154**, 1,687 | 0 | 0 |
| … with parts of up to 10 MB | 229, 373, 392 | 1,835, 1,016, 1,092 | 3,324, 1,423, 1,855 | 0 | 1, 0, 0 |
| Neither, but a chain of over 300 faults pauses 3 ms at each while a younger wake waits | 242, 273, 332 | 1,219, 912, 962 | 2,664, 1,083, 2,551 | 0 | 0, 6, 0 |

So the median is 0.41, 0.23 and 0.45 of the release's. The release was slower here than [alone](../runs/scenarios-beside-53947997.md), where it took 503 to 549; against that the ratio is 0.4 to 0.6.
A time limit ended each run after two storms, so the rows were not audited. The bound of 250 ms came later. The true form has not run, and the goal of 500 ms is missed by a quarter of the wakes.

**The two were not timed apart.** The mean wait for the servers' faults, which is the whole load's, went from 100, 73 and 127 ms to 54, 23 and 88. That for pages went from 63, 78 and 122 to 60, 59 and 50, though it now includes those loads.
The pause helps the median too, but the long chains pay for it, so it was left out. It was not tried together with the others.

**Tests.** `TestACappedDiskLoadsASmallTreeWholeUnlessItIsFailing`, `TestPiecesThatPackWellShareAReadWhichOutlastsTheFirstsRelease`, `TestACappedDiskIsAskedForWholeWindowsOfASmallSkeleton`, `TestACappedDiskStreamsASmallHeapOnlyForALongChain` and `TestATreeIsLoadedWholeOnlyIfItFits`.

On a fast disk the merged reads [cost a lone wake nothing](threads-abreast.md#each-ones-gain): five pairs had a median p50 of 47 ms before, and 48 after.
