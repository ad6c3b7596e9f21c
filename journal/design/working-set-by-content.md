# A working set that outlasts a boot

Topic: Memory. The first save after a renewal, deploy or crash finds the last working set again by hashes of its content. Stands: yes.

**Problem.** Twelve of a fleet's 14 late wakes were a stack's first after a deploy or a renewal. A boot draws new addresses, so the app had forgotten every route: 1,100 to 1,900 faults on the disk for six requests, where a later wake takes 300 to 550.

## The design

A **precedent** is the last image's working set as **landmarks**: one hash of eight words for each KiB. Every word that looks like an address counts as the same, so pages of objects match too.
The content decides which places have a landmark, one in 16, so the search looks up only those. The first save sees every page anyway, and lists those that have landmarks.

- A landmark carries its share of its page's chance, and whether the wake waited for it. So the new set has the old one's two halves, and no new rule for a wake. The image's format is unchanged.
- One that is on over two pages of a process is ignored. If the tree has kept its shape, each process looks only for its own.
- After a deploy or a crash the old image is still on the disk, and is read at the save. Only a renewal's seal removes it first. The node then keeps the precedent in memory, under the app's id, for the next instance.
  It keeps at most four, for 15 minutes, and drops one with its app. It holds hashes and no bytes of the tenant's, and is never written or sent. A fork has another id and starts without.
- A wrong match only reads a page of the app's own new image ahead, checked like any other.

## Which landmarks

We kept the images from before and after a renewal, traced the first touches of six requests in the new boot, and scored rules against those. Heaps had 384 MB, and the old sets two wakes behind them.
Pages that the requests touched and [the guess](after-a-boot.md) lacks; then for each rule, how many of those it found, of how many that it listed:

| | Lacking | 16 plain bytes (the prototype) | 2 words | 4 words | **8 words** | 16 words | 8, with addresses' low 12 bits |
|---|---|---|---|---|---|---|---|
| Node | 3,489 | 1,211 of 6,720 | 1,263 of 7,199 | 1,270 of 7,141 | **1,264 of 7,103** | 1,258 of 7,026 | 1,228 of 6,623 |
| Python | 3,053 | 980 of 4,570 | 951 of 4,819 | 973 of 5,019 | **995 of 5,139** | 984 of 4,953 | 978 of 5,047 |
| Go | 2,036 | 973 of 4,313 | 978 of 4,306 | 981 of 4,316 | **976 of 4,317** | 978 of 4,310 | 977 of 4,313 |
| Python, text | 2,263 | 810 of 6,829 | 783 of 6,183 | 882 of 5,148 | **903 of 5,310** | 873 of 4,975 | 941 of 5,567 |
| Node, objects | 8,385 | 240 of 294 | 292 of 402 | 362 of 549 | **634 of 1,187** | 626 of 1,101 | 513 of 828 |
| Go, objects | 3,022 | 207 of 1,534 | 160 of 1,285 | 664 of 4,835 | **697 of 3,587** | 699 of 3,577 | 437 of 1,833 |
| Gitea | 11,645 | 453 of 710 | 1,067 of 1,402 | 1,206 of 1,529 | **1,070 of 1,314** | 890 of 1,081 | 555 of 807 |
| Redmine | 42,772 | 2,612 of 4,408 | 1,536 of 2,706 | 2,224 of 3,859 | **1,984 of 3,475** | 1,711 of 3,107 | 894 of 1,715 |

A landmark for each 512 bytes found up to 17% more in the reference apps, for up to 37% more pages, and a third to two thirds more in the real ones. The prototype also kept the tenant's bytes in the node's memory, and took 1.3 s a GB where this takes 0.65.

