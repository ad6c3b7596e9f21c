# Scripted faults, and what they found

Topic: Tests and measurements. Real nodes are stopped at named steps. Stands: yes; scheduling replaced its rules for slow homes.

## The problem

Random faults rarely land in the few microseconds between two steps of a sleep, and the simulation has fake
processes. `test/faults` stops or kills a real node at each named step, and checks every later read against all
that clients were told. Its app keeps each numbered write in a row, a synced file, the cache and its own memory.

## How the tests were shaped

**One pause for eleven stacks.** A cluster for each step would be eleven pauses of 20 s, two at a time on two cores.
Instead one node holds a stack at each step and is then stopped with all its descendants. The `long` tag has the
version with a node for each step.

**The parts resume before their node.** Resumed together, the node may learn of the new epoch and kill the old copy
before it has tried anything, and the test would prove nothing. So the parts go first, the app notices the gap in
its monotonic clock and writes, and the node resumes only once the app has changed its process name to say so.

**One table for the verbs.** `TestEveryVerbCanBeCutAtEachStepAndRepeated` kills the node, or the client, at a verb's first sync of a log, then at its second, and so on.
What users see must then be as before or as after, and a repeat must leave the latter. Its first 739 cuts found two mistakes, both the test's: a name that is half made or half gone may answer 503, and its second app misread the first one's file.
`drain`, `remove`, `recover` and `restore-cluster` are not in it.

**A healed replica has to serve.** After each damage or loss the test takes another node away, moves the stack to the
healed one, and kills PostgreSQL so that it reads its files again.

Three failures were the tests' own. A pid was given out again within one test (`pid_max` is 32,768), so processes are
held by pidfd. Compaction moved pages while a test damaged them, so the node is down meanwhile. Pages meant to be
found bad late were in the working set's own copy, so each part gets a stack that has never read them after a wake.

## What they found

No test lost an acknowledged row, applied a fenced write or let a stale read out. The faults were around that core.
With the gate, the epoch check or the spending of images taken out, they fail at once.

| Seen | Cause | Change |
|---|---|---|
| An image ran twice (`TestLifeCycle`, 1 of 300 seeds) | An owner skipped the `resume` record for an image that was already spent, and did not look by whom. For a moment after a takeover, that could be the next owner. The gate kept that copy's output in. | `Tenure.Spend` checks the epoch in the same state |
| No write succeeded after all had healed (2 of 6,000 seeds) | Two replicas had lost their state and would not lead. The whole one was behind, so they refused it their votes. | Such a replica leads for as long as it takes to fill that log |
| `sleep` succeeded while the stack ran on another node | A home that had just restarted saw that another replica led, and answered from its own old state | A follower waits until it has the revision that its leader confirms |
| A cleanly sleeping stack came back with an empty cache after a 503 for want of a quorum | The refused activation committed later, and spent the images | The next claim repeats that activation, with its nonce and its view of the images |
| With one link cut, stacks were out for up to 36 s (`tidelab chaos run --faults cut-link`: 34 outages and 593 failed requests in 70 s) | The replicas at its two ends took the stack from each other. Remembering silence, below, had removed the 1.5 s between turns. | Before a boot, the third replica tries the owner. The same command: no outage, 8 failed requests |
| A drain cost a busy stack its images (2 of 20 drains on real machines) | One cause, reproduced in the simulation: a replica judged who had the images by what it knew before the leaving home sealed them | It catches up when the home declines, and offers the stack first to whoever has the images |
| A dead mount after a kill during a wake | Probably the node died before the helper that unmounts had started | A node clears its mount folder as it starts |
| A seed of the ledger's simulation did not replay | A claim's retry pause came from the global random source | It comes from the nonce |
| No write succeeded after all had healed (3 of 4,000 seeds, once logs were damaged after power losses) | A crash left the leader's machine ahead of its commit index. It gave no copy until that index caught up, and both followers needed a copy to raise it. | What a machine has applied counts as committed |
| The same (1 of 6,000 seeds) | Three failed syncs in a row, while a log was being recovered, counted as an unreadable log. That made a second damaged replica out of a whole one. | Only failed reads count |
| A deploy failed during a drain (1 of 99 orders on real machines) | It kept trying on the leaving node until the replica was gone. Reading on, a deploy after a drain could also land on the one replica without the images, and empty the cache. | A leaving home declines calls that wake no part too, and they follow the images |
| A drain of a healthy node held two stacks' requests for 22 and 25 s (real machines) | Their standby's disk was capped, and the leaving home waited for that copy alone | After 1 s it sends the images to a second replica too. The wait has no limit, as a boot would cost the cache. |
| A drain during the standby's restart booted a stack, 150 ms before its successor had the images (a local run with many moves) | The leaving home held requests for the copy to its standby, and not for the one to its successor | It holds them for that one too, unless a replica with the images would take the stack |
| A shutdown did not hand a stack over: "file exists" (the same run) | A move was sending the same image to the same node, into files of the same names | The receiver takes copies of one image in turn |
| A stack was taken from a healthy home just after its wake (real machines) | Reproduced in the simulation: a slow replica had missed that home's joining, so it took the owner for one that had left, and offered the stack around | An owner that a replica knows only by hearsay is always asked |
| A bad block in PostgreSQL's image failed a second request | New connections were held only once the dead server's sandbox was gone, and refused until then | They are held from the kill on |
| A deploy after a crash held requests over a port conflict | The seal's links still had the listener of the spent image | They are reset first |

