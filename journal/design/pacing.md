# Pacing

Topic: Speed under load. Two queues for the disk; requests are held at the door. Stands: those two; scheduling replaced its rules for moving.

**Problem.** In a storm a node's wakes, the faults of stacks that are already awake, and saves all want one disk. The first scheduler queued restores and bulk I/O, and let every fault through, since
"faults come first". Commit a3fa62f has the scheduler that queues nothing. The unpaced runs below make `Admit` and `IO` return at once in the code of their day.

## A fast disk: pacing changes little

`tidelab bench burst`, 20 stacks with heaps of 32 to 128 MB on 4 cores of a busy machine, 60 wakes a run:

| | p50, ms | Worst, ms |
|---|---|---|
| Unpaced, two runs | 1,076 and 1,047 | 1,423 and 1,369 |
| Paced, two runs | 840 and 812 | 1,558 and 1,388 |

The work is bound by CPU. Serving in order helps the median and cannot help the last. There is no collapse to prevent at this size.

One earlier paced run was far worse: 4.9 s, and three refusals. We think that the scheduler took waiting for a processor for a slow disk, and allowed one request at a time.
It now always allows 768 KB. That is an inference; the run did not repeat, before the change or after.

## A slow disk: the first scheduler collapsed too

At 250 MB/s and 3,000 IOPS, requests timed out after 30 s with the disk at its IOPS limit and a fifth of its bandwidth. After its wake each stack gets 4 requests a second, of about 64 faults each:
46 stacks ask for 11,800 IOPS. Those faults filled the disk's own queue, and new wakes waited behind them.

`tidelab bench slow-disk`, 46 stacks with heaps of 32 to 256 MB, 8-core VM, one storm each. Seconds.

| Step | First answers, p50 / worst | Later requests, p50 / worst |
|---|---|---|
| Unpaced | 4.3 / 27.8 | 11.7 / over 18, and 3 failed |
| Faults queue too, read 16 pages when congested, and whole processes load early and ahead of faults (commit 7f28500) | 4.3 / 20.5 | 5.1 / 19.8 |
| Loads go last again, and a wake's first 400 reads go first (commit 5fd2619) | 1.0 / 11.5 | 5.3 / 14.8 |

We expected loading small processes whole to end their faults cheaply. It read 151 MB a stack, garbage included, and starved the wakes. Wider faults bring in only what is near something used.

No order of service fits 5 GB of reads into 22 s of that disk with short waits, so the excess has to be refused, and that is possible only before a request reaches the app.
A stack whose faults are queueing now takes three requests at a time. And counting reads was a poor guess at "the first answer", as six requests at once need more; the stack's life cycle now says when it has answered.
With 20 stacks and half that disk, on a busy 32-core machine, one storm each:

| | First answers, p50 / worst | Later requests, p50 / worst | Later requests over 5 s | Refused |
|---|---|---|---|---|
| Unpaced | 2.2 / 12.2 | 6.5 / 16.1, and 2 failed | 443 of 770 | 0 |
| With both | 0.8 / 3.8 | 0.12 / 3.3 | 0 of 787 | 223, each within 12 ms |

Two more storms, just before the 768 KB floor: one had worst waits of 2.6 and 3.4 s. The other, with 400 runnable tasks on the machine, had 6.3 and 8.2 s. So 5 s is met here but not guaranteed.

The goal of 500 ms at p99 is out of reach on this disk while routes are new to a stack. Sixteen wakes in the first second, at about 250 reads each, are 1.3 s of its IOPS.

## Shedding on a fast disk

Shedding first began when one of a stack's faults had queued for 2 ms. It was tuned on a capped disk alone, and a storm on an uncapped
one then refused 1,489 of 17,275 follow-up requests. We guessed that queueing faults at all was the mistake, and tried two changes, one
storm at a time on the same kept stacks, on 28 shared cores beside a test run:

    tidelab bench storm --keep --heap-mb 512 --db-mb 50 --cache-mb 25 --stacks 4 --lighter 8 --wakes 46 --idle 0s --train 1

| Order | Variant | Wake p50, ms | Slowest wake, ms | Refused, of about 1,850 |
|---|---|---|---|---|
| 1 | Shed after 2 ms | 1,052 | 1,702 | 233 |
| 2 | Faults never held back | 367 | 1,289 | 58 |
| 3 | Shed after 2 ms | 175 | 1,885 | 19 |
| 4 | Faults never held back | 195 | 606 | 23 |
| 5 | Shed after 2 ms | 119 | 487 | 6 |
| 6 | Shed after 20 ms | 145 | 441 | 0 |
| 7 | Shed after 2 ms | 100 | 523 | 0 |
| 8 | Shed after 20 ms | 86 | 227 | 0 |
| 9 | Shed after 20 ms | 103 | 589 | 0 |

