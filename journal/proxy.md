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

## Finding the home

- Asking first (`Locate`) keeps a request refusable when its home has gone silent, but costs a round trip. A home that has answered within
  500 ms is not asked. That bounds the requests that a pause turns into 502s.
- A plain timed hedge would make a second replica load the stack's log on every slow wake, just when nodes are busiest. So after 100 ms
  the entry pings, and hedges only if the ping is late too, or after 1 s.
- Bodies of up to 32 KiB are held, so a request that one home turns away can be offered to the next. That is what lets a node shut down
  without refusing POSTs.
- The TLS stream to a likely home is dialled while the wake runs. With the app's entry cached, the lookup took 0.02 ms at p50 over 30 wakes.
