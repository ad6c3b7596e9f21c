# What to read ahead, and when to load the rest

Topic: Memory. Tiers of pages, and rules for reading around. Stands: no: paging-policy replaced them.

Its tiers and its rules for reading around have been replaced; see [paging-policy.md](paging-policy.md).

**Problem.** A fault costs 0.1 to 0.2 ms, and a Node request touches 1,900 pages. Most are the same every time; about 100 are drawn afresh. Once a page is installed in advance, nothing shows whether it is still read.

## Learning

The first version (commit 1e2528b) installed every page that had faulted in the first 2 s, and tested it again a few wakes later by holding it back. A trace of each fault on the reference stack showed three mistakes.

| Seen | Cause | Change |
|---|---|---|
| Wakes 3 to 5 took over 400 held-back faults each | Pages learned together went on trial together | The first wake's pages get a random credit, sized for about 48 trials a wake |
| The set grew by 150 pages a wake | The drawn records were installed too | A page seen once is only read, then only remembered. A second fault installs it |
| One collection filled the set to its cap of 8,192 for many wakes: 40 MB read a wake, `lone` p50 55 ms | Its faults and writes counted as use | Only the first burst counts, up to a limit, and a wake with a collection gives no credit. 11 MB, p50 41 ms |

Those two `lone` figures are 32 wakes of 1 GB stacks on an 8-core VM; mapping file pages and compression came in between them too.

## Learning every route

That design was tuned on one route. With eight, [a storm](storm.md) showed stacks faulting through routes that they had served in seven earlier wakes.
A wake noted 768 pages, and only in its first 2 s; a small process then loaded itself whole after 512 faults, which hid the others.

| Change | Why |
|---|---|
| Note 4,096 pages in the first burst and as many after it, for the whole wake | Six requests on new routes are 2,000 pages, and later clicks show the other routes |
| Install what only later requests used behind the wake | It costs the first answer no wait. If the app gets there first, that fault moves the page ahead |
| Trust one sighting in a part's first three wakes | Then most faults are on fixed pages. Later nearly all are on drawn records |
| Load the rest at once only for faults in one burst, else after 10 s | Steady traffic was taken for a collection, at about 150 MB a stack in the middle of the storm |
| A write renews a page only in the second wake in a row | Python writes to all that it reads, drawn records too |
| Pages that every wake writes go in unprotected | Node took 1,800 write faults, 5 ms, before its first answer |

Over the four storms of a new crowd, the median wake's faults fell as 317, 212, 146 and 121. A wake reads about twice as much as before.
We thought of measuring how many first sightings come back, instead of counting wakes. On paper that trusts for about as long, and it needs more state.

### The first wake

A part's first wake holds its guesses back, to see which are used, and pays up to 2,600 short faults for that. Commit eb774c0 installs them instead, learns from
faults and writes, and leaves the trial to the second wake. Two 512 MB stacks for each figure, in the order held, installed, held; milliseconds:

| | Held back: first wake, second | Installed: first wake, second |
|---|---|---|
| Node | 130–354, 21–58 | 178–203, 134–136 |
| Node, on a busier host | 317–956, 53–109 | 213–448, 186–221 |
| Python and Go | 201–221, 57–75 | 161–179, 92–98 |

It moves the cost and adds to it. The 600 faults that go to the disk are the same either way, so the guesses stay held back. They are now the
fallback for a process that had no request: the others [learn before their first sleep](first-wake.md).

## The 99th percentile was V8's smallest collection

About one wake in ten read hundreds of megabytes and took 300 to 650 ms. We took it for a full collection. The trace showed 4,000 faults in a row, every one on an address divisible by 256 KiB:
a scavenge looks at the header of each chunk of the old heap. It is too rare for the working set to keep 17 MB for it, and reading around each fault is useless.
Now six such faults load all the headers, which a save stores side by side. Those wakes take about 200 disk faults instead of 4,200.

## Each piece, taken out

`go test ./internal/engine/pager -bench Node -benchtime 3x`: a 1 GB Node heap, 32 cores, Linux 6.18. Milliseconds, the median of three runs. A usual request reads 200 fixed records and 32 drawn ones; an unseen one draws 500.
Each variant is one changed line at commit f414171, in `save.go`, `fault.go` or `pager.go`.

| Variant | Wake and usual request | MB read | Second click | Wake and unseen request | First full collection |
|---|---|---|---|---|---|
| Shipped | 36 | 11 | 13 | 181 | 1,168 |
| No working set | 176 | 28 | 13 | 312 | 1,126 |
| No reading around | 35 | 10 | 13 | 220 | 1,091 |
| Read 256 KiB around every fault | 42 | 33 | 25 | 195 | 1,197 |
| Never load the rest | 38 | 11 | 14 | 167 | 3,699 |
| Load the rest from the first fault | 118 | 165 | 24 | 430 | 458 |
| Load everything before running | 632 | 1,174 | 2 | 635 | 131 |
| File pages read ahead but not mapped | 40 | 10 | 13 | 212 | 1,181 |

Runs differ by about 15%. A second collection takes 150 ms in every variant.

- **Loading the rest at once is the wrong default.** It triples the first answer, because faults wait behind its reads, and the second click is slower too. It pays only for the first full collection.
  Waiting until faults have cost about as much as the load keeps the first answer, and cuts that collection to a third.
- **Reading around gains less than we hoped.** Each page read ahead still takes a short fault, and its reads delay the others. On the whole reference stack it gave 206 against 213 ms (24 wakes each).
  Record bodies are spread one to a chunk, and nothing predicts them, so `unseen` keeps about 780 serial reads. Its p50 was 144 ms when the disk answered in 52 µs; the goal is 150 ms at p99.
- **A first wake had nothing to go on** at that commit. Its smallest mappings were read and held back. Installing them would be faster once, but would hide which are used, and slow the following wakes.
