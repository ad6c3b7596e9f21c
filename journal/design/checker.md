# The checker

Topic: Tests and measurements. Clients' histories are judged against each promise. Stands: yes.

**Problem.** The promises are about what clients see while machines fail, and the code's authors are the worst placed to test them: a
test written beside the code shares its assumptions. `tidelab chaos` was written from the design and the manual, by a model that wrote none of the product,
and uses only the proxy, the API and the tunnels.

## What the clients do

| Option | Why not, or why |
|---|---|
| Registers with random values, as in most Jepsen tests | The checker must search for the order of the writes. Each write without an answer stays open for ever, and one partition leaves hundreds. |
| Insert a row for each request, and count at the end | Finds lost writes, but no stale read and no second writer whose rows were thrown away. |
| **Each write advances a counter, stores the new value in its row and returns it** | The stack states its own order. The final audit says which unanswered writes took effect, and where. A fork shows as one value given out twice. |

The cache has a counter too, beside the ID of the request that found it empty. So "empty" and "older" cannot be confused, and a cache that
is emptied without a crash is reported.

Requests do not wait for each other. A fixed pool of clients would soon all be stuck on the paused node, and nothing would
write elsewhere, which is just what a stale read needs. They wait 45 s for an answer, so that what a resumed node says is recorded.

## Keeping porcupine linear

A wake releases a hundred held requests at once. With a plain counter as the model, porcupine may place a write before a read of the
older value, and finds out only after trying every subset of the other reads. The model therefore also counts the reads of the current
value, which it takes in the order of their starts, and lets the next write go only after the last of them. That loses nothing. Values
never repeat, so in any linearization the reads of one value stand together; and sorting them by start keeps every real-time constraint.
A unit test gives it 400 operations that all overlap.

Porcupine only says yes or no, so a plain scan for a call that found less than an earlier one runs first, and names the two calls.

## Seeing what never got out

"None that got a 503 reached the app" cannot be checked in the database alone: a request that reaches a fenced copy leaves no row. The app logs each
arrival before it acts, and the driver copies those logs through the API. Each line has a random number from the app's boot and a serial
number from its memory, so the same lines show an image that ran twice. A wiped disk or a power loss takes the last lines with it.

## Seeing a sleep that failed quietly

A stack that boots in place of waking gives right answers, so the first checks passed it whenever any fault was in force. A standby that never
worked would not have shown. The eight stacks of a run also slept for 1 to 5 s at a time, too briefly to say that a copy must have been made: `standby`,
applied to an old record of 30 minutes, found no case at all. So six more stacks now rest for 9 to 31 s. A rest counts if just one fault begins in it, at least
6 s after the last call. That gives about 120 cases in 30 minutes. Their requests mostly come alone, so they also take the gate's
[overlapped round](gate.md), which the busy stacks seldom do.

Listing the manual's promises a second time added three more checks: an app keeps its memory unless a fault or a deploy boots it, and
with no fault in force neither a deploy, a drain, a tunnel nor a WebSocket fails.

## Moves

A move is ordered about every 2 s, for a busy stack or one of half the resting ones, and it excuses nothing in any other check. Most of a busy stack's are cancelled by a request, which is
the race that matters. `moves` asks for success only of those that nothing met: no call, due time, drain or fault. Two busy stacks sleep after 3 s rather than 1 s, because a booted part's
memory is sampled after a lull of 1 s, and with equal times the sleep would nearly always hide that.

## Faults on one machine

A proxy between the nodes cannot drop packets in one direction, or silently. Firewall rules would change the machine for everyone. So the
program runs itself again in a new network namespace, which routes between one namespace for each node, and a partition is a set of
blackhole rules there. Nothing is left to clean up, even after SIGKILL.

## Can it fail?

One 25 s run for each guard, on three nodes and three stacks:

| Guard taken out | Faults | Reported |
|---|---|---|
| The gate | Partitions, pauses | 2 stale database reads, 5 answers from a cache that had been replaced |
| The epoch check | The same | 265 values given out twice, 342 calls that went back; stacks that did not answer again |
| `fsync` | SIGKILL of all nodes | 1,119 of 2,127 acknowledged writes lost |
| Spending of images | SIGKILL of one node or all | 374 repeated serial numbers, 398 lost writes, 201 cache violations |

The gate's count is small because a copy that is cut off soon gives up by itself. Only the calls of those few seconds can be stale.

