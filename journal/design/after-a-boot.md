# The first wake after a boot without a visitor

Topic: Memory. A stack that was renewed or booted ahead rests for a minute before it is saved, and its first working set is its idle work and a guess. Stands: yes.

**Problem.** Such a stack was saved straight after its boot. Its runtime's first chores fell due in its sleep, and no request had shown a working set.
In a shortened `fleet-share` at full size, all 4 of 45 wakes that missed 500 ms followed a renewal. The app's due timers took 37 to 240 ms of them, and Redis's 73 to 144.

## The rest

V8 collects its whole heap 8 to 42 s after a boot. A study, by a model, saved Node with about 1 GB after 0, 20 and 45 s, four times each. The slowest next request took 285 to 1,154, 74 to 405 and 41 to 86 ms.
So every runtime gets a minute (`--boot-rest`), or its app's idle time if that is shorter.

| Way | Verdict |
|---|---|
| Wait inside the renewal | 133 stacks would take over two hours, and no survey or boot ahead would run meanwhile |
| Let it sleep by its idle timer | Five minutes by default, and all of a node's stacks could be awake together |
| Save at once, and wake it a minute later for the chores | Two saves, and a collection on cold pages. Not built |
| **Rest in the background, within an eighth of the node's memory** | Chosen. The next boot waits only if that is taken. With 32 GB, about four full-size stacks a minute |

A resting stack is an ordinary awake one: a visitor keeps it for its whole idle time, and a shortage of memory puts it to sleep early.
An app that crashes during its rest would have been booted ahead every two minutes, so the booter now notes the revision only after the rest.

## The working set

The platform may not invent a request. Even `OPTIONS *` reaches the handler of a Node app. The last image's working set is of no use by its addresses, which each boot draws anew, though it is [by its content](working-set-by-content.md).

1. **Idle work.** The marks of use are cleared a second after the boot, and the first save surveys them. That finds what the timers touch, which a wake runs before the request.
2. **A guess** at the runtime's own memory, 32 MB for the app and 4 MB for a server. A part of at most twice that has none: it is loaded whole, and its image would only grow.

For the guess we traced the first touches of one request with a single record, in five reference apps with 320 MB, and scored rules against them. Pages that it touched, and how many each rule had:

| Rule | MB | Node, 2,095 | Python, 1,955 | Go, 275 | Ruby, 2,626 |
|---|---|---|---|---|---|
| The smallest mappings | Up to 32 | 1,097 | 1,696 | 140 | 655 |
| All groups of 16 pages of which most pack | 22 to 67, with no bound | 2,109 | 1,939 | 246 | 1,960 |
| The start of each stretch of such groups | 16 | 880 | 972 | 215 | 1,120 |
| | 24 | 1,414 | 1,244 | 255 | 1,287 |
| **Chosen** | **32** | **1,954** | **1,594** | **255** | **1,694** |

Node's count leaves out its 1,283 chunk heads, which the pager loads in bulk; the first two rows may include some. Mappings fail since Ruby and Go keep code and data in one, and V8's chunks are all alike.
As built, a page counts if a sixteenth of its bytes are zero. That is known before the page is packed, and leaves out text, which packs too.
A heap of small objects in thousands of V8's chunks gets no guess. Java's request touched 37,059 pages, as it began a young collection, and no rule had a sixth of them within 32 MB.

The first wake after a renewal and its rest, with 512 MB, once each on a busy machine. The request reads 232 records, which take 300 to 460 faults whatever is guessed:

| | Node | Python | Go |
|---|---|---|---|
| The app's due timers, ms | 28 → 10 | 42 → 5 | 6 → 1 |
| Redis's | 16 → 10 | 13 → 5 | 11 → 4 |
| The app's faults on the disk | 558 → 578 | 556 → 347 | 553 → 480 |
| … in its second wake | 430 → 235 | 317 → 135 | 157 → 147 |
| Redis's | 42 → 5 | 38 → 5 | 51 → 7 |
| MB that the app read | 19 → 27 | 28 → 24 | 9 → 16 |

**Not for parts that had requests.** Adding the guess to their surveys took a first wake of Node, Java and Ruby from 109, 69 and 70 faults to 42, 65 and 58, for twice the bytes in each of their first three wakes. It was left out.

## PostgreSQL

A trace of that first request showed 110 requests to the volume in a row, in 35 ms: a server that has just booted has no page of its catalog. Each read also took two faults, on a buffer that had never been used.

| Change | Before | After |
|---|---|---|
| The first save rehearses a session. It reads the catalog's rows for the app's tables and the usual operators. Reads of a new session's first `SELECT` and `INSERT` | 44 | 5 |
| Zeros in shared memory that faults take in order are filled ahead, doubling up to 32 pages. Faults in a scan of 200 new buffers | 425 | 30 |

The reference request now makes 39 requests to the volume: the login's, its own rows, and the long statistics of one column. The second change serves any wake whose queries need new buffers, and at most doubles the pages that such a run takes.
Planning a query on each of the app's tables would be exact, but the planner may run the app's own functions. Our first rehearsal ended early on an error that it ignores, so the test counts reads.

**Cost.** The first wake installs up to 32 MB before the app runs, which took 17 to 22 ms on four shared cores, partly beside the claim. Trials shed what is not used over the next wakes. The image holds those pages twice, packed.

**Tests.** `TestADatabaseThatHadNoRequestWakesWithItsCatalogAndFillsBuffersAhead`, `TestAStackRestsAfterABootWithoutAVisitor`, `TestAFirstWakeWithoutARequestBeforeItKnowsTheTimersAndTheRuntime` and `TestAGuessTakesTheStartOfEachStretchOfObjects`.

## A boot that only seems over

On a starved machine one gunicorn was saved while its worker still loaded the heap. Its master listened, so the boot counted as done, and our own probe's connection waited to be accepted.
After 3 s of tries the app was stopped cleanly, and its visitor waited 4.3 s for a boot. The rest covers most such boots. Beyond that, a sleep that nobody needs, by the idle timer or after a rest, now fails for a passing state and is tried again.
Only one that has lasted a minute leads to a clean stop. `tidewell sleep`, a drain and a shortage of memory still wait 3 s. The test is `TestAPatientSaveStopsNoPartForAPassingStateUntilItsGraceIsOver`.
