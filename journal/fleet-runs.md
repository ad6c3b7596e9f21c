# The large runs

[docs/scale.md](../docs/scale.md) has the figures. The builds of the runs on many machines were not noted, so it names the commits that recorded them; each build was somewhat older.

## 827 machines

- Registration was stopped after four minutes, short of 400,000 apps. The 120-node storms before it ran while the test network was being enlarged, which is why machines began late.
- During set-up one stack lacked a seeded row. Its data is gone, so a lost write is not ruled out, but a fault in that run's reference app gives the same error: it skipped seeding if any row
  existed, and the benchmark repeats a failed `/seed`. The node logged a lost ownership and a failed forwarded request; the saved log does not say for which stack. On three local nodes, killing or
  pausing the owner during `/seed` reproduced the error 8 times of 8. In those trials, and 8 with an app that finishes the seeding, every batch that the app reported as committed survived.
- 5% of the machines were then destroyed and 22 cut off under load, but the clients' records were not collected before the machines went. Nothing is known of that part.

The runs led to [recovery](recovery.md), to [seeds that go first](membership.md), and to [queued deploys](directory.md#bulk-deploys).

## The lost stage again, on one machine

120 nodes in 60 network namespaces, with blackhole rules in a routing namespace between them. Three random machines would seldom strand one of 30 stacks, so the victims were a seed and two machines of one busy stack.

A rehearsal (`af0ad7e`, 1,327 apps, 150 s) gave no wrong answer either. Its one silent stack had lost two replicas; 23 apps were recovered, and one had lost all three. It found two faults:

- Its registration was aborted, and five names were left with no log behind them, for ever `unknown`. Making an app now outlasts its client.
- A node that was cut off reported the directory as merely slow, which would have kept a deploy retrying for ten minutes. Slow now needs a replica that answers pings.

The run proper was made once. Besides what the table says:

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

The run on 827 machines was driven by hand, step by step, and lost its last stage. A thousand machines can be had for about a quarter of an hour, so the next run had to need nobody.

| Question | Chosen | Against |
|---|---|---|
| How do machines agree on a stage? | By the clock. One that is late plays with the stacks that it has, and the shortfall is reported | Barriers wait for the slowest of a thousand, and need a coordinator that the faults spare |
| Who loads a machine that will meet a fault? | Another that meets none | A client that loses power forgets its open calls, and the checker then finds writes that nobody sent. A paused one times nothing rightly |
| Where is the history judged? | On the machine that recorded it; only verdicts travel | 2,800 requests a machine, with their logs and audits, are several times the 64 KB that can be fetched from each of a thousand |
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
