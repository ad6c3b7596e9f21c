# Threads that run abreast

Topic: Speed under load. Threads that fault on one page share its read, and a page load may end before its records buy a stream. Go's page loads read about half as much. Stands: yes.

**Problem.** In [the run of 1,200](../runs/fleet-share-of-1200.md), five of the six late wakes on calm machines were six requests at once, after a boot. Go's took as long as Node's, though its threads fault side by side.
Half of them had read over 100 MB, and up to 499, where Node's median was 44. So the heap was being streamed, which [the rule for records](records-and-streams.md) was meant to prevent.

A log of every fault showed two causes.

1. **Requests for one route touch the same pages at the same time.** Each thread's fault read the page again. The forecast took the second for a scan and the third for a chunk that is worked through.
   In one wake a quarter of 1,486 faults so got a window. Those count towards a stream, a scan's fourfold.
2. **A record of Go's takes two faults,** since its key lies apart from its body. A page load has about 2,000, and the stream began at 1,500. In one trace a read then went from 0.25 to 0.85 ms, and the last 140 faults took 130 ms.

| Change | Rule |
|---|---|
| Shared reads | A fault joins any read of its page that is under way, and the forecast does not hear of it. Before, only windows could be joined |
| A page load's allowance | Requests that came within 100 ms may have 500 records each. Once another comes later, the limit is 1,500 again, so a queue is streamed as soon as before |

## Each one's gain

`exp/six.sh go SECONDS` of `49b59a70` sends page loads on new records to heaps of 512 MB and 1 GB. The variants take turns, wake by wake.

| Twelve wakes each, on a very busy machine | Faults on the disk, median | MB read, mean | Wait, median |
|---|---|---|---|
| Before | 1,607 | 107 | 406 |
| Shared reads | 1,552 | 80 | 642 |
| … and the allowance | 1,420 | 59 | 423 |

Those waits are the machine's noise, and show no gain. In the test, eight threads on 24 pages read 113 to 240 pages before, and now 27 to 35.
Node and Python fault on one thread and stay under 1,500, so nothing changes for them.

The same three times on a machine that ran nothing else, six to eight wakes each. Its host was short of processors: the cores waited 56, 26 and 18 s for it. The bytes fall in every run; the waits again show no clear gain.

| | Faults on the disk, median | MB read, mean | Wait, median | Slowest |
|---|---|---|---|---|
| Before | 1,714, 1,716, 1,615 | 72, 214, 156 | 373, 199, 214 | 985, 320, 543 |
| Shared reads | 1,524, 1,340, 1,445 | 53, 93, 94 | 465, 187, 219 | 943, 332, 356 |
| … and the allowance | 1,383, 1,198, 1,443 | 58, 80, 62 | 475, 174, 196 | 799, 191, 493 |

**A lone wake pays nothing** for these changes and [the merged reads](capped-disks.md#when-requests-run-out). Five pairs ran in turn, with the seeds 410301 to 410305, while the cores waited at most 0.2 s for their host.

    bin/tidelab bench lone --stacks 3 --heap-mb 128 --db-mb 8 --cache-mb 8 --idle 0s --rest 200ms --train 1 --wakes 30 --time-limit 9s

| 11 or 12 wakes a run | p50 | Slowest | CPU a wake |
|---|---|---|---|
| Before, `4fd2b377` | 46, 47, 50, 48, 45 | 66, 257, 103, 65, 55 | 143, 155, 154, 146, 133 |
| After, `eaa8dcbf` | 49, 48, 49, 46, 48 | 59, 87, 59, 69, 67 | 155, 150, 147, 144, 146 |

Three earlier pairs, with `49b59a70`, had looked like a loss: 46, 112 and 50 before, and 70, 82 and 67 after. All of those but the 46 and the 50 ran on the short host above.

**A race that the test found.** A fault could see its page missing, and reach the forecast just after the other's read had ended. One such repeat bought 64 pages. The page is now looked at again under the forecast's lock.

## What lost, or was not built

| Idea | Result |
|---|---|
| Buy the whole skeleton at a page load's first fault, or as the app resumes (`c7c4ee24`) | The faults go on while it comes. Six or seven wakes each: Node 1,268 → 1,324 and 1,281, Python 1,203 → 1,177 and 1,219, Go 1,614 → 1,521 and 1,552 |
| One word as the key of the forecast's ranges | 3.1 → 2.3 µs a fault, of about 180 |
| Not waiting for a session that a pool closes | After five idle minutes the pools have closed theirs or keep them. In that run the servers held a wake for 0 ms at the median and 6 at p90. [Each way around it can give a stale answer](../runs/three-unseen-apps.md#the-session-that-a-pool-closes) |
| Sharing reads between forks | Going by their sizes, two fifths of PostgreSQL's windows on a capped disk were repeats by its new sessions. [Loading it whole](capped-disks.md#when-requests-run-out) was simpler |

**Tests.** `TestThreadsThatFaultOnOnePageShareItsReadAndAreNoScan` and `TestAPageLoadMayHaveMoreRecordsUntilAQueueFormsBehindIt`.
