# Broad working sets: why Redmine woke slowly

Redmine under Puma took 1,199 ms at p50 and read 554 MB on every wake, where the other programs took 20 to 40 ms. All times here
are from a 32-core guest shared with other work, at load averages of 25 to 200. Counts of pages and bytes are the firmer evidence.

## It was not the collector

The standing guess was that each page view ran a collection over both workers' heaps. A middleware that reported `GC.stat` showed
3 to 6 ms of lazy sweeping in a typical waking request, and no major collection in 30 cycles.

With the working set, read-ahead and background loading all switched off, every page that a wake touches is a fault. Over 30 wakes:

| Process | Pages stored | Pages touched before the answer | Not touched two wakes earlier (four samples) |
|---|---|---|---|
| The worker that serves the page | 42,600 | About 15,400, in 630 different 256 KiB chunks | 6 to 10% |
| The other worker | 42,600 | Usually 7,000 to 10,000 | 13 to 31% |
| The master | 35,100 | 8, or about 400 | |

So a page view has a real and steady working set of 60 MB, spread over nearly the whole heap. The workers mostly take turns.
The other worker is probably finishing the notification job of the issue that was filed just before the sleep: after each filing,
14,500 objects are allocated outside any request.

Three rules of the pager together made it recur for ever. A wake noted only 768 pages. A part kept only 8,192. And after some 650 faults
the process was loaded whole, which hid the remaining 14,000 pages from learning. That load came from the layers, where a worker had
16,000 extents, so it read up to 1.6 times what it installed. Lost sharing between the forks costs memory, but was not the cause.

## Options

| Option | Result |
|---|---|
| Pure demand paging | 1,705 ms at p50 even with the image on tmpfs, and 215 MB by the time of the count. It served as the measurement above. |
| Raise the caps and learn from faults | Not built. It needs one such wake for each worker, without the background load. |
| Remember to load the workers whole from the layers at once | Not built. It would read over 300 MB on every wake, for ever. |
| Guess that every page is in the working set, and let trials trim it | Chosen. 111 MB on the second wake, since the hot file is compressed, and 70 MB from the 35th on. Faults on the disk fell from 1,000 to 4,000 a wake to typically under 150. |
| 16 or 32 reads of the hot file in flight, in place of 8 | Drawn at random for each of 100 wakes. No difference stood out from the noise. |
| Read the hot file without pacing | Drawn at random for each of 32 wakes. It tended to be quicker while other work used the disk, but pacing is what protects other stacks' faults. Not adopted. |

The chosen way reuses the three tiers. A guess is a page with a random credit of up to 31 wakes, so each wake tries a 32nd of them,
at the price of about 1,000 faults that need no disk. The set settled at 25,000 pages a worker: the page view, the filing, the job,
and what minor collections touch.

## Keeping other apps out

The first rule was "512 unforeseen faults, and most of the process loaded". Small reference stacks under storm traffic met it, and then
read 103 MB a wake. What tells them apart is writing. The worker that served Redmine's page rewrote 2,000 to 4,500 separate runs of
pages. Node processes of up to 256 MB usually rewrote 200 to 300, and at most 1,445. The threshold is 1,536, which is fitted to these
two programs and leaves a thin margin. With it, no process became broad in 40 wakes of storms. Two `tidelab bench lone` runs side by
side, 60 wakes of 128 MB stacks each, read 7.9 MB a wake before and 8.1 MB after, with 230 and 229 ms of CPU and a p50 of 145 and 133 ms.

A wrong guess was at first detected by the share of trials that were used. That failed both ways. Node's random reads passed a low bar.
With a higher one, a wake that went to the other worker threw a good guess away, and three more slow wakes followed. Now the writes of
the tree's busiest process decide.

## What remains

The result is in [compatibility.md](../docs/compatibility.md): 97 wakes of 100 are under 500 ms, so p99 still misses. The earlier 1,199 ms was
taken at another load, so part of the gain in time may be the machine's. Another 100 cycles with the change, at a load of 26 to 47 or more and with
a busy disk, gave 413 ms at p50 and 2,040 ms at p99.

- With no sleep at all, the page view took about 200 ms on this machine, and a worker's first took 502 ms. The test's first page view
  in each worker is a waking request, so two wakes in 100 carry that cost, and p99 is the second slowest.
- The very first wake has nothing to go by, and still loads the workers from the layers. So does a worker that was idle in that wake,
  at its own first request.
- Reading 70 MB took 50 to 100 ms in calm moments, and up to 2 s while other work was writing to the same disk.

## A collection that is cut by sleeps

With `--idle 0s`, the reference Node app with a 512 MB heap sometimes reads far more for many wakes in a row. In 120 such wakes, the
first 30 mostly read 5 to 10 MB. The next 21 read 76 to 644 MB each, with 1,300 or more faults where they were counted, and eight wakes
later it was back under 10 MB, where it stayed but for an occasional 20. The installed set stayed under 3,500 pages meanwhile, so the
working set was not the cause. It looks like one major collection, which gets only a moment of each wake and so goes on across them; V8's
own trace was not taken. A plateau that never ends did not appear. Nothing was changed for it.
