# Overload: limit an app only once its answers show a queue

Topic: Speed under load. One app's excess is refused at its home, and costs its neighbours no ports, descriptors or streams.

**Problem.** A tester, which is a model, gave an app with a pool of database connections twice its capacity. Within 20 s it worked only for clients who had left.
The proxy sent everything on, and Node accepts everything.

## The queue

| Option | Result |
|---|---|
| A fixed number of requests inside, or a limit on their age | Not built: either refuses long polls, and slow apps that take any number at once |
| The kernel's listen queue | Not built as the only sign: that app's is empty |
| A line for each route | In the model, 16 routes that share one pool kept 18% of their rate at 10x. Each line saw a sixteenth of the queue, and four lines' trials disturbed each other |
| **One line for each app, with no limit until a queue has grown** | Chosen |

**Onset.** Time is cut into steps in which the requests inside grow by a quarter. In a queue, each step's *fastest* answer is slower than the last's, and the rate stays.
Polls that end at random always have a fast answer among them, and a slow app's are level. Answers under 50 ms, 400 ms and 1.5 s are ignored by three such watchers side by side.
That proved needed on a real Node app too: over HTTP/2, requests on kept connections passed the listen queue, and only the second watcher saw it.

**The limit** moves by 1.4 after each trial: down if the answers' time followed the last move and is over 200 ms, and else up. It needs no base time, so a limit that was set in error grows out of the way.
It climbs faster [beside a slow route](../bugs/open/limit-starves-uneven-app.md), and [stops falling](../bugs/open/slow-app-is-swamped.md) once the queue is empty.

**A burst is no overload.** Held requests are refused only if, 2.5 s on, more still come than are answered. Otherwise they go to the app, as they always did.

An app with under five open requests has no line, and pays nothing for it.

### What went wrong on the way

- Workers that answer in waves made a step's rate swing twentyfold. The rate is now that of the whole run.
- One real run at 10x, on a machine at a load of 100 to 185, stayed at waits of 9.8 s and 30% of its rate. The cause was not found, and a repeat was well. Since then the first limit goes by the fastest answer ever,
  and a full listen queue or 32 clients who leave just before their answers set a limit too.
- Random polls set a limit by chance, in the fifth seed of one case. Now an answer that no queue could have given lifts it at once. The last version refused nothing in 150 seeds of each of nine such loads; earlier ones failed once in 40 to 300.
- Beside a route that takes 300 ms without queueing, the limit wanders. In one seed of eight a request still took 720 ms two seconds after the overload.
- The first app of the `overload` scenario computed in its event loop. `193cba1` kept 99% of that one's rate, since the listen queue bounded it at 5 s. The app now queues inside.
- An upstream that got slower by degrees was taken for a queue. [The tester's run](../runs/breaking-repair-and-overload.md) has the cures that were tried.
- [Slow apps are limited late](../bugs/open/slow-app-is-swamped.md).

### A model that replays

The first model had a goroutine for each request, under `synctest`. That fixes the time but not the order within one instant: requests that were let in together raced for a worker, and answers raced with reviews.
One case failed 2 runs of 15 with the same seeds. The model is now one goroutine and a heap of events, and the line takes its clock. The seed also orders the events of one instant, since first come, first served would be kinder than a real app.
Under `-race` the package takes 59 s of processor time where it took 325 s (once each, on a busy machine).

This ends the flake but not [what it showed](../bugs/open/limit-wanders-beside-slow-route.md), which other orders of ties still find.

## The neighbours

| Harm | Cause | Change |
|---|---|---|
| 26,853 ports in `TIME_WAIT` | The entry did not read a home's refusal, and so hung up | It reads it. A stream that is given up before its answer is reset |
| p99 of 2.6 s as a flood begins | Held requests each need a stream to the home, and neighbours queued behind those handshakes | Apps with under 16 open requests have dials of their own |
| WebSockets cut on a full link | Lost packets silenced the shared connection for 3 s, which ended every stream | While the kernel has had bytes on any stream from that node, it gets three tries to connect again. Counting those bytes as life of the shared connection was rejected: a new one gets through sooner than one in backoff |
| No descriptors left | Idle connections of visitors were not counted | They get what open requests leave of three quarters, and the app with most loses its oldest. A third was tried first: it closed so many that the tester's script ran out of descriptors itself |

A node whose streams are all idle still cannot tell a full link from a dead home, and cuts them after 3 s.
The kernel itself still [gives a few downloads up](../bugs/fixed/full-link-cuts-downloads.md).

## Cost to an awake app

The nodes' processor time for an empty request, in µs, in three alternating pairs on a machine at a load of 100. No difference shows through that noise.

| Clients | Before | After |
|---|---|---|
| 1 | 1,491, 964, 924 | 1,033, 1,150, 945 |
| 32 | 666, 502, 547 | 518, 507, 493 |

## The scenario

`tidelab bench overload --quick --flood 1m`, once each, side by side on that busy machine.

| | `193cba1` at 2x | At 10x | Now at 2x | At 10x |
|---|---|---|---|---|
| Rate kept | 34% | 21% | 98% | 100% |
| Normal after | Not in 15 s | Not in 15 s | 0.05 s | 0.03 s |
| Neighbours' requests refused | 2 | 0 | 1 | 0 |

The refusals came within 1.3 s, as those for a congested disk do, and other work shared the disk. Their cause was not confirmed. A shorter run had one with each build too, the old one's with no flood.

On a quiet machine of 32 vCPUs, `--quick` with its flood of 20 s, three runs each in turn. No neighbour's request failed or booted. The rate at 2x and the neighbours' p99 with no flood were not kept.

| | `193cba1` | `5eaa4d5` |
|---|---|---|
| Rate kept at 10x | 55, 52, 54% | 101, 100, 93% |
| Normal after 2x | 5.0, 4.9, 5.0 s | 0.24, 0, 0.27 s |
| Normal after 10x | 5.0, 5.0, 5.0 s | 0.01, 0.15, 0 s |
| Neighbours' p99 at 2x | 226, 144, 130 ms | 140, 174, 190 ms |
| At 10x | 136, 114, 135 ms | 124, 151, 127 ms |

## The rules in detail

| The home sees | It does |
|---|---|
| Requests pile up, even the fastest answers get slower, and a second's work is waiting | Lets in only as many as keep the app busy, about 0.2 s of work for a quick one, and holds the rest |
| The same, but answers lose under a third of a second each second, as when an upstream slows | Nothing, until they take 5 s or clients leave. It lifts a limit that makes them no faster |
| After 2.5 s, fewer come than are answered, or under 1.8 times as many and the queue has grown by less than 4 s | Sends the held ones on: it was a burst |
| After 2.5 s, more than that | Answers the excess with `503`, half a second late, so that clients who retry at once do not spin |
| 1,000 requests have waited for a minute, and none was answered | Sends one a second, and refuses the rest, until the app answers any |

## What passes the limit

Once a second's work is waiting, the home lets in only as many requests as keep the app busy, and holds the rest. After 2.5 s it [decides](../design/overload.md#the-rules-in-detail):
if this was a burst they are sent on, and otherwise the excess gets `503`. An app that has answered none of 1,000 requests for a minute is sent one a second, and the rest are refused.

All of an app's routes share that limit, except that up to eight requests pass it whose method and path have been answered within 50 ms, or in a quarter of the queue's time. A queue behind the app's pages is the platform's, and sets none until clients leave.
