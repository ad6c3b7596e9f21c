# After a wake, `/proc` shows new start times to an app that uses neither Java nor psutil, so code that knows a process by that time takes it for another.

Status: fixed. Rank B10.

Found at `5369cf9` by the tester of process images, a model.

**How it showed.** Java's `destroyForcibly()` did nothing. psutil's `terminate()` raised `NoSuchProcess`.

**Cause.** Both signal a process only if its start time is the one that they remember, and a restored process has a new one.

| Option | Verdict |
|---|---|
| Set the time | No call does |
| A time namespace | It shifts start times by the boot clock's offset, so that clock would run back. And all restored processes start together |
| Stop such an app cleanly | The first fix, for Java. The app [booted at each wake](../fixed/java-child-boots.md) |
| Mount a copy over `/proc/PID/stat` | Its state and counters would stand still |
| **Mount a file that the node serves there** | Chosen |

**Fix.** If a process of the tree maps psutil or the JVM, a save has the stub read all start times as the tenant sees them. The wake covers each `stat` file with a FUSE file,
which gives the kernel's text of the moment with the old time in it (`engine/starttime`). The kernel removes a cover when its process is reaped. Earlier releases skip the times.

**A wrong guess.** The covers first went on when the rebuild was over. An app that polled psutil without pause had such a file open at most sleeps, and read the new time through it.
They now go on before any file is opened. We also left out a JVM with no child, until a tester showed that it then takes itself for dead in `ProcessHandle.current()`.

**What it could harm.** A node that is killed while it reads its own FUSE file never exits, so it reads a copy of `/proc` without covers. We killed one under an app that polled: nothing was left.
After 25 sleeps each of three psutil apps the node held no FUSE descriptor. `ps` and `df` are as before. A wake that cannot mount the covers boots.
An app that still had the file of a reaped process open [slept by a clean stop](../fixed/reaped-stat-open-boots.md).

**Cost.** On a busy machine a wake took 38 ms against 37 with one child, and 61 against 43 with 40. Reads of those files go through the node, which keeps a thread or two for each such app that is awake.
A tester's app with a fifth of a processor, which polled psutil without pause, got 2,000 reads in 5 s against 17,000, and cost the node a quarter of a core [outside its limit](../open/stat-reads-escape-cpus.md).

**What that left.** Other programs that remember a start time, and `/proc/PID/task/TID/stat`. A save cannot see what a program remembers. Covering every app would add a file system to every wake,
and put the node in the way of common calls such as Node's `process.memoryUsage()`.
We considered asking the kernel's cache of names whether the app has ever opened such a file. The kernel drops those entries under memory pressure, so the same app would keep its times only on some days.

**The whole fix.** A program can remember only what it has read. A fanotify mark on each sandbox's `/proc` reports opens, and a save keeps the times of exactly the `stat` files that were opened or are covered already, threads' too.
The guess about Java and psutil is gone. A mark costs about 20 µs, beside the rebuild. Idle Node, Python, Ruby, PHP and Java open none; Redis opens its own for its size, and is left out.
A Node app that calls `process.memoryUsage()` now gets a cover.

The plan was to read the queue only at a save. But Linux allows 128 groups, so a node has one, and its 16,384 events are shared and keep their mounts alive. So the node reads it every 20 ms while there are any.
After an overflow, or with no group to be had, all files are covered. A thread's file by the unlisted name `/proc/TID/stat` is not.

**Tests.** `TestStartTimesThatWereReadAreKept`, `TestOnlyStatFilesThatWereOpenedAreCovered` and `TestAStatFileWithAKeptStartTimeFollowsItsProcess`.
