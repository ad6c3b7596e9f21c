# A socket's peer comes back; inode numbers cannot

Topic: Saving and waking processes. A stand-in with the old pid makes each Unix socket again, but nothing in Linux chooses an inode number.

**The problem.** After a wake `SO_PEERCRED` named the builder, so a server that knows its clients by pid took them all for one stranger. And `fstat` on an open file gave other numbers than before.

## The peer's pid

No option sets it. The kernel notes who calls `socketpair`, `listen` or `connect`.

| Option | Verdict |
|---|---|
| Each restored process makes its own sockets | They would have to be passed to every other holder, and the maker may have exited |
| **Before the tree is forked, a `vfork` of the builder takes that pid, makes the calls, and exits** | Chosen. It shares the builder's descriptors, and the socket keeps the number |

Calls in a row by one maker share a stand-in, so the usual cost is one `vfork`, and none without Unix sockets. A save asks through the stub: to the node, an earlier stand-in's pid matches no process.

**What is left.** `SO_PEERPIDFD` refers to the stand-in, which has exited. A pair can hold only one pid, so a connection whose listener is gone is remade through a passing one, whose abstract name it then has.
Older images did not record the pid. The test is `TestStateSurvivesSleeps`, case `pids_of_unix_peers`.

## Inode numbers

In `/data` the node is the file system, and keeps them. Pipes, sockets and memfds draw theirs from counters of the whole machine. A `tmpfs` counts up from its mount, so making and deleting
files could reach the old number, at a cost to the wake for every file that the app ever made. But a file is known by device and inode together, and the device is whichever was free.
Serving `/tmp` and `/app` through FUSE would keep both, and put the node in the way of every open. So would a disk file system on a loop device with a chosen number, as `/data` has, whose blocks would have to be saved and moved with each image. Neither was built. So this is a stated limit.