The guess was wrong. Requests were refused even when no fault was held back, so 2 ms can pass in waiting for the lock or a processor.
The table shows little else: every storm was easier than the one before, whichever variant ran, presumably as the working sets were
learned. So the runs do not prove that 20 ms cures it. We chose it because a refusal is worse than a wait that short, and because the
simulated disk of 3,000 IOPS still sheds at 20 ms; at 40 it does not. `slow-disk` has not been run with it.

## Oldest request first

The shedding above did not hold at the benchmark's full rate. Three 8-core VMs, each disk capped at 250 MB/s and 3,000 IOPS, all three runtimes, 4 requests a second after each wake:

| Policy | Wakes: p50 / worst, s | Later requests: worst, s | Over 5 s | Refused |
|---|---|---|---|---|
| Wakes first; a starved stack takes three requests at a time | 0.8 / 2.1 | 8.6 | 45 of 1,774 | 531 |
| Wakes first; no requests for any faulting stack while faults queue (two storms, younger stacks) | 1.0 / 5.7 | 13.3 | 139 of 3,751 | 1,297 |
| Longest wait first; wakes go to the standby once faults queue, and are refused once a request has waited 1.5 s | 0.3 / 4.1 | 3.6 | 0 of 1,863 | 148, and one wake |

We expected the second row to do it, and it was worse. The wakes alone kept the disk full for 12 s, and a request that had already been forwarded waited behind every one
of them. No rule at the door helps a request that is inside. The third row's stacks were two wakes older than the second's, which flatters it, and so it turned out:

| Policy | Storms | Wakes: worst, s | Later requests: worst, s | Over 5 s | Refused |
|---|---|---|---|---|---|
| The third row again, on new stacks | 1 | 2.8 | 3.6 | 0 of 1,893 | 231 |
| … and their next two storms | 2 | 4.3 | 15.7 | 348 of 3,705 | 532 |
| Also refuse a request behind its own stack's backlog (b8eada9) | 4 | 5.0 | 5.2 | 1 of 7,522 | 1,578 |
| Also keep only four faults in flight while a request is overdue (b169b30) | 3 | 4.1 | 5.2 | 1 of 5,655 | 1,409 |
| … on stacks that had been woken 24 times | 3 | 6.6 | 3.0 | 6 of 5,573 | 1,060 |

One clean storm proved nothing. We did not trace the 15 s, but reasoned that a process has one fault in flight, so a stack that gets 40 requests a second falls behind
however early its turn is, and nothing queues to show it. Counting each stack's own backlog ended those waits. Fewer faults in flight were meant to give the oldest
request a larger share. That gained nothing, and in the worst storm a Go app's collector, with a fault on every thread, probably took all four. It was removed.

The backlog rule went too. The next fault run had 46 refusals on healthy nodes, of requests that would have been answered in about half a second: it expects 128 faults of
each open request, and requests that come together share theirs. A needless 503 on a good disk is worse than a long wait on one that is too small for its load, and the rule
had not met the 5 s either.

The same traces showed Go's collector setting off the bulk load of chunk heads, which is meant for V8. In Go's heap that is 4,000 scattered reads, half the disk's requests for 6 s.
A miss that follows a loaded page no longer counts towards it.

## Holding, not refusing

Every rule so far had to guess right at the instant a request arrived, since its only choices were to forward or to refuse. But the promise allows 5 s for a refusal.
A request that is held can still go either way, so a forecast that is too dark costs a short wait and nothing else. That made room for a cautious one: a single backlog,
from each stack's measured faults per request. It replaced three tests for a slow disk, and also tells when to [offer a wake to the standby](storm.md#using-the-standbys-disks).

`tidelab bench slow-disk` with 28 stacks, no standbys, and all three nodes behind one cap, on 10 shared cores. The runs alternated on the same stacks. The door then held for 1.5 s.

| Order | Policy | Requests/s a stack | Wakes: p50 / worst, s | Later requests: worst, s | Over 5 s | Refused |
|---|---|---|---|---|---|---|
| 1 | Refuse when faults queue | 6 | 0.6 / 5.1 | 11.3 | 65 of 5,270 | 435 |
| 2 | Hold (83fa32f) | 6 | 0.2 / 1.2 | 3.2 | 0 of 5,114 | 0 |
| 3 | Refuse when faults queue | 6 | 0.5 / 1.7 | 6.2 | 49 of 3,395 | 347 |
| 4 | Hold | 12 | 0.4 / 1.6 | 3.7 | 0 of 6,831 | 800 |

We expected about as many refusals as before, only later. At the same rate there were none. We did not trace why; short bursts that used to be refused now wait their turn.

A simulated disk at five times its capacity, with one request in a hundred taking 2,100 faults, shaped the details:

| Seen | Change |
|---|---|
| Stacks whose cost was unknown or forgotten went in as free: 5.1 s at worst | Expect the usual cost from the first knock, and remember a stack for 10 minutes |
| A heavy request shared the disk with a dozen light ones for most of its life: 4.4 s, and 4.6 s with a hold of 1 s | Count the faults that it has taken twice, so that the door shuts sooner: 3.7 s |

