# Scripted faults, and what they found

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

**A healed replica has to serve.** After each damage or loss the test takes another node away, moves the stack to the
healed one, and kills PostgreSQL so that it reads its files again.

Three failures were the tests' own. A pid was given out again within one test (`pid_max` is 32,768), so processes are
held by pidfd. Compaction moved pages while a test damaged them, so the node is down meanwhile. Pages meant to be
found bad late were in the working set's own copy, so one wake first ages them out.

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

One more seed of the 6,000 ran an image twice. The simulation had damaged one replica's last write just after a power loss, which is
the documented blind spot, and then a second replica's log. It now recovers a log before it damages it.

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

## A swamped home

A home that expects over 100 ms of queue and disk offers the wake to its standby, which takes it if it expects under half of
that. The offer comes before the claim, because a claim spends the images for both. It is made only to a node that is known to
have this epoch's copy, so a node without standbys pays nothing. The thresholds are reasoned, not tuned.

We expected a home with a frozen disk to lose its sleeping stack to the standby's images too. It may not: a replica that still
leads gets its activation committed by the other two, without its own disk, and the stack then boots elsewhere (3.7 s).