Reading for the tests found three more, each of which now has one:

- A seal whose note was not UTF-8 could commit and then fail to decode on every replica, for good. A record is now decoded
  before it is proposed.
- A home whose disk hung still answered pings, so it kept its stacks for ever. Those who wait for a claim, a teardown, a thaw
  or a commit now have limits of their own.
- A sleeping replica that lost its folder, and a standby copy that a crash cut short, were missed until the next wake. Members
  now compare their groups when one of them restarts, and each node rereads its logs and makes up for copies every 10 minutes.
  A periodic comparison between members was the other option, but it would cost each sleeping stack messages.

## A silent home

A killed process closes its ports, and its sleeping stack answered from the standby in 157 to 287 ms. A stopped one took from
297 ms to 1.4 s, by which replica was asked first: one without the images bore the silence for its full second before it
turned to the one with them. It now does so after 100 ms, and a node remembers since when another has been silent, so only the
first request waits at all. After: 244 and 296 ms for that first request. These are single runs, at a load average of 20 to 55
on 32 cores.

## A late refusal

On 684 overloaded nodes, 942 of 24,210 refusals came later than 5 s. We looked for a wait that ignored its deadline, but there could be none: a proxy
that had held a request for 5 s already answered 504. Its clock began too late. A starved process leaves a request in the socket for seconds before a
handler sees it. The kernel knows how long (`TCP_INFO`), so that time now counts, on the entry and on the home. It counts twice, up to half of what is left, on the guess that the way out
is as slow as the way in. A shorter hold for everyone was the other way to get slack, and would refuse boots that now just make it.

Three nodes on one core beside busy loops; 2,000 requests in 20 s from another core, for an app that never listens:

| Busy loops | Late 503s before | After | 504s before | After |
|---|---|---|---|---|
| 60, three runs | 908, 877, 972; the slowest 9.2 s | 0, 5, 3; the slowest 5.5 s | 511, 422, 678 | 60, 63, 63 |
| 150, one run | 600; 17.4 s | 12; 5.5 s | 1,380 | 381 |

The rest lost the processor between choosing 503 and writing it. A request's own time in the kernel says little about that, so the entry now times a timer of 50 ms while it
holds requests, and remembers the worst lateness for 5 s. It ends a hold four such stalls early, and chooses 503 for the last time one stall early. Feeding the estimate with the requests'
queue times was rejected: a client that pipelines could then shorten everyone's hold. The answer is also flushed before it is logged. The same experiment on a shared machine, in turns:

| Busy loops | Late 503s before | After | 504s before | After |
|---|---|---|---|---|
| 60, three runs | 5, 1, 2; the slowest 5.3 s | 1, 0, 0; 5.1 s | 59, 152, 56 | 80, 91, 57 |
| 150, one run | 37; 7.0 s | 2; 5.3 s | 502 | 292 |

Without the earlier last moment, one run with 60 loops still had 2, the slowest at 5.6 s. No deadline can remove them all.

A request that is too late for a 503 used to get 504 at once, even after a pause at whose end its app was up. It is now held a second time, since forwarding is the only way left to keep the promise.
The app above never listens, so its 504s stay; they carry `Retry-After`, to say that nothing was sent. A late 503 would say the same and break the one deadline that clients are given.

With an app that answers, 60 loops leave the nodes just enough, and a run either keeps up or collapses. Of four runs each, the old code collapsed in one and the new in two, with 1,150 to 1,500 of the 2,000 refused.

## A slow home

A home whose syncs take seconds answers every ping, so it kept its stacks while their requests queued, for up to 31 s. Only a write that
stood still for 20 s made it give up.

| Option | Verdict |
|---|---|
| A time limit on forwarded requests | It would cut long polls and slow reports, and leave the stack where it is |
| A shorter limit on a commit | When all disks are slow, or a restore fills them, the stack would boot on one node after another |
| Let the leader apply what the others have stored | Its reads and its volume are on the same disk, and a machine ahead of its log is how a rollback is found |
| **Compare the home's log with the commit index** | Shipped. The index passes the home only if both other replicas have stored the same bytes sooner. |