A hold of 1 s was then too short for a fast disk. While [two other changes](storm.md#what-did-not-help) were being tried, busy apps stalled for up to 1.8 s, and 136 requests were refused that
would have been answered a moment later. The limit now leaves room for one heavy request at the measured speed, which is 1 s on the slow disk and about 3 s on the fast one.

These were weighed and not built:

| Idea | Why not |
|---|---|
| Keep only two faults in flight while the door is shut | On a disk with a long latency and many queues that lowers the measured speed, which keeps the door shut |
| Serve those held in order of arrival | In an overload every request that is served would have waited the whole second |
| Read a fault's neighbours in its layer, not in memory, once saves have scattered a heap | It would lessen refusals, not waits, and the standbys already end most of those |

Nothing at the door shows how many faults a request will take. Beside two other stacks it gets about 1,000 a second of this disk, so one that needs over 4,000 still passes 5 s.

## Refusing a burst early

No burst had been large enough to be refused, so we ran 128 on two cores. Two thirds of its 155 refusals came after 4.1 s. The queue made its forecast once, on arrival,
and a burst arrives before any turn has shown how slow it is. Those who wait now look again every 250 ms. The same two bursts then had 162 refusals, all within 1.6 s,
and the slowest answer fell from 5.6 to 4.7 s.

## A disk that has just become slow

A fault run on five machines broke two timed promises, in three ways. Each cause was read from its logs.

| Seen | Cause | Change |
|---|---|---|
| A home at 10 IOPS spent a sleeping stack's images on a claim that timed out | The scheduler knew the disk only from images, and none had been read | It watches the logs' syncs too, and offers the wake once one takes 500 ms. A test with real nodes reproduces this |
| A home at 200 IOPS kept a freshly woken stack for 12 and 22 s | Waits for pages excused the disk, so that a storm would move nothing | They do not once it does under about 700 requests a second |
| A drain of such a node refused a stack for 18 s | Requests waited for its images' copy without limit | From such a disk they wait 2 s, and the stack boots elsewhere |

The repeated run showed the first and the last of these to be incomplete, and [the next entry](slow-home.md) starts from there.

## A crowd at a stack that has just woken

300 clients that rewrote random objects of a 600 MB Node heap got about ten answers a second after a wake, and at times thousands of 503s for up to 11 s. Loading the whole process took
0.05 to 0.5 s, but waited for 4,096 faults. Whenever the disk counted as congested, each of those read 16 to 64 pages and took four times as long. We had first suspected the wait of 10 s
that spares storms; a trace showed one unbroken burst.

So 64 waiting requests now load the rest after 256 faults, if no other stack needs the disk. Nine wakes each, in alternating threes, with everything on 4 cores of a busy machine:

| | Answers in the first second: median (range) | In the second | Wakes with refusals |
|---|---|---|---|
| `9d4aa86` | 15 (0 to 27) | 1,479 (0 to 3,264) | 2 |
| With the rule | 905 (4 to 1,898) | 3,655 (2,275 to 4,907) | 0 |

## The rules as built

A node keeps little work in progress, so that what has begun ends soon, and queues the rest where it can be ordered.

**Who goes first.** The log and the volumes' reads never queue. Page faults have a queue of their own. While one stack faults, the others' bulk keeps to one large read at a time, and an awake stack's stream pauses for a wake.
Saves, copies, repair and the freeing of deleted files [come last](../design/bulk-beside-wakes.md), with a tenth of the time, and flush the disk's cache every 8 MB. A cluster's nodes on one disk make way for each other, through `/dev/shm/tidewell-disks`.
One stack for each core is rebuilt or booted at a time.

**Who gets in.** A request that has reached its app can no longer be refused, so the node decides at the door. It lets a request or a wake in if the disk can finish
what is inside within half a second, and holds it otherwise. It answers 503 only when the hold has left no time for a heavy request: after 1 s on a disk that is slow and full, or 2 s for a wake, and otherwise after 3 s or more.
Apps that work from memory are never held, nor are the first eight requests of a wake that was let in.

**When a stack moves.** A home gives way once waiting for it has cost as much as [the move would](../design/scheduling.md#what-each-move-costs), if another replica is clearly quicker. [Guarantees](../../docs/guarantees.md#which-faults) lists the cases.
A virtual machine whose host [keeps its processors waiting](../design/choosing-a-node.md) offers its wakes to their standbys, and the boots of a takeover to the other survivor. It does not blame its disk for those waits.
A node that is only short of processor time keeps its awake stacks and finishes its hand-overs, since a boot would add to the load. One that sends nothing for 1.5 s counts as paused, and loses them.

**Memory and space.** With under 10% of memory free, on the machine or in the node's cgroup, the idlest stacks are put to sleep. Each wake is promised what the stack's last one took, or half of its memory after a boot.
One that does not fit, or meets a full disk, is offered to its standby. Else it waits up to 3.5 s for other wakes to end and idle stacks to sleep, and is then refused.
Stacks that fault in more than is left take turns, for up to 12 s. If memory runs out all the same, the kernel kills the largest tenant, never the node.