With `--node-flag=--no-standby` and killed nodes, `standby` reported 1 of its 11 cases in 130 s. Most cases prove little, as the fault spares the stack's home.

## What it found

No run lost a write or gave a stale answer. These came out instead.

- **A cut link.** With only two nodes cut off from each other, one refused every request for the other's stacks. No check fired, because
  the stacks answered through other nodes; it showed in a count of failures by entry node. Requests are now relayed.
- **A deploy could starve a cold start.** One stack gave 503 for 14 s after a power loss, while its database answered in tunnels. Two local runs had
  shown the same for 7 and 9 s, within the deadline, and were put down to the busy machine after ten tries by hand all took 2 s. What those tries
  lacked was a crowd. With a deploy every 0.3 s, a goroutine dump showed the deploy cancelling the app's start and waiting for it, while some 800 waiting calls
  each stood ready to begin the next. Holding the start's place meanwhile took the requests that waited out their 4.5 s from 892 to 0, in three runs of 60 s each way.
- **A drain could lose a busy stack's images**, and so its cache: twice in 20 drains on separate machines, and in none of the local runs. A replica judged who had the images
  by its state from before the seal. One of the two fell just after a power loss, which excused it; a fault excuses an emptied cache on any node.
- **Images did not run on other machines.** Redis had been copied to each with `cp`, so its bytes were equal and its modification times were not. Every wake on
  another node booted the cache, and a request that held a pooled connection got the app's 500. It took `standby` and a drain in a calm stretch to show it. One machine
  cannot: its nodes share their files. Mapped files are now compared by digest, and the runs keep the unequal times.
- **A deploy that met a drain failed**, once in 154 orders. It waited on the leaving home until the replica was gone, and then gave up. It now looks for the home again.
- **One slow disk held stacks up in three ways.** With a node capped at 10 IOPS, a stack that woke there took 11 s to move, because an app that is stuck on its pages
  writes nothing by which to compare disks. A drain of a healthy node held two stacks for over 20 s, while it copied their images to the slow one. And the slow node, which had missed
  a change of members, had a healthy new owner deposed. The first run with this fault showed one of them and the second the other two, which needed a drain to fall inside it.
- **Needless refusals.** With `b8eada9`, which sheds behind a stack's own backlog of faults, 46 calls got 503 with no fault in force; the 33 minutes before it had none.
  Six came 0.1 s after a wake, with about 15 requests open, which all ended within 370 ms. That fits the rule, which expects 128 faults of each and so a wait of over 1.5 s.
  The other 40 hit five stacks at once on a node that was briefly slow. The older rule logs the same words, so the cause is inferred. The rule was taken out again.
- **A disk that was slow, but not very.** The earlier runs capped disks at 10 IOPS, which a home notices within 5 s. At 200 IOPS it kept its stacks, and their database calls queued in the app for
  up to 32 s. The app waited for the home's disk, and so never wrote enough for that disk to fall visibly behind. The worst value of a fault was not its extreme.
- **A sleeping stack could not be moved once its home was drained.** Its state still named that node as the owner, and the move was sent there. It showed only on resting stacks: any wake mends it.
- **A drain beside an orderly restart emptied a cache**, once in ten minutes with 13 times the usual moves. The leaving home turned a request away about 150 ms before its successor had the images.
- **Slow disks again, after those fixes.** The causes are inferred from the logs. Twice a stack had just woken on the capped disk, and its home took 12 and 22 s to give it up, because waits for pages
  did not count against the disk. A home at 10 IOPS began a sleeping stack's wake, timed out on its own claim, and left the stack to boot. And a stack got only 503 for 18 s while its capped home was drained,
  until the cap was lifted: a leaving home now holds requests until its successor has the images, which is the fix for the emptied cache above.
- **The same seed and faults on `108651b`**, which counts paging against a crawling disk, kept all 20 checks in 31 minutes. That is weak evidence: the faults fell up to two minutes apart from the first
  run's, and one outage took 9.95 s. Waits of over 0.5 s with no fault in force rose from 3 to 18, and the longest from 0.9 to 3.4 s. The cause is not known; for 12 minutes the driving machine also drove the next run.
- **`5c6035c`** bounds a leaving home's hold. A run aimed its caps at the nodes that were being drained, and one stack waited 10.2 s. A home at 200 IOPS still began a wake that it
  could not finish. A replica that had joined 14 s before its stack's home lost power took over with the cache's image alone. And three moves were refused, with no fault in force, by a node that
  had handed the stack over and become its replica again 0.8 s later: it was still keeping the stack away 45 s on. With four nodes, replicas come back that soon.

