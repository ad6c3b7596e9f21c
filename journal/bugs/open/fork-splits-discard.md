# After a wake, a child that is forked during another thread's `MADV_DONTNEED` of several mappings can find only some of them emptied.

Status: open. Rank B10.

Noted by the developers, who are models, as what was left of [forks beside a move](../fixed/fork-beside-mremap.md).

**How it showed.** Over 300 such calls, 18 children and then 10 found the first mapping empty and the last one not. Without a sleep none did. Each mapping has either its old content or zeros, in a range that the program is giving up.

**Cause.** The kernel reports each registered mapping to the pager by itself, and drops its lock to do so. A fork can come between two of them, and its copy is then already made.

**Considered, not built.** Holding the call would let a signal [fail it](../fixed/held-calls-interrupted.md), and allocators make it all the time. Without the reports the lock is kept, but the pager learns of discards in V8's heap,
which has no markers, only by them, and a userfaultfd has them for all of its memory or none. Emptying the rest in the child would come too late: it runs as soon as its fork is read.

**A fix that we built and dropped.** We turned the reports off, and had every install look for its marker first, which would do for all but V8. The script then passed.
But a report is also what makes the kernel refuse a fill while a discard is under way, and a fill replaces an empty entry as readily as a marker. With one thread reading and another discarding just ahead of it,
17 of 2,539 discarded pages came back with their old content, against none of 32,244 with the reports. Allocators rely on those zeros, so that is far worse.

**A second one: stop the other threads.** The first report comes before anything is emptied. So a small pager of its own stopped all other threads with ptrace before it read that, and let them go after the last.
Each run had 200 discards of 32 mappings, a thread that forked and 50 in `epoll_wait`, on three busy cores.

| Two runs | Half-emptied ranges that children saw | A discard | `epoll_wait`s that failed with `EINTR` |
|---|---|---|---|
| Not registered | 0, 0 | 2.7, 2.9 ms | 0 |
| As now | 9, 12 | 4.3, 5.9 ms | 0 |
| Others stopped | 0, 0 | 9.4, 9.6 ms | 9,852, 9,802 |

It cures the bug, but each discard would interrupt every thread's wait, and stopping them took 3 ms. We dropped it.

**Why loading first does not help.** A sleep cannot see that a program will fork during such a call, and one registered mapping in the range is enough. So every process with threads would have to be loaded whole and not registered.
Nor can the pager mend the child: no request of a userfaultfd takes a page away from another process.

**Why it is still open.** Linux does not promise that a discard is one step: outside Tidewell another thread saw half of one 11 times in 1,000.

**Linux promises no more.** On plain Linux another thread saw half a discard 19 to 54 times in 1,000. A plain fork does not, but madvise(2) says only what holds after the call.

**Tests.** `TestAForkDuringADiscardFindsEachPageOldOrEmpty`. `TestAForkFindsADiscardWholeOrNotBegun` is expected to fail.
