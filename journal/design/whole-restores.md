# Whole restores

Topic: Memory. Layers are packed, and a part that the node can soon finish is loaded before it runs. Stands: yes.

**Problem.** In a traced storm, 24 of the 30 wakes over 500 ms had heaps of 128 MB or less, and waited for chains of faults. In a prototype one fault cost as much as 300 KB of packed image,
so such a heap is worth about 250 faults, and a slow wake took 545. Loading everything had been tried twice and had lost: `--eager-restore`, and a load after 48 faults.
Both went through the fault path's reads: raw pages, 128 at a time in the order of memory, beside markers and a working set.

## The design

| Piece | Why |
|---|---|
| A layer is a list of packed records | Objects are a third to a fifth of the bytes. Layers were [left raw](image-format.md#packed-layers-against-raw) when nothing read them whole |
| The manifest has the records' sizes, with one entry for each run of raw ones | A lone page is still one read, of its own bytes. A random heap adds almost nothing to the manifest, and a GB of objects 512 KB. An old layer is one such run |
| The packer samples 73 words first | Text and random bytes skip the 2 µs of a try, which was the earlier objection |
| The packer forgets the page before | A page always gives the same record, so a fetched one mends the layer in place |
| Content and transfers keep version 1 | Only the placement changed, and each copy has its own. A node of `193cba1` asks for bare blocks as before, and gets them |
| `Image.Load` goes in the order of the files | Six goroutines read 512 KB each, and up to twelve unpack, check and place 256 KB at a time. What saves have scattered costs calls, not reads. The stream after many faults is the same code |
| A whole tree is registered for write protection alone | It needs no markers, and its new pages, unmaps and moves never wait for the node. Forks still report, or a new worker would be stored anew. V8's gaps must fault, so it keeps its events |
| A parent is loaded before it forks | See below |

**The first rule,** to which [the cost of paging was added later](choosing-whole-loads.md). A load is expected to take the longer of its bytes at 2.5 GB/s (less on a disk that is known to be slow) and its pages at 2.4 µs over the cores. That is added to what the loads under way have left,
and multiplied by how late recent loads were. So cold memory and busy cores need no gauge of their own. An app may take 100 ms. PostgreSQL and Redis may take 15, since a query or a key is a few dozen pages:
100 MB of Redis would add 40 ms to each lone wake. Neither figure was tuned.

Two cases get more time. Ruby with three workers over 128 MB of text is 200 MB as stored, just at the limit. In a `variety` it was paged, read 285 to 631 MB, and was three of the five slowest wakes.
So a tree with heirs gets twice the time. And Redmine's first worker lists 35,000 pages, where its whole tree is 60,000: a tree whose working set is half of it is always loaded whole. Neither has been timed in a storm.

## Results

`storm --train 0 --stacks 3 --heap-mb 512 --db-mb 32 --cache-mb 16 --wakes 92 --idle 0s --window 6s --follow 2s`, in turn on a 32-core machine with Linux 6.18 and a disk of 2.2 to 3.0 GB/s.
The base is `acaa2a2`. The candidate is `4a8e6c6`: packed layers and whole loads alone, with the earlier fault path. The host was busy, most of all in the base's first run, which says nothing of the base.

| Each run | Base | Whole |
|---|---|---|
| Seconds that the cores waited for the host | 1,128; 170; 15 | 1; 88; 24 |
| p50, ms | 1,311; 262; 134 | 67; 74; 74 |
| p90 | 14 refused; 710; 252 | 135; 368; 214 |
| Slowest | Refused; 1,553; 472 | 212; 648; 553 |
| Next requests, p99 | Refused; 534; 283 | 124; 345; 126 |
| CPU a wake with its traffic, the cheaper storm, ms | 886; 605; 495 | 377; 354; 389 |
| Until the answer, at the median: MB read | 21; 26; 27 | 45; 46; 46 |
| … faults on the disk | 139; 115; 134 | 26; 30; 29 |
| MB read with its traffic | 62; 68; 63 | 62; 62; 62 |

The median halves, and we had not expected the CPU to fall too: paging read the same bytes in the end, only later. **The slowest wake is not shown to be better** against the quiet base run.
It is of two kinds. Heaps of 256 MB and more are random here, and are still paged. And in two runs the pages of all three parts of a few wakes took 120 to 390 ms at once, on a node with few wakes too.
That is the disk or the host, not the unpacking. `mq-deadline` holds ordinary reads back while a real-time one is in flight, and faults read in that class. Two chains of such reads
held a bulk reader up for 300 ms in a trial of their own, so faults now read in the ordinary class.

**Beside the new fault path,** whole loads [still pay in this storm](../runs/whole-or-paged.md): p50 54, 66 and 58 ms against 81, 91 and 77 for paging alone, and a slowest tenth of 147, 178 and 212 against 190, 227 and 250.
The slowest wake is no better. So both stay. [Against `193cba1`](../runs/storms-beside-193cba1.md), with standbys, the two together take a quarter off this storm's median, not half.

**The roofline.** The median app waited 18 to 25 ms for its pages after a rebuild of 8, in a wake that read 45 MB. The disk alone needs 16 to 20 ms for those. So on random heaps a load is bound by the disk, and within about one and a half times its floor.
On objects it is bound by the cores. `go test ./internal/engine/pager -bench Whole` on an overloaded machine read 52 MB for 238, and took 4.3 µs of CPU a page: 2.4 to place it, 1.4 to unpack and check it, and 0.2 to read it. The estimated floor is 1.3.

## A parent before its forks

Without this, three workers over 238 MB would take 950 MB and four times the placing, which is over the rule's limits. With it they took 239 MB, and no more CPU than one process.

| Option | Verdict |
|---|---|
| Load the areas that parent and workers have exactly alike | The heap is the one area that has grown in each |
| Fill a staging area, fork, and `mremap` the pieces | The pieces never join their neighbours again, and a program's own `mremap` over them fails |
| Give the parent only the pages that all share, and the rest afterwards | The two sets are interleaved, so its layers would be read twice |
| **The parent maps envelopes around everyone's areas, and gets all its pages. Each worker cuts its areas out, and drops the pages that differ** | Chosen. Only the last was built |

Redmine under Puma shares 49,000 of its 110,000 pages again, and that Ruby 169,000 of 239,000. It takes one parent and its own children. Workers that share with each other but not with their parent get copies, as does a tree that is paged.

## Huge pages: built, and left out

Commit `b9ff4fa` writes each 2 MB frame that is seven eighths full into a staging area of the new process, whose table then moves it into place. It leaves out V8 and trees with heirs.
`go test ./internal/engine/pager -bench Huge` there: 238 MB of Python's objects, in turn, each after a rest of 2.5 s in which this guest's host takes free memory back. The machine was busy, so only CPU counts.

| The node's CPU for a wake, ms | Each run |
|---|---|
| Small pages | 364, 312, 292, 275, 274, 272 |
| Huge pages | 661, 690, 602, 704, 708, 648 |
| … with a pool of 512 MB, whose filling is not counted | 269, 234, 210, 209, 197, 183 |

Without a pool they are over twice as dear, since a free huge page is just what the host takes. With one they save a quarter, or 1.2 µs a page. That is at most 25 ms of a storm wake's 380, whose load is bound by the disk anyway.
The pool would have to hold a storm's first second, about 1.3 GB on every node. And the first write to a protected huge page splits it: one request later, 2 MB were still huge. It was not timed in a storm.
It is worth another look where the cores bind, as on a node that has two.

## A wrong guess

We took it that nothing touches a process's memory during its rebuild, and made a page that was already there an error, to be sure. It came once in the tests, on a busy machine.
The likely reader was someone's `ps`: reading a process's arguments from outside gives their page zeros, when no pager is asked. A test now does just that, and such a page is written over.

## What it costs

- **Memory.** An awake part holds all of its image, where it held what it had touched. So a load is booked only while a quarter of the node stays free.
- **A known route.** It waits for all pages, where it waited for its working set. That is the likely reason why, with random heaps of 128 MB, a lone wake takes 74 ms where `193cba1` took 44,
  and [a burst and a slow disk are slower too](../runs/what-whole-loads-cost.md). The first rule did not ask what paging would have cost.
- **The working set learns nothing in a whole wake.** It is kept, for the wakes of a burst that the backlog leaves to paging. Forgetting it was weighed: those would then start with nothing.
- **Damage is met sooner.** At first that cost a boot, for a page that might never be needed. Now the wake starts over with paging, each time, until that page is replaced. So it does if over 256 pages must be fetched, or if forks that do not inherit need more room than there is: see [what a test found](../runs/breaking-pages.md).

## Not built

- **The skeleton**, which loads the pages that pack and pages the rest. In the prototype it took a new route in a random GB from 215 to 138 ms, and a known one from 7 to 30. A layer's index says which pages those are.
