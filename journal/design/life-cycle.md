# One state machine for a stack's life

Topic: Data and ownership. How `stack` became a pure `life`, a pure `home` and `epoch`, what the simulation found, and what was left as it was.

## The problem

At `193cba1` `stack` was one object with 127 methods, a stack's phase was kept in ten places, and fixes of outages caused one another. The plan has five steps:

| Step | State |
|---|---|
| 1. Put planned steps and their checks into the simulation, and fix what they find | Done |
| 2. Move out what is no part of the life cycle | Done |
| 3. Replace the search for a home by a pure `stack/home` | Done |
| 4. Bring in a pure `stack/life`, with events in and effects out | Done |
| 5. Change the seam to `host`, and have every seed replay | [Seeds replay](exact-replay.md). The seam is as it was |

## The seams

- **`stack/verb`** has the verbs as procedures. They get in by a `Visit`, which has a `Purpose`, and ask for a sleep with an `Order`. The other way was to export the session, which would have tied the verbs to the flags that were to go.
- **`standby.Keeper`** prunes, copies and remembers the standby, under a lock of its own. It asks the life cycle two things: `HasLeft` and `IfAtRest`.
- **What stayed:** `PassTo` and its receiver, since only the life cycle may take an epoch. They belong with leaving.
- **The three waits on a silent node looked like one, and are not.** `peer.Silences` shares one count among callers who each have their own patience, from 100 ms. `WhileAnswering` lasts as long as the connection to a stream's *first hop*. Repair's watches the *goal*, since calls take no detour. Joined, either a detour would be cut or a dead goal waited for.

## What step 1 found

| Bug | Found by |
|---|---|
| [A slow hand-over succeeds with the stack awake](../bugs/fixed/slow-hand-over.md) | Review |
| [A seal can name an image that has run](../bugs/fixed/seal-names-run-image.md) | Review |
| [One stack blocks the relief of memory](../bugs/fixed/unsavable-blocks-relief.md) | Review |
| [A stop breaks off a slow request](../bugs/fixed/stop-cuts-slow-request.md), and [holds all requests after a deploy](../bugs/fixed/stop-waits-for-old-version.md) | Load on real nodes |
| [A drain cuts a build](../bugs/fixed/drain-cuts-build.md) | Known, and 32 of the first 250 seeds of `TestPlannedSteps` |
| [A held request misses the successor, and boots](../bugs/fixed/held-ask-misses-successor.md) | 1 of those 250 |

The seeds found none of the first five. Their saves take at most 3 s and never fail, and they have one stack. So each bug has a scripted test too.

Each new check fails once a guard is out, in this many of 32 seeds: nothing runs while away 30, every visit ends in time 12, no cache is lost 5.
Two alarms were the test's own: the fake kept the app's image over a deploy, and the check forgot an eviction that had ended before the build that it cut.

**Not simulated:** repair itself (`drain` imitates it), the proxy and so the absence of refusals, backups, destroys, copies that fail on the network, and two nodes out of service at once.

## The search

