# A starved node is not a dead one

**Problem.** On 171 one-core machines, 27 caches were emptied with no fault in force, and refusals came late. `TestStarvedNodesRefuseInTimeAndKeepTheirStacks` makes that happen on
one machine: the home, or all three nodes, share a core with 60 busy loops for 20 s. 50 requests a second go to an awake stack, a sleeping one, and one that never listens. A node then runs for about 3 ms in every 200.

Each row adds to the one before. The machine was shared, at a load average of 100 to 200, so the counts are rough.

| Change | Runs | Runs in which a stack booted | Writes to the awake stack that were acknowledged | Refusals after 5 s, 504s included |
|---|---|---|---|---|
| Before | 2 | 1 | 23 of 134, and 18 of 117 | 9 and 10 |
| Any message ends a silence, and the listener's own stalls do not count | 2 | 1 | All | 0 and 2 |
| A lag that the node's own stalls explain is not blamed on its disk | 4 | 0 | All | 0, 3, 0, 1 |
| A hold is cut short if starving begins during it | 4 | 0 | All but one | 0, 2, 3, 1 |
| 16 stalls in reserve for a refusal, not 4 | 4 | 0 | All | 0, 0, 0, 1 |
| The home keeps that reserve too | 4 | 0 | All | 0, 0, 1, and 2 that may have been 502s |
| Stalls are remembered for 15 s, not 5; the home alone is starved | 2 | 0 | All | 0, 0 |
| The same; all three nodes are | 6 | 0 | Not counted | 0, 0, 0, 1, 4, and 2 that may have been 502s |

- **Pings were the wrong question.** A ping's handler waits in Go's run queue behind all other work, so a node that sent Raft messages and answers all the while counted as silent for 1.5 s. The takeover then booted
  the stack on a node that was as short, and that load caused the next one. The transport already took any byte as a sign of life; now `stack` does too.
- **The listener stalls as well.** Its timer and the answer were both due when it ran again, and the timer could win.
- **The disk was blamed again.** A starved home's log lags behind the others', which looked like a slow disk. The machine's processor pressure cannot tell, being an average over all cores. The sampler's own timers can.
- **A wrong guess:** that the last 504s were requests from the first moments, before the node knew of its stalls. They came 5 to 12 s in. Between a deadline and its 503 lie several goroutines, each of which may wait a whole stall.

| Not built | Why |
|---|---|
| Always run the node at a higher priority | Its saves and copies would go ahead of the tenants' first requests, and of whatever carries the machine's network |
| Answer pings from a real-time thread | A goroutine still waits for a slot in Go's scheduler, and a separate process would vouch for a node that hangs |
| More patience for a node that has lately been slow | It delays every real takeover of a busy node, and does nothing when starving begins suddenly |

## No reserve is large enough

After all that the test still failed in half of its runs, with 504s. A log of every late request showed two causes.

- **The home's refusal came late.** A forwarded request cannot be refused until its home says that it has not taken it, and a home that had just begun to starve said so after 5.0 to 5.4 s. The entry then tried once more, was refused
  again, and answered 504, although the app was running and took other requests. Now an overdue request is offered for 15 s, however often the home has no room.
- **The entry stood still for over 2 s.** Requests with a deadline at 2.25 s ended at 4.9 s, ten in the same millisecond, while the longest single stall was 1 s. We take that for a chain of waits in Go's runtime or on a lock, each for a thread
  that is not running. Half of the hold was in reserve already. A process that is not scheduled cannot keep a time limit, so we had been wrong to rule priority out. Tenants are other programs too.

A node whose timer comes 150 ms late now sets its threads to nice -10, until 5 s pass without that. The kernel resets the value for children. New threads lose it too, so it is set again ten times a second.

| Runs of both cases, on a shared machine | Cases that failed | Requests neither answered nor refused, of 1,000 a case | Cases in which a stack booted |
|---|---|---|---|
| Before | 6 of 12 | 29 | 0 |
| Overdue requests are offered again | 7 of 16, and 5 of 14 | 257, and 130 | 3, and 0 |
| And the node takes a larger share | 0 of 16, twice | 0 | 0 |

The second runs of the last two rows were made side by side, at load averages of up to 300. The other figures are from different times.

So the first change is not enough, and its own gain is not shown here; `TestAnOverdueRequestIsOfferedUntilItsHomeHasRoom` shows the case that it mends. It stays for the stalls that priority cannot cure: a cgroup's quota, or a host that takes the processor away.

Nice counts only within a scheduling group. That is where the danger lies: between groups the kernel shares by group, however many threads the other has.
The price is that a node which is overrun by its own work goes ahead of its tenants for those seconds. On two-core machines it happened while stacks were being seeded, three at a time.

**What is left.** In 34 later cases, at load averages of 110 to 260, two failed, both with every node starved: one request, and four. So it is 2 of 66 in all, and none of 33 with the home alone.
The four were 504s for the app that never listens. Their entry had run well enough for its first 4.5 s beside the loops, so it had neither reserve nor priority, and its first stall, of 544 ms, fell on their deadline.
The other failure was not logged. No threshold on past stalls can foresee that. What could: a hold of 4 s for everyone, or a refusal written by a thread that always goes first. Neither was tried.

A node that sends nothing for 1.5 s is taken over, whatever the reason. From outside that is a pause.
