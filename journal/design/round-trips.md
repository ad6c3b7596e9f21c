# Round trips before a wake

Topic: The cluster and its front. Connections to the directory are kept, and a wake's ask rides in the TLS hello. Stands: yes.

**Problem.** Through a node that was new to the app, a wake waited for 9 round trips in a row by name, 13 by its own domain and 31 over HTTPS, and an awake app for 3. At 3 ms that is 27 to 93 ms.
Most were handshakes: a first call to a node costs one for TCP, one for TLS and one for itself.

## The floor

The hint's way there is a half, and another half takes the ask on to the home. The claim is one. A request leaves its entry only once the app runs, or a home that died in the wake would cost it a 502: a half for that
news, and a half for the request. The app's commit is one, and the answer a half. That is 4.5, with every connection open already. So 4 needs the request to travel with the question, which was not given up for it.

## What each change takes out

These are counts from the protocol. Only their sum was timed.

| Change | Saves | Costs |
|---|---|---|
| Each node keeps a connection to one copy of each shard | 2 for each lookup | Up to 64 idle connections a node, and a message on each in two minutes. At 3,000 nodes a shard's node has about 430 more |
| The ask rides in the hello to the home, so the claim overlaps the handshake's end | 1 | Whoever records a hello can wake that app again, as any visitor can. It is sealed, so it names nothing |
| [The stack checks a domain](directory-failures.md), so a hint is enough | The quorum's read through a gateway | |
| A domain's door: its app's first replica, noted under a second key and dialled while the name is looked up | 1 | A key for each domain, which an entry mends when it is wrong |
| A certificate is read from any copies, key and chain at once, beside the domain | All of its reads | |
| No ping if the app has answered within the last round trip | 1, for such a request | A home's death goes unseen for two round trips, where it was one |

That leaves 6 for each kind of wake: the hint, TCP, TLS, the ask, the request and its commit. The slope can read lower, because at 20 ms the restore hides behind the handshake and at 0 ms it does not.
An awake app still costs 3 after a pause of more than a round trip, and 4 after 0.5 s, when its home first confirms that it still is one.

## Not built

| Option | Why |
|---|---|
| The directory's replica passes the ask on to the home | 5, but only if every node keeps a connection to the same replica: 3,000 on each of 64 nodes, all on every wake's path |
| Hints over UDP, or QUIC's early data | A second port to open, and a second transport to keep right |
| TCP Fast Open | It needs a setting of the machine's |
| Heartbeats from every trusted home, in place of pings | 2 after any pause, for 25 to 170 messages after each lone request |

## Wrong turns

- Each node first took the copy at a fixed place in each shard's list. On 66 nodes that connected nearly all with all, and the scenario ran out of nodes that were strangers to a home. Now each ranks all nodes in one order of its own, so one node serves it for several shards.
- The scenario's delay first ran on two goroutines. On a busy machine they stalled every node at once, which is how [the flapping of slow nodes](directory-failures.md) showed.

## Figures

`tidelab bench far --wakes 18 --stacks 4` on a quiet 32-core machine, three runs of each in turn. A run has three wakes for each way and distance, so these are medians of few.

| Round trips | `193cba1` | With all the changes |
|---|---|---|
| A wake by name | 8.0, 8.2, 7.9 | 4.7, 5.2, 4.9 |
| By its own domain | 16.6, 14.1, 16.6 | 5.5, 5.3, 5.0 |
| Over HTTPS | 40.9, 41.1, 39.2 | 4.7, 5.2, 6.1 |
| Awake, the next request at once | 3.2, 3.1, 3.2 | 2.0, 2.1, 1.9 |
| Awake, after a second's pause | 4.3, 4.3, 4.4 | 4.3, 4.4, 4.4 |

HTTPS was worse than the 31 that were first measured, which had the connections to the shards open already. A whole run, most of it the start of 100 nodes, took 235 s of CPU against 189. Most of that gap is probably
[the start itself](../runs/breaking-fleet.md), and not the kept connections.
