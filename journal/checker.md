# The checker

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

## Where the checker was wrong

- It flagged WebSocket messages that the old release answered after a deploy. The manual gives open requests 30 s. The first correction gave them to every
  WebSocket, which turned the check off for those; now only a socket that was open before the deploy returned has them.
- It excused a whole outage if a split overlapped its end, and so passed one of 42 s. Now only the time without a quorum is left out.
- The sabotage tests first ran for a fixed 20 s, and on a busy machine one saw no wake from an image at all. They now run until the violation shows.
