# The peer transport

Topic: The cluster and its front. Nodes dial each other on demand, and a stream is its own connection. Stands: yes.

**Problem.** Every commit and every round of the gate crosses it, and in a large fleet most wakes cross it on connections that do not exist yet.

- **Senders write to the socket themselves.** `Send` must not block, and Go's TLS cannot write without blocking, so the usual shape is a queue and a writer goroutine,
  which adds a wake-up to every message. Instead a layer under TLS buffers, tries one non-blocking write, and leaves only the remainder to a goroutine.
- **Log appends go in 128 KiB pieces that everything else overtakes.** At first all messages shared one queue, on the guess that a megabyte delays a ping by a millisecond.
  On one-core machines, six cold starts at once put tens of megabytes in it, and other stacks' claims and pings waited for seconds: needless takeovers and refusals.
  A second connection would double the handshakes on a wake's path, so the queue stays in the process, and `TCP_NOTSENT_LOWAT` keeps the kernel's short.
- **A stream is a connection of its own**, not a channel in a multiplexer. Bulk data then never sits ahead of a commit, and flow control and half-close are the kernel's. It costs a handshake.
- **A stream's read takes all the records that have arrived.** TLS returns 16 KiB at a time, and the entry wrote each to its client. In five alternating runs a download through another node went from
  580 to 676 MiB/s up to 689 to 870. Gathering records into large writes gained nothing, and large reads under TLS under a tenth more, so neither was kept.
- **The hello rides in the handshake**, as the protocols offered and chosen. A separate exchange would add a third round trip to each first contact.
- **Silence is counted in timer ticks**, not read off a clock. A node that was paused for 20 s would otherwise wake up and drop every connection before reading from it.
- **Idle connections close by mutual goodbye.** A one-sided close fails any call that crosses it, with an unknown outcome.
- **Only streams go around a cut link.** The HTTP proxy first did that by itself, which left out tunnels and API calls. Relaying the shared connection would have covered everything,
  but the death of the relay would then look like that of the home, and start a takeover. Raft needs no relay, and the search for a home has its own, whose answer names the node to go through.
  Trying relays unasked was left out too: each dead node would draw dials from all its neighbours' neighbours. In 70 s with four cuts, 7 tunnel calls took 2 to 7.6 s before, and one took 3 s after.

On loopback of a shared 32-core virtual machine (`go test -bench . ./internal/peer`): a message there and back 66 µs, a call 98 µs, a first call with its
handshake 1.25 ms. The queue-and-writer shape and a multiplexer were not built, so there are no figures for them.

## First contact

In a large fleet a wake makes three handshakes: with a replica of the directory, with the home for the call, and with the home for the request's stream, beside the wake. Each replica that is not a ring neighbour of the home adds one,
about half a handshake on average by our arithmetic. So the request waits for two first calls in a row, which is six round trips, before the wake begins.

The alternative is to relay over a bounded set of kept connections. `BenchmarkFirstContact` measures one call each way, on loopback of an idle 32-core machine; medians of three runs.

| To reach any of 3,000 nodes | Kept connections for each node | Round trips | ms on loopback | CPU on all nodes, ms |
|---|---|---|---|---|
| **Dial it** | None | 3 | 1.38 | 1.8 |
| Dial it, with one TLS ticket that every node accepts | None | 3 | 1.15 | 1.6 |
| One relay, on a grid | 110 | 2 | 0.10 | 0.11 |
| Three relays | About 28 | 4 | 0.19 | 0.21 |
| Five relays, as in Chord | 12 | 6 | 0.35 | 0.40 |

Only the grid wins on round trips, and by one. For a wake's two calls it would save about 2.5 ms and two round trips of some 100 ms. But it needs eight times today's connections, probed to stay trustworthy. Each relay is also a machine in the same storm,
where a thread waits milliseconds for a core, and its death would look like the home's. The stream would still be dialled. So nodes dial. The routing tables were not built, only the relayed call.

We expected signatures to be half of a handshake. They are a tenth of a first call, and the rest is the key exchange, the sockets and the goroutines, so the tickets were removed again.

Since then the lookup and the ask [have become cheaper](round-trips.md).
