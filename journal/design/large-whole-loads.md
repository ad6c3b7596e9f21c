# Large whole loads: Redmine, and heaps that should not have been whole

Topic: Memory. A whole load reads the hot files ahead, counts all workers' working sets, and a broad guess leaves text out. Redmine's load is still twice its floor, and the other ways tried did not pay. Stands: yes.

**Problem.** [Redmine was 6 or 7 of `variety`'s slowest 15 wakes](../runs/variety-before-the-speed-work.md), with no fault at all. Most of the others loaded 115 to 240 MB for a request of 5 to 20 ms.
[The lane](loads-in-the-lane.md) was the largest part. This page has the rest.

**Method.** One node and the client shared 8 cores of a busy guest, with variants taking turns by storm. The real disk was shared and swamped every difference, so the images lay in memory behind a model of one: 3.3 GB/s, 12 µs a request and 60 of latency.
The model spends about a tenth more processor time than a disk does. Figures marked "alone" are of `Image.Load` on a copy of a real image, from the real disk into plain memory: medians of 15, in turn.

## What Redmine's wake is made of

A master of 35,000 pages has two workers of 45,000, and each shares 18,000 with it. So 95,000 pages go in, or 380 MB. They are 110 MB on the disk.

| Step, ms, in a sparse storm | Until | Floor | It waits for |
|---|---|---|---|
| Open the manifest of 4 MB; plan; the master's areas | 17 | 5 | One thread |
| Load the master | 47 | 20 | Processors |
| Fork twice; protect; drop 7,000 runs in each worker | 74 | 10 | One thread each |
| Load the workers | 157 | 35 | Processors, and 150 MB of reads |
| Timers | 162 | 2 | |

The floor is 4.5 µs a page on eight cores, which is what the load takes alone, or 55 ms. The bytes would need 35 ms, and those that it reads 65.

**A page has no large waste.** Of a load's processor time, unpacking is 27%, both hashes 7, and the kernel's copy 48. In that, charging the cgroup is 12, the allocator's lock 7, clearing the page 6 to 18, and the copy itself 5.
The page tables' lock and `mmap_lock` were under 1%. Memory was warm on this guest, at 1.0 µs a page, so a pool of it would have bought nothing. [Huge pages](whole-restores.md#huge-pages-built-and-left-out) cannot serve a worker, whose own pages lie between inherited ones.

## What was kept

| Change | Why | Its own gain |
|---|---|---|
| Blocks that only a hot file has are read ahead, in the order of the files, and the plan is made as the reads go | A page that changes while it is listed lies in no layer. After a few wakes that is a third of Redmine's. The unpackers read those themselves, 128 at a time in the order of memory | Alone: 144 → 115 ms, and 940 → 630 reads. Gitea, which has none: 32 and 32. Without the streamed plan, 137 → 126 |
| The rule "its working set is half of it" adds up all processes | A paged wake installs every worker's. By one worker's, Redmine lay just at the limit. Once paged, it learned its way out of the rule for good | Not timed in turn. Redmine's medians were 459 to 556 ms when paged and 316 to 445 when whole, in the same runs, from 2 to 6 wakes each |
| The estimate of a load's bytes counts the hot files | It was 88 MB for Redmine's 145 to 210 | Not timed |
| A broad guess lists only the stretches of objects, if those are under half of the process and the requests cannot have used half of the rest | `python-text` had all its 240 MB listed. So it was always whole, and a whole wake never tests a guess | It is now paged: 236 → 74 ms, and 240 → 18 MB before it runs. That is two crowds, of 27 and 8 wakes, not in turn. Its hot file shrinks alike |

## What did not pay

| Tried | Result |
|---|---|
| **An idle master faults for the pages that no worker shares** (`c4c5f8b5`, undone in `d3cc6f9d`) | 373 → 299 MB, and the forks were done after 64 ms, not 81. But the load ended no sooner, at 158 against 153, and the master's timers took 19 ms, not 7: it touches new pages in each wake. Waits of 289 against 288, in 8 wakes each. A collection in the master would be far worse |
| Plan and read the workers' pages beside the master's; with 24 MB ahead, not 8 | Redmine was loaded after 163 and 151 ms, against 157. Forked Python 70 and 72, against 73. Nine wakes each |
| Each of 12 to 24 goroutines reads and unpacks, with no hand-over | Alone: 127 to 136 ms, against 126 |
| Take a block from the hot file wherever that has it | Alone: 190 → 155 MB and 99 → 95 ms; after more wakes 215 → 201 MB and 116 → 114. It needs the hot files' index before the first read |
| Load whole whatever ends within 400 ms | On the real disk, 66 wakes each: the slowest tenth 491 against 386. `node-objects` gained, 115 against 207, but heaps of 384 MB took twice as long as paged |
| Let a load take as long as paging is expected to, up to 400 ms | The tenth 420 against 484, in 198 wakes each, by keeping Redmine whole. The sum of working sets does that too. By the guess alone it would hold a GB of objects whole for ever, so it was left out |
| … and count at most half again for lateness | 478 |
| Time a load only once all its processes exist (`989b3bb1`, undone in `9b78e75b`) | We thought that PostgreSQL's forks made all loads look late. The estimates stayed at 2 to 8 times the quiet figure: in a storm's first second loads are that late |

## Not built

- **Running the app while the rest comes in.** A page view touches 15,000 pages all over a worker within 70 ms, and a whole wake records no order. Paged after its working set, Redmine began about 90 ms sooner and answered over 100 later.
- **Starting one worker first.** The other would take a request before its due timers, [as it once did](../bugs/fixed/large-workers-answer-stale.md).
- **Storing a whole tree's changed pages in the layers too.** Its reads would stay at a first wake's 145 MB, where they grow to 210. That is about 20 ms, for twice the writes at each sleep and a compaction after most.

## What stands in the way

Six requests to Redmine take 290 to 330 ms awake, and a load on eight cores cannot take under about 75. One request takes 55 to 135 awake. So those wakes stay in the slowest tenth.
Only fewer pages would lower the floor. A worker uses about 25,000 of its 45,000, but a whole wake cannot see which.

**Tests.** `load_hot_test.go` in `image`; `TestWorkersWhoseWorkingSetsTogetherAreMostOfThemAreLoadedWhole` and `TestABroadGuessLeavesOutDataThatTheRequestsUsedLittleOf` in `pager`.
