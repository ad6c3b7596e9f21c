# What an awake request pays

Topic: Speed under load. An awake request no longer takes the log's lock or builds a wake's trace. Neither won back the rate that empty requests have lost since `193cba1`.

**Problem.** Empty requests from 32 clients [fell from 0.87 to 0.65](../runs/what-whole-loads-cost.md#awake) of the plain programs' rate.
Their own rate fell only to 0.84 of what it was: the plain side ran faster in the new version's runs.

## Counts

Three nodes, the Node reference app, and 32 clients that enter anywhere. The machine was crowded, so more connections to the app were new than on a quiet one.
The home allocated 177 objects and 17.5 KB for a request, against 161 and 16.1 KB in `193cba1`. Both CPU profiles were flat, and alike. Two things stood out:

| Cost | Change | Before | After |
|---|---|---|---|
| The test for a static site, which is new, took the log's lock. That is held while the gate's messages are written | `00c13ee3`: a stack with an epoch here is known to be held | 226 waits in 2,005 requests | 1 in 2,821 |
| Each request built the status of all parts three times, as in `193cba1`: a quarter of its garbage | `b1e0137c`: ask for one part, and build the trace only after a wake | 20.6, 19.0, 18.1 KB a request | 16.3, 13.0, 14.6 KB |

"After" has both changes. The lock looked like the cause, since waits for it once [halved the proxy's rate](proxy.md#what-capped-throughput). **That guess was wrong.**

## Times

`variants/run` of `27a31438` started a cluster for each variant on one 32-core machine, with 8 cores a node. It woke each app three times, and then loaded them in turn, five times for 0.6 s.
These are the medians of three such runs, in which the cores waited for their host for 33, 11 and 3 s.

| Variant | Requests a second | The home's CPU, µs | The app's CPU, µs |
|---|---|---|---|
| `193cba1` | 9,394, 10,972, 11,352 | 382, 356, 342 | 103, 85, 87 |
| Before these changes | 10,016, 9,419, 9,564 | 391, 385, 362 | 94, 102, 106 |
| Without the lock | 9,089, 9,142, 9,242 | 413, 397, 354 | 110, 109, 107 |
| Without the traces | 9,819, 9,498, 9,826 | 379, 394, 351 | 98, 104, 101 |
| **Without both (shipped)** | 9,488, 8,653, 9,850 | 384, 399, 338 | 96, 114, 102 |
| Shipped, and the kernel's round trip is read once a tick, not for each request | 9,453, 9,891, 11,027 | 393, 377, 350 | 108, 100, 93 |
| Shipped, and Node's shim does not put off the idle collection | 9,289, 10,652, 10,101 | 402, 371, 360 | 107, 90, 98 |
| Shipped, and no ping within 2 ms of an answer | 9,107, 9,557, 10,657 | 377, 361, 336 | 103, 104, 95 |
| Shipped, and one confirmation in flight | 10,131, 10,390, 10,196 | 380, 361, 332 | 97, 94, 96 |

One variant's runs differ by up to a fifth, so no gain is shown, and the lock's change alone was slower in all three. The two ship for their counts, and because they change no behaviour.
The last row was ahead of the shipped one each time. It stays out because on a real network a request would sit out a whole round before its own begins. Fewer pings would leave a home's death unseen for longer.

One run of `tidelab bench lone awake` each, before the changes, gave 0.79 for `193cba1` and 0.70 for the new code (11,075 and 10,658 a second), and 0.69 and 0.70 for the reference request from 32 clients.
The shipped code's runs were lost to a time limit that was set too short.

## Where to look next

In every row the rate is about one over the app's CPU for a request. So Node's one thread is the limit, and the question is why the app takes about 100 µs where it took 87.

- The shim's work in each turn of the event loop is too small: an empty turn takes 2.5, 2.4 and 2.7 µs with it, and 2.7, 2.2 and 1.9 without.
- The app takes about as many page faults after a wake: 7,500 in 3,300 requests in `193cba1`, and 8,900 in 3,600.
- In two runs of three the slowest round is much slower: 6,718, 5,810 and 3,801 a second, against 6,066, 7,900 and 6,060. All these rounds lie within a minute of a wake, and last under a second.
  So the loss may be a stall after the wake, and no cost of each request. Rounds of 10 s, and an app that never slept, would tell. Neither was timed.

## Round trips after a pause

After 0.5 s without a request, an awake app costs [four in a row](round-trips.md): the entry asks the home, the home confirms its epoch before it answers, the request travels, and the app commits. The target is two. Nothing below was built.

| Option | Round trips, by count | Price |
|---|---|---|
| The home answers at once, and confirms while the request is on its way | 3 | A home that is cut off from its replicas draws the request, which ends as a 503. Today the entry asks another replica, which takes over |
| The entry only pings, however long the pause | 4 | The same, and the home still has to confirm |
| The request goes unasked, and the home confirms beside the handler | 2 | The first request after a home's death or isolation gets a 502 |
| Homes keep confirming, and tell their recent entries | 2 | Steady messages for every awake stack, at the pace of a round trip |