The home gives up after about 4 s of being over 1 s behind, and only while someone waits: a move costs a boot and the cache, so it should not wait much less
than a boot takes. A stack that is stuck on its pages writes nothing to compare, so it appends empty entries while requests come and none ends. At first it did so only
once the node expected a wake to take 2 s. On a real disk capped at 10 IOPS that estimate took 5 s to rise, and the takeover 11.1 s. With 8 s
added to each sync of the home, the test app answered from another node 4.5 s after the fault.

## A home that is only somewhat slow

With one of five machines capped at 200 IOPS, two busy stacks stayed on it, and their requests waited for up to 32 s. A sync took 45 ms and the app waited for each, so the home was never a second behind.
The queue was inside the app. So a disk of 10 IOPS was left in 5 s, and one of 200 never.

Letting a commit return without the home's own sync would cure it at the root, and was rejected again for the reason above. Instead, while 16 requests of under 8 s are open and the home is seen behind, it looks at the log every 5 ms. It gives up after 4 s
in which it alone held commits up for 80% of the time, and for 15 ms a sync. Each condition spares someone: the count a lone migration, the age idle WebSockets (which the first version counted), the share a stack that its commits do not limit, and the 15 ms a quick disk that merely comes last.
Time spent on page faults does not count, or a storm on slow disks would boot the stacks that it has just woken. The thresholds are reasoned, not tuned.

Three machines of 4 vCPUs ran `tidelab chaos drive --seed 401`, with one at a time capped at 200 IOPS and 10 MiB/s for 30 to 35 s. The busiest stack, alone on its node, waited 4.4 s. Five stacks that shared a capped node each
had to prove the disk slow for themselves, and the last waited 9.2 s. So for 30 s after one has left, 1 s of evidence is enough, paging or not. After that change the longest waits in two such caps were 7.3 and 8.8 s,
both begun before the first stack left; those begun later were at most 2.2 s. These are single runs. The long waits probably belong to bursts that begin with a wake, whose paging does not count; that was not checked, and the margin to 10 s is thin.

## A home whose reads hang

Such a home commits as fast as the others, so the rule above never moved its stacks, and a request that met a page fault or a read of its volume waited for ever.

| Option | Verdict |
|---|---|
| Probe the disk with a read of our own | It misses one bad sector, and costs every awake node reads |
| A limit on a fault's whole wait | On a disk that is only overloaded the youngest requests' faults queue for long, and boots would add to the load |
| **A limit on one read's time at the disk** | Shipped: 5 s. The node keeps that queue to milliseconds, so load does not reach it. A read that queues behind such a one counts too. |

The stack moves only if its log has committed since, because storage that stalls under all three replicas leaves it nowhere to go. With the home's reads of images held for good, the test app
answered from another node after 7.1 s, and with those of volumes after 6.1 s.

Looking for other reads found a worse case. A home that hung on a sleeping stack's state file answered every ping, so the replicas that relayed to it waited too, and the stack
got 503 for as long as the test ran. A relay now gives that read 1.5 s. Reads of a release's or the system's files go from the part to the kernel, and the node does not see them.

## A home that dies during a wake

On three machines, `failover` gave three 502s for stacks that it counted as asleep at the kill. The suspicion was that a request leaves its entry before the app runs. On the usual path it does not: the entry
waits for the home's word that the app has resumed. With client and victim on one clock, 27 of 27 such wakes were answered, the slowest in 273 ms. A killed process cannot give that word, so those three had most likely
been woken by a home that was killed later than the client thought; so had the one that booted, since a claim spends the images.

There was one real gap. A request within 500 ms of the app's last answer went to the home unasked, and waited there if the app had been put to sleep or had crashed meanwhile. Killing the home at the claim then gave
a 502. The home now hands such a request back, which costs it one round trip. What remains is the time that the app has the request, and requests sent on trust to a home that has just died.

The longest waits, 4 to 6 s, are of stacks whose images were spent, so they boot. In the run on one clock a takeover's claim took 1 to 8 ms, PostgreSQL's recovery 86 to 136 ms, and the app's own boot most of the rest of
the hold. The reference app takes 3.4 s to fill a heap of 1 GB, and the storm has heaps of 2 GB. Nothing of that was cut.

## A swamped home

A home that expects over 100 ms of queue and disk offers the wake to its standby, which takes it if it expects under half of
that. The offer comes before the claim, because a claim spends the images for both. It is made only to a node that is known to
have this epoch's copy, so a node without standbys pays nothing. The thresholds are reasoned, not tuned.
The test with real nodes hangs one stack's image reads, and requires another stack to wake on its standby with its memory and its cache.

We expected a home with a frozen disk to lose its sleeping stack to the standby's images too. It may not: a replica that still
leads gets its activation committed by the other two, without its own disk, and the stack then boots elsewhere (3.7 s).
