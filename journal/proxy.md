# The proxy: sending once, and where the gate goes

**Problem.** Each request must end as forwarded, refused or unknown, and a 503 must mean that nothing reached the app. No byte may leave
a stack before a quorum has confirmed its epoch. And an awake app should get 0.8 of nginx's throughput.

## Our own client instead of `httputil.ReverseProxy`

`http.Transport` resends an idempotent request when a kept connection fails, and its errors do not say whether anything was written.
Turning keep-alives off cures the first at the price of a connection for each request. This was decided from the library's behaviour,
not by measuring it. `internal/upstream` splits the exchange in two: `Get` (nothing sent; a failure may be retried or refused) and `Do`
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
while messages are written. Sharing a confirmation before touching the log (`internal/ledger/gate.go`) doubled throughput. The machine's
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
to 0.47 with 32. A download through another node runs at a quarter of the home's speed. That was not profiled; the first suspect is that the
entry writes to the client once for each 16 KiB TLS record.

## Finding the home

- Asking first (`Locate`) keeps a request refusable when its home has gone silent, but costs a round trip. A home that has answered within
  500 ms is not asked. That bounds the requests that a pause turns into 502s.
- A plain timed hedge would make a second replica load the stack's log on every slow wake, just when nodes are busiest. So after 100 ms
  the entry pings, and hedges only if the ping is late too, or after 1 s.
- Bodies of up to 32 KiB are held, so a request that one home turns away can be offered to the next. That is what lets a node shut down
  without refusing POSTs.
- The TLS stream to a likely home is dialled while the wake runs. With the app's entry cached, the lookup took 0.02 ms at p50 over 30 wakes.
