# One rule for faults, one chance for pages

Topic: Memory. One rule for what a fault reads, one chance for each page, tried on traces. Stands: the working set does; windows have [replaced the shelf](faults-without-convoys.md).

**Problem.** The slow wakes were chains of 300 to 1,300 faults that used under a fifth of the disk's bandwidth. About 80 constants governed them, each added for one
app after a noisy run, and none could be tried without a cluster. On apps that they were not fitted to, p99 was 620 ms.

## Traces first

A node with `--trace-wakes` pages purely on demand, so every first touch shows, with its time and its place on the disk. `tidelab replay` plays that on a model: a disk that serves one
request at a time, 76 µs for a hand-over, 3 µs to install a page. We ported the old rules to it (`internal/lab/replay/previous.go`, last in 83d9271), and compared:

| `unseen`, 1 GB, old rules | Reads | MB | Paging's part of the wait |
|---|---|---|---|
| Measured, p50 of 36 wakes of three runtimes | 627 | 80 | 196 ms in the pager |
| Replayed, Go: range of 11 wakes | 524 to 630 | 72 to 103 | 165 to 199 ms |

The model has no neighbours, one thread and no reserves, and knows one level of pointers. It ranks rules for one wake well. It missed what matters most in a storm; see [prices](#prices).

## What a fault reads

The old rules asked where in *memory* the faults lay. The new one asks where on the *disk*, since that is what a read can bring. That alone replaced the rule for V8's chunk heads: a
save stores them side by side, so a walk over them is a dense range like any other.

We first worked through estimators of density: Good–Turing, a tree of credibility weights, hazards for each level. All founder on the same thing. Once a range is installed it has no
more faults, so the estimate falls, and a sweep settles at "just under the threshold": 13,000 faults a GB. Renting against buying needs no estimate. A range is bought when what it has lost, times a horizon, reaches its
price, and what was paid for it counts as a loss of the next larger range. A range's worst quarter is left out, or one busy chunk would buy all its neighbours.

Geometric means over six groups of traces, on the quiet model. Milliseconds of paging in the first answer; each row changes one thing in a version that still had a pooled prior.

| Variant | Mean | p90 | Slowest | CPU | MB |
|---|---|---|---|---|---|
| Old rules | 65 | 160 | 281 | 98 | 40 |
| Horizon 1; 2; 8 | 77; 63; 52 | 184; 142; 106 | 361; 252; 158 | 127; 104; 99 | 49; 56; 83 |
| Horizon 4 | 53 | 111 | 167 | 99 | 70 |
| **… reached only after 128 faults**, as in the rows below | 55 | 119 | 177 | 100 | 64 |
| Ranges that double; that grow eightfold | 58; 54 | 133; 113 | 209; 167 | 100; 98 | 58; 65 |
| Read at most 256 KiB ahead; 4 MB (kept), in place of 64 MB | 62; 55 | 145; 120 | 221; 181 | 102; 99 | 51; 61 |
| No prior from the other ranges of a size (dropped) | 56 | 121 | 181 | 100 | 64 |
| No rule for scans (dropped) | 55 | 118 | 184 | 99 | 64 |
| No following of pointers (kept) | 57 | 124 | 185 | 123 | 71 |
| Remember faults for 10 s, not 100 ms | 55 | 119 | 178 | 101 | 72 |

The slow start costs 3% of the wait. Without it a known request's 80 faults read 25 MB. Three things were found later:

- **A random sweep read the heap twice**, since the shelf pushed out its own windows. A fault that needs the disk although its range was read now counts in full towards installing. Counting every such
  fault instead installed 15,000 pages for an `unseen` request, not 4,000, and was no quicker. A budget for the shelf in each burst cost a fifth more CPU in storms.
- **Sweeps began too late** while a bought range counted only at its price. With its faults too, and twice the price for a page, Node's collections took 372 ms instead of 448, and requests installed no more.
- **Trials must count.** A wake that collected while thousands of pages were on trial took them one by one: 755 ms, and 227 now.

## What to keep

The four tiers, credits, young wakes and broad processes became one number for each page. The landscape is flat: of 27 single changes, by factors of two to three, none moved a score of waits and CPU by more than 4%.
Letting trials speak for pages of the same chance saved 5% of the CPU, and replaced every rule that noticed a wrong guess.

| Tried | Result |
|---|---|
| A set for each route (75274e0) | First answers were 3% slower, with the same CPU. A page load sends six routes at once, so most pages cannot be told apart, and real paths hold ids. It did spare 800 to 2,400 pages of a wake that gets one request |
| **Reading the second half only after eight faults on it** | Spares all of those, with no knowledge of routes, for 1% of the wait in storms. Waiting until the faults had cost as much as the half, or three times that, cost 4 and 8% |
| No guess for a process whose requests are too broad to survey | Redmine's mean went from 198 to 286 ms and from 166 to 293 MB; a JVM that was taken for broad halved its CPU. The guess stays |
| Learning the small ranges that came along on a guess | 4% quicker for 4% more CPU. Not kept |
| Guessing the smallest mappings, and any large fork that compresses | Deleted, and not measured apart. They covered processes that had no request before their first sleep, which the read rule now does |

## Prices

The replay has one wake to itself, and that hid every mistake in this section. They were found on 8-core VMs, with a throwaway patch that changed the prices from storm to storm. Milliseconds:

| Prices | `storm`, 460 wakes: p50 | p97 | Slowest | MB a wake | `variety`, 286 wakes: p50 | p97 | Slowest | MB a wake |
|---|---|---|---|---|---|---|---|---|
| A read costs what a fault has lately waited | 160 | 644 | 1,676 | 108 | 224 | 679 | 1,978 | 179 |
| **Without its time in the queue, and guesses dearer as processors are short** | 175 | 558 | 748 | 67 | 215 | 610 | 865 | 141 |
| Without the queue, and guesses always three to four times as dear | 181 | 493 | 783 | 55 | 210 | 681 | 1,216 | 121 |

The first is [an old trap](storm.md#what-it-was): a full disk makes faults slow, slow faults make reading ahead look good, and that fills the disk.

- **On two cores** a wake read up to 355 MB of a 128 MB heap: onto the shelf, off it, and again to install it. With guesses priced at 1/(1 − pressure) the most was 104 MB, and the slowest of 30 wakes of `small`
  took 1.6 to 2.2 s on four machines, against 2.7 to 2.9 s. Other changes came between those runs. That had a bound of 8, at which a page cost more to install than to fault on,
  and a scan on an overloaded machine crawled for 10 s. The bound is now 4, and a pause must be that much longer to end a burst; `small` was not run again.
- **The same discount for a full disk was wrong** (1dab7a4 to 83d9271). At 3,000 IOPS the requests run out before the bytes. The median wake of `slow-disk` took 1,892 ms against `c14f7b6`'s 947, and the slowest 19 s against 3.9.
  Even without the discount, it paid to read 16 pages at every fault while the disk has a queue: in storms that took turns on two machines, the median was 1,038 against 1,175 ms and 687 against 1,113.
- **Deleting the rule for a crowd was wrong.** No trace had one. 300 clients at a 600 MB heap got thousands of refusals. The first cure raised the expected faults in each range with the crowd. On a quiet machine that still gave 8 to 36 answers in the second second, against `c14f7b6`'s 441 to 1,988,
  and up to 13,144 refusals: ranges were shelved and then read again. A crowd's faults now count towards loading the rest, which gave 37 to 1,589, and refusals once. Making no more guesses after that gave 42 to 2,301
  against 899 to 2,661, and no refusal, in four alternating wakes each. So it is still somewhat behind.
- **Loading the rest** was due for nearly every small stack 10 s after a storm's wake. Only faults after those 10 s count now.

## What did not earn its place

| Tried in the replay | Result |
|---|---|
| A longer horizon once a burst has had megabytes installed (d442367) | Node's slowest collection took 546 ms instead of 814. But on Python, which was kept out of the tuning, a new route then installed 73,000 pages instead of 7,000, for 7% of its wait. No threshold kept the one without the other |
| Reading, beside the process, the first two pages that a fault's object points to | 7 to 18% of the wait for the reference apps with large heaps, whose requests are chains of three pointers, and 2% for seven others. Not built |

## Result in the replay

We tuned on the reference app in Node and Go, Redmine's one route, and three small apps. The rest was kept out, but not wholly: the last three rows showed that trials must count, and they and Python decided the two cases above.
Paging's part of the wait on the quiet model, in milliseconds, as old rules → new (hindsight):

| Traces | Wakes | First answer: mean | Slowest | Next requests, p98 | CPU | MB |
|---|---|---|---|---|---|---|
| Python, 1 GB, `lone` and `unseen` | 23 | 111 → 69 (39) | 205 → 121 (69) | | 82 → 68 | 38 → 89 |
| Python, 1 GB, `storm` | 12 | 79 → 74 (38) | 203 → 183 (109) | 164 → 108 | 172 → 158 | 68 → 195 |
| Python, small, `storm` | 24 | 44 → 31 (13) | 148 → 72 (47) | 91 → 28 | 89 → 77 | 33 → 53 |
| Java, Puma, Miniflux | 72 | 16 → 13 (4) | 137 → 41 (19) | 7 → 5 | 27 → 26 | 7 → 10 |
| Seven apps of `variety`, with Gitea | 105 | 88 → 62 (27) | 337 → 294 (227) | 144 → 58 | 194 → 157 | 78 → 100 |
| Two with forked workers | 30 | 160 → 88 (11) | 374 → 217 (60) | 94 → 66 | 588 → 286 | 188 → 146 |
| Redmine, several routes | 15 | 209 → 192 (49) | 304 → 289 (81) | 154 → 125 | 630 → 618 | 184 → 227 |

In the geometric mean the first answer waits 0.73 times as long, the slowest 0.63, for 0.82 of the CPU and 1.5 times the bytes. On the storm's model that is 0.82 and 0.79. The old rules' port lacks reserves and the dropping
of a wrong broad guess, which overstates the gain for forked workers.

## Result on a real node

**The replay's gain did not show.** `c14f7b6` against `de7ef82`, which has many other changes too, in three alternating runs on 8 cores of a quiet machine with Linux 6.18. Milliseconds:

| | `c14f7b6` | `de7ef82` |
|---|---|---|
| `lone`, 1 GB, 24 wakes: p50 | 46, 41, 45 | 51, 52, 54 |
| … slowest | 95, 63, 64 | 756, 91, 98 |
| `unseen`, 11 to 21 wakes: p50 | 202, 185, 230 | 207, 213, 212 |
| … reads; MB | 620; 71 | 387; 138 |
| `storm` from the first wake, 57 wakes: p50 | 80, 89, 79 | 101, 96, 99 |
| … slowest | 269, 785, 858 | 1,049, 683, 359 |
| … slowest next request | 717, 278, 233 | 277, 442, 225 |
| `slow-disk`, 105 wakes, on two noisy VMs: p50 | 734; 842 | 1,068; 667 |
| … slowest, and refused | 4,041 and 6; 4,830 and 11 | 6,079 and 18; 3,579 and 2 |

For `lone`, see the next section. In `unseen` the node makes 387 reads where the replay makes about 240 for Go and Python, and twice the bytes share one virtual queue with the faults. The replay also knows the
disk's true prices and the node does not. The next step is to time each fault of a real wake against the replay's, and to correct the model before tuning on it again.

### Where a lone wake's time goes

`tidelab bench lone --stacks 3 --heap-mb 512 --db-mb 32 --cache-mb 32 --wakes 36 --idle 0s --rest 300ms` on an 8-core VM with Linux 7.3. Medians in milliseconds, which do not add up exactly:

| | `c14f7b6` | `94b5352` |
|---|---|---|
| The wait | 40.9 | 53.6 |
| … until the request is passed on | 11.1 | 15.4 |
| … of that, waiting for the working set: Go; Python; Node | 1.0; 0.3; 3.2 | 4.0; 5.2; 4.2 |
| … serving the app's faults | 10.3 | 16.5 |
| Faults that went to the disk; MB read | 84; 7.6 | 89; 9.8 |
| CPU, mean | 99 | 133 |

A second VM, with the order swapped, gave 52 against 78. Four later pairs are void: the host got busy, and `c14f7b6` alone ranged from 50 to 181.

**There is no single cause, and nothing was changed.**

- **Markers explain most of the 4 ms before the request.** Timed in the pager, marking takes 2.3 to 5.4 ms for Go and Python and 0.7 for Node, whose heap has none. No page of the working set goes in until it is done.
  That is the price of [following memory without holding calls](following-memory.md). Eight threads save only 1.7 ms over one. We suspect the address space's lock, which the rebuild takes for each file that it maps.
- **Trials cost 1 to 2.5 ms**, for about 20 faults. `c14f7b6` has trials too, which we did not count, so not all of that is new.
- **The remaining 6 ms or so are not explained.** Most show as time in faults, though hardly more go to the disk. That figure now includes the call that wakes the thread, so it overstates the change.

To get past the noise, a throwaway patch drew each of several switches at random for every wake. Each figure is the change of the wait in one run of 120 or 150 wakes, as a difference of trimmed means.
Repeats differ by up to 3.6 ms, so only a sign that holds says anything:

| Switch | Milliseconds |
|---|---|
| Install the pages that are on trial | −2.3, −0.8, −0.9, −2.6 |
| Always read the second half of the hot file | 0.0, −1.2 |
| Unpack the working set before the markers are done | +1.5, −1.0, −1.4, +2.2 |
| Keep the fault workers between wakes | 0.0, −0.9 |
| No real-time workers | −0.8, +0.4 |
| No polling for the next fault | +1.1, +0.3, +1.2, +1.3 |
| No reading ahead | +1.0, +3.1 |
| Read at most 16 pages ahead | −0.1, −0.3 |
| Install no small ranges ahead | +1.3, +1.7 |
| Follow no pointers | +1.7, −0.1 |
| Map no file pages ahead | −0.4, +1.0 |
| Mark on one thread | +1.5, +1.2 |
| Mark in pieces four times as large | +0.3, −0.1 |
| Mark the small areas in parallel too | +1.2, +1.7 |

Only dropping the trials gains every time, and without them a working set never sheds a page. The next thing to try is to install each part of the working set as soon as its own markers are in.
That needs care: a marker that comes after its page can hide a write. `storm` was not looked at.

In one of the void runs, the Go stack read 80 to 158 MB and waited 430 to 720 ms in each of its last ten wakes. It looks like a collection that never ends because the stack is put to sleep right after each answer.
We did not confirm that, and did not see it in six runs of `c14f7b6`.

## What is left

- A record's body in a large heap is one read that nothing predicts. Six requests to a 2 GB Node heap still take 700 to 1,000 of them.
- A sweep of 256 MB takes 3 to 9 times the disk's streaming time beyond its time awake, where `c14f7b6` took 3 to 13. The first few hundred faults only show that it is one, faults then queue behind the stream,
  and these guests pay about 3 ms for each MB of memory that they have not touched lately.
- The scheduler's price for a page is two to three times the truth on a fast, idle disk, since it takes every request for 64 KiB. With a seventh of that price, Go's and Python's `unseen` were 18 and 23% quicker and Node's 14% slower, on a very noisy host.

## The policy as built

### What a fault reads

There is one rule: **bring pages when the faults still expected among them would cost more than they do**, at the node's present prices.
The faults that a burst has had nearby, in the order of the disk, stand for those to come, and count for more the longer it has lasted.

| Faults are | What comes |
|---|---|
| Far apart | Their own pages |
| Dense, or follow each other | A **window** of up to 256 KB, in the fault's own read. Its thread installs that while the process goes on |
| Many in a range, on pages that pack: its pointers and small objects | All such pages of up to 64 MB, beside the process |
| As dear so far as the rest would be; a quarter of that in a scan | The rest of the process, as a stream beside it |

Only pages that fault are learned, so a dense route takes several wakes to learn.

- A slow disk makes guesses dear. One with a long queue is short of requests rather than bytes, so each read there brings some neighbours.
- A crowd of waiting requests makes faults dear, and soon has the whole process loaded. So does a process that stays awake and keeps faulting.
- Nothing is guessed while the node is short of memory.

### The working set

Each listed page has a **chance** that the next wake touches it, and that decides its place:

| The page is | At a wake |
|---|---|
| Likely, and was last wanted for the first answer | Copied in before the part runs |
| Likely enough to be worth its read | Copied in while it runs, once a few faults have asked for such pages |
| Unlikely | Nothing. It is listed so that its next fault is known to be a repeat |

A fault or a write raises the chance. A page's first fault counts for less the more wakes have done without it, since one request more likely drew it.
A forked child's faults count for its parent, so a new PostgreSQL backend inherits what the last one needed.

An installed page does not show whether it is read. So now and then it has a **trial**: it is read but held back, and its chance rises or falls by whether it faults. That comes
soon for a doubtful page and seldom for a sure one. Trials also speak for the other pages of the same chance, so a wrong guess about thousands is dropped within a few wakes.

Of several large forked workers, a wake waits for only one. Its siblings are loaded after a head start, and do not run until then, so the waking request goes to the worker that is ready.

### Trying a policy

The rules are `internal/engine/policy`, which does no I/O. A node started with `--trace-wakes DIR` reads nothing ahead and records every first touch; the traces hold
addresses and request paths, but no content. `tidelab replay` plays them on a model of a quiet node, a storm or a slow disk, beside the best that hindsight allows:

    tidelab bench variety --quick --node-flag=--trace-wakes=/var/tmp/traces
    tidelab replay /var/tmp/traces --machine storm

## What a wake reads, in short

A part is **loaded whole** before it runs if that [costs less than its faults would](../design/choosing-whole-loads.md#the-rule-in-full), and leaves free a quarter of the node's memory and of the part's limit. On [a disk under 500 MB/s](../design/capped-disks.md) it seldom is.
Its forked workers then share their parent's pages as before. `tidewell node --eager-restore` loads every part whole, for comparison.

Any other part is **paged**, and takes only the memory that it touches. Its working set is read while the processes are rebuilt, and copied in before they run.
Other pages are read when they are touched. Either way, the pages of programs and libraries that it used last time are mapped in the background.

| Question | Answer |
|---|---|
| What does a fault read? | Its page, and more pages when the faults still expected among them [would cost more than they do](../design/paging-policy.md#what-a-fault-reads). In a heap that lacks over 256 MB, scattered faults on opaque data are [taken for the requests' own records](../design/records-and-streams.md), and a page load's bring nothing else. |
| And pointers and small objects? | They are the pages that pack, a heap's **skeleton**. A save stores that of a large heap [side by side](../design/skeleton-side-by-side.md). Faults on it load it by ranges while the process goes on, and sooner when several requests wait and processors are free. |
| What is in the working set? | The pages that earlier wakes make [likely](../design/paging-policy.md#the-working-set). Now and then one is held back, to see whether it is still needed. |
| And before the first wake? | What [surveys](../../docs/capture.md#surveys) saw the booted part's requests touch. If it had none, what its timers touched, and [a guess](../design/after-a-boot.md) of up to 32 MB. An app also finds [its last working set](working-set-by-content.md) by content. |
| Who serves faults? | One pool of [real-time threads](../design/fault-priority.md#the-pool-as-built), with a budget for each part and at most half of each core in all. The faulting thread [goes on on their core](../design/one-core-for-a-chain.md), from Linux 6.11. While processors are free, a few wait for the disk without sleeping, and one chain runs on the core that takes the disk's interrupts. |
| What if the program forks, or moves memory that has not come in? | Each such page has a [marker](../design/paging.md#markers-and-forks-as-built) in the page tables, which the kernel copies, moves and drops as it would the page. |

The rules are in `internal/engine/policy`, which does no I/O, so a change can be [tried on recorded wakes](../design/paging-policy.md#trying-a-policy).

- A first wake faults through what no survey saw: a route or a separately started worker that had no request, memory in transparent huge pages,
  or most of a heap if the last seconds of requests touched [over 192 MB or a third](wide-surveys.md) of it.
