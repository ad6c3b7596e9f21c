# Paging the image, not mapping it

**Problem.** A wake must cost what the request touches, not what the heap holds. Mapping the image file privately would do that with no pager at all.

**Why not map it.** The prototype tried. After `MADV_DONTNEED` a mapped page holds the image's bytes instead of zeros, and Redis crashed in 6 runs of 6 on
`FLUSHALL`, `MEMORY PURGE` and a reload. From a cold cache it was no faster (prototype: 11 ms for Redis, 152 ms for Node). We did not build it again, for three more reasons.
The kernel would hand over pages unchecked. An incremental image would need a mapping for each of its extents: 9,000 for the reference app and 28,000 for Redmine, against a limit of 65,530.
And nothing would tell us which pages a wake used.

## The calls that userfaultfd cannot follow

The prototype left two holes: `MADV_WIPEONFORK` sends no event, and `MADV_REMOVE` sends the same one as `MADV_DONTNEED`. Reading the kernel's order of events gave a third:
`mremap` reports its move and its unmap separately, so another thread's move into the freed range can arrive between them.

| Option | Why not |
|---|---|
| Read the child's `smaps` after each fork | It is on the wake path of every new PostgreSQL connection, and the child can clear the flag first |
| Refuse the calls with `EINVAL` | Programs would behave differently after their first sleep |
| Load all shared memory before running | PostgreSQL's 128 MB of buffers on each wake |

Chosen: a seccomp filter holds these calls, the pager loads their range, and the call goes on. After that one rule covers them all: a page that was loaded once and faults again is zeros.
It also means that extents never move, so a process's state is two bitmaps over the image's own table, and a fork copies only those.

The twin test passed 100 seeds at once, which proved little until we took the guards out. Of 6 seeds, all 6 failed without the hold on `MADV_WIPEONFORK`, on `MADV_REMOVE` or on `mremap`.
Three failed without the check for areas that a fork did not inherit (`MADV_DONTFORK`, which V8 sets on its whole heap, and which sends no event either).

## Smaller decisions

- **Which userfaultfd belongs to which fork.** The event has no pid. A save write-protects one page through the process's `pagemap`, and sees which descriptor can lift that. It costs one page saved again.
- **Shared memory is compared by hash.** Write protection lives in a process's page tables, so a backend that wrote and exited would take the evidence with it.
- **A save never resets the protection.** Each is relative to the image that was restored, so a cancelled save needs no undoing. A repeat writes the same pages again.
- **Zero faults fill 128 pages** with the kernel's shared zero page. The prototype took 28,000 of them, one at a time, for a Redis reload.

## What a fault costs

`go test ./internal/pager -bench Fault`: serial random faults on a 1 GB heap, 8-core VM, Linux 7.3, 6,000 faults each.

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

Now a space remembers what its latest events took, and the child's own memory decides. An unmap is undone for the child, which finds out by itself if it lacks the area.
A discard is undone if a loaded page of its range is still in the child's page tables. `mremap` waits for its target as well as its source.

At first a discard was remembered until its range was filled again. That was wrong: `MADV_FREE` sends the same event and leaves the loaded page in place, so a much later fork brought back
pages that had been emptied for good in between. The twin missed it because it refills what it frees. Now all is forgotten once no event is under way.

Two cases remain, both in [images.md](../docs/images.md#limits): a discard that leaves no evidence, because no page of it was loaded or the copy falls between its report and its effect, and a node that dies between
reading a fork and handing its descriptor to the stub. These would close them, and none was built:

| Option | Why not |
|---|---|
| Hold `fork` or `MADV_DONTNEED` with the seccomp filter | A signal makes a held call fail with `EINTR`, which programs do not expect of either. The first would also have to load all that the child inherits |
| Mark every pending page in the page tables | Page tables for the whole heap on every wake |
| A second userfaultfd in each process, whose event holds the child back | More work for every process of a wake and for every fork, and it does not order a discard against the copy |
