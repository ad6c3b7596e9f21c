# The peer transport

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

On loopback of a shared 32-core virtual machine (`go test -bench . ./internal/cluster/peer`): a message there and back 66 µs, a call 98 µs, a first call with its
handshake 1.25 ms. The queue-and-writer shape and a multiplexer were not built, so there are no figures for them.

## First contact

**Problem.** In a large fleet a request made three handshakes: with a replica of the directory, with the home for the call, and with the home for the request's stream. It waited for the first two in a row before its wake began.
Networks with address translation or tunnels also hold up the first packet between two machines; on 827 machines, ours did for up to seconds. The hedges made that worse: every 50 ms of silence dialled another replica.

At first we timed single calls on loopback, and chose to go on dialling (`5369cf9`):

| To reach any of 3,000 nodes | Kept connections for each node | Round trips | ms on loopback | CPU on all nodes, ms |
|---|---|---|---|---|
| Dial it | None | 3 | 1.38 | 1.8 |
| Dial it, with one TLS ticket that every node accepts | None | 3 | 1.15 | 1.6 |
| One relay, on a grid | 110 | 2 | 0.10 | 0.11 |
| Three relays | About 28 | 4 | 0.19 | 0.21 |
| Five relays, as in Chord | 12 | 6 | 0.35 | 0.40 |

Signatures, which we expected to be half of a handshake, are a tenth of a first call, so the tickets were removed again. The choice was wrong because it counted round trips, and left out the first packet.

`BenchmarkFirstContact` now does all that an entry does, between random nodes of 400 real transports on loopback, with a delay before the first packet of each pair. The figures are the wait beyond the wake in ms:
the range of three runs' medians, each of 15 requests, on a busy 32-core machine.

| First packet | Wake | Dialling | Kept connections | Handshakes |
|---|---|---|---|---|
| No delay | None | 4.6 to 6.1 | 3.8 to 4.9 | 3; 1.9 |
| No delay | 100 ms | 5.2 to 6.6 | 5.0 to 6.0 | 3; 1.9 |
| 20 ms | None | 47 to 48 | 25 | 3; 1.9 |
| 20 ms | 100 ms | 49 to 50 | 4.2 to 4.6 | 3; 2.0 |
| 1 s | None | 2,008 to 2,011 | 55 to 57 | 3; 2.3 to 4.5 |
| 1 s | 100 ms | 2,010 to 2,013 | 7.0 to 8.1 | 3; 3.9 to 5.1 |

So on a good network the two are level, and on a bad one only routing works. It costs about 30 more connections a node, with a ping on each about every 18 s. A transport without `Kept` still dials, which is the benchmark's other side.

| Question | Chosen | Against |
|---|---|---|
| Which connections? | By place on the ring, in strides of 1, 16 and 256. The other end then chooses the same one, and the nearest 16 are those that claims and copies need anyway | Prefixes of the ID, as in Pastry, are not mutual, so they take up to twice as many. A grid takes 110 |
| Which hop? | The open one whose ID is nearest to the goal's | By places, two nodes whose lists differ could pass a call to and fro |
| What if a relay dies or hangs? | Only calls that may run twice are relayed, and after 25 ms they are made directly as well. Takeovers rest on the replicas' own pings, as before | Telling a dead relay from a dead home takes an answer from every hop |
| How does the request travel? | On a connection of its own, dialled beside the wake. After 50 ms, as a chain of such connections between machines that are in touch | Multiplexing needs flow control, and a failed relay would cost a 502 for every request that it carried |

A wake takes longer than 25 ms, so its call does arrive twice; the second joins the first. Two handshakes remain, both with the home: the shared connection is how the entry notices that it has fallen silent.
We could not try a real network with such delays, since ours has them only beyond 256 machines.
