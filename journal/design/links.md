# Links: keeping loopback connections across a sleep

Topic: Saving and waking processes. Loopback connections are saved beside the images, and made again in pairs. Stands: yes.

## Problem

A pooled connection has one end in the app's image and the other in PostgreSQL's. The two wake at different times, and PostgreSQL
may stay asleep through many of the app's sleeps. The prototype engine refused every established connection.

## Where the sockets are saved

| Option | Why not, or why |
|---|---|
| In each part's image | The app's next image would have to agree with a database image made several seals earlier, about bytes that moved in between. |
| A permanent relay in the node | It would survive anything, but adds two copies and two wake-ups to every query for the sake of one moment. |
| **One table per seal** | An image holds only tokens. The table is written again at each seal from the frozen parts' sockets and the ones that the node holds. |

The first two were not built.

## How they are made again

`TCP_REPAIR` can rebuild one end at a time, with its sequence numbers and windows. But here both ends are always made together, in a
new namespace, so no sequence number needs to survive. A plain `connect` and `accept` on the old addresses, then a write of the
unread bytes from the other end, gives the program the same view. Repair mode is used only to read a send queue that is not empty.

`go test -bench Open ./internal/host/link`, 30 runs each on a shared 32-core guest:

| Pooled connections | Time to make and watch all sockets | Saved bytes |
|---|---|---|
| 0 (two listeners) | 0.30 ms | 117 |
| 10 | 1.0 ms | 1,059 |
| 100 | 5.4 ms | 9,889 |

At 50 us a connection there was no reason to make them lazily.

**A bug that only whole stacks showed.** One wake in about 700 started all three parts cold, because the table could not be opened.
Connections are made through a temporary listener on the server's port, which was closed before the real one was bound. But the node
forks sandboxes at the same time, and a child holds a copy of every descriptor until it executes. So the closed listener still
listened. The first guess was a clash of ephemeral ports, which is far too rare. With four goroutines forking, a test failed within
10 ms. Listeners are now stopped with `connect(AF_UNSPEC)`, which acts on the socket whoever has it open.

## What wakes a part

"Any byte" was the plan, and it is wrong in both directions.

- **It wakes too often.** A PostgreSQL client sends a five-byte Terminate before it closes, so a pool that trims an idle connection
  would wake the database. The table recognises that message. It also sends the server's FIN, since some clients wait for it.
- **It wakes too seldom.** A worker frozen in `BLPOP jobs 2` sends nothing after the wake, and would wait for ever on a sleeping Redis.
  So the table records whether a server had the last word, and wakes one that did not along with its client. It needs no knowledge of
  the protocol: `TCP_INFO` has the times of the last bytes in and out. Those are in ticks, and a polling worker's next request follows
  the reply within one. Then the delayed acknowledgement decides, as it reaches the side that spoke last. If that ties too, the
  server stays asleep until the next byte.

## Connections in an accept queue

Such a connection has no descriptor, so its bytes cannot be read without accepting it. That could not be undone, and a request
may cancel a sleep at any point. So the save reports a passing condition, the stack runs for a moment, and it is frozen again.

## Connections that arrive before a cold start

A connection to the held listener may be the very thing that reveals a damaged image. The booting server must bind that port, and the
kernel cannot move a connection to a listener outside its `SO_REUSEPORT` group. Resetting it would fail the request. So the node accepts
it and relays it. At the next seal the two outer ends are saved as one direct connection, [with the bytes between them](../bugs/fixed/relayed-reply-boots.md), and the relay is gone.
