# The gate: after the output, or beside the handler

Topic: Data and ownership. A lone request's round of confirmation overlaps with its handler. Stands: yes.

**Problem.** An owner that was paused or cut off can still read stale data, so output waits until a quorum has confirmed the epoch.
With the round after the output, each response pays a round trip that the handler's time could have hidden.

## Why the obvious overlap is wrong

The obvious way is to start the round when the request arrives. That is enough for one read: the node was the owner after the read
began, so it held every write that had been acknowledged by then. It is not enough for a stack, whose requests share memory:

1. Request A arrives at the old owner, and its round succeeds.
2. Another node takes over, and acknowledges `x = 1`.
3. Request B, `x = 2` in the cache, reaches the old owner. Its own round fails, so its client gets a 502.
4. A's handler reads 2 and answers. Later reads at the new owner give 1.

No order of these calls explains that. B began after the write of 1 ended, and A shows that B took effect. The same goes for a
WebSocket message, the rest of an upload, and an answer on an outbound connection: each is a new question, asked after the round.

## The rule

**A round covers output if the stack has had no input since the round began.** Say that the round began at time T. Its success
means that no later activation had committed at T. All that the stack was ever asked had been asked by T, and all that it knows
comes from its own epoch. So each call that shows in the output can be placed before the next activation, and within its own start
and end. Clients cannot tell this from a stack that answered before the takeover, over a slow network, which the round after the
output allows as well.

| Input | How it is ruled out |
|---|---|
| The rest of this request | The round runs ahead only for a body that is held whole, and never for an upgrade. |
| Other requests, tunnels, commands, deploys, scheduled calls | All enter the session, which counts them. There must be one user, and the count must not move. |
| Outbound connections and DNS | Each starts at the gate and none survives a sleep, so the first one ends overlapping until the next wake. |
| Commits | One that succeeds is in the log before the next activation. One that fails ends the tenure first. |
| A later owner's blocks, read through the old mount; errors of a closed replica | The replica signals before it applies them or closes. That signal and the tenure are checked after the output is read. |
| The clock | It cannot be. A stream that polls the database on a timer would go on for ever, so a round covers 250 ms. |

Only the last row uses a clock, and only to bound the age of a message that nobody asked for. Output that fails any test gets a round
of its own, as before. `TestRoundAheadCoversOnlyOutputThatNoLaterInputCouldAffect` kills both followers before the output, for each case.

The round needs no goroutine. The proxy writes the request, runs the round, and only then reads the socket, where the answer waits.

## Measured

Three machines of 2 vCPUs, 1.7 ms apart, with `wrk` on the home. Both variants ran side by side and were loaded in turn, three times
for 2 s. Each cell has the three runs' median latencies, in ms.

| Handler | Clients | Round after the output | Round beside the handler |
|---|---|---|---|
| Waits 5 ms | 1 | 7.8, 8.2, 8.4 | 5.6, 5.9, 6.0 |
| | 2 | 7.9, 8.1, 8.6 | 8.0, 8.1, 8.2 |
| | 32 | 7.6, 7.6, 8.0 | 7.8, 8.0, 8.5 |
| Empty | 1 | 1.6, 1.9, 2.3 | 1.3, 1.9, 1.9 |
| | 2 | 1.4, 1.4, 1.9 | 1.4, 1.5, 1.7 |
| | 32 | 2.8, 3.4, 4.5 | 2.7, 4.5, 4.6 |

So the gate costs one round trip, and a lone request whose handler takes longer than that now pays nothing. An empty handler has
nothing to hide it behind. With two clients or more both variants run the same code, and the differences are noise. On one machine of
8 vCPUs, where a round is about 0.3 ms of waking threads, lone empty requests at the home went from 1,045 a second (904 to 1,394 in five
runs) to 1,494 (1,271 to 1,755).

The overlap ships, because a lone request is the usual one on a platform of mostly sleeping apps, and the first of most wakes.
The parent of `13f874f` has the other variant alone.

## Not built

- **Overlap for concurrent requests.** The rule allows it: the round of the latest arrival covers all. But each arrival voids the
  round before it, so a busy app would pay for two rounds a request, and quick handlers would wait for both.
- **Counting outbound input byte by byte**, so that an app which calls out keeps the overlap. That needs a hook on every path by which
  the gateway tells the app anything, resets included, and one that is missed is a stale read.
- **The entry's vote.** An entry that is a replica could confirm the epoch in the request that it forwards, for no round trip at all.
  Only in a cluster of three is the entry always a replica.

## When a round begins

The round of confirmation always begins after the last input that
the output could depend on, so a read sees every write that was acknowledged before the read was sent.

| Output | Its round begins |
|---|---|
| The first 250 ms of the response to a lone request | When the request is sent to the app, so it overlaps with the handler |
| All other | After the output was read from the app. Outputs that wait together share a round. |

A request is lone if its body is at most 32 KiB, it asks for no upgrade, no other request, tunnel or command is in the stack until its
answer, and the stack has opened no outbound connection and sent no DNS query since it woke.
