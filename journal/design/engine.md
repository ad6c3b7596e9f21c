# Our own engine, not CRIU

Topic: Saving and waking processes. Our own engine instead of CRIU; processes rebuild themselves without ptrace. Stands: yes.

## The problem

A wake has about 50 ms for three programs, and a hot node takes 40 wakes in its first second.

## Why not CRIU

These figures are the prototypes' (32-vCPU EPYC guest, Linux 7.3, image out of the page cache, medians to the first
verified answer). CRIU was not run again beside the finished engine.

| | CRIU 4.1.1 eager | CRIU 4.1.1 lazy | Prototype engine |
|---|---|---|---|
| Redis, 100 MB | 161 ms | 75 ms | 10.5 ms |
| Node, 1 GB, 300 unseen objects | 770 ms | 407 ms | 91 to 174 ms |
| Eight such Nodes at once | 4,648 ms | 885 ms | not tried |
| PostgreSQL | could not dump | could not dump | 28 ms |

Debian 12's CRIU did not start on that kernel. Debian 13's dumped no TCP listener, and no process of another uid without
`CAP_SYS_RESOURCE`. CRIU also has no working set, and no way to rebuild a tree now and run it later without holding a
process of its own, which is how the database is made ready while the app is.

The price of our own engine is that every kind of kernel state is ours to get right. So the rule is to refuse by name
what is not understood, down to an unknown flag in `smaps`, and to sleep by a clean stop.

## Restore without ptrace

The prototype restored under ptrace: a locked thread in the node stepped each process through several tables, and waited
for a trap after each. It also waited on pid -1, which a node with many restores and `os/exec` cannot do, and a tree that
was rebuilt ahead of need would have kept that thread.

We gave the table runner branches, an atomic add and `rt_sigreturn`. With those, forks, barriers and the final load of
registers are table entries too. The node writes one table, serves a few messages and opens a futex. We did not build the
ptrace version again, so there is no like-for-like figure: the choice was made for its shape. In a real wake on a quiet
machine the tasks of Node take 2.8 ms and those of Redis 2.5 ms.

It has two costs. The engine must restart interrupted system calls itself, since `rt_sigreturn` does not. And the table
stays mapped in the tenant, so the secret that passes the seccomp filter is wiped from it first.

Saving still uses ptrace, as nothing else reads registers. All processes take each step together, so a tree needs five
rounds whatever its size. Stops are polled: a blocking wait cannot be abandoned, and never returns for a leader whose
killed threads are unreaped.

## What went wrong

- **A newer kernel hid a mistake.** The stub first fetched the node's descriptors with `pidfd_getfd`, which needed no code
  in the runner. Every test passed on Linux 7.3. On 6.18 nothing could even start: the call is refused towards a parent
  pid namespace. Descriptors now travel as `SCM_RIGHTS`, and the stub holds no handle on the node.
- **`/proc/self/cmdline` was sometimes empty after a wake.** The kernel reads it without waiting for a userfaultfd. It
  showed only when the page had not yet come in, so only when tests ran side by side. The leader now touches those pages.
- **Touching memory during the rebuild cost 2 to 3 ms.** Registering rseq, and the fix above, faulted on pages that the
  working set was about to bring, and so read them twice. Clock readings placed in the table showed 2.1 ms and 1.1 ms
  for Node. Both steps now run after the resume.
- **A killed tree could run for a moment.** The kernel kills a namespace only after its init has exited, and the tracing
  thread let go before that. A frozen tree now has `PTRACE_O_EXITKILL`, and is not detached once it is being killed.
- **Equal programs looked changed.** Mapped files were judged by size and modification time. With Redis copied to five machines by `cp`, every wake on another node lost the cache.
  An image now also holds each file's digest, which a node computes once for each version of a file. It is compared only when the times differ: always comparing would make the
  first wake after a restart read every runtime whole. So a file with the same size and time and other content still passes.

## Watchdogs: children first does not work

The plan for long sleeps was to run children, with their timed waits cut short, before their parents. Reading puma 5.6
ruled it out before it was built. Its master reads one check-in and then kills every other worker whose wall-clock
check-in is too old, so no order saves more than one worker. The wall clock has no namespace. gunicorn needs nothing: it
looks at the change time of a temporary file, which a restore makes anew.

## Sleep and wake, step by step

### The stub

Pid 1 is a generated program with one thread and no stack. It reaps orphans and runs tables that the node sends it. It
stays root; everything else in the namespace has the tenant's uid, no capabilities and `no_new_privs`. The part ends
when its main process does.

The stub holds a copy of every userfaultfd. If the node dies, even by SIGKILL, the stub kills and reaps the other
processes before it closes those copies. Until then a process that needs a page blocks; it does not read zeros.
A child that is forked just as the node dies may have no such copy yet. Nothing that it does can leave the sandbox, since every way out runs through the node.

### Sleep

