# After a wake, a long chain of children that each fork the next can be killed for memory although they only read.

Status: partly fixed. Rank C6.

Noted by the developers, and reproduced at `5369cf9` by the tester of process images; all are models. It is known bug 29.

**How it showed.** 3, and 10, of 12 children were killed. By reading, a survey can likewise kill an app near its limit.

**Cause.** Each child gets its own copy of a page that its parent had not loaded, and the copies passed their bound of five times the limit.

**Fix.** Once the living forks of a process could take its limit in copies, it is loaded whole, and later forks share its pages. Loading beside it cannot keep up: no page
can be filled during a fork. So the forking thread is stopped with ptrace before its next event is read, until the load is over. The stop comes as the call returns, so it cuts nothing short.
Lifting the bound instead would let one app fill the node.

**Cost.** That one fork takes as long as reading the process's memory.

**What remains.** The count is for each parent, so a chain or tree of forks, in which each makes only one or two, still gets a copy each. A count for the whole tree would not help a chain:
a child would have to be stopped before its own first fork, but it has no pid until its event is read, and runs as soon as it is. Before Linux 6.11 the thread's id cannot be found, so it is not stopped.
Two more ways were weighed, by reading. Tracing the parent's forks comes too late, since the kernel decides that before it copies. Freezing the cgroup would catch the child, but ends other threads' `epoll_wait` with `EINTR`.
We did not repeat the kill by a survey, which leaves a tree near its limit uncut.

**Tests.** `TestManyForksShareWhatTheirParentLoadsForThem`. What remains is `images/known29_forks_killed.py` in `test/known`, expected to fail.
With a table of 150 MB it passed on a quieter machine, probably because the app was [loaded whole](../../design/choosing-whole-loads.md). Its 200 MB are too near the limit for that.
