# The proxy: sending once, and where the gate goes

Topic: The cluster and its front. Our own HTTP client, so that a request is sent once. Stands: yes.

**Problem.** Each request must end as forwarded, refused or unknown, and a 503 must mean that nothing reached the app. No byte may leave
a stack before a quorum has confirmed its epoch. And an awake app should get 0.8 of nginx's throughput.

## Our own client instead of `httputil.ReverseProxy`

`http.Transport` resends an idempotent request when a kept connection fails, and its errors do not say whether anything was written.
Turning keep-alives off cures the first at the price of a connection for each request. This was decided from the library's behaviour,
not by measuring it. `internal/front/upstream` splits the exchange in two: `Get` (nothing sent; a failure may be retried or refused) and `Do`
(anything after it is unknown). Parsing is still `http.ReadResponse`.

Without resends, a request that crosses the app's closing of an idle connection would be a 502. So connections to an app are kept for
1 s only, below gunicorn's 2 s, and each is peeked for EOF before use.

## The gate sits under the parser

Confirming in the handler, once for the header and once for each body read, costs a small response two rounds and leaves WebSockets to
a second code path. Confirming after each read from the socket costs a response that arrives in one piece one round, and covers headers,
trailers, upgrades and EOF, because the parser never sees a byte that has not passed. A reader that fills its 32 KiB buffer moves to
1 MiB, since each read is a round. Only 64 of those exist on a node, or slow clients could pin gigabytes.

## What capped throughput

Measured with `wrk`, 64 connections, nginx returning 1 KiB as the app, entering at the home, on a shared 32-core machine (2 s runs).

| Variant | Requests/s | p50 |
|---|---|---|
| nginx as the proxy | 86,600 | 0.62 ms |
| First version | 24,100 | 2.56 ms |
| `GOGC=800` | 24,700 | 2.52 ms |
| `GOMAXPROCS=4` | 27,600 | 2.25 ms |
| Gate taken out | 116,800 | 0.40 ms |
| Callers share a confirmation, 1 in flight | 57,000 and 61,400 | 0.9 ms |
| 2 in flight (shipped) | 39,600 to 53,300 | 1.0 to 1.3 ms |
| 4 in flight | 58,500 | 0.95 ms |

The expected culprits were `net/http` and the collector. Both guesses were wrong: without the gate the proxy beat nginx, and the CPU
profile showed only system calls and scheduling. A lone request paid 0.28 ms for the gate (0.48 against 0.20 ms), but under load each
paid 2 ms. Rounds were already batched inside the log, yet every request took the log's lock twice to join one, and that lock is held
while messages are written. Sharing a confirmation before touching the log (`internal/stack/ledger/gate.go`) doubled throughput. The machine's
noise was larger than any difference between 1, 2 and 4 in flight; 2 ships so that on a real network a request need not sit out a whole
round before its own begins. One later run with `GOGC=400` gave 77,300, so the collector may matter now; that was not pursued.

So a hand-written HTTP server would not pay. What is left is one round trip for each response, which [a lone request hides](gate.md).

## What is left for an empty request

On a guest of 8 vCPUs, one client got a quarter of nginx's rate, and the profile was flat. A trace of the system calls showed why. Each
hand-over to another process wakes an idle vCPU, for 60 to 200 µs, and nginx needs four. A request through another node needs six, and
the gate two more. So with an app that does nothing, a half is about the best ratio to expect of this shape.

What the code does add is Go's scheduler. It wakes a spare thread at most hand-overs, and its monitor and its idle threads poll in sleeps
of 20 and 3 µs, each of which sets a hardware timer. The monitor alone took a fifth of a committing node's CPU. Variants ran side by side
and were loaded in turn with `wrk`, entering through another node. Figures are requests a second: the median, and the range.