1. **Freeze.** Every thread is stopped with ptrace, parents first, until a walk of the tree matches the namespace's
   `/proc`. Forks, exits and signals may happen meanwhile. After 2 s the freeze is abandoned and all run on.
   A thread that is reading the clock runs on until it has done so. So does one in a [blocking transfer](../../docs/compatibility.md#blocking-transfers): each thread is kept from running while the node looks.
2. **Inspect.** The node reads `/proc`, and each thread runs a short table for what only it can ask.
3. **Write.** Changed pages and the process state become the next image. Pages that were given back with `MADV_FREE` are dropped, unless forks share them.

None of this harms the processes, so a thaw can come at any moment. A frozen tree that is killed, or whose node dies,
runs no further instruction.

### Wake

The node starts to read the image while it claims a sandbox, and then writes one table to shared memory.
The stub forks a builder, which takes the tenant's uid, opens the mapped
files and forks the tree. Every process and thread then rebuilds itself in parallel and waits at a futex. Resuming opens
the futex, and the node leads each thread back into its system call with ptrace, so that a signal with a handler ends that call, and an ignored one does not. A rebuilt tree that is never resumed has run none
of its own code, so its image is still good.

Paths in an image are opened inside the sandbox, as the tenant, with magic links refused. The few calls that a rebuild
needs and the sandbox denies, such as `clone3`, pass its seccomp filter only with a per-stub secret. The node wipes the
secret from the table before the tenant runs.

## The stub as a guard

The few calls that a rebuild needs and the sandbox denies pass its filter only with a secret, which the node wipes before the tenant runs.
The stub also holds a copy of every userfaultfd, and kills the other processes if the node dies. So a process that needs a page then blocks, and does not read zeros.

## What is kept

| Of | State |
|---|---|
| The tree | Pids, parents, sessions and groups (also with dead leaders), orphans, zombies and their status, the next pid |
| A process | Signal actions, pending signals with `siginfo`, interval and POSIX timers, limits, umask, working folder, program, arguments, auxiliary vector, break, subreaper and dumpable flags, `membarrier` registrations, `oom_score_adj` |
| A thread | Id, name, general and vector registers, the interrupted system call, signal mask and stack, robust futexes, rseq, parent-death signal, personality, nice value, policy, affinity, timer slack |
| Memory | Addresses, protection and keys, sharing, `madvise` flags, locks, seals, stack growth, the vdso |

`go test -run WakefulTwin ./internal/engine/capture` compares programs that are surveyed and put to sleep with twins that are not.

## What a program can notice, and why

A save stops every thread with ptrace, reads its state, and writes that with the changed pages. A thread that is reading the clock, or is in a [blocking transfer](../../docs/compatibility.md#blocking-transfers), runs on until it has finished. After 2 s the freeze is abandoned.
None of this harms the processes, so a thaw can come at any moment. A frozen tree that is killed, or whose node dies, runs no further instruction.

| After a wake | Why |
|---|---|
| Each process's or thread's `stat` in `/proc` that was ever opened is a FUSE mount | There the node shows the old start time |
| `epoll_wait` with a timeout returns `EINTR`, and a relative `FUTEX_WAIT` 0 | The time left cannot be read. `SIGSTOP` does the same to the first, and a futex may always wake early |
| `sigtimedwait` and `semtimedop` start over, unless their time is up. A socket's own timeout always does | The time left cannot be read |
| A timed wait that signals without a handler wake nine times in a row while it is being frozen returns `EINTR` | Only a sleeping thread shows what its `restart_syscall` stands for |
| A POSIX timer on the wall clock counts the sleep even if it was set for an interval | The kernel does not tell how it was set |
| A changed mapping of a program or library, such as `.data`, is anonymous | userfaultfd cannot serve a file mapping. Those of other files stay as they are, and their changed pages are loaded before the process runs |
| V8's heap is one very wide mapping, so the virtual size is terabytes. Touching a gap gives `SIGBUS`, not `SIGSEGV`. A gap is not free: `mremap` cannot grow into it in place, and `mmap` passes over a hint there | Thousands of mappings are slow to make. This is not done under `RLIMIT_AS`, `RLIMIT_DATA` or strict overcommit |
| Two mappings named `tidewell-restore` near `0x4d0000000000` | Threads wait there to be resumed |
| One more page of that name at `0x4d0100000000`, inaccessible, which forks inherit | The pager tells by it which userfaultfd is a process's |
| `/proc/PID/mem` cannot read a page that has not come in | Such reads do not wait for the pager |
| A pending `SIGCONT` has no sender | It is sent again from outside |
| NUMA policy, I/O priority, `mlockall(MCL_FUTURE)` and the core dump filter are the defaults | They are hints, and are not saved |

A part has about 20 surveys in its first hour if requests keep coming, fewer after that, and none once it has slept. What a program can notice:

- The pause: about half a second for a 1 GB heap, and at most 3 s. A request ends it.
- As after `SIGSTOP` and `SIGCONT`, `epoll_wait` with a timeout returns `EINTR`, and a signal that only a call's own mask blocks runs its handler.
- While a thread is blocked in a write, a `MSG_WAITALL` read or `connect`, the survey waits a moment and is then left out.
- Other calls on a socket with a timeout, `semtimedop` and `sigtimedwait` start their timeout again. All other waits end when they were due.
- PostgreSQL has one more session for that time, which takes a connection slot and fires login triggers.
