# After a wake, a child that is forked during another thread's `MADV_DONTNEED` of several mappings can find only some of them emptied.

Status: open. Rank B10.

Noted by the developers, who are models, as what was left of [forks beside a move](bug-fork-beside-mremap.md).

**How it showed.** Over 300 such calls, 18 children and then 10 found the first mapping empty and the last one not. Without a sleep none did. Each mapping has either its old content or zeros, in a range that the program is giving up.

**Cause.** The kernel reports each registered mapping to the pager by itself, and drops its lock to do so. A fork can come between two of them, and its copy is then already made.

**Considered, not built.** Holding the call would let a signal [fail it](bug-held-calls-interrupted.md), and allocators make it all the time. Without the reports the lock is kept, but the pager learns of discards in V8's heap,
which has no markers, only by them, and a userfaultfd has them for all of its memory or none. Emptying the rest in the child would come too late: it runs as soon as its fork is read.

**Test.** `images/fork_splits_discard.py` in `test/known`, expected to fail. It is a race.