**Our wrong guess** was that objects need matching by position: the kind, order and offset of a mapping. Content finds them well enough. What is missing is the old working set itself:
an app that is loaded whole or by its skeleton [never learns one](second-half.md#what-does-not-converge). Miniflux's was empty. So positions were not built.

## Result

Three nodes and the client on six shared cores and a shared disk, six requests at once, the precedent on for some stacks and off for others by turns. Node, Python and Go with 1 GB, renewed by an update of libc; six wakes a cell:

| p50, slowest in ms; faults on the disk; MB | Without | With |
|---|---|---|
| First wake | 186, 229; 1,455; 64 | **141, 199; 562; 94** |
| Second | 130, 178; 627; 82 | 132, 174; 530; 108 |
| Third | 127, 142; 556; 89 | 122, 175; 450; 111 |

An earlier run on a busier machine, before chances faded, had half renewals and half deploys, and twelve wakes a cell. First wakes took 338 and 1,317 without, and 214 and 639 with. Second and third ones were slower with it: 202 against 181, and 184 against 158.

| 384 MB, one or two wakes each | Without | With |
|---|---|---|
| Python with text, alone | 528 ms, 1,132 faults | 141, 619 |
| Nine first wakes in a second: Node; Go; text; Python | 489; 471; 610; 344 ms | 259; 155; 199; 1,063, of which 581 in a rebuild that queued for the disk |
| … their faults | 811 to 1,976 | 320 to 548 |
| Heaps of objects, alone | 210 to 327 ms | 252 to 300 |
| … in that storm | 303; 584 | 455; 790 |
| Redmine; Gitea; Miniflux | 766; 232 to 270; 70 to 150 | 673 to 848; 230; 103 |

**Objects and real apps gain nothing.** The first buy their skeleton either way, and the others are loaded whole. We cannot tell whether the objects' two slower wakes in the storm were noise.

## Chances must fade

Each boot passed on the pages that single requests had drawn, and spread them over their neighbours. Five restarts with one wake between, three stacks a side:

| The first wake after restart | 1 | 3 | 5 | Three wakes later |
|---|---|---|---|---|
| Full chance: MB; faults | 59; 422 | 87; 370 | 101; 373 | 122; 332 |
| **Halved** | 61; 432 | 66; 528 | 65; 576 | 77; 369 |

They are halved only if either boot had requests, so a stack that sleeps through many renewals keeps its routes. The prototype put all recalled pages on trial in the second wake instead, which made that one slower.

**Cost.** The first wakes read about 25 MB more, and their rebuild takes 3 to 5 ms longer. The first save of 1 GB took 2.8 s against 1.5 at the median on a busy machine, with 0.12 to 0.48 s of reading where the old image was still there.
That reading ends after a second, and a save on a draft, which visitors wait for, does without. A precedent takes up to 4.5 MB of the node's memory until the next sleep.

## What else a first wake pays

| After a renewal, against a later wake | Found | Verdict |
|---|---|---|
| Node computes 12 to 36 ms longer | In `perf`, 28 ms are V8's own: parsing, and calls without feedback. The kernel has 7 | Only a request warms it, and we may not send one |
| Python, 14 ms | 2,000 more minor faults, on first writes and on files, take 9 | Carrying over which pages are written might save 5. Not built |
| Go, 15 ms, and its PostgreSQL 20 to 30 | Its pool has no connections yet, so six backends start | Node's pool does that in every wake |
| Redmine, 900 ms on two workers | With no fault: it loads code and compiles templates | The app's own |
| The servers' faults | 1 to 2 ms for PostgreSQL, and 2 to 12 for Redis. A precedent would spare PostgreSQL 24 to 141 pages, for 500 to 700 more, and Redis 7 for 800 | Only the app has one |
| Files are not mapped ahead | Doing so left the minor faults as they were, in three pairs | Left |
| The toll starts anew | Real apps were loaded whole by its guess, first wake or not | Not carried over |

A very first deploy has no precedent, and only [its surveys](wide-surveys.md). Nor has a boot on a node without the old image, or data that differs from boot to boot.

**Tests.** `TestAFirstWakeKnowsTheRoutesOfTheBootBefore`, `TestAPrecedentIsItsOwnAppsAloneAndGoesWithIt`, `TestAPrecedentFindsObjectsThatHaveMovedAndPointElsewhere` and `TestARecalledPageIsForgottenOnlyOverBootsThatHadRequests`.
