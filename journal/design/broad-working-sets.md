# Broad working sets: why Redmine woke slowly

Topic: Memory. Guess whole processes for apps like Redmine, and load one worker first. Stands: only those two rules.

Of its rules only the guess after a survey remains; see [paging-policy.md](paging-policy.md). The reserves [gave stale answers](../bugs/fixed/large-workers-answer-stale.md).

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

## One worker first

That left Redmine at 319 ms at p50 and 725 ms at p99, with a first wake of 1,478 ms. A profile showed the processors idle for much of a wake: it waited
for the disk to bring both workers, though one serves the request. The figures below are from a quiet 8-core VM, where an awake page view takes 80 to 260 ms.

| Variant | Wakes | First wake | p50 | Second slowest | Wait before it runs |
|---|---|---|---|---|---|
| Wait for every worker (commit ffb2c01) | 20 | 1,424 | 442 | 784 | 150 to 195 |
| Wait for one; guess forks to be workers at the first sleep | 20 | 896 | 284 | 492 | 60 to 100 |
| Guess new pages too (commit 4590184) | 100 | 813 | 300 | 851 | 60 to 150 |
| Unused pages behind the wake, and a head start (commit 283e8e1), two runs | 100 | 698, 728 | 302, 338 | 463, 541 | 60 to 115 |

- **Holding the other workers back matters as much as not waiting for them.** A worker that runs without its pages needs only a few to accept the request, and then
  faults through all the rest. So a reserve's faults are put off until its set is in. A side effect is that the same worker takes every waking request, with warm templates.
- **Twenty wakes looked like success, and a hundred did not.** Three late wakes took 664 to 1,185 ms, and each loaded a whole process from the layers. Going by the sizes of the
  working sets afterwards, one was a full collection in the first worker, and two were the idle worker: its set had been trimmed to almost nothing, so it was ready at once and won the
  request. Hence the head start of 150 ms, and hence a busy worker's unused pages are installed behind the wake instead of forgotten. That reads 61 MB a wake in place of 37.
- **The second wake took 220 faults on the disk** although every page had been guessed. The heap had grown in the first, and new pages come 128 to a fault. Guessing them left 5.
- **A worker is known by its stack.** The first idea was to look for pages in common with the parent, or for scattered writes. A server that does not preload has few of the first, and one that
  has served nothing has few of the second. A fork keeps the address of its stack, which every `exec` draws afresh. Redmine without preloading woke in 757 ms the first time.
- **A single process is not guessed without [a survey](first-wake.md).** Its first image does not tell an interpreter from Node or Redis, and a wrong guess hides the first wake's faults from learning. Redmine as one process took
  1,092 ms the first time and was broad from then on.

## A heap of data is no heap of objects

The Python twin of the reference app then became broad in storms. Its gunicorn worker is a large fork, and reference counts make it write wherever it reads, though a wake reads only a sixth of it.
Each such stack read 59 to 151 MB a wake where 20 would do, and twelve of them filled a node's disk. Asking that a quarter of the process be rewritten would have shut Redmine out too.
What differs is the price of the guess: Redmine's heap packs to a third, and the twin's records not at all. So a sample of 128 pages must now compress to half.
A worker full of compressible data is still guessed, at no more than half its size.

## Forks and the memory limit

A guessed worker is loaded whole, and workers share nothing after a wake, so four that fitted their limit by sharing 64 MB were killed at the wake. Reserves are now loaded ahead only if all fit.
The test for that failed earlier than expected, in the sleep: `process_vm_readv` pins what it reads, and the kernel gives a process its own copy of a shared page before it lets it be pinned.
Forks are now read through `/proc/PID/mem`. PostgreSQL's save took 24 and 29 ms with that, and 25 and 27 without.

Sharing could be kept by filling the parent before it forks its workers again. That puts the parent's 140 MB ahead of every wake, so it was not built.

## What remains

The current figures are in [compatibility.md](../../docs/compatibility.md). Three runs on its 32-core machine gave a p99 of 417, 347 and 307 ms. Three on the slower 8-core VM gave 463, 541 and 506,
the last with 8, 16 or 32 reads in flight drawn for each wake. Those took 59, 51 and 49 ms for 200 pieces, so 16 was adopted: the earlier trial had drowned in a busy machine's noise.

On that VM a wake adds about 70 ms before the worker runs, and 20 ms of faults. The rest is Redmine's:

- Its first page view compiles templates, and takes 500 ms with no sleep at all. That is the slowest of the hundred wakes.
- About once in a hundred wakes, a request takes some 200 ms longer with no more faults, as awake ones do too. We take it for Ruby's full collection. That is the second slowest, and so p99.
- The test asks for the sleep just after filing an issue, which freezes the job that sends its mail. The waking request shares the interpreter with that job for 70 to 100 ms.
  A stack that falls asleep by itself has finished such work. Letting an ordered sleep wait for it would improve the figure and no real wake, so it was left.

## A collection that is cut by sleeps

With `--idle 0s`, the reference Node app with a 512 MB heap sometimes reads far more for many wakes in a row. In 120 such wakes, the
first 30 mostly read 5 to 10 MB. The next 21 read 76 to 644 MB each, with 1,300 or more faults where they were counted, and eight wakes
later it was back under 10 MB, where it stayed but for an occasional 20. The installed set stayed under 3,500 pages meanwhile, so the
working set was not the cause. It looks like one major collection, which gets only a moment of each wake and so goes on across them; V8's
own trace was not taken. A plateau that never ends did not appear. Nothing was changed for it.
