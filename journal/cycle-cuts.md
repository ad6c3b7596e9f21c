# A cheaper cycle, and why a burst leaves cores idle

**Problem.** All CPU for a wake, its idling and its sleep was 0.73 of `c14f7b6`'s, and had to be 0.6. [The last cuts](cycle-overhead.md) had not shown in the whole.
A profile of `5369cf9` (8-core VM, `cycle --quick --stacks 1 --heap-mb 512`) gave 143 ms until the answer, 96 idle and 206 for the sleep. Outside paging no line was over 23.
So we looked for work that need not be done at all.

## The whole

The same commit without and with the changes below, in turn on a quiet guest: `cycle --quick --cores 8 --stacks 1 --heap-mb 256 --burst 12 --wakes 96 --idle 4s --rest 1s`. Each figure is the median of eight rounds.
The third run without them and the second with them waited 20 s for their host's processors.

| For one stack | Without | With | Floor, [estimated](sleep.md#the-roofline-of-a-sleep) |
|---|---|---|---|
| Until the last answer, ms | 89, 90, 132 | 91, 97, 90 | 58 |
| From then until the sleep | 38, 36, 52 | 28, 35, 30 | |
| The sleep, its copy and its clean-up | 147, 171, 185 | 117, 136, 119 | 47, without the log and Go's runtime |
| **All** | **285, 311, 391** | **231, 269, 240** | |
| Written, MB | 9.3, 10.7, 10.0 | 6.4, 6.0, 5.8 | |

That is about 0.8. **The wake itself did not get cheaper.**

With the day's other changes too (`a7e3809`), `cycle --quick` on an 8-core VM took 488, 388 and 513 ms, in turn with `c14f7b6`'s 819, 876 and 798.
The pairs are 0.60, 0.44 and 0.64, so the limit of 0.6 is met by the medians and with no room. The goal of 150 ms is far off.

## What each change gained

Milliseconds a cycle in the code that the change touches, from one `perf record -a -g` of 160 cycles before and one after, unless the row says otherwise.

| Change | Before | After |
|---|---|---|
| Autovacuum leaves `template1` alone: the idle phase's mean, in three runs in turn as above | 75, 89, 84 | 43, 43, 47 |
| … the whole cycle's median, which passes over the rounds that it hits | 246, 278, 263 | 259, 254, 246 |
| A restored PostgreSQL is saved from `maps` | 21.6 | 11.2 |
| A standby keeps its hot files while half is live, and records move in batches of 512 | 14.6 | 11.4 |
| … what the standby writes in `TestAStandbyWritesLittleMoreThanItIsSent`, over what it is sent | 6 | Under 2 |
| One stream for a stack's three images: handshakes on both sides | 4.7 | 1.6 |
| A manifest says that it needs no compaction; the standby reads its base's manifest once | 24.6 | 20.9, with the rest of the standby's work and of pruning |
| A stream writes eight TLS records at a time: CPU seconds for 2 GB in `BenchmarkStream`, six runs in turn | 5.0 to 6.5 | 4.5 to 5.7 |
| Less garbage, fewer threads and goroutines in a save; the app's cgroup is mounted in the pool | Not measured alone | |

**`template1`.** The idle phase of some rounds cost three times that of others, and its profile had `RelationCacheInitializePhase3` and `heap_vacuum_rel`. Autovacuum visits every database that has
statistics once a minute, and `initdb` leaves some for `template1`. So every second worker was for a database that nobody can change. It faulted PostgreSQL's memory in, read cold catalogs
through FUSE, and at its first visit rewrote a dozen tables, which were then replicated, saved and copied. A new cluster now starts without statistics. The app's database is visited as often as before,
and wraparound is watched in all. These databases were young, so much of the gain is that first visit, which comes only once. An existing cluster keeps the visits until a recovery drops its statistics.

**`smaps`.** PostgreSQL was four fifths of it: six to ten processes of 240 mappings, at 1.5 ms each against 0.3 for `maps`. The earlier entry rejected `maps` because advice leaves no trace there.
The way round is to make advice impossible. If an image has no mapping with such flags, the tree is restored under a filter that refuses the calls which set them, as an older kernel would.
An app could notice that, so only the database gets it. Which file mappings have pages of their own now comes from `PAGEMAP_SCAN`, which took back 2.5 ms of the gain at first.

**The standby.** It rewrote its working set every third sleep, by the home's rule. That rule pays for fewer reads at the next wake, and a standby seldom has one. A wake there now takes up to six reads
a piece in place of two; we have not timed that. Its first save goes back to a base and a delta.

A fleet run then showed an older fault: the clean-up after a copy removed every image but its own and the one that the log had named a moment before. Two that ended together removed each other's.
It now removes only older images.

## A burst is not bound by processor time alone

Bursts of 32 light stacks on 8 cores took 67 to 85 ms of CPU a wake once trained, which would fit in 350 ms. They took 415 to 516, with the cores 65% busy. The disk had few requests in flight.
A scheduler trace showed 15 to 25 threads runnable beside two or three idle cores: this guest's kernel wakes a thread where it or its waker last ran, and up to 19 queued on the core that takes the disk's interrupts.
Waking an idle virtual processor is dear too. Eight busy loops lost 2% of their time to the host, and our runs a quarter or more. In a cycle, 71 of 471 ms were samples at a wake-up or a switch.

So fewer threads should sleep and wake. What can be set from outside did not help:

| Tried, in turn within one run | Result |
|---|---|
| 8 or 16 scheduler slots for 32; threads pinned to one core, to two, or away from the disk's; `SCHED_BATCH` | Nothing shown. The host's noise moved a burst between 450 and 3,800 ms. Pairs of cores were better in 12 of 16 rounds, so try them on a quiet machine |
| 50 µs of timer slack for all but Go's monitor, and 4 ms for that; 400 lone wakes | Medians of 93 to 104 ms against 87 |
| The same, and 24 slots for 8, on two cores; 480 wakes in bursts of 3 | 172 to 175 ms against 179 |

## Also tried, or weighed

| Idea | Result |
|---|---|
| Huge pages for Go's heap | Go's own time fell by 14%, but so did everything else in that run |
| A read buffer under a stream's TLS | Within the noise |
| Sorting the spans' starts and ends as plain numbers | Slower: 1.2 ms against 1.0 |
| A BPF iterator for every app's mappings | Would save perhaps 5 ms more, and more for large heaps. It needs a program under a licence that the kernel accepts, which is not a question of engineering |
| Empty stand-ins for the two dozen libraries that PostgreSQL loads only for other kinds of login | About 12 ms, a third of it in the wake, by our estimate. But they would have to be generated for each build and kept with the images, and a client can ask for GSS |
| Forking stubs from a stub | About 5 ms, outside the wake. All cells would share the filter's secret |
| Idle loops that keep virtual processors awake during a wake | It buys time with CPU, which is what is short |

## What is left

In a wake of 77 ms, the rebuild is 21: the tasks 10.5 (forks 2, `mmap` 2), the plan and its launch 5, mapping files 3. No line of it is much over 2. With Redmine, Gitea, the JVM and forked Ruby, a sleep's
largest parts are new bases at the home, learning the working set, the exit and compaction. The first and last are mostly small reads.
