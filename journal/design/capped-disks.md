# A capped disk gets no guesses in bulk

Topic: Speed under load. On a disk under 500 MB/s a wake makes no whole load and no early stream, and reads a small skeleton by whole windows. `slow-disk`'s median is 0.6 to 1.0 of the release's.

## The problem

`slow-disk` allows 250 MB and 3,000 requests a second. We logged its reads. A storm took 600 to 830 MB of the 875 that its time allowed, and 6,200 of 10,500 requests, so **bytes ran out first**. We had assumed requests.

- Whole loads and streams of small parts were over half of those bytes. Such a disk serves at full speed until its allowance is gone, so each looked cheap to its own wake, and the next wake paid.
- Most requests were faults on pages that pack, as a new PostgreSQL backend takes: about 160 a wake, for 2 MB. A window of 64 such pages costs that disk about as much as one request.

## The rules

A disk counts as capped once 32 MB of working sets and streams have taken 2 ms or more for each MB. One stall is not enough.

| | On a capped disk |
|---|---|
| Windows | A fault on a small heap's skeleton brings its whole window |
| Whole loads | None, unless the working set is half of the part, or forked workers would share it |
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

No request was missed. "Now" has all changes since the release. Its medians are 0.60, 1.01 and 0.62 of the release's, and 0.82, 0.60 and 0.82 with the larger heaps, so **the target of 0.6 is missed.** A node that has just started spends its first second finding out that its disk is capped.

**Not built:** windows for a large heap's records on such a disk. With 512 MB one of 64 pages spares a third of the faults, for the bytes of three requests.

**Tests.** `TestACappedDiskIsAskedForWholeWindowsOfASmallSkeleton`, `TestACappedDiskStreamsASmallHeapOnlyForALongChain` and `TestATreeIsLoadedWholeOnlyIfItFits`.