`home.Next(facts, tried)` has no state: each step is taken at most once, in a fixed order, and its refusal is a value. The wire is unchanged, and `refusalOf` translates at the edge.
Whether this node has the images is read once, as before. Reading it at each step was simpler, but would have cost each takeover more calls to the disk.
The steps before a claim (the offer to holders, the disk's door, memory) stayed a procedure, `prepareClaim`. They run on the receiver of a relay too, and never branch back.

## The life

| Choice | Taken | The other way, and why not |
|---|---|---|
| How transitions are written | An event only records. One function for each phase then derives what follows from the whole state | A handler for each pair of phase and event: 12 by 18 cells, and the old bugs were in pairs that nobody had thought of |
| Deadlines | `reached(t)` tests a time and, if it has not come, makes it the deadline | A separate `Deadline` that repeats each condition, and can disagree with it |
| Late results | One task is out at a time, and it has a number | Overlapping tasks. A cancelled look for jobs could then run beside a freeze, and a tear-down beside a save |
| Several orders | One sleep answers all, with the greatest force and the earliest cutoff | A queue, as before. A stop then waited behind a sleep that waited for requests |
| Grace | Rounds with a shared end, as before | A deadline for each visit is simpler. But a request that came late now often has over 10 s, and would have been cut off |
| Three commits | One | Visits could not be moved without the sleep that they cancel, short of an adapter to throw away |

What behaves otherwise:

- An eviction waits for a verb with its door open. It used to fail and begin anew each 10 s, and to shut the door each half second for a guest that only `host` knew.
- A verb that comes once the door has begun to shut waits for the next home. It used to enter, and undo the eviction.
- An eviction whose caller has left is called off, unless its save has begun.
- An awake stack that is idle has one timer, and none of the four goroutines that it had here. The watches run only while it is in use.

The simulation's scripted tests and its default seeds passed on the first run of the new code, unchanged. Reading found one fault that they did not: a verb that was let in and dismissed in the same step had no context yet.

**Cost,** in the simulation on a busy machine, three runs each. A wake and its sleep send 24 messages of the log before and after, and a wake takes 31 ms of simulated time in both.
Letting one request in and out took 8.0 to 9.1 µs of processor time and 17 allocations, and takes 10.1 to 11.3 µs and 21: events and effects are boxed.

## A stall is a phase

An owner killed its parts after 10 s without a quorum, or 20 s without a commit. Safety never needed that, since nothing passes the gate or the log meanwhile.
It served two other ends: open streams ended, and an owner whose own disk was at fault stopped holding requests. `Stalled` keeps both, and the parts too.

- Refusing visits at once was wrong by reading: one that came in the second after the quorum's return would go to another replica, and boot the stack. So each waits as long as it would for a claim.
- With a verb inside, or in a seal, the epoch still ends. A deploy must say whether its release was recorded, and only a later epoch settles that.
- **Cost.** A home that is cut off and replaced keeps its copy's memory for up to 5 minutes, or until it hears of that.

## Rules that still live in the order of statements

- `prepareClaim` precedes the claim, which spends the images. The claim names the revision that the offer saw.
- The instance starts *before* the claim is sent, so the two overlap. Nothing of it runs until `spend` returns.
- A claim is withdrawn before its task reports. One that was merely outdated is not withdrawn.
- `serveRelay` proves that the disk answers before all else, or a node with a hung disk would answer pings for ever.
- `ConfirmIfQuiet` comes before a part's start and after it. `settleSyncs` precedes the gate, and `calledOut` is set before that.
- `mountVolume` spends first, and tests the epoch's context under the mount's lock. `TearDown` ends the tenure, aborts the mounts, and only then kills.
- `NextWake` and the closing of idle connections precede the freeze. The volumes are flushed before the save and after it, and a failed flush ends the epoch unsealed.
- A node that has left declines only after its copy, unless its disk alone is slow.
- `Close` waits for a replica that is catching up before it evicts. A destroy confirms before it proposes its seal.

## Still weak

- `host` keeps its own list of guests, and `Spec` its callbacks. A visit now has a context that ends with its grace; once every verb runs on that, `EndGuests` can go. The seam was left while the wake behind it was being rebuilt.
- `life` and `home` name no part, so several instances will touch only `epoch`, whose mounts and save go by role.
- An eviction's [cutoff](../bugs/fixed/stop-outlasts-grace.md) does not shorten the clean stop of a part that cannot be captured, which comes after it.
- A renewal that evicts is tried once, and fails beside any verb.
- A sleep for memory skips a stack that its idle timer has found busy.

## Kinds of visit

| Visit | Puts sleep off | Grace in an eviction | Excludes |
|---|---|---|---|
| Request | Yes | 10 s | |
| Health check | No | 10 s | |
| Stream: a WebSocket, event stream or tunnel | Yes | 10 s; none if it began during the eviction | |
| Command, backup or other verb | Yes | 30 s. A renewal gives way instead | |
| Deploy, restore or rewind | Yes | The same | Another of its kind |

## The phases, and where to read on

| Phase | What goes on | A visit |
|---|---|---|
| Asleep | Nothing, on this node | Claims the stack |
| Claiming | Steps 2 and 3 of a wake | Waits, for 3.2 s |
| Serving, Queuing | Once idle or told to sleep, the stack waits for its turn to be saved | Enters, and cancels that |
| Vacating | An **eviction** (a drain, a node's stop or a renewal) gives the visits their grace | Enters, and waits only for the last moments |
| Saving, Thawing | Freeze, flush the volumes, write the pages that changed | Thaws the stack; in an eviction it waits |
| Sealing, Ending | Commit a **seal** that names the images, and kill the processes. The images are then copied to a **standby** replica | Waits, and wakes the stack anew |
| Copying, Away | A drain copies the images to the successor. Nothing may start here, as after a stop or a fault of this node | Goes where the images are |
| Stalled | No quorum for 10 s, or no commit for 20 s. Open visits are cut off, and the parts kept for 5 minutes | Waits for 3.2 s, and tries another replica |

| To follow | Read, under `internal/` |
|---|---|
| A wake | `front/proxy/entry.go`, `stack/search.go` with `home`, `stack/enter.go`, `life/visits.go`, `stack/tasks.go`, `epoch/instance.go`, `host` |
| A sleep | `life/sleep.go`, `stack/tasks.go`, `epoch/save.go`, `standby/keeper.go` |
| A drain | `cluster/repair/change.go` adds a replica; `stack/leaving.go` orders the eviction (`life/vacate.go`) and the copy; repair drops the old replica. `life/absence.go` ends Away |

An epoch that is fenced or fails goes straight to Ending, without a seal. So does one that stalls in a seal, or with a verb inside.

## A node's stop, step by step

On SIGTERM a node:

1. goes on serving for up to 10 s, so that open requests and streams can end. Then it holds new requests, and gives those that came meanwhile another 10 s. While it waits for a slow one, such as a long poll, it holds only that route. Streams that are left are cut;
2. puts its stacks to sleep and copies their images to a standby, which wakes them from then on. Held requests wait for that, for up to 2 minutes. A large app's copy can take seconds;
3. gives 10 s to the requests that it relays to other nodes, and 30 s to deploys and restores that entered through its API, and exits. If the home of one of its stacks was told to stop within half a second of it, it stays until that stack is asleep.

Commands, deploys, backups and restores get 30 s, or half of `--shutdown-grace` (80 s) if that is less, and then fail. The same holds in a drain and in `prepare-reboot`.
Requests get less time if the saves would otherwise have under an eighth of the grace. A failed save is tried again. A stack that is not saved when the grace ends is killed, and boots elsewhere.

## What keeps a stack awake, and what follows a crash

A stack sleeps when it has had no request for its idle time and is not at work. To find that out, the node watches it from outside
for 0.8 s. `tidewell status` shows the reason while one of these holds:

| Puts sleep off | Does not |
|---|---|
| An open request, stream or tunnel | Pooled connections, `LISTEN`, subscriptions, `BLPOP` |
| A running statement or an open transaction | A worker that polls the database or the cache |
| Database writes in most of the time watched | An occasional heartbeat row |
| A part that uses 10% of a CPU or more, or a quarter of a low `--cpus` | Timers, and a child process that only waits |
| An outbound connection that is being made, carried data in the last 2 s, or is still being sent or read | An idle outbound connection, and its keepalives |
| An outbound request that has been unanswered for under 60 s | Vacuum and checkpoints |
| A deploy or a one-off command | An idle worker of [a queue that the node reads](../../docs/sleep.md#jobs) |
| A [job](../../docs/sleep.md#jobs) in hand or due in a moment, or a [hold](../../docs/sleep.md#holding-sleep-off-and-asking-for-a-wake) | |
| [Timed work that the node cannot foresee](../../docs/sleep.md#timed-work) | |

Keepalives, and retries at a server that is down, can [delay sleep](../design/outbound.md#acknowledgements-and-keepalives) by up to two minutes. Long polling of an outside service looks like waiting for an answer, so it keeps a stack awake. Bare timers do not run during a sleep: use a

A part that exits is booted again by the next request or connection. Its old connections are reset; new ones wait for the boot instead of
being refused. An app with workers or [timed work](../../docs/sleep.md#timed-work) boots again by itself, at most once in 10 s. `tidewell status` and the log say how it ended.
An app that fails to boot twice in a row is tried again after a pause, which doubles from 1 s to 30 s; a deploy or a `run` ends the pause.

So that no job is lost, the workers of a server that has exited get [their time to stop](../../docs/deploying.md#stopping): 35 s, or up to 10 minutes for a Sidekiq with a longer timeout. The next server boots beside them, unless the app has files in `/data`
and no `--overlap`, or a port that both would need. **Then the boot waits for the running jobs, and requests get a 503 meanwhile.**
While the workers of two crashed versions are still at it, a new server runs without its own. If the server itself starts Sidekiq, the boot waits while three are. Each such version has its own memory limit.