With a disk for each node, all of that could be tried on one machine; [slow-home.md](slow-home.md) has the fixes. The same seed, 601, then ran after each of them, and twice a fix brought a new fault.

- **A hand-over held requests for 0.5 s** to see whether a stream would end, which broke `wake-time` by construction. It now serves until those inside have gone.
- **A replica that had the images but was not the owner** woke a stack on its crawling disk, since only an owner offered wakes. The stack was then given up, and booted.
- **Each held request read three manifests**, past the page cache and before any time limit began. At 10 IOPS that lasted as long as the cap: 15.8 s, and 18.6 s during a drain. The check came
  with the fix for an owner without images. The logs said only "deadline exceeded", and the first guesses were a standby copy and the door. A goroutine dump, taken as that line appeared, showed 34 callers in one `pread`.
- **Leaving a disk of 200 IOPS took 7 to 9 s** in half the cases, after a fix that was meant to hasten it: time in which a stack waited for both pages and syncs did not count. No check fired. It showed in the times from cap to give-up, which are now 4 to 5 s for the first stack.
- **A full disk kept a stack away for as long as it was full.** The claim fitted into the log's last block, and then the folder for the mount could not be made. The scripted test had always failed at the log. It showed in the first run with that fault.
- **Drains stalled after a slow disk had healed**, in 3 of 9 cases. Two causes were fixed. The first drain of seed 601, whose node had 10 IOPS for 26 s, still takes over 20 s more, where a healthy one takes 7 s in all. A guess is repair's back-off.
- **Two connections to PostgreSQL were refused** within 13 ms of its being killed, before the node had noticed. The manual had said that none is.
- **The door could hide a crowd.** A stack woke on a disk 0.5 s after it was capped at 200 IOPS. The door let 19 requests in and refused the rest, and 9 stayed stuck on pages. A home leaves only for 16, so it took 12.0 s. The cause is inferred from the record. `61da853` counts the refused too.

## Large stacks, and two rehearsals

Until `5958d47` every checked stack had a 16 MB heap and a few MB of rows. A second driver now runs two large ones beside the usual 14. Two rehearsals on five machines came before
the run in the manual. Neither gave a stale answer, or delivered a request twice or after a 503.

| Commit | Minutes | Faults | Acknowledged writes | Broken |
|---|---|---|---|---|
| `5665619` | 6 | 7 | 58,006, none lost | `takeover` 16 times, up to 45 s; `outcomes`, `undisturbed`, `refusal-time`, `wake-time` |
| `a42aaa3` | 7 | 6 | 24,209 audited, none lost. Six of 16 stacks were never audited | `durable` for those six, `undisturbed` and `orders`, all by the damaged release below; `wake-time` |

- **A killed node could hang for ever, with its ports open**, in 2 of 10 kills. Over 5,000 requests got nothing. The end of a `fuseblk` mount waits for its server, and a node that was the last user of its mount namespace
  waited for itself. No test had killed a node together with its helper in a namespace of its own, as a container's end does. `94b5352` fixes it.
- **One machine had lost a fifth of its processor time to its host**, and the busiest stack's writes queued in the app for over 45 s. That stack writes one row 80 times a second, so commits of over 12 ms
  never catch up. The cause is inferred. The machine was replaced before the next run, which makes the later runs easier.
- **A drain came back after it was undone.** Each of its polls also orders the drain, and a partition seems to have held one up until after the undoing. Not fixed.
- **A release's files are trusted once they are stored.** The rehearsal put an older copy of a disk back without syncing it, and a power loss then emptied the app's program. That was the rehearsal's
  mistake, but the stacks on that node gave 503 to the end, while every other node had a good copy. Not fixed. `takeover` saw nothing, since it measures up to the first answer.
- **A bound on the log is no bound on time.** PostgreSQL's boot took 12.3 s once, on the large database. Its log was gone by the time it was sought, so that it was replaying the table's load is inferred.
- **`wake-time` also counts a request that fills the volumes**, if it happens to wake its stack. Such a request takes seconds by itself.

`dad260a` changed how a sleep is ordered after the run in the manual, and got 100 s of the same load, with a kill and a pause in mid-sleep and a drain. It lost none of 18,324 writes,
and broke only `wake-time`: one wake of 96 took 546 ms.

