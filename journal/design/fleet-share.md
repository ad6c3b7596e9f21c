# The promise's own load

Topic: Tests and measurements. `fleet-share` gives each node a fleet's share of sleepers, awake stacks and names, on one machine or many, and slow requests keep their evidence. Stands: yes.

**Problem.** No scenario was the load that the promise names. `storm` puts 40 wakes on a node where the fleet has 5, and 38 of the mixed crowd's 46 stacks are smaller than the smallest real one.
It also leaves out awake neighbours, HTTPS, five minutes of idling, and renewals. On real machines 9 of 192 nearly lone, full-size wakes had taken over 500 ms, so the milder load is not met by default.

| Choice | Why | Considered |
|---|---|---|
| A client on each machine | Only there can it see that a stack has no process and no cached page. It also checks the replicas that it holds of other machines' sleepers | One client and `tidelab evict`: nobody learns whether a stack was cold |
| Machines wait for each other. Each publishes when it came to each point, and all go on 6 s after the last | A round starts when all is cold, however slow the disks. Nothing needs tuning beforehand | A timetable, as in `tidelab fleet run`, which must outlast faults. Its times had to be found by rehearsal, and it went on after 333 sleeps that were not cold |
| Nodes take turns to be hot, and to round 1.5 page loads up | Exactly a tenth and 30% over the fleet, with no shared draw | Rounding on each machine, as `storm` does: 2 of 5 is 40% |
| A real renewal: libc grows by a few bytes in the node's own overlay of `/usr` | The product decides how it renews, so a better way shows here. A wake has the tag only if its app has a new boot | `restart` and `sleep`, which take another path. A preloaded library, which a static Go app does not map |
| A wildcard certificate, whose key follows from the token | The manual advises one for many apps, and machines need exchange nothing | An ACME issuer for all machines. It adds round trips that `far` counts, and this scenario does not |
| A sleeper that is not cold is woken, and is a miss | Every scheduled wake counts, and one hitch must not end a run of 30 machines | Ending the run; leaving the wake out |
| A sleeper that woke on its standby is moved back | Each node keeps its five. One stays where it is if its first home has lost the replica or refuses the images, and is one more wake for its new home | Counting that as a miss, as the runs on separate machines did: the product had done nothing wrong |
| Each machine checks all its replicas just before a round, and tells the others. A sleeper that is not cold on any one is a miss. All drop its files again a second before its wake | It may wake on any holder | Until the run of 1,200, a warm replica on another machine was only a note unless it was the home's, and a check that had failed minutes earlier stood |
| Each machine times the way to the next one before each round | The first probe came while all machines started, and all probed one node by its name. It gave 16 ms where a whole way with TLS took 20 | |
| The verdict needs the planned count, the default flags and separate machines | A lost file, or one given twice, would otherwise pass | |
| After its next requests, the client asks the replicas which of them ran a wake. Each machine saves its counters, five times a second, and the report joins the two | A wake pays nothing for it, and any policy can be replayed over the real steal | The node's name in `Server-Timing`, which every visitor can read |
| Two to eight rounds have a verdict | Two rounds follow a boot, so fewer are harder, and more machines end sooner | |
| The extra round pauses a node | It needs no tool outside the client | A partition. A paused node's kernel still accepts connections, so this is not quite one |

## What the scenario adds of its own

A node looks for outdated stacks a hundred times in `--renew-within`, and at least once a minute. To fit a renewal between two rounds that flag is 3 minutes, so nodes look 33 times as often as by default.
Three nodes with 396 apps and tiny stacks, one round of 20 s, once each, on four swamped cores:

| `--renew-within` | 24 h | 3 min | 1 min |
|---|---|---|---|
| CPU of the nodes and the sleepers | 16.7 s | 22.5 s | 23.5 s |

So it costs roughly a tenth of a core for each node, against the product. Restarting the nodes with another flag for one round would avoid that, but would also empty all that they have learned and move the awake stacks.
The overlay is one more layer under every file that a stack opens in `/usr`. Its cost was not measured.

## The rehearsal

Three clients on one busy machine, with the true counts and timers but heaps of 8 to 32 MB, played two rounds and the silent one in 23 minutes, with no wrong answer. Each left 0.8 MB of results, mostly slow requests to awake stacks, so the script packs them.
None of the 15 wakes after the deploy missed 500 ms, and 10 of the 15 after the renewal did. Another cluster ran on the same four cores during most of that round, so this says nothing of the product yet.

## Evidence

One run of `mixed-storm` had a stall of 2 s with refusals, and left nothing to explain it: refusals had no trace, five of six requests at once were forgotten, and the logs went with the cluster.
Now each request over 250 ms keeps its entry node and its `Server-Timing`, and the nodes' log lines around it are kept, up to 2,000, the worst request's first.

The logs alone would not have done: through three rounds and a renewal of a rehearsal, one node's kept log was two lines. So the client also reads the machine's processor, steal, disk and pressure totals five times a second,
and notes when its own readings come late. That tells a stalled machine from a stalled node.

**A flaw found by reading.** The first version waited for a stack to be listed as outdated and then not. A tiny stack could be renewed between two looks, so a new epoch counts as well.

**Seen at once.** Awake stacks stand still while they are renewed: in a first tiny run, 14 of their requests took over 250 ms, and up to 1.3 s. They have a row of their own.
