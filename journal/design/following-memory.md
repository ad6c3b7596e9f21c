# Following a woken process's memory without holding its calls

Topic: Memory. Markers in the page tables follow forks and moves. Stands: yes.

**Problem.** Small programs could tell that they had slept, in five ways. All but the last two came from the design in [paging.md](paging.md).

| What a program saw | Cause |
|---|---|
| A `munmap` or `mmap(MAP_FIXED)` that failed emptied its range | The kernel queues the unmap event before it checks seals and limits, and sends it whatever the result |
| `fork` and `mremap` failed with `EINTR` | A call that seccomp holds is interruptible until the listener has received it. Guessing from the handlers at the wake missed those set later |
| A fork from code that was loaded after the wake killed the part | The filter knew forks by the caller's address |
| Workers that fitted their limit were killed after a wake | Each gets a copy of what they shared |
| `MADV_DONTNEED` on a private file mapping gave zeros; a dead owner's robust mutex stayed locked | Such mappings came back anonymous; the kernel does not wait for a pager on behalf of an exiting thread. Found by going through the documented limits, and by reading `handle_userfault` |

## No hold is safe from signals

A filter cannot be removed, cannot read memory, and is inherited. So any call that it holds can fail for as long as the process lives.

| Option | Verdict |
|---|---|
| `SECCOMP_RET_TRACE`, which waits killably | Needs a tracer on every thread, and then every signal stops there. Go preempts with signals |
| Hold only while no handler lacks `SA_RESTART` | That was the design. `sigaction` can come at any time |
| A second userfaultfd as a gate for forks | It holds after the copy, which is too late for markers. `MADV_WIPEONFORK` would need `smaps` at each fork |
| Mark a large process at its first event | There is no peeking, an unmap or move has happened by then, and allocators send one in many wakes |
| **Mark every process at the wake, and follow `mremap` by its events** | Chosen |

It is not free. `go test ./internal/engine/pager -bench Mark`, a 1 GB heap, alternating, on a busy 32-vCPU guest:

| | CPU a wake, ms | Wake, ms | First fork, ms |
|---|---|---|---|
| Markers at the first fork (`c14f7b6`) | 7.7, 6.1, 4.2 | 8.6, 5.9, 4.5 | 14.9, 11.9, 11.1 |
| Markers at the wake | 21.1, 16.1, 14.4 | 10.7, 7.4, 6.1 | 12.5, 9.3, 9.6 |

Processes under 64 MB were marked at the wake before, and V8's heap still is not. In return a tree has one filter and not one for each process, and a `realloc` of a large buffer no longer loads it.

With markers everywhere, an unmap can be a mere hint: its pages are *doubted*, and the first fault that meets a marker there takes that back.
At first every install looked for its markers, which also covered guard regions and `SHM_REMAP`. That cost a call for each install, and a save had to scan every marker.
Now those two are held again (the C library's one use of guard regions survives a failure), and a process is asked only after a move or a wrong doubt.

## Moves that overtake each other

`mremap` reports after it has dropped its lock. Thread 1 moves A to B, thread 2 moves C into the room at A and reports first. Read in that order, the events say that C went to B.
This is likely, not exotic: dropping the lock wakes thread 2, which may take thread 1's processor.

We first designed a log of events, to be solved against the markers when no event is under way. Markers say that a page is there, not which one, and each rule left a case of three
calls that could only be answered by killing the part. We did not build it. What made it simple is that a mover is still held after its move is read: it must report the unmap of its source.
So the pager can look at the other threads at leisure. `/proc/TID/syscall` and `wchan` show exactly which of them wait to report an `mremap`, and from where, or a fork. A running thread is watched
until it blocks or has run for a millisecond. Only moves that involve pending pages pay for this.

`movers.c` (six threads on two processors, buffers of one size) found our two mistakes within seconds:

| Mistake | Runs that failed |
|---|---|
| A move's unmap was matched by its start. A neighbour that grew into the room and shrank again sends one with the same start | 7 of 10 |
| `MREMAP_DONTUNMAP` reports no unmap, so its thread is not held, and its next move looks like an earlier one. Asking whether the range is still registered did not help | 36 of 36 |

That flag is now held by the filter. Hardly any program uses it without a userfaultfd of its own, which the sandbox refuses.

## Copies of shared pages

| Option | Verdict |
|---|---|
| Load the common pages in the parent before it forks | The wake would read the whole preloaded heap |
| Map a common memfd privately | `MADV_FREE` and `MADV_WIPEONFORK` fail on it, and it is the dearest way to install a page |
| KSM | A setting of the whole machine, and it merges too late to prevent the kill |
| Raise the limit by all that could be copied | The tenant could spend that on its own memory, and a leak would never be stopped |
| **Raise it by the copies that are loaded** | Chosen. They are counted from bitmaps, once for each 128th of the limit that comes in, so an ordinary wake never counts |

The node still pays for the copies. So they are bounded, and a tree that could pass the bound sleeps by a clean stop.

## What is left

Calls on V8's heap, and a few rare ones, are [still held](../bugs/fixed/held-calls-interrupted.md). [Forks beside a move](../bugs/fixed/fork-beside-mremap.md) and the reliance on
[a name in `wchan`](../bugs/fixed/pager-follows-spawned-child.md) were dealt with later.
