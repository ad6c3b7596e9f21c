# Paging the image, not mapping it

Topic: Memory. Images are paged in through userfaultfd, not mapped. Stands: yes; following-memory replaced most held calls.

**Problem.** A wake must cost what the request touches, not what the heap holds. Mapping the image file privately would do that with no pager at all.

**Why not map it.** The prototype tried. After `MADV_DONTNEED` a mapped page holds the image's bytes instead of zeros, and Redis crashed in 6 runs of 6 on
`FLUSHALL`, `MEMORY PURGE` and a reload. From a cold cache it was no faster (prototype: 11 ms for Redis, 152 ms for Node). We did not build it again, for three more reasons.
The kernel would hand over pages unchecked. An incremental image would need a mapping for each of its extents: 9,000 for the reference app and 28,000 for Redmine, against a limit of 65,530.
And nothing would tell us which pages a wake used.

## The calls that userfaultfd cannot follow

Most of the holds on this page were later removed: see [following-memory.md](following-memory.md).

The prototype left two holes: `MADV_WIPEONFORK` sends no event, and `MADV_REMOVE` sends the same one as `MADV_DONTNEED`. Reading the kernel's order of events gave a third:
`mremap` reports its move and its unmap separately, so another thread's move into the freed range can arrive between them.

| Option | Why not |
|---|---|
| Read the child's `smaps` after each fork | It is on the wake path of every new PostgreSQL connection, and the child can clear the flag first |
| Refuse the calls with `EINVAL` | Programs would behave differently after their first sleep |
| Load all shared memory before running | PostgreSQL's 128 MB of buffers on each wake |

Chosen: a seccomp filter holds these calls, the pager loads their range, and the call goes on. After that one rule covers them all: a page that was loaded once and faults again is zeros.
It also means that extents never move, so a process's state is a few bitmaps over the image's own table, and a fork copies only those. Markers have since replaced the hold on `MADV_WIPEONFORK`.

The twin test passed 100 seeds at once, which proved little until we took the guards out. Of 6 seeds, all 6 failed without the hold on `MADV_WIPEONFORK`, on `MADV_REMOVE` or on `mremap`.
Three failed without the check for areas that a fork did not inherit (`MADV_DONTFORK`, which V8 sets on its whole heap, and which sends no event either).

## Smaller decisions

- **Which userfaultfd belongs to which fork.** The event has no pid. The pager registers a spare page through each descriptor in turn, and sees in the process's `pagemap` which one shows.
- **Shared memory is compared by hash.** Write protection lives in a process's page tables, so a backend that wrote and exited would take the evidence with it.
- **A save never resets the protection.** Each is relative to the image that was restored, so a cancelled save needs no undoing. A repeat writes the same pages again.
- **Zero faults fill 128 pages** with the kernel's shared zero page. The prototype took 28,000 of them, one at a time, for a Redis reload.

## What a fault costs

`go test ./internal/engine/pager -bench Fault`: serial random faults on a 1 GB heap, 8-core VM, Linux 7.3, 6,000 faults each.

| Variant | µs a fault | Of that, in the pager |
|---|---|---|
| Sleep in `epoll_wait` | 121 | 73 |
| Poll for the next fault | 96 | 67 |
| Poll for the disk's answer (AIO ring) | 120 | 71 |
| Both | 96 | 68 |
| Program and pager pinned to one CPU | 97 | 89 |

Only polling for faults was kept; the others were throwaway patches. Pinning gains the same, but a program can see its affinity and passes it on to its children.
We expected polling the disk to save a wake-up too. It saved nothing.

The shipped poll goes through `epoll` and yields. On a 32-core machine with Linux 6.18 this benchmark showed no gain from it (137, 165, 190 µs against 144, 163, 177), while a Node request for 500 new
records did (181, 203, 178 ms against 204, 224, 214). It costs about 6 ms of CPU a wake, so it runs only while no other stack is faulting.

## Events that overtake a fork

The kernel reports a fork only after it has copied the address space. Another thread's `munmap`, `mremap` or `madvise` can be reported in between, and the child
then started from a state in which those pages were void: it read zeros. A stress test of 2,048 calls against a forking thread never hit it. A second userfaultfd
in the test program, which holds the fork at exactly that point, hit it every time for all three calls.

So a space remembers what its events took. A child gets all of it back, and before anything is filled the pager decides what it keeps. The first rule was
that a discard is undone if a loaded page of its range is still in the child's page tables. It had these holes, and a test fails on each:

| Hole | What the child saw |
|---|---|
| The range had no loaded page | Zeros, from a call that had not begun when it was copied |
| Only 256 events were remembered. That is more than a process has threads, but one thread in a loop will do | The same |
| The copy fell between the discard's report and its effect, and the pages in memory were new ones | Half of the range. A plain race of two threads found this in its ninth range |

