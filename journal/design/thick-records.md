# Routes that read thousands of records

Topic: Memory. A part of a large heap in which records lie thick is bought like its skeleton, and forked workers share a page load. Buying sooner, and loading at leisure, did not pay. Stands: yes.

**Problem.** In storms of many kinds of app, nearly all slow next requests were one route that reads 2,300 records in an eighth of a heap of text or bytes. Such pages do not pack, so in a large heap [they bought nothing](records-and-streams.md)
until 1,500 faults streamed the whole heap. With 768 MB one such request took 1,545 ms.
And each of a forked server's four workers took six waiting requests for its own, so all bought their whole skeletons at once.

| | Rule | Stands |
|---|---|---|
| Thick | Records buy a range of 1 MB to 1 GB, once twice their faults there would cost more than it does. That is about one fault in 35 pages. Not on a capped disk | Yes |
| Workers | The waiting requests are divided among the large processes | Yes |
| Abreast | Small heaps also expect more faults when several requests wait | No |
| Idle cores | A range costs as much less as there are cores to spare | No |
| Chunks | A record's third fault in a chunk brings it; with trust, later the second and then the first | No |
| Leisure | Once a request after the first burst faults on the skeleton, and its faults have cost a sixteenth of it, the background loads it all | No |

The commit "Try the skeleton at leisure, and records by their chunks" has the last two, but for a check that memory and cores are ample.
[The method](one-feed.md#how-it-was-measured) had a model of a disk, and a difference under a tenth is noise. Each run's base is the feed alone.

| Run | Variant | Slow wakes | Faults a wake | Next requests: p90, p99 in ms | MB read | MB held |
|---|---|---|---|---|---|---|
| 50 pairs | Base | 1 | 882 | 34, 113 | 247 | 255 |
| | Thick | 0.98 | 847 | 50, 107 | 258 | 273 |
| | … abreast | 0.99 | 785 | 37, 121 | 275 | 274 |
| | … and idle cores | 1.05 | 751 | 35, 98 | 302 | 306 |
| 48 pairs, larger heaps | Base | 1 | 2,457 | 52, 311 | 328 | 303 |
| | Thick | 0.92 | 2,038 | 48, 206 | 320 | 323 |
| | **Thick, workers** | 0.92 | 1,931 | 47, 140 | 333 | 321 |
| | … leisure | 0.99 | 1,867 | 41, 157 | 383 | 369 |
| 56 pairs, the same heaps | Base | 1 | 2,394 | 61, 323 | 393 | 319 |
| | **Thick, workers** | 0.91 | 1,896 | 51, 224 | 382 | 301 |
| | … chunks | 0.95 | 1,616 | 52, 274 | 403 | 321 |
| | … with trust | 1.00 | 1,496 | 49, 188 | 419 | 360 |

The workers' rule was timed apart only once, and shows only in Ruby's next requests. On the reference heaps a wake read 81 MB with both rules, and 84 before.

**Why the others lose.** They spare faults and no time, since [a load slows the faults beside it](one-feed.md#the-floor-and-wrong-guesses). And nothing tells a route of 230 records from one of 2,300 before its 231st.
Leisure took a tenth off the next requests' p90, and in another run their p99 from 129 to 96 ms, for up to 15% more bytes and memory. Pages that come without a fault also teach the working set nothing, which we did not measure.
It would serve Go's collection a minute after a wake, which no run lasted for.

**Left.** Forked Ruby's next requests still take up to a second in a dense storm: each worker faults for its own copy of a route. V8 scatters a route's chunks over the heap, so its ranges are bought late.

**Tests.** `TestThickRecordsBuyTheirPartOfALargeHeapAndThinOnesNothing` and `TestAPageLoadSoonBuysASkeletonThatOneRequestDoesWithout`.
