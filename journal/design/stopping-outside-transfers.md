# Stopping threads only outside transfers

Topic: Saving and waking processes. A freeze looks at each thread while it cannot run, and waits if a stop would cut its call short.

**The problem.** Any stop ends a blocking `write`, `send` or `MSG_WAITALL` receive with the count so far, and programs without handlers take that for all: unbuffered Python lost 134,464 of 200,000 printed bytes.
Our first cure, the finisher, was a page of code that moved the rest. It [broke unwinding](../bugs/fixed/finisher-stops-unwinding.md), [took a reset](../bugs/fixed/finisher-takes-reset.md), and [missed three calls](../bugs/fixed/short-transfers.md).

| Option | On a writer of 256 KiB that rests for 200 µs, in a C experiment |
|---|---|
| Stop at any moment. `SIGSTOP` and the v2 freezer cut transfers too | 8,254 of 20,000 stops cut a write |
| Read `/proc/TID/syscall` first | 82 of 16,494 |
| **Read it while the thread cannot run** | 0 of 26,230 |

**The hold.** The tracer becomes a real-time thread on the thread's processor, and confines the thread to that one. A sleeping thread is judged by its call and the kind of its descriptor, a runnable one by its kernel stack.
Calls that move all or nothing pass: datagrams, up to `PIPE_BUF` on a pipe, and 2 KiB on a Unix stream. So do writes to files, or a slow volume would stop a database. Large reads of random bytes are cut like writes, so they count as transfers.
Just before it interrupts, the tracer checks that it has not left its processor. Without the right to real-time threads, that leaves a gap of one system call.

**What went wrong.** The experiment's writer never forked. Ours does, and children inherited the one processor for good.

| Version | Runs of 500 freezes in which a child was confined, at a load of about 55 on 32 vCPUs |
|---|---|
| Ordinary Go code inside the hold | The first run, with 7 children at once |
| Judge first; inside the hold only raw calls, which check that the texts are the same | 19 of 40 |
| Also mend the tasks that were born after a hold slipped | None of 40 stayed confined |

We blamed Go's scheduler, and then the empty stack of a running thread. Counting the tracer's switches showed the cause: a sleeping thread wakes just as it is confined, and `sched_setaffinity` then sleeps until it has moved.
So a thread can still see one processor for some microseconds, and its new child until the freeze is complete.

The raw calls were later cut down to those that cannot wait for the app: [one of them hung the node](../runs/breaking-engine.md).

**Waiting.** A stopped thread may be the peer, so after 5 ms all are released, and the next try stops the writer first. A runnable thread needs no peer, and is waited for. After 200 ms the freeze fails. The peer may be in another part, so the stack then runs for 100 ms. After 12 tries the part is stopped cleanly.
An idle stack first stays awake for a minute.

**The price.** Nothing tells whether a call has moved a byte yet. So an app that idles in `MSG_WAITALL`, or whose child is stuck in a large write to a full pipe, now boots at each wake. A wake costs nothing more.
Freezing PostgreSQL took 5.2, 5.8 and 6.6 ms against 3.0, 3.8 and 3.9, in alternating runs of `BenchmarkPostgres` on that busy machine.
A page of the finisher in an older image is ordinary memory, and still works.