An earlier mistake went the other way: `MADV_FREE` sends the same event and leaves the loaded page in place, so a much later fork brought back pages that had been emptied for good
in between. The twin missed it because it refills what it frees. Any later call on a range now ends the search for its pages.

### What is legal

Natively the two calls exclude each other. Zeros are right if `madvise` had begun when the copy was made, the old content is right if it had not returned, and while it is under way
either is. The two cases that must be told apart are "copied, then discarded" and "discarded, then copied". Both give the same events in the same order. The second is everyday
(`free`, then `fork`), so killing the part whenever in doubt was no answer.

| Option | Verdict |
|---|---|
| Hold every `fork` or `MADV_DONTNEED` with the seccomp filter | A signal makes a held call fail with `EINTR`, which programs do not expect of either. A shell gets `SIGCHLD` as it forks a pipeline |
| A second userfaultfd, whose count of events says that a fork is under way | A second round trip for every fork, and the answer is stale by the time of the read |
| Look at the threads in `/proc` before each read | A read for each thread and event, and a fork's pid is not known |
| A clock in the address space | Shipped first, and last in `5a566da`. Not exact |
| A marker for every pending page in the page tables, so that each is its own evidence | Exact, but it costs what the heap holds |
| **Markers, and for a large process only once it forks** | Shipped |

### The clock

`UFFDIO_REGISTER` changes an address space even while events are under way, so the pager counted in Gray code on spare pages, while the sender waited in the queue. The child's copy of the count gave the order.
It added 10 µs to a `madvise`, and nothing to a wake. But a read cannot be undone and there is no peeking, so "the sender waits" rested on `poll`, which also reports faults, and a signal can withdraw a fault.

| What was wrong with it | Test |
|---|---|
| `mremap` grew in place over another thread's unmap, and a fork followed before that was read: the child had the old content | `regrow.c`: wrong in 2 runs of 2 |
| After 256 later discards, a `madvise` that had yet to take effect showed in part | `lazyfree.c crowded`: wrong in 4 of 4 |
| With signals the order could be unknown, and the part was killed: 2 runs of 40 at 1,000 signals a second, 15 of 20 at 20,000 | `race.c signalled`: failed in 1 of 4 |
| Two withdrawn faults in a row could have passed for a waiting sender, and given a child zeros | Never seen, and we could not exclude it |

### Markers

Write protection on an empty entry leaves a marker, which a fork copies and `MADV_DONTNEED` drops under the same locks as a page. A child's pid is not known, so its markers cannot be read. But `UFFDIO_ZEROPAGE`
fails on a marker and `UFFDIO_COPY` does not: the pager offers zeros first, and copies the content if they are refused. The first marking of a node checks that the kernel still does so. `MADV_DONTFORK` and `MADV_WIPEONFORK` then need no care at all.

Marking takes 8 ms a GB and tearing down 6 (a C program, Linux 7.3). Through `PAGEMAP_SCAN` the marking takes 6. The first version marked every process at the wake.
`tidelab bench lone --runtimes python,go --stacks 2 --wakes 50 --idle 0s --rest 300ms`, 1 GB heaps, 32 cores, Linux 6.18, alternating:

| | p50, ms | CPU a wake, ms |
|---|---|---|
| The clock (`5a566da`) | 47.0, 42.1, 39.2, 41.0 | 106, 99, 103, 118 |
| Markers at every wake | 45.0, 46.4, 39.3, 39.9 | 115, 120, 113, 112 |

The wait hid it, but a storm is short of CPU, and the cost grows with the heap. Ways to spare the large processes, most of which never fork:

| Option | Verdict |
|---|---|
| Mark at the first event | Allocators send one in many wakes, and then a request waits for it |
| No markers until a fork, and kill if that fork is in doubt | `free` and then `fork` is in doubt whenever the pager is off the CPU in between |
| Hold only the forks that are called from the large process's own code, if its handlers restart calls | Chosen. A program that it starts has its code elsewhere. |

A server's master has its workers' code, and gunicorn's handles `SIGCHLD` without `SA_RESTART`. At first such a tree was marked at the wake (`04cd8e5`), which spared the reference app in Python nothing:
the same command gave a p50 of 46.7, 43.9, 42.0 and 40.8 ms against the clock's 42.9, 40.4, 38.3 and 40.0, and 109 to 113 ms of CPU against 93 to 99. A chain of filters can have only one listener, so in a tree with
a large process each process now installs its own, after forking its children.
The worker's inherited handlers for `SIGTTIN` and `SIGTTOU` kept it marked even so, until the terminal's signals counted as rare.
With that (`75e4fe8`, less the other changes since `5a60578`), `--db-mb 32 --wakes 30` on 4 vCPUs of a busy guest with Linux 7.3 shows no cost:

