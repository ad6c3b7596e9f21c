# A starved node is not a dead one

Topic: Speed under load. Any message shows that a node lives; a starved one refuses early. Stands: yes; some refusals are still late.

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
| Run the node at a higher priority | It helps only against other programs. On the 171 machines the competitors were other nodes and their tenants. And it would starve whatever carries the machine's network |
| Answer pings from a real-time thread | A goroutine still waits for a slot in Go's scheduler, and a separate process would vouch for a node that hangs |
| More patience for a node that has lately been slow | It delays every real takeover of a busy node, and does nothing when starving begins suddenly |

**What is left.** With all three nodes on that core, no 503 came late, but about one run in three has a few 504s, which are late refusals under another number. One run had nine 502s.
A request that has been forwarded cannot be refused until its home says that it has not taken it, and the stalls have a long tail: 20 ms in one second, 380 in the next. The test allows none, though for a while it did when every node is starved.
**It still fails with the home alone starved:** in the last three runs, at load averages of 100 to 150, 14, 5 and 1 requests of under 1,000 were neither answered nor refused. The one that was looked at was a 504. No 503 was late, and no stack booted.

A node that sends nothing for 1.5 s is taken over, whatever the reason. From outside that is a pause.
