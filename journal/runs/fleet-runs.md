# The large runs

Topic: Tests and measurements. Many machines play one timetable; the earlier large runs. Stands: yes.

[docs/scale.md](../../docs/scale.md) has the current figures, and the end of this page the earlier ones. The builds of the runs on many machines were not noted, so both name the commits that recorded them; each build was somewhat older.

## 827 machines

- Registration was stopped after four minutes, short of 400,000 apps. The 120-node storms before it ran while the test network was being enlarged, which is why machines began late.
- During set-up one stack lacked a seeded row. Its data is gone, so a lost write is not ruled out, but a fault in that run's reference app gives the same error: it skipped seeding if any row
  existed, and the benchmark repeats a failed `/seed`. The node logged a lost ownership and a failed forwarded request; the saved log does not say for which stack. On three local nodes, killing or
  pausing the owner during `/seed` reproduced the error 8 times of 8. In those trials, and 8 with an app that finishes the seeding, every batch that the app reported as committed survived.
- 5% of the machines were then destroyed and 22 cut off under load, but the clients' records were not collected before the machines went. Nothing is known of that part.

The runs led to [recovery](../design/recovery.md), to [seeds that go first](../design/membership.md), and to [queued deploys](../design/directory.md#bulk-deploys).

## The lost stage again, on one machine

120 nodes in 60 network namespaces, with blackhole rules in a routing namespace between them. Three random machines would seldom strand one of 30 stacks, so the victims were a seed and two machines of one busy stack.

A rehearsal (`af0ad7e`, 1,327 apps, 150 s) gave no wrong answer either. Its one silent stack had lost two replicas; 23 apps were recovered, and one had lost all three. It found two faults:

- Its registration was aborted, and five names were left with no log behind them, for ever `unknown`. Making an app now outlasts its client.
- A node that was cut off reported the directory as merely slow, which would have kept a deploy retrying for ten minutes. Slow now needs a replica that answers pings.

The run proper was made once. Besides what [the table](#losing-machines-under-load) says:

- Five requests for stacks that had long been without a quorum got 504 after 5 s. That is allowed, but 503 would have told the client more.
- The cut outlasted `--repair-after`, so the replicas behind it were replaced. About 500 moves to even out load followed the healing, presumably to fill those six nodes again.
- The rules were removed one by one over the last 20 s or so, and in that time nodes declared others down 54 times. The others denied it.
- The three stacks that stayed silent on 171 machines remain unexplained. Here, in both runs, the only silent stack was the one that had lost two replicas.

3,000 deploys at once, 6,000 in all, on those 120 nodes:

| | Seconds | Failed at the directory | Client's connection timed out |
|---|---|---|---|
| Before the queue (`8e5cc0a`) | 26 | 32 | 0 |
| With it, two runs | 34, 29 | 0, 0 | 6, 123 |

This is a weak test of the queue: each pretend machine counts all five cores as its own, so 600 deploys ran at once. Why the connections timed out was not found.

## Where a node's memory went

The `idle` scenario gave 122 KB for each sleeping replica, against a goal of 2 KB. The guess was a leak; there was none. With every allocation profiled, 50 more sleeping stacks added 81 KB to a node, 24 KB of it
the runtime's own. The rest: the group's slot 19, repair's note 7, the stored status 5.

What the scenario saw was garbage. A node gave it back only once there was 12 MB, which over 100 stacks would be the 122 KB. And with 4,000 replicas a node's own checks made too much for it to count as quiet: it kept 109 MB a minute
after its start. A node that is waking nothing now trims from 1 MB, and while it allocates up to 48 MB in 10 s. Three empty nodes went from 15 to 6.5 MB each, and with 4,000 replicas to 15 MB.

The scenario still cannot resolve 2 KB. With 36 stacks it gives 59 KB each, which is 2 MB in all.

The 215 MB of a node that had just registered apps is mostly the 96 MB of room that keeps the collector off the wake path, and twice the live heap. On three nodes it is 146 MB, and 41 MB 25 s later; it used to stay at 145.

## One timetable

The run on 827 machines was driven by hand, step by step, and lost its last stage. A thousand machines are too costly to keep for long, so the next run had to need nobody.

| Question | Chosen | Against |
|---|---|---|
| How do machines agree on a stage? | By the clock. One that is late plays with the stacks that it has, and the shortfall is reported | Barriers wait for the slowest of a thousand, and need a coordinator that the faults spare |
| Who loads a machine that will meet a fault? | Another that meets none | A client that loses power forgets its open calls, and the checker then finds writes that nobody sent. A paused one times nothing rightly |
| Where is the history judged? | On the machine that recorded it; only verdicts travel | 2,800 requests a machine, with their logs and audits, are too much to collect from a thousand machines in the time |
| When was a fault in force? | As planned, plus slack. The victim reports if it was never out of reach | Asking the cluster who is down lets the system under test excuse itself |
| Which faults excuse a stack? | For a lost cache or a late takeover, only those on its own replicas | With several nodes away at all times, the old rule excused everything |
| How does a doomed machine's record survive? | Its keeper copies it after the storms | A fetch by hand in the minutes before the fault is the step that was missed last time |

**The first try on 16 machines lost its fault stage too,** to a mistake in the script that timed the faults: all came within 4 s, in the third storm. The records of the first two storms survived, as intended. It also showed:

- Making 15 stacks took 98 s at the median and 151 s at worst, and the first sleeps did not fit into 40 s. They now begin as soon as a machine has registered its apps and a stack has idled for 55 s.
- The driver took 13 s of processor time around the first storm, and 4 s around the second. Each stack that waited to be gone read all of `/proc` ten times a second. Backing off made that 5.8 s and 2.5 s.
- A simulated loss of power also kills the helper that unmounts a dead node's volumes, and those mounts then hold the disk. A real one leaves no mounts. The test machines keep `mounts` on another disk.

The second run, with an earlier build on one platform, had p99s of 1,591 and 1,737 ms in the even storms, 1,644 in the sharp one, and 6 refusals among the next requests. The third is in the docs. In neither was a stack silent or wrong.
All refusals of each run came from one stack on the same slow machine. In the second run its node logged that "the disk had no room" for 3 s; the third's logs were not read.
Rebalancing moved a replica every 3 s on some nodes throughout, as registering leaves them uneven.

**Machines that are sold as alike are not.** For the same work in the same storm, one was 14% busy and another 61%. Three of 16 had 54 of the 115 wakes over 500 ms in the even storms of the second run. `fleet check` lists late wakes by machine for that reason.

More of that second run:

| | |
|---|---|
| Making a machine's 15 stacks; registering its 400 apps | median 82 s, longest 121; median 22 s, longest 48 |
| A first connection between two machines | p50 3 ms, longest 48. Without the client's own, the waits above are about 6 ms shorter at p50 |
| The driver | 20 s of processor time in 690 s, or 1.4% of the machine; 2.7 s in each later storm. A record is about 30 KB |

## Idle nodes, step by step

As of `a844b84`, by the [method below](#an-idle-node), but with no zones, three nodes to a machine and `GOGC=10`.

| Nodes | Apps | Step took | MB | % of a core | Connections | Messages/s |
|---|---|---|---|---|---|---|
| 3 | 0 | 0.3 s | 34 (36) | 0.10 (0.11) | 2 (2) | 1.2 (1.2) |
| 30 | 0 | 3.3 s | 36 (39) | 0.16 (0.19) | 11 (16) | 4.2 (5.4) |
| 100 | 0 | 3.8 s | 35 (40) | 0.16 (0.26) | 13 (25) | 4.3 (5.8) |
| 300 | 0 | 9.8 s | 35 (40) | 0.17 (0.33) | 14 (33) | 4.3 (7.1) |
| 300 | 10,000 | 128 s | 40 (47) | 0.20 (0.35) | 14 (32) | 4.1 (6.3) |
| 300 | 40,000 | 455 s | 40 (48) | 0.27 (0.51) | 14 (32) | 4.5 (6.9) |
| 3,078, on 171 machines; 18 sampled, `GOGC=15` | 0 | | 41 | 0.46 (0.74) | 18 | |

With 300 nodes and 40,000 apps:

| | |
|---|---|
| Replicas on a node | median 399, most 463; no app had two on one machine |
| Restart after SIGKILL, until the API answers | median 0.25 s, longest 0.28 s (5 nodes) |
| 15 nodes killed, the seeds among them, until every node lists them as down | 5.0 s |
| Until the 5,965 apps that they held had three replicas again | 339 s, with the one disk saturated |
| Apps that lost two of their three replicas | 50; 160 in another run |

### Memory for each replica

Three nodes on a tmpfs, read after a restart and a rest. Resident memory is `RssAnon`; live objects are from `--profile`.

| Replicas added | Resident | Live objects |
|---|---|---|
| 4,000 apps that never started (`af0ad7e`) | 2.2 KB each | 1.0 KB each |
| Sleeping stacks with images (`cb65a5b`) | 27 KB each, over 90 | 1.1 KB each, over 50 |

The rest is what Go's runtime keeps after the garbage of a start has gone. It is 2 or 3 MB a node here, so it decides the figure when stacks are few.

## Losing machines under load

Machines were destroyed while `tidelab chaos drive` loaded real stacks, with `--repair-after=30s`.

| | One machine, `e08f0a6` | 171 one-core machines, as of `a844b84` |
|---|---|---|
| Nodes | 120, in 60 network namespaces, on 5 EPYC vCPUs and a tmpfs | 684 |
| Real stacks | 30, beside 6,000 registered apps | 162 |
| Machines destroyed | 3: two seeds, and among them two of the busiest stack's replicas | 9 |
| Machines cut off at the same moment | 3, for 74 s, still reached by clients | None |
| Until a sampled node listed them as down | 7 s | 10 s |
| Until every app with a quorum had three replicas | 106 s | about 4 minutes (a sample of 9,810) |
| Apps that lost their quorum for good | 59 (1.0%) | 20 of that sample (0.2%) |
| `tidewell recover --all` | All 59, in about 1 s | Did not exist |
| Lost or doubled writes, stale reads, reused images | **None**, in 5,572 acknowledged writes and 12,987 requests | **None**, in 54,772 and 111,353 |
| Stacks that did not answer the audit | 1, which had lost two replicas. Once recovered it had every acknowledged write. | 3; the cause was not checked |
| Refusals later than the promised 5 s | **4** of 4,753, the slowest after 5.6 s | **942** of 24,210, the slowest after 10.6 s |
| Outages of over 10 s | 2 more stacks, each with one replica dead and one cut off, until the cut healed | 35; and 27 caches emptied with no fault in force |

On one machine the late refusals came as 1,500 repairs began on the five cores. The 171 machines were overrun by the load alone: refusals, takeovers and late answers began before the fault.

In the run on one machine each namespace ran `tidelab fleet up --nodes 2`, and all 120 nodes listed each other 6 s after their start. `fleet register --parallel 3000` made the 6,000 apps in 29 s. No node failed a deploy;
123 were repeated because the client's connection timed out. The load was `chaos drive --stacks 12 --resting 18 --rate 20 --duration 4m --no-drains`.

## Many machines

As of `a844b84`, and `e3fa5e6` for the 827 machines. These are virtual machines with **one core** and 4 GB, a few with two or four. Their network is a tunnel that runs on that core and takes about a third of it under load, and
processors differ by up to a factor of two. Each machine runs `tidelab fleet up`, then `converge`, `register --at-home`, `sample`, and `tidelab bench storm --api ... --home ... --start-at ...`
for its own nodes' stacks; `tidelab report` pools the results. So the clients share the core too.

### Joining

All nodes start together on empty disks. These runs came before seeds turned a crowd away, which has been [measured only on one machine](../design/membership.md).

| Machines | Nodes | Seeds | Until the nodes of a sampled machine list all as up |
|---|---|---|---|
| 30 | 90 | 3 | 2.8 s (all machines) |
| 171 | 684 | 3 | 27 s |
| 171 | 3,078 | 3 | 165 s, of which about 60 s went by before the seeds had founded the cluster |
| 827 | 3,308 | 3 | Not founded after 100 s |
| 827 | 3,308 | 1 with 4 cores, started 12 s earlier | within 25 s of the median start (726 machines) |

### Wakes

Light stacks: a Node heap of 8, 16 or 32 MB, 4 MB in PostgreSQL and 2 MB in Redis, out of the page cache on their home machine. 30% of wakes are six requests at once, and 15% of the stacks are put to sleep
as the storm begins. There are no hot nodes. Times are in ms; a p99 from under 1,000 wakes is marked ~.

| Machines, nodes | Apps | Wakes in a minute | Shape | p50 | p90 | p99 | Misses |
|---|---|---|---|---|---|---|---|
| 30, 90 | 12,000 | 450 | even | 149 | 349 | ~664 | none; longest 974 |
| 30, 90 | 12,000 | 450 | 40% in the first second | 249 | 2,276 | ~3,691 | 1 cold start |
| 30, 120 | 14,400 | 540 | even | 300 | 681 | ~1,568 | 2 cold starts |
| 30, 120 | 14,400 | 540 | even, entering at each stack's home | 218 | 504 | ~1,026 | 2 cold starts |
| 30, 120 | 14,400 | 540 | 40% in the first second | 380 | 3,376 | a miss | 12 cold starts, 10 refusals |
| **827, 3,308** | about 330,000 | 2,880 recorded, in 50 s | even | 336 | 621 | 1,813 | 4 cold starts, 1 failure |

No answer in these storms was wrong. The surge puts six or seven wakes on one core within a second, so those rows measure a full CPU. In the 120-node rows up to 21 of
the 30 machines began their storm late. [performance.md](../../docs/performance.md) has wakes on 8-core nodes.

In the largest run:

- Results come from 720 of the 827 machines; 44 of those began late. Each machine woke only 4 stacks, against 15 or 18 in the smaller runs, so its p99 does not compare with theirs.
- The count of apps is scaled up from the replicas on 726 machines.
- Measured from outside the machines, CPU use during the storm was 30% at the median and 60% on the busiest. Just after registering, a node had a median of 215 MB and 41 connections, and the busiest 494 MB and 587.
- The test network delays the first packet between two machines. That delay is in the figures, and was not measured apart.
- The machines had two different kernels, so a stack that moved between them cold-started.
- One stack lacked a seeded row during set-up. A fault in that run's reference app explains it, but a lost write is not ruled out.

## What the manual gave until [the whole fleet](whole-fleet.md) ran

### An idle node

As of `cbfbbb68` on 8 cores, with data in memory:

    GOMAXPROCS=2 GOGC=25 TIDEWELL_TOKEN=... bin/tidelab fleet curves --dir /var/tmp/fleet --nodes 250 --apps 40000 \
        --rest 60s --per-machine 1 --zones 3 --double --node-flag=--repair-after=30s --node-flag=--no-cgroups

From the kernel's counters: the median, and the worst node in brackets. Memory counts the program's shared pages in full.

| Nodes | Apps | MB | % of a core | Connections | Messages/s |
|---|---|---|---|---|---|
| 250 | 0 | 36 (44) | 0.13 (0.26) | 21 (63) | 4.9 (7.0) |
| 250 | 40,000 | 40 (54) | 0.22 (0.69) | 21 (43) | 4.8 (6.7) |
| 3,078 on 171 machines, as of `a844b84`; 18 sampled | 0 | 41 | 0.46 (0.74) | 18 | |

The fullest node held 1.05 times the mean of 480 replicas, and 1.17 times the mean 26 minutes after a doubling. With 40,000 replicas on one node, repair makes 100 a second,
but that node [can take 6 to 14% of a core](../design/even-placement.md#measured) when idle.

### Joining

3,000 member lists that start together from three seeds, on one 32-core machine, list each other in 19 to 27 s (three runs), at 0.13 s of CPU each:

    go test ./internal/cluster/member -run '^$' -bench Join -benchtime 1x -nodes 3000

### Wakes and faults on 16 two-core machines

As of `105ef30`, by [the recipe](fleet-recipe.md#the-stages): 48 nodes in three zones, 6,400 registered apps and 240 stacks, with heaps of 64, 128 and 256 MB, 25 MB in PostgreSQL and 12 in Redis. The machine that lost power had stacks of half that size.
Four machines pretended to have another processor. Their network is a tunnel that runs on the same cores. Times are in ms, and a p99 of 240 wakes is rough.

| Storm | p50 | p90 | p99 | Longest | Refused or cold | Next requests: p50, p99 |
|---|---|---|---|---|---|---|
| Even; each stack's first wake | 370 | 1,166 | **2,890** | 3,301 | 0 | 58, 1,265 |
| Even | 246 | 584 | **1,286** | 2,188 | 0 | 51, 2,694; 21 of 5,681 were refused |
| Sharp | 327 | 1,139 | 2,728 | 4,766 | 0 | 60, 2,668 |

| | |
|---|---|
| Until all nodes listed each other | 1.7 s |
| A machine's processors in an even storm | median 31% busy, most 67%. Its host took away 3% of the time, and at most 23% |
| A machine's busiest node then | median 12% of a core, 256 MB and 169 connections; most 23%, 306 MB and 190 |
| Faults: one machine each | No lost or doubled write, stale read or needless loss of a cache, in 22,869 acknowledged writes and 34,031 requests |
| Longest outage; slowest refusal | 3.4 s; 4.9 s |
| Wakes under that load, with no fault in force | **15 of 105** took over 500 ms |
| Audit | All 240 stacks and 36 test stacks answered, with every acknowledged write |
| From the destruction until every app had three replicas | 73 s, with `--repair-after=30s` |

The 500 ms is missed. The slowest wakes spent most of their time in page faults, on the machines whose hosts took most time away.

### The largest run

As of `e3fa5e6`, which predates today's pager and scheduler: 3,308 nodes on 827 one-core machines, with about 330,000 registered apps. 2,880 recorded wakes of light stacks (heaps of 8 to 32 MB) in 50 s took
336 ms at p50 and 1,813 at p99, with 4 cold starts, 1 failure and no wrong answer. During set-up [one stack lacked a seeded row](../bugs/fixed/missing-row-in-fleet-run.md): that run's app does the same on plain PostgreSQL, and 3,007 seedings under faults lost nothing.
[The journal](#wakes) has the method and its gaps.

Earlier commits also [lost 5% of their machines under load](#losing-machines-under-load), with 120 and 684 nodes. No answer was wrong, but overloaded nodes
refused later than 5 s, and three stacks of the larger run [stayed silent](../bugs/fixed/silent-stacks-in-fleet-run.md), probably for lack of a quorum.