## Earlier runs

[guarantees.md](../../docs/guarantees.md#measured) has the current run. These were on five machines of 4 vCPUs (the last on four), with small stacks only. None lost a write, gave a stale answer, or delivered a request twice or after a 503.

| Commit | Minutes | Faults | Acknowledged writes | Longest outage | Broken |
|---|---|---|---|---|---|
| `ba4d09e` | 30 | 43 | 263,528 | 14.1 s | `cache-kept` once, by a drain; `takeover` once and so `undisturbed`, by the starved cold start |
| `fde792e` | 7 | 10 | 61,819 | 3.3 s after a fault of one node | None, but four drains are too few to show that a fault of one in ten is gone |
| `8e5cc0a` | 32 | 42 | 294,165 | 5.1 s | `orders` once; `cache-kept` 5, `standby` 4 and `undisturbed` 4 times, all by the modification times, which were made equal after 12 minutes |
| `894b05c` | 11 | 12, with 2 slow disks | 102,903 | 11.1 s | `takeover` once, on a slow disk |
| `b008fe4` | 11 | 13, with 5 slow disks | 105,358 | 25.2 s | `takeover` twice and `standby` once, all during one drain beside a slow disk |
| `069c9c9` | 10 | 10, with 6 slow disks | 97,775 | 5.5 s | None. The same seed as the last, and three drains beside a slow disk |
| `b8eada9` | 20 | 22, with 4 slow disks | 184,451 | 5.4 s | `undisturbed`, by 46 of 184,502 calls |
| `6bc958d` | 33 | 40, with 3 slow disks | 303,952 | 5.0 s | None |
| `5939f6e` | 13 | 12, with 2 slow disks | 122,198 | 32.3 s | `takeover` twice, at 200 IOPS; `moves` once, after a drain |
| `936cfb2` | 33 | 37, with 8 slow disks | 311,122 | 17.9 s | `takeover` 3 times, at 200 IOPS; `standby` once, at 10 IOPS |
| `5c6035c` | 12 | 10, with 7 slow disks | 114,947 | 10.2 s | `takeover` once, `standby` twice and `moves` 3 times, with the caps aimed at drains |

On 8 vCPUs of one busy machine, each node with a loop disk on a tmpfs. None lost a write, gave a stale answer, or delivered a request twice or after a 503. Seed 601 is
`--nodes 4 --hold 20s --faults slow-drain,slow-disk,slow-drain`, and 602 is `--nodes 4 --calm 16s --faults drain-kill`. Seeds 702 and 704 had a smaller load. The nodes of seeds 704 to 709, and of the last two of 601 and the second of 702, also had `--profile`.

| Commit | Seed | Nodes | Minutes | Faults | Acknowledged writes | Longest outage | Broken |
|---|---|---|---|---|---|---|---|
| `5a566da` | 601 | 4 | 6 | 8 | 40,841 | 41.8 s | Eight checks, `cache-kept` and `memory-kept` among them. Six more clusters shared its cores, by mistake, and nodes fell silent |
| `776c944` | 602 | 4 | 5 | 6 | 45,281 | 1.2 s | `wake-time`, by 7 of 351 wakes |
| `639aa63` | 601 | 4 | 6 | 8 | 53,032 | 10.8 s | `takeover` and `standby` once; `wake-time`, by 3 of 224 |
| `639aa63` | 602 | 4 | 6 | 8 | 54,171 | 1.9 s | |
| `5a60578` | 701 | 5 | 8 | 25 of all kinds | 70,391 | 6.6 s | |
| `5a60578` | 702 | 4 | 2.5 | 6 full disks | 6,300 | 10.4 s | `takeover` once |
| `b08b0bc` | 601 | 4 | 6 | 9 | 52,969 | 18.6 s | `takeover` twice; `wake-time`, by 2 of 187 |
| `25e6d98` | 703 | 5 | 8 | 25 of all kinds | 71,645 | 4.8 s | |
| `25e6d98` | 704 | 4 | 6 | 21 at 10 IOPS | 10,035 | 7.3 s | |
| `90c5c67` | 602 | 4 | 5 | 6 | 45,362 | Under 0.5 s | |
| `90c5c67` | 702 | 4 | 5 | 10 full disks | 13,529 | 2.0 s | `standby` once, after a move onto the full disk |
| `1db4cd3` | 601 | 4 | 6 | 10 | 53,489 | 8.6 s | |
| `59629b4` | 705 | 5 | 7 | 22, overlapping | 64,214 | 5.9 s | |
| `96645fd` | 706 | 3 | 6 | 49 of all kinds | 75,196 | 5.1 s | |
| `193e463` | 707 | 4 | 7 | 13 slow or full disks | 64,224 | 5.6 s | |
| `ac74376` | 601 | 4 | 6 | 9 | 53,719 | 5.9 s | |
| `81cb168` | 708 | 5 | 7 | 25 of all kinds | 63,723 | 4.8 s | `wake-time`, by 2 of 150, both hand-overs in a drain |
| `65fcd73` | 709 | 4 | 3 | 12 restarts and cut links | 31,426 | 0.8 s | |
| `b6a7a4f` | 801 | 5 | 7 | 24 of all kinds | 60,924 | 12.0 s | `takeover` once. It was to be the final run, and was ended because the code changed, before its report was seen |

The three runs after those follow, beside the last one on five machines before them. None gave a wrong answer.

**One machine.** Nodes and clients shared 8 AMD EPYC vCPUs (6 in the two short runs) of a busy guest with Linux 7.3, and the disks were on a tmpfs. The short runs went beside the long one, and shared two of its vCPUs.
`61da853` changes two rules of `9d4aa86`: when a crowded stack leaves a slow disk, and when it loads the rest of its memory.

    bin/tidelab chaos run --dir /dev/shm/a --seed 802 --duration 30m --overlap 0.3
    bin/tidelab chaos run --dir /dev/shm/b --seed 801 --duration 9m --overlap 0.3
    bin/tidelab chaos run --dir /dev/shm/c --seed 601 --duration 6m --nodes 4 --hold 20s --faults slow-drain,slow-disk,slow-drain

**Five machines** of 4 AMD EPYC vCPUs with Linux 7.3, and a sixth for `tidelab chaos drive`. The nodes also had `--no-cgroups` and a mount namespace of their own, so that the power switch reached all
that they held. Most faults lasted 15 to 35 s, and some overlapped. The checker then lacked `sleeps`, `wake-time`, `restarts` and `detours`.

In both, the nodes ran the shipped binary with its defaults, and an `--allow-range` for the clients.

| | One machine | One machine | One machine | Five machines |
|---|---|---|---|---|
| Commit | `9d4aa86` | `61da853` | `61da853` | `108651b` |
| Nodes; seed | 5; 802 | 5; 801 | 4; 601 | 5; 501 |
| Load | 30 min | 9 min | 6 min | 31 min |
| **Broken** | **None of 24** | **`wake-time`** | **`wake-time`** | **None of 20** |
| Acknowledged writes, none of them lost | 269,926 | 74,863 | 54,248 | 293,916 |
| Requests: answered; 503; 502 or 504 | 510,786; 24,579; 5,530 | 140,721; 13,997; 598 | 104,376; 1,166; 4,248 | 554,666; 12,567; 2,589 |
| The app's own 500, all as a part was killed | 6 | 0 | 0 | 0 |
| Requests to a dead or paused node that got nothing | 16,287 | 6,523 | 0 | 20,742 |
| Power losses of one node; of all | 5; 5 | 2; 2 | | 6; 2 |
| Kills of one node; of all; of a part | 14; 4; 5 | 5; 2; 1 | | 3; 0; 0 |
| Partitions; one-way ones; cut links | 10; 6; 8 | 3; 2; 2 | | 6; 3; 1 |
| Pauses; orderly restarts; clock jumps | 6; 5; 0 | 2; 1; 0 | | 4; 0; 1 |
| Disks capped; full; lost or rolled back | 9; 5; 8 | 3; 1; 4 | 9; 0; 0 | 8; 0; 1 |
| Deploys; drains; moves | 278; 29; 410 | 92; 7; 101 | 69; 8; 67 | 295; 21; 375 |
| Wakes from images; of stacks that a fault had found asleep | 3,241; 114 | 771; 37 | 693; 29 | 3,117; 105 |
| Such wakes with no fault in force; over 500 ms | 713; 5 | 194; 3 | 213; 5 | |
| Longest outage | 7.7 s | 9.5 s | 6.5 s | 9.95 s |

In the long run on one machine, none of 128,833 calls with no fault in force failed, the slowest 503 took 4.98 s, and one of 120 due times was missed, during a fault. `sleeps` had only 3 cases.

What they left open:

- **`wake-time` during a drain.** A busy stack must be saved, copied and woken while its requests wait, which took up to 1.8 s. Seven of the short runs' eight late wakes fell in a drain.
- **`takeover` has little margin.** On a disk that had just been capped at 200 IOPS, a stack waited 12.0 s at `b6a7a4f`. `61da853` aims at that, and its 12 capped disks are too few to show that it is gone.
  After all nodes had lost power they once took 9 s to start, for a reason that is not known.
- **A drain can outlast a slow disk** by over 20 s, where a healthy one takes 7 s. No time is promised.

On one machine of 32 AMD EPYC vCPUs, whose one disk all nodes shared with other heavy work, on commits from `7228438` to `fde792e`. No run gave a wrong answer
or lost a write. These runs lose no power, so they say nothing about `fsync`. In seeds 5 to 8 `releases` did not cover WebSockets.

| Seed | Nodes | Storage | Minutes | Faults | Acknowledged writes | Longest outage | Broken |
|---|---|---|---|---|---|---|---|
| 2 | 5 | Disk | 5 | 20 | 45,483 | 2.6 s | |
| 3 | 5 | Disk | 3 | 14 orderly restarts | 27,103 | 9.7 s | |
| 4 | 5 | Disk | 5 | 61 | 24,100 | 3.8 s | |
| 5 | 3 | Disk | 5 | 31 | 22,843 | 22.3 s | `takeover` 3 times |
| 6 | 5 | Disk | 6 | 10 | 30,453 | 11.1 s | `takeover` once, with no fault in force |
| 7 | 3 | tmpfs | 5 | 34 | 22,518 | 9.1 s | |
| 8 | 5 | tmpfs | 8 | 68 | 41,253 | 4.3 s | |
| 9 | 5 | Disk | 5 | 28 | 21,136 | 31.1 s | `takeover` 7 times; `outcomes` by 8 requests |
| 10 | 5 | tmpfs | 3.7 | 31 | 18,911 | 3.0 s | |
| 11 | 5 | Disk | 3.2 | 20 | 16,129 | 4.6 s | |

In each failed run the load average was two to eight times the cores. Cache reads still took milliseconds, but synced appends took up to 28 s, and writes queued
inside the app. The 8 requests had been forwarded; the client gave up on them after 45 s.

## Where the checker was wrong

- It flagged WebSocket messages that the old release answered after a deploy. The manual gives open requests 30 s. The first correction gave them to every
  WebSocket, which turned the check off for those; now only a socket that was open before the deploy returned has them.
- It excused a whole outage if a split overlapped its end, and so passed one of 42 s. Now only the time without a quorum is left out.
- The sabotage tests first ran for a fixed 20 s, and on a busy machine one saw no wake from an image at all. They now run until the violation shows.
- The test of the shipped binary ran for a fixed 30 s too. On a busy machine one restart of all nodes took most of that, and five kinds of fault never struck. It now runs until each has.

## How each promise is checked

[The guarantees](../../docs/guarantees.md) give the promise that each name stands for.

| Checked as | How |
|---|---|
| `durable` | At the end each acknowledged write is sought in its stack, each row's content is verified, and `pg_amcheck` runs. |
| `linearizable` | Porcupine searches each counter's history for a linearization. |
| `file-order` | Each synced append lands behind all that had ended before it. |
| `full-volumes` | One stack fills both its volumes every `--fill-every`, under load, and reads them back. Meanwhile its other calls may fail for lack of space. After 12 fills in a row are cut off, the faults wait for one. |
| `one-writer` | Each write advances a counter, and no value may be given out twice. |
| `once` | Each has an ID, which is counted in the app's logs, answers, rows and file. |
| `refusal` | Its ID is in none of those. |
| `outcomes` | Anything else is a violation, unless the node that the client called was dead or paused. |
| `cache-order` | No call finds less than one that ended before it began, and an emptied cache's contents never return. |
| `cache-kept` | It may be found empty only after a fault. |
| `cache-durable` | With `--durable-redis` it may never be found empty, and `cache-order` misses none of its writes. |
| `memory-kept` | The app draws a number when it boots. Within one release it may change only after a fault, or a deploy that was cut off. |
| `images` | A serial number in the app's memory never repeats. The app and Redis verify stamped data on each call, and the app that pages it has discarded hold zeros. |
| `releases` | Each answer names its release. An open WebSocket has the old one's 30 s. |
| `drains` | Each stack's replicas are listed when the drain returns. |
| `moves` | That replica is asked for the home when the move returns. If it fails, both nodes are asked for their platforms. |
| `backups` | It holds a row for each step of each counter, and every write that was acknowledged before. |
| `points` | With `--rewind-every`, one more app is marked and rewound under writes, and then read in full with `pg_amcheck`. |
| `names` | Two more apps trade a domain and are destroyed in turn. Every node is then asked who answers. |
| `schedule-once` | The app logs and stores each call. |
| `refusal-time` | Timed at the client, and such a 504 counts as late. A request to a node that is paused or losing power is left out. |
| `takeover` | From the first request that needs the database to the first answer, under every kind of fault. Time with two or more nodes away does not count. An outage that never ends shows under `undisturbed` and `durable` instead. |
| `undisturbed` | All calls from 10 s after one fault to the start of the next. |
| `orders` | The same times. |
| `standby` | Its memory and cache must be as before, if it had been left alone for 6 s and only one fault struck. |
| `sleeps` | Each visit after a rest of 6 s with no fault in force must get a `Tidewell-Wake`. |
| `wake-time` | The first request of each wake with no fault in force, drains included. [Performance](../../docs/performance.md) has the storms. |
| `restarts` | All requests that no other fault touches. |
| `planned` | All calls that only such steps touch, but for new ones to the stopping node. |
| `jobs` | With `--varied`, on stacks that nobody else calls. It has 4 s more. |
| `ends` | Within 15 s, or 10 s after the last of them. |
| `let-go` | Within 30 s, by its open files before each fault. |
| `start-time` | By the connections that are refused before its first answer. |
| `detours` | All calls from 5 s after the cut that no drain or other fault touches. |
| `schedule-kept` | One that is missed during a fault is counted, but is no violation. |

## What forms one history

The database and the cache are called through every node, by plain requests, WebSockets and the `psql` and `redis` tunnels, and one app also sends
answers on outbound connections. All of these form one history, so a stale answer shows by whichever way it leaves.

## The faults of a local run

| `--faults` | What happens |
|---|---|
| `kill`, `kill-all`, `kill-part`, `restart`, `pause` | SIGKILL for a node, all nodes or one part; SIGTERM; SIGSTOP for a node and its stacks |
| `partition`, `split`, `one-way`, `cut-link` | Packets are dropped around one node; around two; in one direction; between two |
| `wipe`, `rollback` | A node starts with an empty folder, or an older copy of it |
| `power-loss`, `power-loss-all` | The file system is shut down with neither its page cache nor its journal flushed, and peers hear nothing more. Writes that had reached the device stay, flushed or not. The node also loses its marks in `/dev/shm`, as it does in `reboot`, unless given `--keep-marks`. |
| `full-disk` | All free space of a disk is taken, and within 0.1 s any that the node frees |
| `short-disk` | The same, but for 240 MiB |
| `kill-in-transaction` | A home is killed once a follower has a third of a transaction of 12 MiB, and the next home after three small ones |
| `slow-disk`, `slow-drain` | A disk is capped at 10 MiB/s and one of `--iops` (10 or 200). A synced write takes about 8 operations. `slow-drain` also drains that node, or one time in four another. |
| `bad-sectors` | A node is killed, and starts with 32 sectors of its logs, volumes and images overwritten. It is drained afterwards. |
| `drain-kill`, `drain-restart` | One node is drained, and soon afterwards another is killed; or meanwhile another gets SIGTERM |
| `pause-in-sleep`, `kill-in-sleep` | A node that is saving a stack stands still for 20 s, or dies, while that stack is called |
| `kill-in-draft`, `kill-draft-taker` | A node that is stopping dies while it sends its stacks' memory ahead; or, in a drain, the node that is sent it |
| `zone-loss`, `zone-restart` | With `--zones 3`, a zone loses power, or gets SIGTERM |
| `overload` | An app gets up to eight times what it can answer |
| `restart-next`, `reboot` | SIGTERM for each node in turn, which ends its `--upgrade-from`; the same for one, after `prepare-reboot` |
| `reboot-beside-dead`, `kill-in-reboot` | With five nodes, one is killed and another reboots in good order once it lists that one as down; a node is killed in its stop, and again in its start |
| `reboot-after-death` | The same within `--hold` of the death, which is mostly too soon for a demotion. Stacks may then wait until the dead one is back |
| `roll`, `new-key` | `tidewell roll --reboot` over all nodes; the two rolls that change the cluster key. In each roll one node is killed in its stop. The roll itself is killed after some turn, and run again while a node is dead, paused or cut off: the run fails if it restarts another meanwhile |
| `demote` | With `--node-flag=--demote-after=1s`, a node stays away until it has lost its votes, and another's machine then crashes. That one is also killed around the demotion and the promotion |

A disk is ext4 on a loop device, backed by a sparse file that grows to 1 or 2 GB in `--dir`: on a tmpfs, other work does not disturb it. Every other node's sleeping stacks are kept out of the page cache.

## The guards that are dropped

| Guard | Must be reported as |
|---|---|
| `gate` | `cache-order` |
| `epoch` | `one-writer` |
| `fsync` | `linearizable` |
| `spend` | `images` |
| `mend` | `transactions` |
| `halves` | `whole-backups` |
| `caller` | `cut-verbs` |
| `lease` | `names` |
| `rank` | `marks-kept` |
| `upload` | `archive` |
| `tally` | `usage` |
| `compare`: a save trusts its draft | `memory-kept` |
| `refusal`: each 503 comes a second later | `refusal-time` |
| `takeover`: a new home waits 10 s | `takeover` |
| `answer`: a failed request is told nothing | `outcomes` |

The first four run in CI, and the others under the tag `long`. Six of those need [loads of their own](checker-kinds.md). A report counts only if it would fail a test: a miss that starvation excuses does not.

## Promises that other tests cover

| Promise | Tested in |
|---|---|
| 500 ms at p99 in a storm of large apps | [The benchmarks](../../docs/performance.md) |
| A stale or foreign image never runs, no program sees a [damaged page](../../docs/images.md#damage), and the stack boots within 10 s | `test/e2e`, `test/faults`, `test/compat` |
| Damaged logs and volumes are mended; a node that stays down is replaced | `test/faults`, `internal/lab/sim` |
| A part never outlives its pager | `test/faults` |
| Forks, `mremap`, timers and unread bytes come back as they were; state that cannot be saved is named | `internal/engine/pager`, `internal/host/link`, `test/compat` |
| Limits, quotas, the sandbox and closed addresses | `test/compat`, `test/e2e`, `internal/host/sandbox`, `internal/host` |
| A lagging replica catches up by what has changed; one tenant cannot fill a disk | `test/faults`, `internal/lab/sim` |
| A durable cache keeps every job that Sidekiq or BullMQ has queued, through kills and power cuts | `test/e2e`, long |
| A renewal, or a prepared change of kernel, keeps the cache's keys | `test/ops` |
| A stack stays awake for a job, and wakes for the next one even if its home has died | `test/e2e` |
| A failed deploy leaves the old version serving; names, domains, backups and `destroy` | `test/e2e`, `test/faults` |
| `recover`, rolling upgrades, tokens and HTTPS | `test/ops` |

## Driving a cluster of your own

Drive the load from a machine that stays up and can dial each node's `--http` and `--api`. It drains nodes unless given `--no-drains`, and leaves the apps `chaos-SEED-N` behind.

    TIDEWELL_TOKEN=... bin/tidelab chaos drive record.jsonl.gz --api a.example:7070 --domain apps.example --duration 30m
    bin/tidelab chaos check record.jsonl.gz faults.jsonl --timeline    # also while it is running

Write a line to `faults.jsonl` for each fault that you cause, in microseconds since 1970 by the driving machine's clock:

    {"fault": {"kind": "power-loss", "nodes": ["a"], "start_us": 1799154047600000, "end_us": 1799154063000000}}

The kinds are `kill`, `kill-part`, `restart`, `power-loss`, `pause`, `partition`, `one-way`, `cut-link`, `clock-jump`, `slow-disk`, `full-disk`, `wipe` and `rollback`. For a partition, `nodes` is the smaller side.
If two drivers share a cluster, give one `--no-drains`, and check its record together with the other's `drain` lines.

A fault excuses only failed requests, emptied caches and waits. The checker does not know which nodes hold a stack, so any fault excuses every stack, for its length and 10 s more.
`takeover` therefore says little while several nodes of a large cluster are away.
