# What a wake and a sleep cost beside their pages

Topic: Speed under load. Cuts in what a wake and a sleep cost beside their pages. Stands: yes.

## The problem

All CPU for a wake, the idling after it and the sleep had to fall to 0.6 of release `c14f7b6`'s. This entry covers what is not paging: the rebuild, the sandbox, reading the processes' state, and Go's runtime.

The figures are milliseconds of CPU a stack, from `perf record -g` over two rounds of `tidelab bench cycle --quick --stacks 1 --burst 9` on 8 vCPUs of a very busy guest. Whole runs varied by a fifth,
so each change is judged by the samples in the code that it touches.

## What paid

| Change | Before | After |
|---|---|---|
| Redis ticks 4 times a second, not 10. Each tick reads `/proc/self/stat` with cold caches. Over 11 s awake | 22 | 10 |
| The node keeps its heap's slack through 20 s of quiet, not 10. It gave 96 MB back between bursts: the `madvise` | 9.6 | 0 |
| … and its own page faults, which took it again | 24 | 8 |
| … and the collector, which each trim runs | 14 | 6 |
| No sampling of allocations, which linking the profiler had turned on | 1.3 | 0 |
| A save takes files' names from `smaps`, not from a link each | 1.6 | 0 |

Redis at one tick a second would save 6 more. But a blocked command times out only at a tick, and job queues time their delayed jobs by that.

The sandbox pool's refill began 200 ms after the last claim, which in a burst is while the wakes still run. It now waits as a save does. That moves work and saves none, and we have no measurement of it.

**The whole did not show these gains.** On a guest that ran nothing else, we alternated three runs each of the same load with and without the ticks, the slack, the sampling and the refill:

| Median of four rounds | Without | With |
|---|---|---|
| Until the last answer | 157, 94, 98 | 93, 103, 108 |
| From then until the sleep | 143, 75, 67 | 46, 56, 56 |
| The sleep | 206, 130, 149 | 143, 175, 172 |
| All | 503, 299, 318 | 290, 336, 339 |

The first run without them waited 12 s for its host's processors. The idle phase is 10 to 20 ms cheaper, as the profile said. The other phases vary by more than that from run to run, and we cannot rule out
that a collection, which the trim used to do while idle, now falls into the sleep.

## What is left, and why

| Part | ms | What it is |
|---|---|---|
| Exit | 26 | Two thirds is unmapping. It shrinks only with the pages and page tables that a wake makes |
| `smaps` | 23 | About 2,000 mappings, most of them PostgreSQL's libraries in each of its processes. A quarter walks pages; most of the rest formats numbers that a save ignores |
| Freeze and inspection | 21 | Some hundreds of files in `/proc`. No line is over 3 |
| The rebuilt tasks | 19 | Forks 3, `mmap` 3, seccomp filters 3, opening files 2 |
| Sandbox | 16 | Network 4, stubs 4, mounts 3. No line is over 1.5 |
| The node's side of the rebuild | 7 | The plan is 2.2 |

| Idea | Would save | Why not |
|---|---|---|
| Build PostgreSQL's background processes after the answer | About 5 before the answer, none in all | Their timers run them anyway. Until it is built, a task has capabilities and the filter's secret, and runs a table that the tenant can write. So no tenant code may run meanwhile |
| Store the plan in the image | 2 | A table would then be trusted input, and depend on the stub and the uid |
| Read mappings with a BPF iterator | About 20 | It needs the kernel's type information and a program under the GPL, and `smaps` would stay for surveys and as the fallback |
| Read `maps`, and take the flags from the last image | About 10 | `madvise` can change a flag and leave no trace there. A lost `MADV_WIPEONFORK` repeats random numbers |
| Use a network namespace or a cell again | Up to 16 | A tenant would inherit another's sockets in `TIME_WAIT` and its counters |
| One deep goroutine stack, so that Go starts others larger | Copying stacks went from 7.2 to 3.2 | Built and removed: it costs an idle node a megabyte, for under 1% |

## Wrong guesses

- **Making sandboxes seemed to take 36 ms.** Half was spinning on the kernel's cgroup and `list_lru` locks, on a machine where other clusters kept 5,000 cgroups.
- **Go's scheduler seemed to take 70 ms.** That build had cgo, which cannot loosen its threads' timers, and `perf` followed the tasks, which makes each switch dearer. It was 57 without both.

## Memory that is not where the engine expected

Shenandoah maps its collection set just above address zero, where the stub lay, so such a JVM slept by a clean stop. The stub now lies in the engine's own range.

ZGC's heap is a memfd, which was saved whole with the descriptors, up to 128 MiB. A large memfd now goes to the pager like shared anonymous memory. But `read`, `fallocate` and a new `mmap` through
a descriptor do not wait for a userfaultfd, so one that is still open is loaded before the program runs. With 150 MB alive on a busy machine, ZGC was held for 550 to 740 ms, and the four other collectors for 9 to 27.
Serving it lazily would take a filter on every call that can name the descriptor.