| | p50, ms | CPU a wake, ms |
|---|---|---|
| The clock (`5a60578`) | 62.9, 58.6, 52.5, 49.1 | 114, 110, 108, 97 |
| Markers at the first fork | 62.4, 56.3, 52.7, 50.9 | 111, 100, 103, 102 |

Every event of another thread stops the marking. While the retries backed off to 10 ms, a fork with 8,192 runs of pages beside a thread that kept discarding was held for 1.0 to 1.5 s in four runs of five.
They now start afresh after any progress: 29 to 81 ms. Under the race detector that still starved, because a retry listed its runs before its first call, and the next event was always sooner. It now marks each run as it finds it.

### What is left

A `madvise` that is under way can show in part. With these events on, the kernel drops its lock between mappings, so the loaded pages of the first are gone whatever a pager does.
The same holds if a process gets its markers between a `madvise`'s report and its effect. Each page holds its old content or zeros, in a range that the program has given up.

## A fork as the node dies

The read of a fork event makes the child's userfaultfd and lets the child run. If the node dies before the stub has a copy, the descriptor closes and the child's missing pages become zeros.

| Option | Verdict |
|---|---|
| The stub does the read | Nothing tells beforehand that a message is a fork, so every fault would go through the stub |
| A helper that shares the node's descriptor table | It also keeps the node's ports, locks and FUSE connections. Parts that wait for FUSE then cannot die, and a restart finds its ports taken |
| `SIGKILL` from a pipe with `O_ASYNC` that closes first | It reaches one process group, and PostgreSQL's children leave theirs. Killing the stub is worse: it closes its copies before its namespace dies |
| A second event that holds the child back | A round trip more for every fork |
| **Show that nobody can find out** | Chosen |

A descriptor table is released by the last thread that uses it, so by then the node runs no code. A sandbox has no network device and no writable mount but memory and the node's FUSE, and its output is a pipe to the node.
`TestNothingLeavesAForkThatOutlivesItsNode` stops the stub, kills the node at that step, and waits until the child has read zeros and tried its client, its log and `/data`. It also fails if a sandbox gains a device or such a mount.

The same window was open with the node alive, which is worse: if the stub was dying, the pager closed the descriptor that it could not hand over. It now keeps it until the tree is dead.

## Found by reading the kernel

We read Linux 6.12 for every way that a page can come or go unannounced. The first four were reproduced before they were fixed.

| Path | What a process saw | Now |
|---|---|---|
| `remap_file_pages` makes an unregistered mapping, with no event | Zeros in shared memory | Held by the filter |
| `shmat` with `SHM_REMAP` unmaps with no event | The old content, once a neighbour grew over the place | Held by the filter |
| With `shmem_enabled=always`, a write to a memfd allocates 2 MB | Zeros around the pages that a held call loaded | The pager copies through a mapping of its own |
| An unmap was undone for every fork until a moment without events | The old content, in an area that `mremap` had put there | That area has no markers |
| A fill looks for its area before it checks for events the second time | "Unmapped" could void a page that a fork under way still had | The fork's own markers decide |
| A seccomp listener's `poll` reports an error if a signal interrupts it, and Go's poller then gives the descriptor up | Every later held call hung. A test that signals the node's threads reproduced it | A thread of its own takes over |

## Markers and forks as built

userfaultfd reports `fork`, `munmap`, `mremap` and `MADV_DONTNEED`, but out of order between threads, and also when the call has failed. So events are only hints.
Each page that has not come in has a **marker** in the page tables. The kernel copies, moves and drops a marker just as it would the page, and a process gets the
image's content only where it has one. Before a move is followed, the process's other threads are asked through `/proc` what they have yet to report.
A child that was forked beside a move is served once that move has been read, and its own markers say whether it has it. On a kernel whose `wchan` does not show
where threads wait, a wake loads all memory first. A part that meets a marker whose page is not known is killed.

Markers take about 10 ms of CPU and 2 MB of page tables for each GB, and add 1.5 ms to its wake (`go test ./internal/engine/pager -bench Mark`, 32 busy vCPUs, Linux 7.3).

V8's heap has no markers, since it is too scattered and forks leave it out. Nor has shared memory, which is loaded at the wake, except for PostgreSQL's. On those two, a seccomp filter
[refuses the calls](../../docs/compatibility.md#memory-calls) that could not be followed.

**Forks** of a paged part each get a copy of the pages that they shared before the sleep, as they touch them. The part's [memory limit](../../docs/apps.md#limits) grows by those copies, and shrinks within seconds of their exit.
Once the living forks of one process could take its limit in copies, that process is loaded whole, and its next fork waits for that. Later ones share its pages.

One test runs seeded random sequences of these calls across sleeps, against a twin that never sleeps. In others, several threads make them and fork at once:

    go test ./internal/engine/pager -run 'Twin|Threads' -twin.seeds 100