| Change | One client | 32 clients |
|---|---|---|
| Before [the gate's overlap](gate.md) | 647 (619 to 851) | 14,100 (12,800 to 15,600) |
| With it | 951 (773 to 1,045) | 12,800 (12,100 to 13,800) |
| And 1 ms of timer slack for the monitor | 1,014 (940 to 1,618) | 13,500 (13,000 to 16,200) |
| The same for every thread (shipped) | 1,371 (1,126 to 1,504) | 14,300 (12,800 to 16,300) |

A later trial, of nine runs each, had four scheduler slots for each core, which wakes need:

| | One client | 32 clients |
|---|---|---|
| One slot a core | 1,137 (856 to 1,502) | 14,100 (12,900 to 19,600) |
| Four | 1,059 (750 to 1,137) | 11,200 (9,900 to 12,300) |
| Four, and the slack (shipped) | 1,253 (1,013 to 1,650) | 11,800 (10,100 to 14,500) |

So the slots cost a saturated proxy a fifth, and the slack gains less than it first seemed to. The fear was that slack would hurt wakes,
since the monitor is also what frees a slot from a blocked thread. It did not. On 32 vCPUs, three alternating runs of 30 lone wakes took
89 to 96 ms of CPU each against 105 to 114, with medians of 35 to 38 ms against 37 to 41. Their slowest wakes were worse (62 to 111 ms
against 55 to 60), so the test was repeated on 8 vCPUs with 64 wakes a run: 69 to 83 against 77 to 86, and 407 to 434 against 442 to 653
in bursts of 16. Tenants get the kernel's default slack back.

In `tidelab bench awake`, over 15 pairs of runs, all of this took the ratio to nginx from 0.27 to 0.40 with one client, and from 0.55 down
to 0.47 with 32.

A later search for the rest found no single cause. With 32 clients the nodes spend 22% of their time writing to sockets, 21% in Go's scheduler, about 15% on the gate
and 11% allocating. Throwaway builds took one thing out each. They ran side by side on 4 vCPUs, loaded in turn through another node, 15 times for 1 s:

| Build | One client | CPU a request, µs | 32 clients |
|---|---|---|---|
| As shipped | 2,760 (1,886 to 4,041) | 486 | 17,200 (8,700 to 22,200) |
| Peer messages written outside the connection's lock | 3,168 (1,491 to 3,624) | 448 | 14,900 (10,600 to 20,600) |
| The gate asks one follower, not two | 2,686 (1,733 to 4,225) | 402 | 13,700 (9,800 to 23,600) |
| `net/http` without the goroutine that watches for a client that leaves | 3,313 (1,941 to 4,209) | 394 | 15,300 (9,300 to 23,200) |
| That, and no gate at all | 3,933 (2,098 to 4,609) | 202 | 22,600 (13,000 to 34,800) |

Nothing that could ship stands out from the noise, nor did one confirmation in flight or one scheduler slot a core in an earlier series. The watcher's cost showed in both series
(1,540 against 1,014 in the first), but `net/http` has no switch for it. Even the last build gains only 1.3 to 1.4 times, where the goal needs nearly twice.

## Overload

With 8,000 connections through another node, on 4 vCPUs, answers fell from 14,000 a second to under 2,000. Each request that found no idle connection
began a TLS handshake, which made the others later still. Then the home's trust ran out, or a refusal ended it, and every request asked where the app was.

| Option | Verdict |
|---|---|
| Limit the connections in use | It caps slow apps and streams, which cost a node nothing. Not built. |
| Stop a pool's growth when its dials are slow, and let requests share one search for the home | Built, 330 lines. Its one trial was on a crowded machine and proved nothing. The simpler option was enough. |
| Limit the dials, and count those who wait for a connection as held | Shipped. The count is for each app, so a flood does not get its neighbours refused. |

A request that finds no room waits 0.5 s before it is refused, or clients that repeat at once would keep the node busy refusing. Timed alternately, answers a second:

| 8,000 connections | Before (`237492d`) | After |
|---|---|---|
| Through another node | 871, 494, 1,743; p99 5.7 to 6.5 s | 10,673, 9,764, 12,093; p99 0.9 to 1.0 s |
| Through the home | 8,675, 9,073, 6,280; p99 2.5 to 3.4 s | 18,906, 18,161, 19,583; p99 0.8 to 0.9 s |

Single runs in an open loop, on three cores: at 12,000 requests a second the old code answered 371 a second and gave 7,689 504s in 20 s, and the new code kept up for 60 s.
At 22,000, of which the client could send 16,000, it answered 7,200 a second for 60 s, and its slowest refusal took 1.9 s. A pool still grows under overload, ever more slowly;
no run lasted longer than a minute. The price is paid by a sudden crowd at a slow app: with 2,000 requests a second that take 1 s each, p99 went from 1.27 to 1.32 s.

## Lost SYNs

Python's `http.server` has a listen queue of five. The slowest of 32 requests at once took 1,004 to 1,466 ms in 15 bursts, because the kernel repeats a dropped SYN
after a second. With our own retries it takes 12 to 84 ms. Enlarging the app's queue would have moved requests to where they can no longer be refused.

We expected this to explain the storm's slowest wakes, of 1.1 and 2.1 s. It does not seem to: the reference apps' queues hold 511 or more, and in 120 light storm wakes
with the old code the stacks' counters showed no overflow and no repeated SYN in 2,384 connections.

## Finding the home

- Asking first (`Locate`) keeps a request refusable when its home has gone silent, but costs a round trip. A home that has answered within
  500 ms is not asked, and after 20 ms it is pinged. With 100 requests a second and the home paused, 32, 35 and 34 got a 502 without the ping, and one in each run with it.
- A request that was written to a dying home stays a 502. A killed process that had not read it sends a reset, but so does a machine that served it and
  restarted. A FIN that acknowledges none of the request would be proof, but covers one round trip only, and was not built. A sleeping stack's request is sent
  just after its home has answered, so the one such 502 in `failover` was probably in the handler when the node died.
- A plain timed hedge would make a second replica load the stack's log on every slow wake, just when nodes are busiest. So after 100 ms
  the entry pings, and hedges only if the ping is late too, or after 1 s.
- Bodies of up to 32 KiB are held, so a request that one home turns away can be offered to the next. That is what lets a node shut down
  without refusing POSTs.
- The TLS stream to a likely home is dialled while the wake runs. With the app's entry cached, the lookup took 0.02 ms at p50 over 30 wakes.

## When a request leaves the entry

A request leaves the entry only once its app is running, so a home that dies before that costs it a takeover and no error. The entry
pings the home before each request, unless the app has answered within the last round trip. After a pause of 0.5 s the home must say that the app runs. A body of over 32 KiB is sent once the home has let its request in.

A home whose app has stopped meanwhile hands the request back, unless it has such a body, which waits there. If a home dies after a request was sent to
it, the entry cannot tell whether the app got the request, and answers `502`.

## When a connection is used again

A request gets a new connection
unless it follows, within 25 ms, a `GET` on the same client connection with the same `Cookie` and `Authorization`. That `GET` must have had no body, a status
other than 204 and 304, and no proxy in front: no `--trusted-proxy`, `Via`, `Forwarded` or `X-Forwarded-*`.

A request with a body carries `Connection: close` if it is at most 4 KiB with its header, except a `POST`, `PUT` or `PATCH` of over 1 KiB. An app that answers any other with a body
must read it or close the connection.

## Bounds on connections and open requests

| What | Limit | Past it |
|---|---|---|
| Request header | 64 KiB | `431` |
| Time to send the header, or a body of up to 32 KiB | 30 s | Closed, or `400` |
| Request body | None | |
| Pause in a body once its response has ended | 30 s | Closed, and the app's connection is reset |
| Requests at once on an HTTP/2 connection | 250, each with a window of 256 KiB of its own | The client waits |
| Response header | 1 MiB | `502` |
| Trailer, in HTTP/1.1 | 4 KiB | The message is cut |
| Requests waiting for a wake or a connection, on one node | 10,000, and 1,000 for one app | `503` if there is still no room 0.5 s later; at once if 10,000 more wait for that |
| Connections being opened to one app, or from one node to another | 16 | Requests wait for the next that is opened or comes free. Between nodes, apps with few requests go first. |
| Open requests on one node | 8,192 for each GiB of its memory, and at most a third of its limit on open files, which is 349,000 with the packaged unit. An HTTP/2 upload of over 32 KiB counts as five. One app may take four fifths of the room that the others leave. The same holds for the ports towards its home. | `503`, as for waiting ones |
| Wait for a wake and a connection | 4.5 s from when the request, with a body of up to 32 KiB, reached the machine; down to half on a node that keeps waiting for a processor | `503` |
| Idle client connections on one node | About two for each open request that there is still room for | The app with most of them loses its oldest |
| Idle client connection | 2 minutes | Closed, once a slow client has taken the rest of its responses |
